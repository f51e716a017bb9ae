import os
import signal
import sys

sys.path[0] = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))

from bench import demo, measure
from lab import LabError

sys.stdout.reconfigure(line_buffering=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Unwinding takes the lab down.
try:
    sys.exit({"bench": measure.main, "demo": demo.main}[sys.argv[1]](sys.argv[2:]))
except LabError as error:
    sys.exit(str(error))
except KeyboardInterrupt:
    sys.exit(130)
