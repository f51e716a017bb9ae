"""A second opinion on the promises, from outside. It shares no code with the lab or the load.

Clients record what they send and get, and judge nothing. The judges read the record afterwards.
"""

import os

ROOT = os.path.dirname(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
BUILD = os.path.abspath(os.environ.get("ABREAST_BUILD") or os.path.join(ROOT, "build"))
PORT = 8583
