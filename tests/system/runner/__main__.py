import os
import sys

SYSTEM_TESTS = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path[:1] = [SYSTEM_TESTS, os.path.normpath(os.path.join(SYSTEM_TESTS, "../../tools"))]

from runner import checks, system
from runner.tally import Tally
from support import SystemTest


def main(names):
    if names[:1] == [system.STORED]:
        SystemTest.storage = None
        names = names[1:] or system.ALSO_STORED
    if names[:1] == ["--one"]:
        return system.run_here(names[1])
    sys.stdout.reconfigure(line_buffering=True)
    tally = Tally()
    if names == ["--text"]:
        checks.check_text(tally)
        return tally.conclude()
    if not names:
        checks.check_text(tally)
    if checks.build(tally, only_for_labs=bool(names)):
        if not names:
            checks.compute(tally)
            checks.simulate(tally)
            checks.run_unit_tests(tally)
        system.run_matching(tally, names)
    return tally.conclude()


sys.exit(main(sys.argv[1:]))
