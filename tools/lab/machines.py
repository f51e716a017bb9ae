"""What each machine is given: its programs, certificate and configuration."""

import json
import os
import shutil
import stat

from lab import LabError, processes, routed
from lab.arbiter import client_url
from lab.layout import ARBITER, BUILD, CLIENT_ADDRESSES, FRONT, LINK, LINK_PORT, MEMBERS, ROOT
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT, address, built
from lab.state import Node, State

SERVICES_FOLDER = "services"
STORAGE_KEY = "storage.key"


def stage(layout, path):
    """Copies a program to where the guest's user can read it, and no rebuild can change it."""
    if not os.path.isfile(path):
        raise LabError(f"{path} has not been built.")
    copy = shutil.copy(path, layout.scratch)
    os.chmod(copy, 0o755)
    return copy


def _anyone_can_run(path):
    if not os.stat(path).st_mode & stat.S_IXOTH:
        return False
    return path == "/" or _anyone_can_run(os.path.dirname(path))


def guest_command(layout, options):
    churn = ["--churn", str(options.churn), "--churn-from", options.churn_from]
    default = [built("authorizer"), "--port", str(SERVICE_PORT), "--cards", str(options.cards)]
    default += ["--fill"] if options.fill else []
    for name in ("threads", "work"):
        default += [f"--{name}", str(value)] if (value := getattr(options, name)) else []
    program, *arguments = options.guest or default + (churn if options.churn else [])
    candidates = (program, os.path.join(ROOT, program), built(program))
    found = next(filter(None, map(shutil.which, candidates)), None)
    if not found:
        raise LabError(f"Cannot find the guest's program, {program}.")
    path, real = os.path.abspath(found), os.path.realpath(found)
    ours = os.path.dirname(real) == os.path.realpath(BUILD)
    if ours or not (_anyone_can_run(path) and _anyone_can_run(real)):
        path = stage(layout, path)
    return [path, *arguments]


def make_certificate(layout, name, extensions, signer=()):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 365"
    files = ["-keyout", layout.file(f"{name}.key"), "-out", layout.file(f"{name}.pem")]
    added = [word for extension in extensions for word in ("-addext", extension)]
    identity = ["-config", os.devnull, "-subj", f"/CN={name}"]
    processes.run([*command.split(), *identity, *files, *added, *signer])


def link_address(state: State, machine: str) -> str:
    """A keeper stands beside the arbiter, and is on no other network."""
    return f"{address(machine, ARBITER if machine in state.keepers else LINK)}:{LINK_PORT}"


def make_certificates(layout, nodes, on_arbiters_network=MEMBERS):
    authority = ["basicConstraints=critical,CA:TRUE", "keyUsage=critical,keyCertSign"]
    make_certificate(layout, "ca", authority)
    for node in nodes:
        extensions = [
            "basicConstraints=critical,CA:FALSE",
            "extendedKeyUsage=serverAuth,clientAuth",
            f"subjectAltName=DNS:{node},IP:{address(node, ARBITER if node in on_arbiters_network else LINK)}",
        ]
        signer = ["-CA", layout.file("ca.pem"), "-CAkey", layout.file("ca.key")]
        make_certificate(layout, node, extensions, signer)


def _keep_only_keepers_keys(settings: dict[str, dict[str, object]]) -> None:
    for section in set(settings) - {"machine", "fleet", "service", "link", "arbiter", "storage", "timing"}:
        del settings[section]
    del settings["storage"]["key_file"]
    settings["machine"]["role"] = "keeper"
    settings["service"] = {key: value for key, value in settings["service"].items() if key in ("name", "address")}


def _settings(state, options, machine, guest):
    layout = state.layout
    identity = {"certificate": f"{machine}.pem", "key": f"{machine}.key", "authority": "ca.pem"}
    settings = {
        "machine": {"name": machine, "admin_socket": layout.admin_socket(machine)},
        "service": {
            "name": "lab",
            "address": SERVICE_ADDRESS,
            "interface": FRONT,
            "gateway": CLIENT_ADDRESSES[0],
            "mode": options.mode,
        },
        "link": {"address": link_address(state, machine), **identity},
        "arbiter": {
            "endpoints": [client_url(member, options.arbiter_tls) for member in MEMBERS],
            **(identity if options.arbiter_tls else {}),
        },
        "guest": {"command": guest, "inject": options.inject},
    }
    if state.services:
        # All these machines have the same host name, which would keep any two from pairing.
        settings["machine"]["host"] = machine
        settings["fleet"] = {"name": "lab", "services": SERVICES_FOLDER}
        del settings["service"]["name"], settings["service"]["address"]
    if options.storage != "none":
        settings["storage"] = {"mode": options.storage, "folder": os.path.join(layout.state_folder(machine), "store")}
    if options.mode != "solo":
        settings.setdefault("storage", {"mode": "none"})["key_file"] = STORAGE_KEY
    for keeper in [] if state.services else state.keepers:
        settings["service"]["keeper"] = link_address(state, keeper)
    if options.routed:
        routed.configure(settings)
    if options.timing != "default":
        settings["timing"] = {"profile": options.timing}
    if options.both_hear and options.mode == "lockstep":
        settings["service"]["both_hear"] = True
    if options.cores != 1:
        settings["guest"]["cores"] = options.cores
    if options.verify:
        settings["checkpoint"] = {"verify": True}
    if options.capture:
        settings["debug"] = {"capture": f"{machine}.pcap"}
    if machine in state.keepers:
        _keep_only_keepers_keys(settings)
    for only, section, key, value in options.set:
        if only in ("", machine):
            settings.setdefault(section, {})[key] = value
    return settings


def write_toml(path, settings):
    """JSON's strings, numbers, booleans and arrays are also TOML's."""
    with open(path, "w", encoding="utf-8") as file:
        for section, values in settings.items():
            file.write(f"[{section}]\n")
            for key, value in values.items():
                file.write(f"{key} = {json.dumps(value, ensure_ascii=False)}\n")
            file.write("\n")


def _write_services(state):
    folder = state.layout.file(SERVICES_FOLDER)
    shutil.rmtree(folder, ignore_errors=True)
    os.mkdir(folder)
    for port, (name, service_address) in enumerate(state.services.items(), LINK_PORT + 1):
        service = {"address": service_address} | {"keeper": f"{address(each, ARBITER)}:{port}" for each in state.keepers}
        write_toml(f"{folder}/{name}.toml", {"service": service})


def _write_storage_key(layout):
    path = layout.file(STORAGE_KEY)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        print(os.urandom(32).hex(), file=file)


def replica_nodes(state, options, guest):
    layout = state.layout
    if state.services:
        _write_services(state)
    program = stage(layout, built("abreast"))
    if options.plant:
        planter = os.path.join(ROOT, "tools/plant")
        processes.run([planter, "--to", program, options.plant, built("abreast")])
    stage(layout, built("libabreast-guest.so"))
    _write_storage_key(layout)
    nodes = {}
    for machine in state.hosts:
        write_toml(layout.configuration(machine), _settings(state, options, machine, guest))
        command = [program, "run", layout.configuration(machine)]
        nodes[machine] = Node(command, layout.own_folders(machine))
    return nodes
