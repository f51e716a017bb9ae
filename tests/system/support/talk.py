"""Speaks the authorizer's protocol on a plain socket, for clients that must misbehave."""

from load import iso8583


def receive(connection, count):
    data = b""
    while len(data) < count:
        more = connection.recv(count - len(data))
        assert more, "The service closed the connection."
        data += more
    return data


def next_answer(connection):
    return iso8583.unpack(receive(connection, int.from_bytes(receive(connection, 2), "big")))


def echo(connection, trace=1):
    connection.sendall(iso8583.pack(iso8583.echo(trace)))
    answer = next_answer(connection)
    assert (answer[iso8583.TYPE], int(answer[11])) == ("0810", trace), answer


def ask_for_download(connection, trace, records):
    connection.sendall(iso8583.pack(iso8583.download(trace, records)))


def read_download(connection, trace, records):
    """Reads and checks the records whose numbers are given."""
    for record in records:
        assert next_answer(connection)[63] == iso8583.record_letters(trace, record), record
