"""What the tests and the benchmark of fleets share."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from lab.clients import Load
from lab.layout import SERVICE_PORT

# Settings that let many pairs share one machine's cores and memory.
SMALL_PAIRS = ["machine.spin_us=0", "service.max_connections=8192"]


@contextlib.contextmanager
def loads(lab, services, options_for):
    """A `Load` on each service, by name, with the keywords `options_for(name)`. They start and end
    together."""
    addresses = lab.state().services
    clients = {
        name: Load(lab, server=f"{addresses[name]}:{SERVICE_PORT}", **options_for(name))
        for name in services
    }
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(clients)) as pool:
        for started in [pool.submit(stack.enter_context, each) for each in clients.values()]:
            started.result()
        yield clients
        list(pool.map(Load.finish, clients.values()))


def changed_pairs(before, after):
    """The services that have had a failover or lost a backup between two of the lab's statuses."""
    then, now = before["pairs"], after["pairs"]
    return {name for name in then if then[name]["epoch"] != now[name]["epoch"]}
