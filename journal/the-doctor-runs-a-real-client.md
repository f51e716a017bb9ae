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

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Asking the doctor

```
abreast doctor -- redis-server --save ''
abreast doctor --json --config a.toml --client 'redis-cli -h $HOST -p $PORT set a 1'
```

The doctor makes these checks. Each finding is `ok`, a `warning` or an `obstacle`, with advice, and any obstacle gives exit status 1. `--help` lists the options.

1. The machine: starting a guest, tracking its writes, packet sockets, swap, memory and cores.
2. The server: it runs as a guest, without a network, until it has accepted a connection and for a second more, with one checkpoint. That connection is silent, except that Redis is sent one `SET`.
3. The server's background work: the guest's clock is moved two hours ahead, and the server's logs show those times.

**The doctor sees only the calls that the server makes, so give it a real client.** `--client` is a shell command that must exit with status 0 within `--seconds`. The command runs as you, so be root. It has a private network that leads only to the guest,
at `$HOST` and `$PORT`. If the server needs an issuer or a name server, the command can `ip address add` that address to `lo`, and start a stand-in there. The doctor names each address that `outbound.allow` or `outbound.name_servers` lacks.

The doctor also says which [timing profile](../docs/configuration.md#the-fast-profile) fits. For `--watch` seconds, by default one, four threads wake each millisecond and note how late they are.
With `--config` or `--etcd`, the doctor times 21 swaps that etcd must refuse, which write nothing. The advice is `fast` unless a gap, or the median swap, was over 9 ms.
A second shows little, so watch each machine for ten minutes at its busiest. The doctor doesn't measure the link. Once the pair runs, [`longest_silence_ms`](../docs/monitoring.md) does.

With `--json` the doctor prints `can_protect`; `machine` and `server`, each with `ok` and `findings` (`check`, `grade`, `text`,
`advice`); `refused_calls` (`call`, `reason`, `in_the_way`); the `data_folders` that [should be volumes](../docs/guests.md#files); the end of `server_output`; and `timing` (`profile`, `longest_gap_ms`, and `swap_ms` or null).
