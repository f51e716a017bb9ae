"""Where everything is: folders, namespaces and addresses."""

import os
import sys
import zlib

ROOT = os.path.dirname(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
BUILD = os.path.abspath(os.environ.get("ABREAST_BUILD") or os.path.join(ROOT, "build"))
NAMESPACES = "/run/netns"

MACHINE_NAMES = "abcdefghijklmnopqrstuvwxyz"
# A fleet's machines are m1, m2 and so on. These are as many as the networks have addresses for.
MOST_PAIRS, MOST_FLEET_MACHINES = 64, 154
KEEPER = "k"
MEMBERS = ("etcd1", "etcd2", "etcd3")

PAIRED_MODES = ("lockstep", "periodic")
# The modes in which the server runs on kernel TCP, without Abreast.
BARE_MODES = ("kernel", "keepalived")

SERVICE_ADDRESS = "198.18.0.10"
SERVICE_PORT = 8583
CLIENT_ADDRESSES = [f"198.18.0.{host}" for host in range(1, 9)]
LINK_PORT = 7400

# The three networks. A node's interface on each has the network's name, as has the bridge.
FRONT, LINK, ARBITER = "front", "link0", "arbiter"


def built(program):
    return os.path.join(BUILD, program)


def address(node, network):
    """A machine's or an etcd member's address on a network. On the front, only VRRP uses it."""
    if node in MEMBERS:
        return f"198.18.2.{MEMBERS.index(node) + 1}"
    if node == KEEPER and network == ARBITER:
        return "198.18.2.9"
    index = int(node[1:]) - 1 if node[1:] else MACHINE_NAMES.index(node)
    if network == FRONT:
        return f"198.18.0.{index + 101}"
    return f"198.18.1.{index + 1}" if network == LINK else f"198.18.2.{index + 101}"


def service_addresses(pairs):
    """A fleet's services by name. The first has the address of a lone pair's."""
    network, _, first = SERVICE_ADDRESS.rpartition(".")
    return {f"pair{index + 1}": f"{network}.{int(first) + index}" for index in range(pairs)}


def port(node, network):
    """The switch's end of a node's cable."""
    return f"{network}-{node}"


def machine_queue(machine):
    """The switch's interface that holds a machine's packets under --machine-pps."""
    return f"queue-{machine}"


class Layout:
    """One lab's names. All follow from its folder's path, so `down` works without the folder."""

    def __init__(self, folder):
        self.folder = os.path.realpath(folder)
        path = os.fsencode(self.folder)
        self.name = f"abreast-{zlib.crc32(path):08x}{zlib.crc32(path[::-1]):08x}"
        # The lab's folder may be too long for a socket's path, or closed to the guest's user.
        self.scratch = f"/tmp/{self.name}"

    def file(self, name):
        return os.path.join(self.folder, name)

    def log(self, node):
        return self.file(f"{node}.log")

    def configuration(self, machine):
        return self.file(f"{machine}.toml")

    def disk(self, machine):
        return self.file(f"{machine}.disk")

    def disk_control(self, machine):
        """The file by which the lab finds and steers the machine's `abreast-disk`."""
        return f"{self.scratch}/{machine}.disk-control"

    def state_folder(self, machine):
        """Where the machine mounts its disk. To all others it is an empty folder."""
        return os.path.join(self.scratch, f"state-{machine}")

    def own_folders(self, machine):
        """The variables by which systemd would name them."""
        return {"STATE_DIRECTORY": self.state_folder(machine)}

    def admin_socket(self, machine):
        return f"{self.scratch}/{machine}.sock"

    def namespace(self, node):
        return f"{self.name}-{node}"

    def namespace_path(self, node):
        return f"{NAMESPACES}/{self.namespace(node)}"

    def nodes_with_namespaces(self):
        prefix = self.namespace("")
        names = os.listdir(NAMESPACES) if os.path.isdir(NAMESPACES) else []
        return [name.removeprefix(prefix) for name in names if name.startswith(prefix)]

    def on(self, node, command):
        """The command line of `./run lab on`."""
        lab = [sys.executable, "-I", "-S", os.path.join(ROOT, "tools/lab")]
        return [*lab, "on", self.folder, node, "--", *command]

    def inside(self, node, command):
        """The command line that runs `command` on a node, with that node's view of /sys."""
        return ["ip", "netns", "exec", self.namespace(node), *command]
