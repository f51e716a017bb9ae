"""The options of `./run lab up`."""

import argparse
import tomllib

from lab.layout import BARE_MODES, KEEPER, MACHINE_NAMES, MOST_FLEET_MACHINES, MOST_PAIRS, PAIRED_MODES

USUAL_STORAGE = "checkpoint"  # as `abreast init` has it


def _number(kind, most):
    def number(text):
        if not 0 <= kind(text) <= most:
            raise argparse.ArgumentTypeError(f"must be from 0 to {most}")
        return kind(text)

    return number


def _setting(text):
    """[MACHINE:]SECTION.KEY=VALUE. A value that isn't TOML is taken as a string."""
    name, equals, value = text.partition("=")
    machine, _, name = name.rpartition(":")
    section, dot, key = name.partition(".")
    if not (equals and dot):
        raise argparse.ArgumentTypeError("must look like section.key=value")
    try:
        value = tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        pass
    return machine, section, key, value


def parse_options(arguments):
    parser = argparse.ArgumentParser(
        prog="./run lab up", usage="%(prog)s DIR [options] [-- GUEST COMMAND]", allow_abbrev=False
    )
    add = parser.add_argument
    add("--mode", choices=(*PAIRED_MODES, "solo", *BARE_MODES), default="lockstep")
    add("--inject", choices=("none", "stack", "all"), default="stack")
    add("--storage", choices=("none", "checkpoint", "log", "fsync"))
    add("--disk", choices=("drive", "plain"), default="drive", help="plain: a folder, for timings")
    add("--disk-sync", type=_number(float, 10_000), default=0, metavar="MS", help="added to each")
    add("--cores", type=int, default=1, metavar="N", help="for each guest's threads")
    add("--pairs", type=_number(int, MOST_PAIRS), default=0, metavar="N", help="makes it a fleet")
    add("--spares", type=_number(int, MOST_FLEET_MACHINES), default=0, metavar="N")
    add("--keeper", action=argparse.BooleanOptionalAction, help="by default in a fleet, or without spares")
    add("--link-rtt", type=_number(float, 10_000), default=0, metavar="MS")
    add("--link-mbit", type=_number(float, 1_000_000), default=0, metavar="N")
    add("--machine-pps", type=_number(int, 100_000_000), default=0, metavar="N")
    add("--timing", choices=("default", "fast"), default="default")
    add("--client-rtt", type=_number(float, 10_000), default=0, metavar="MS")
    add("--client-loss", type=_number(float, 100), default=0, metavar="PERCENT")
    add("--machine-cores", type=_number(int, 1024), default=0, metavar="N", help="that nothing else uses")
    add("--client-rps", type=int, default=0, metavar="CORES", help="receive packet steering")
    add("--routed", action="store_true", help="clients behind a router, over a VXLAN")
    add("--both-hear", action="store_true", help="the backup hears the clients too")
    add("--cards", type=int, default=1 << 20, metavar="N", help="for the default guest")
    add("--fill", action="store_true", help="for the default guest")
    add("--churn", type=int, default=0, metavar="MIB_PER_S", help="for the default guest")
    add("--churn-from", choices=("shared", "local"), default="shared")
    add("--threads", type=int, default=0, metavar="N", help="for the default guest")
    add("--work", type=int, default=0, metavar="THOUSANDS", help="for the default guest")
    add("--verify", action="store_true", help="compare both whole images at each commit")
    add("--capture", action="store_true", help="write each guest's headers to DIR/MACHINE.pcap")
    add("--arbiter-tls", action="store_true", help="reach etcd by https, with client certificates")
    add("--plant", metavar="BUG", help="run with the bug of tests/planted/BUG.patch")
    add("--unstarted", action="store_true", help="leave the machines off until `restart`")
    add("--unprotected", action="store_true", help="return once it serves, protected or not")
    add("--vrrp-interval", type=_number(float, 40), default=1, metavar="S", help="for keepalived")
    add("--set", type=_setting, action="append", default=[], metavar="[MACHINE:]SECTION.KEY=VALUE")

    end = arguments.index("--") if "--" in arguments else len(arguments)
    options = parser.parse_args(arguments[:end])
    most = MOST_FLEET_MACHINES - 2 * options.pairs if options.pairs else len(MACHINE_NAMES) - 2
    if options.spares > most:
        parser.error(f"argument --spares: must be from 0 to {most}")
    if options.keeper and not options.pairs and KEEPER in MACHINE_NAMES[: 2 + options.spares]:
        parser.error(f"argument --keeper: with so many spares, one is called {KEEPER}")
    if options.pairs and options.mode not in PAIRED_MODES:
        parser.error(f"argument --pairs: needs --mode {' or '.join(PAIRED_MODES)}")
    if options.disk_sync and options.disk == "plain":
        parser.error("argument --disk-sync: needs --disk drive")
    options.both_hear |= options.routed and options.timing == "fast"  # as `abreast init` has it
    if options.mode not in PAIRED_MODES:
        options.storage = "none"
    options.storage = options.storage or ("none" if options.pairs else USUAL_STORAGE)
    if options.keeper is None:
        options.keeper = bool(options.pairs or not options.spares)
    options.guest = arguments[end + 1 :]
    return options
