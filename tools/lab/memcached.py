"""memcached as examples/ configures it, and its checking client."""

from lab.clients import Client
from lab.gateways import Example
from lab.layout import SERVICE_ADDRESS, built

PORT = 11211


def example():
    return Example("memcached", "memcached")


class Chains(Client):
    """Connections that race to add to counters by gets and cas. See tools/load/cas_chains.cc."""

    name, program, ready = "cas-chains", [built("cas-chains")], "progress"
    defaults = {"server": f"{SERVICE_ADDRESS}:{PORT}", "duration": 0, "max_stall_ms": 2000}

    def progress(self):
        assert self.is_running(), self.finish()
        return int(self.said("progress").partition("=")[2])
