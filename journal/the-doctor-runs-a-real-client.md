# The doctor runs a real client, and moves the clock

The doctor approved three of 14 servers that then failed. Two looked a name up only when a request came, and Valkey forked only a minute after its first write. The doctor had watched one silent connection for a second.

| option | verdict |
|---|---|
| Look for `fork` and `getaddrinfo` among the program's symbols | Not built. Nearly every server has both. |
| Relay a port of the machine's loopback | Not built. It needs a client's TCP of our own, and the server's dials would have nowhere safe to go. |
| Run the operator's client in a private network, with a TUN device to the guest | Chosen. The client uses the kernel's TCP, and can start a stand-in for the issuer. Nothing reaches a real peer. |

The guest's clock is the doctor's to set, so two hours of it pass in 13 doubling steps. Debian's Redis, after one `SET`, is then caught forking. We stop at two hours because a scheduler with a fixed rate makes up for every period that it has missed.

We tried ten of Debian's servers that the project had not run. The doctor's author, a model, chose them, and none was then taken through a failover.

| verdict | servers |
|---|---|
| yes, and a real request succeeded | beanstalkd, lighttpd, webfs, stunnel, tinyproxy, pen, rinetd |
| no | ngIRCd forks for each client's lookup. nutcracker lacked its log's folder, since we had only unpacked its package |
| yes with a warning, and no request was made | Unbound, whose UDP port only allowed peers can reach |

A server that accepts nobody now shows in the status: the guest looks at its listeners' queues once a second. One that accepts and then ignores its clients does not, since to see that would take work in each read.
