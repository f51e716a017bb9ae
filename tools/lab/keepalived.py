"""`--mode keepalived`: a bare server on each machine, and VRRP to move the service's address."""

import shlex

from lab.layout import FRONT, SERVICE_ADDRESS
from lab.state import Node

CONFIGURATION = """\
vrrp_instance service {{
    version 3
    interface {interface}
    virtual_router_id 1
    priority {priority}
    advert_int {interval_s}
    virtual_ipaddress {{
        {address}/24
    }}
}}
"""


def node(layout, machine, server, interval_s):
    configuration = layout.file(f"{machine}.conf")
    with open(configuration, "w") as file:
        file.write(
            CONFIGURATION.format(
                interface=FRONT,
                priority=200 if machine == "a" else 100,
                interval_s=interval_s,
                address=SERVICE_ADDRESS,
            )
        )
    pid_files = f"{layout.scratch}/{machine}"
    daemon = [
        *"keepalived --dont-fork --log-console --no-syslog --vrrp".split(),
        f"--use-file={configuration}",
        f"--pid={pid_files}.pid",
        f"--vrrp_pid={pid_files}-vrrp.pid",
    ]
    return Node(["sh", "-c", f"{shlex.join(daemon)} & exec {shlex.join(server)}"])
