# The operator's probe only tells

## The problem

Outside testing made a server loop on both twins. The status said `protected` and `serving`, and all three health checks passed. Twins that fail alike agree, and Abreast can't know what a right answer is.

## Options

| option | |
|---|---|
| A request and an expected answer in the settings | It could go through a mount's tunnel, and so work on the primary's own machine. But TLS, logins and binary protocols need a real client. |
| **A command** | Chosen. Any client will do, and it tests the clients' own path. It is run as `storage.key_command` is. |
| Fail over, or restart, when it fails | The twin has the same fault, and a restart loses memory. A wrong verdict must never cost data. |

One failure means little, since a failover or a deploy can outlast a probe's timeout. So it takes three in a row.

## What is left

The primary's own machine can't reach the service, so its `/readyz` needs a probe that asks by way of another host. A verdict isn't passed between seats, since that would put it in the protocol.
