"""Brings the machines' HTTP out of their namespaces, to this machine's own loopback."""

import contextlib
import http.client
import socket
import socketserver
import threading

HTTP_ADDRESS = ("127.0.0.1", 7480)
PATIENCE_S = 1


def connect(lab, machine, timeout_s=PATIENCE_S):
    with lab.inside(machine):
        return socket.create_connection(HTTP_ADDRESS, timeout_s)


def get(lab, machine, path, method="GET", timeout_s=PATIENCE_S):
    """The status and the text of one machine's answer. Raises OSError if there is none."""
    with contextlib.closing(http.client.HTTPConnection(*HTTP_ADDRESS)) as client:
        client.sock = connect(lab, machine, timeout_s)
        client.request(method, path)
        response = client.getresponse()
        return response.status, response.read().decode()


class _Forwarder(socketserver.StreamRequestHandler):
    timeout = 5

    def handle(self):
        with contextlib.suppress(OSError, http.client.HTTPException):
            request = self.rfile.readline(1024)
            http.client.parse_headers(self.rfile)
            with connect(self.server.lab, self.server.choose_machine()) as machine:
                machine.sendall(request + b"\r\n")
                while part := machine.recv(65536):
                    self.wfile.write(part)


class Relay(socketserver.ThreadingTCPServer):
    """Serves at `url` inside `with`: one machine's page, or by default whichever is ready, as a
    load balancer that checks /readyz would."""

    def __init__(self, lab, machine=None):
        super().__init__((HTTP_ADDRESS[0], 0), _Forwarder)
        self.lab = lab
        self.url = "http://{}:{}/".format(*self.server_address)
        self._machines = [machine] if machine else lab.state().machines
        self._chosen = self._machines[0]

    def choose_machine(self):
        for machine in self._machines if len(self._machines) > 1 else ():
            with contextlib.suppress(OSError, http.client.HTTPException):
                if get(self.lab, machine, "/readyz", timeout_s=0.3)[0] == 200:
                    self._chosen = machine
                    break
        return self._chosen

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
