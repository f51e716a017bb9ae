"""A server that runs each line that it is sent as Python, and answers with the value or the errno."""

import ast

from lab.layout import SERVICE_PORT

ANSWER = """
def answer(line):
    try:
        return eval(line, globals())
    except OSError as error:
        return errno.errorcode[error.errno]
    except Exception as error:
        return type(error).__name__
"""
SERVER = f"""
import errno, os, selectors, socket, sys, threading
{ANSWER}
def receive(client):
    try:
        return client.recv(4096)
    except ConnectionResetError:
        return b""
listener, ready = socket.create_server(("", {SERVICE_PORT})), selectors.DefaultSelector()
ready.register(listener, selectors.EVENT_READ)
while True:
    for key, _ in ready.select():
        if key.fileobj is listener:
            ready.register(listener.accept()[0], selectors.EVENT_READ)
        elif line := receive(key.fileobj):
            key.fileobj.sendall(repr(answer(line)).encode())
        else:
            ready.unregister(key.fileobj).fileobj.close()
"""
COMMAND = ["/usr/bin/python3", "-I", "-S", "-c", SERVER]


def ask(connection, expression):
    connection.sendall(expression.encode())
    return ast.literal_eval(connection.recv(4096).decode())
