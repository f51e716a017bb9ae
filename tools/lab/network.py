"""Builds a lab's namespaces and cables. Nothing is made in the caller's own namespace.

    clients ── front ── machines ── link0 ── machines
                           └─────── arbiter ── etcd members, and a keeper

Each network is a bridge in the namespace `switch`. A cable is a veth pair, or a delay line
between two taps where delay or loss is asked for.
"""

import os
import socket

from lab import power, processes
from lab.layout import ARBITER, CLIENT_ADDRESSES, FRONT, LINK, SERVICE_ADDRESS
from lab.layout import address, built, machine_queue, port
from lab.namespaces import entered, run_in
from lab.state import Node
from lab.waiting import wait_for

MTU = {FRONT: 1500, LINK: 9000, ARBITER: 1500}
NO_IPV6 = {"ipv6/conf/all/disable_ipv6": 1, "ipv6/conf/default/disable_ipv6": 1}
NO_BRIDGE_NETFILTER = {f"bridge/bridge-nf-call-{kind}tables": 0 for kind in ("ip", "ip6", "arp")}
WIDE_PORT_RANGE = {"ipv4/ip_local_port_range": "10000 65535"}
SHAPER_QUEUE_MS = 2
TAP_QUEUE_PACKETS = 30_000
# For --machine-pps. The burst takes the largest segment that TCP offloads, and a late timer.
PACKET_BYTES, MACHINE_QUEUE_PACKETS, MACHINE_BURST_PACKETS = 1500, 60_000, 100


def build_network(state, options):
    layout = state.layout
    networks = {
        FRONT: ["clients", *state.machines],
        LINK: state.machines,
        ARBITER: state.hosts + state.members,
    }
    nodes = ["switch", "clients", *state.hosts, *state.members]
    run_ip(layout, None, [f"netns add {layout.namespace(node)}" for node in nodes])
    for node in nodes:
        tune(layout, node, NO_IPV6)
    tune(layout, "switch", NO_BRIDGE_NETFILTER)
    tune(layout, "clients", WIDE_PORT_RANGE)

    commands = {node: ["link set lo up"] for node in nodes}
    for network, attached in networks.items():
        commands["switch"].append(f"link add name {network} up type bridge mcast_snooping 0")
        for node in attached:
            if impairment := _impairment(options, node, network):
                _start_delay_line(state, node, network, impairment)
            else:
                commands["switch"].append(
                    f"link add name {port(node, network)} type veth "
                    f"peer name {network} netns {layout.namespace(node)}"
                )
            commands["switch"].append(
                f"link set dev {port(node, network)} mtu {MTU[network]} master {network} up"
            )
            commands[node] += _interface_commands(state, node, network, attached)
    for node in nodes:
        run_ip(layout, node, commands[node])

    if options.link_mbit:
        for machine in state.machines:
            set_link_rate(layout, machine, options.link_mbit)
    if options.machine_pps:
        for machine in state.machines:
            _limit_packets(layout, machine, options.machine_pps)
    if options.client_rps:
        _steer_to_clients_cores(layout, state.machines, options.client_rps)
    ports = sum(map(len, networks.values()))
    wait_for(state, "the switch's ports", lambda: _forwarding_ports(layout) == ports)


def run_ip(layout, node, commands):
    where = ["-netns", layout.namespace(node)] if node else []
    processes.run(["ip", *where, "-batch", "-"], "\n".join(commands) + "\n")


def tune(layout, node, settings):
    with entered(layout, node):
        for name, value in settings.items():
            # A kernel without IPv6 or bridge netfilter has nothing to turn off.
            if os.path.exists(path := f"/proc/sys/net/{name}"):
                with open(path, "w") as file:
                    file.write(str(value))


def _mac(node, network):
    return "02:00:" + socket.inet_aton(address(node, network)).hex(":")


def _interface_commands(state, node, network, attached):
    up = f"link set dev {network} mtu {MTU[network]} up"
    if network == FRONT:
        if node == "clients":
            addresses = CLIENT_ADDRESSES
        else:
            bare = {"kernel": [SERVICE_ADDRESS], "keepalived": [address(node, FRONT)]}
            addresses = bare.get(state.mode, [])
        return [up, *(f"address add {each}/24 dev {network}" for each in addresses)]
    # Neighbours are static, so that a cut brings no "host unreachable" and a heal no wait for ARP.
    return [
        f"link set dev {network} address {_mac(node, network)}",
        up,
        f"address add {address(node, network)}/24 dev {network}",
        *(
            f"neighbor add {address(other, network)} lladdr {_mac(other, network)} "
            f"dev {network} nud permanent"
            for other in attached
            if other != node
        ),
    ]


def _impairment(options, node, network):
    """The options of the delay line that this cable needs, if it needs one."""
    if node == "clients" and (options.client_rtt or options.client_loss):
        return [
            f"--delay-ms={options.client_rtt / 2}",
            f"--loss-percent={options.client_loss}",
            f"--lanes={max(1, min(4, len(os.sched_getaffinity(0)) // 4))}",
        ]
    if network == LINK and options.link_rtt:
        return [f"--delay-ms={options.link_rtt / 4}"]  # A round trip crosses two cables twice.
    return None


def _start_delay_line(state, node, network, impairment):
    layout, name = state.layout, f"delay-{node}"
    ends = [layout.namespace_path(node), network, layout.namespace_path("switch")]
    state.nodes[name] = Node([built("abreast-delay"), *impairment, *ends, port(node, network)])
    power.start(state, name, place="switch", prepare=processes.go_first)

    def has_made_its_last_tap():
        with entered(layout, "switch"):
            return port(node, network) in dict(socket.if_nameindex()).values()

    wait_for(state, "a delay line", has_made_its_last_tap)
    for place, tap in ((node, network), ("switch", port(node, network))):
        # A tap drops what its reader has not fetched, and a takeover sends a burst.
        run_ip(layout, place, [f"link set dev {tap} txqueuelen {TAP_QUEUE_PACKETS}"])
        # The default would be three more queues of that length for each of 256 possible readers.
        # Linux may hold a core while it clears those 192 MiB, and so silence another lab's replica.
        run_in(layout, place, f"tc qdisc add dev {tap} root noqueue".split())


def set_link_rate(layout, machine, mbit):
    bytes_per_ms = mbit * 125
    burst = int(max(bytes_per_ms / 2, 2 * MTU[LINK]))
    # The queue must take two of TCP's largest bursts, or it would drop them even when idle.
    limit = int(max(bytes_per_ms * SHAPER_QUEUE_MS, 2 * 65536)) + burst
    shaper = f"tc qdisc replace dev {LINK} root tbf rate {mbit}mbit burst {burst} limit {limit}"
    run_in(layout, machine, shaper.split())


def _limit_packets(layout, machine, packets_per_s):
    """Sends both directions of the machine's front and link ports through one queue."""
    queue = machine_queue(machine)
    run_ip(layout, "switch", [f"link add name {queue} mtu {MTU[LINK]} up type ifb"])
    set_packet_rate(layout, machine, packets_per_s)
    commands = [f"qdisc add dev {queue} parent 1:1 pfifo limit {MACHINE_QUEUE_PACKETS}"]
    for cable in (port(machine, FRONT), port(machine, LINK)):
        commands.append(f"qdisc add dev {cable} clsact")
        commands += [
            f"filter add dev {cable} {direction} protocol all u32 match u32 0 0 "
            f"action mirred egress redirect dev {queue}"
            for direction in ("ingress", "egress")
        ]
    run_in(layout, "switch", ["tc", "-batch", "-"], "\n".join(commands) + "\n")


def set_packet_rate(layout, machine, packets_per_s):
    shape_packets(layout, machine_queue(machine), packets_per_s)


def shape_packets(layout, device, packets_per_s, limit=MACHINE_QUEUE_PACKETS):
    """Also changes the rate of a queue that is in use. `limit` is in bytes, unless it has a pfifo."""
    shaper = (
        f"tc qdisc replace dev {device} root handle 1: tbf "
        f"rate {packets_per_s * PACKET_BYTES * 8}bit mpu {PACKET_BYTES} "
        f"burst {MACHINE_BURST_PACKETS * PACKET_BYTES} limit {limit}"
    )
    run_in(layout, "switch", shaper.split())


def _steer_to_clients_cores(layout, machines, cores):
    """A send on a veth would run the bridge and the client's TCP on the machine's own core.

    Receive packet steering picks a core by connection, so each connection keeps its order.
    """
    mask = f"{sum(1 << core for core in sorted(os.sched_getaffinity(0))[-cores:]):x}"
    words = [mask[max(end - 8, 0) : end] for end in range(len(mask), 0, -8)]
    paths = [f"/sys/class/net/{port(machine, FRONT)}/queues/rx-0/rps_cpus" for machine in machines]
    processes.run(layout.inside("switch", ["tee", *paths]), ",".join(reversed(words)))


def _forwarding_ports(layout):
    return run_in(layout, "switch", ["bridge", "link"]).count("state forwarding")
