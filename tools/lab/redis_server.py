"""Debian's Redis as a lab's guest, and its own clients."""

import os

from lab.layout import ROOT, SERVICE_ADDRESS

PORT = 6379
WHERE = ["-h", SERVICE_ADDRESS, "-p", str(PORT)]


def command(*more):
    """The settings of examples/redis, as arguments, since the guest's user may not reach the file."""
    with open(os.path.join(ROOT, "examples/redis/redis.conf"), encoding="utf-8") as file:
        settings = [line.split() for line in file if line.strip() and not line.startswith("#")]
    words = [word for name, value in settings for word in (f"--{name}", value.strip('"'))]
    return ["/usr/bin/redis-server", *words, "--dir", "/", *more]
