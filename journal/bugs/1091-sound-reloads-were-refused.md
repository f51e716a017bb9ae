# Bug 1091: sound reloads were refused as if they dropped clients

**Found by** outside testing.

**How it showed.** Four reloads that Linux and 0.1.0 allow were refused: one that closes the first of two ports, one that binds again after 1.5 s, one after which the server greets and hangs up, and one that turns on a list of allowed clients.

**Cause.** Any FIN or RST to the made-up client of [bug 647](647-a-reload-deafened-nginx.md) counted as a drop.

**Fix.** A connection that is ended after the server has sent something doesn't count.

**What failed.** A closed port was at first let pass too, if anything listened in the end. A tester showed that two harmful reloads were then given (bug 1175): one after which the server binds late and ends at its first client, and one that closes the clients' port while a port for metrics listens. That is worse than a refusal, so it was undone.

**What is left.** The other three are still refused. That changes nothing, and the message now names `--unrehearsed`. To the made-up client a list of allowed clients is just what nginx does, and Abreast can't know which of two ports matters.
A second visit once the port is back would mend the late binding, and has not been tried. `test_one_that_only_makes_it_rebind_late_is_given` is expected to fail.

**Tests.** `test_one_that_moves_the_port_or_makes_the_server_greet_and_hang_up_is_given` and the next, in [test_signal.py](../../tests/system/test_signal.py).
