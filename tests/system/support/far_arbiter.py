"""Puts etcd further from a machine, as another zone or a slow disk would."""

import contextlib
import socket
import threading
import time

from lab.layout import ARBITER, MEMBERS, address

ETCD_PORT = 2379
RELAYED_MARK = 1


def _in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class FarArbiter:
    """From now on, the machine's calls take `round_trip_s` longer. That may be changed."""

    def __init__(self, lab, machine, round_trip_s):
        self.round_trip_s = round_trip_s
        self.loses_answers = lambda: False
        self._inside = lambda: lab.inside(machine)
        rules = ["add table ip far", "add chain ip far out { type nat hook output priority 0; }"]
        for member in (address(each, ARBITER) for each in MEMBERS):
            with self._inside():
                listener = socket.create_server(("127.0.0.1", 0))
            rules.append(
                f"add rule ip far out meta mark 0 ip daddr {member} tcp dport {ETCD_PORT} "
                f"redirect to :{listener.getsockname()[1]}"
            )
            _in_background(self._relay, listener, member)
        lab.run_on(machine, ["nft", ";".join(rules)]).check_returncode()
        lab.run_on(machine, ["ss", "--kill", f"dport = :{ETCD_PORT}"])

    def _relay(self, listener, member):
        while True:
            near = listener.accept()[0]
            with contextlib.suppress(OSError):
                with self._inside():
                    far = socket.socket()
                far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, RELAYED_MARK)
                far.connect((member, ETCD_PORT))
                _in_background(self._carry, near, far, False)
                _in_background(self._carry, far, near, True)

    def _carry(self, source, target, is_answer):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                time.sleep(self.round_trip_s if is_answer else 0)
                if is_answer and self.loses_answers():
                    break
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class WithoutWrites(FarArbiter):
    """The machine's writes to etcd are lost, until `loses` is cleared."""

    loses = True
    mark = b"request_put"

    def _carry(self, source, target, is_answer):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not (self.loses and self.mark in data):
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class WithoutRestoration(WithoutWrites):
    """Only the writes that would put a missing record back are lost."""

    mark = b'"result":"EQUAL","target":"VERSION"'
