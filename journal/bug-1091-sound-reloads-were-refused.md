# Bug 1091: sound reloads were refused as if they dropped clients

**Found by** outside testing.

**How it showed.** Four reloads that Linux and 0.1.0 allow were refused: one that closes the first of two ports, one that binds again after 1.5 s, one after which the server greets and hangs up, and one that turns on a list of allowed clients.

**Cause.** Any FIN or RST to the made-up client of [bug 647](bug-647-a-reload-deafened-nginx.md) counted as a drop.

**Fix.** Only a connection that was accepted, and then ended without a byte, counts. A closed port is judged by whether anything listens in the end.

**What is left.** The list of allowed clients. To the made-up client that is just what nginx does, and Abreast can't know which addresses the list has. That refusal changes nothing, and now names the address and `--unrehearsed`.
To borrow a connected client's address would help only a service that has one, and has not been tried.

**Test.** `test_one_that_moves_the_port_or_makes_the_server_greet_and_hang_up_is_given`, in [test_signal.py](../tests/system/test_signal.py).
