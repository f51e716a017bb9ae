import argparse
import os
import random
import re
import sys

SYSTEM_TESTS = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path[:1] = [SYSTEM_TESTS, os.path.normpath(os.path.join(SYSTEM_TESTS, "../../tools"))]

from runner import checks, system
from runner.commands import seed
from runner.jobs import run_all
from runner.tally import Tally
from support import SystemTest


def parse():
    parser = argparse.ArgumentParser("./run test", description="With no arguments, all that CI runs.", allow_abbrev=False)
    parser.add_argument("names", nargs="*", metavar="NAME", help="only the system tests with one of these in their names")
    only = parser.add_mutually_exclusive_group()
    only.add_argument("--text", action="store_true", help="only the checks that need no build")
    only.add_argument(
        "--compute", nargs="*", choices=checks.PARTS, metavar="PART",
        help=f"only what gives the same verdict on any machine: the text, and {', '.join(checks.PARTS)}, or those named",
    )
    only.add_argument("--real-time-units", action="store_true", help="only the unit tests that have deadlines")
    only.add_argument(system.STORED, action="store_true", help="give the default storage to system tests that have none")
    only.add_argument("--search", action="store_true", help="only the tests that draw, with a fresh seed")
    only.add_argument(
        "--tightest", type=int, metavar="COUNT",
        help="only so many system tests, which came nearest to their limits, each many times and with stolen time",
    )
    parser.add_argument("--times", type=int, default=30, help="for --tightest (default: %(default)s)")
    parser.add_argument(
        "--stolen", type=int, choices=range(1, 90), default=25, metavar="PERCENT",
        help="of each core, for --tightest (default: %(default)s)",
    )
    parser.add_argument("--without", nargs="+", choices=checks.PARTS, default=[], metavar="PART", help="leave these out")
    options = parser.parse_args()
    if options.names and (options.text or options.compute is not None or options.real_time_units):
        parser.error("Names choose among the system tests, which this doesn't run.")
    return options


def compute(tally, parts):
    checks.check_text(tally)
    if checks.build(tally, only_for_labs=False):
        tally.begin(f"Computing, with the seed {seed()}: {', '.join(parts)}")
        run_all(checks.computing_jobs(tally, parts))


def run_in_real_time(tally, jobs):
    tally.begin(f"Running {len(jobs)} tests in real time, with the seed {seed()}")
    os.sync()  # or the labs' syncs would wait behind what the builds have written
    run_all(jobs)


def main(options):
    sys.stdout.reconfigure(line_buffering=True)
    # These would change what a test checks, and its pass would be kept all the same.
    for name in [name for name in os.environ if re.fullmatch(r"GTEST_.*|RC_PARAMS|[ALT]SAN_OPTIONS", name)]:
        del os.environ[name]
    os.environ["UBSAN_OPTIONS"] = "print_stacktrace=1"
    if options.search:
        os.environ["ABREAST_SEED"] = str(random.getrandbits(48))
    seed()
    tally = Tally()
    parts = [part for part in options.compute or checks.PARTS if part not in options.without]
    if options.text:
        checks.check_text(tally)
    elif options.compute is not None:
        compute(tally, parts)
    elif options.real_time_units:
        checks.build(tally, only_for_labs=False)
        for build in checks.SANITIZED if "sanitizers" in parts else ():
            checks.build_instrumented(tally, build)
        if not tally.has_failed():
            run_in_real_time(tally, checks.real_time_jobs(tally, parts))
    elif options.search:
        compute(tally, [part for part in parts if part in checks.DRAWING])
        if not tally.has_failed():
            tests = system.matching(tally, options.names or system.DRAWING)
            run_in_real_time(tally, checks.drawing_real_time_jobs(tally) + system.jobs(tally, tests))
    elif options.tightest is not None:
        tests = system.tightest(tally, system.matching(tally, options.names), options.tightest)
        if checks.build(tally, only_for_labs=True):
            run_in_real_time(tally, system.jobs_with_stolen_time(tally, tests, options.times, options.stolen / 100))
    elif options.names or options.stored:
        if checks.build(tally, only_for_labs=True):
            run_in_real_time(tally, system.jobs(tally, system.matching(tally, options.names or system.ALSO_STORED)))
    else:
        system_jobs = system.jobs(tally, system.matching(tally, []))
        compute(tally, parts)
        if not tally.has_failed():
            run_in_real_time(tally, checks.real_time_jobs(tally, parts) + system_jobs)
    return tally.conclude()


if system.STORED in sys.argv:
    SystemTest.storage = None
sys.exit(system.run_here(sys.argv[2]) if sys.argv[1:2] == ["--one"] else main(parse()))
