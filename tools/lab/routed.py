"""Turns a lab's flat front network into one that can't move an address.

    clients ── router ── front, 198.18.3.x ── machines
                  └────── VXLAN, with the service's address ──┘

The router takes over the clients' cable, so faults and delay work as before. Every cable has an
MTU of 1500, which leaves less for the VXLAN than the clients expect.
"""

from lab import processes
from lab.layout import CLIENT_ADDRESSES, FRONT, built
from lab.namespaces import run_in
from lab.network import NO_IPV6, run_ip, tune

OVERLAY = "overlay"
ROUTER_ON_OVERLAY = "198.18.0.254"
UNDERLAY = "198.18.3"
ROUTER_ON_UNDERLAY = f"{UNDERLAY}.254"

# As a cloud's network does, the switch passes only the addresses that it gave out.
ONLY_GIVEN_ADDRESSES = f"""table bridge routed {{
chain passing {{
type filter hook forward priority 0
iifname "{FRONT}-*" ip saddr != {UNDERLAY}.0/24 drop
iifname "{FRONT}-*" arp saddr ip != {UNDERLAY}.0/24 drop
}}
}}"""


def configure(settings):
    settings["service"] |= {"interface": OVERLAY, "gateway": ROUTER_ON_OVERLAY}
    settings["overlay"] = {"routers": [ROUTER_ON_UNDERLAY]}


def add_router(state, floods):
    layout = state.layout
    router = layout.namespace("router")
    processes.run(["ip", "netns", "add", router])
    tune(layout, "router", NO_IPV6 | {"ipv4/ip_forward": 1})
    clients = [
        f"link set dev {FRONT} netns {router}",
        f"link add name {FRONT} up type veth peer name stores netns {router}",
        *(f"address add {each}/32 dev {FRONT}" for each in CLIENT_ADDRESSES),
        f"route add 198.18.0.0/24 via {ROUTER_ON_OVERLAY} dev {FRONT} onlink",
    ]
    run_ip(layout, "clients", clients)
    routes = [
        f"link set dev {FRONT} up",
        "link set dev stores up",
        f"address add {ROUTER_ON_UNDERLAY}/24 dev {FRONT}",
        *(f"route add {each}/32 dev stores" for each in CLIENT_ADDRESSES),
    ]
    run_ip(layout, "router", routes)
    overlay = [built("abreast"), "overlay", OVERLAY, f"{ROUTER_ON_OVERLAY}/24"]
    for host, machine in enumerate(state.machines, 1):
        overlay += ["--machine", f"{UNDERLAY}.{host}"] if floods else []
        run_ip(layout, machine, [f"address add {UNDERLAY}.{host}/24 dev {FRONT}"])
    run_in(layout, "switch", ["nft", "-f", "/dev/stdin"], ONLY_GIVEN_ADDRESSES)
    run_in(layout, "router", overlay)
