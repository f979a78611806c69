# Keeping drivers through a short cut, and through a rolling restart

*2027-01-10 · operations · current*

The held handshake, and the failed `hello`, have since been [replaced](leaving-drivers-their-pools.md).

**The problem.** Six scripts showed errors that reached applications, with no wrong answer. Earlier pages had weighed fixes, and built none. They have three causes.

## A cut-off router failed every handshake at once

That is right if another router is well. If all are cut off, a polling or load-balanced driver spends its one resumption of a stream on the failure, and Java's gives up a transaction.

| Option | Verdict |
|---|---|
| Answer pooled connections, and fail monitors | Without logins they cannot be told apart, except PyMongo's. A monitor that is answered chooses the router for ten seconds. |
| Label the handshake's error `TransientTransactionError` | The connection may be for a repeated commit, and the transaction would then run twice. |
| **Hold the handshake for up to five seconds** | Chosen. A monitor that is held chooses nothing, and a pool's goes on if the nodes return. Java's is then closed, since its driver labels that itself. |

Five seconds is half of the shortest `connectTimeoutMS`. Both stream scripts and Java's pass, and so do variants with pauses of 11 s and 14 s. A load-balanced stream has two tries, so by reading it still ends in an outage of over 12 s.
The cost falls on a polling or load-balanced driver whose router alone is cut off: a command that needs a new connection there waits five seconds before it goes elsewhere.

## Node's driver labels no error of a cleared pool

A router that cannot claim a transaction's number closes the connection, since an error would say that the ID can never commit. The failed `hello` has by then cleared Node's pool, so that driver adds no label, however the connections are closed.
Holding the statement would only move the failure to a longer outage.

We had rejected the label as untrue. It is true of a *first* statement from that driver, which never begins one number on two routers, and it is just what the driver would have added. So that one case gets it, by the driver's name in its handshake.
Every other client's connection is closed, as before. The script passes, also with a pause of 14 s, streaming or polling.

## A polling driver remembers the last router as slow

It never sees that router go, so the next one's equal delay no longer steers it.

| Option | Verdict |
|---|---|
| Keep each router down for a heartbeat | Only `cluster restart` could, and each restart would take ten seconds more. |
| Shorten a connection's later delays | By the drivers' averages it cures PyMongo and not Node. It is part of the fix: they are a fifth. |
| **Each router is slower than the last** | Chosen. The catalog counts drains that follow within two minutes, and the delay is 0.5, 1 and then 1.5 s. More would outlast the drain. |

Both scripts pass, and Node's does with two rolling restarts in a row. By its average, Node's can still tie after five or more restarts of the same two routers without a break. The count waits for `finalize`, and is 0 while the catalog is silent.
