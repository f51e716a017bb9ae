"""nginx and HAProxy as examples/ configures them, and the issuer that a gateway dials."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import tomllib

from lab import LabError
from lab.layout import ROOT, SERVICE_ADDRESS, SERVICE_PORT, Layout, built
from lab.machines import make_certificate
from lab.namespaces import run_in
from lab.network import tune

# Beyond the clients' subnet, so it is reached through their first address, as through a router.
ISSUER_ADDRESS = "198.19.0.1"
ROUTER_ADDRESS = "198.18.0.1"
HTTPS_PORT = 443


class Example:
    """A copy of examples/FOLDER that the guest's user can read, for as long as the block lasts.

    `command` and `settings` are those of NAME.toml, as `Lab` takes them for `guest` and `set`.
    """

    def __init__(self, folder, name):
        self._folder, self._name = folder, name

    def __enter__(self):
        self.path = tempfile.mkdtemp(prefix="abreast-example-")
        shutil.copytree(os.path.join(ROOT, "examples", self._folder), self.path, dirs_exist_ok=True)
        os.chmod(self.path, 0o755)
        with open(self.file(f"{self._name}.toml"), encoding="utf-8") as file:
            text = file.read().replace(f"/etc/abreast/{self._folder}", self.path)
        sections = tomllib.loads(text)
        self.command = sections["guest"].pop("command")
        self.settings = [
            f"{section}.{key}={value!r}"
            for section, values in sections.items()
            for key, value in values.items()
        ]
        return self

    def __exit__(self, *_):
        shutil.rmtree(self.path)

    def file(self, name):
        return os.path.join(self.path, name)


class Site(Example):
    """nginx serving HTTPS, with a certificate of its own and `page` at /."""

    url = f"https://{SERVICE_ADDRESS}/"
    page = b"Tollbridge " * 93

    def __init__(self):
        super().__init__("nginx", "https")

    def __enter__(self):
        super().__enter__()
        make_certificate(Layout(self.path), "server", [f"subjectAltName=IP:{SERVICE_ADDRESS}"])
        os.chmod(self.file("server.key"), 0o644)
        shutil.copy(built("libabreast-openssl.so"), self.path)
        os.mkdir(self.file("html"))
        self.publish("index.html", self.page)
        return self

    def publish(self, name, content):
        with open(self.file(f"html/{name}"), "wb") as file:
            file.write(content)


@contextlib.contextmanager
def issuer(lab, cards):
    """A bare authorizer among the clients, at ISSUER_ADDRESS."""
    run_in(lab.layout, "clients", ["ip", "address", "replace", ISSUER_ADDRESS, "dev", "lo"])
    # Or Linux would answer ARP for the issuer itself, and a gateway setting would go untested.
    tune(lab.layout, "clients", {"ipv4/conf/all/arp_ignore": 2})
    if lab.options.get("mode") == "kernel":
        run_in(lab.layout, "a", ["ip", "route", "replace", ISSUER_ADDRESS, "via", ROUTER_ADDRESS])
    command = [built("authorizer"), "--port", str(SERVICE_PORT), "--cards", str(cards)]
    with subprocess.Popen(lab.layout.inside("clients", command), stdout=subprocess.PIPE) as process:
        try:
            if not process.stdout.readline():
                raise LabError("The issuer did not start.")
            yield
        finally:
            process.kill()


def tcp_counts(lab):
    """The clients' kernel's counters, such as ActiveOpens. The issuer's links are PassiveOpens."""
    with lab.inside("clients"), open("/proc/thread-self/net/snmp", encoding="ascii") as file:
        names, values = (line.split()[1:] for line in file if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values)))
