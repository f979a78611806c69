# Sending drivers away without clearing their pools, and only if it helps

*2027-01-10 · operations · current*

**The problem.** When a driver clears its pool, it fails whoever waits for a connection, and repeats those calls on a path that is seldom tried. PyMongo then leaves out a part of a bulk write,
Java's driver uses an old number, and Node's sends a batch twice. A `mongos` causes that only by dying. We caused it in four ways: a failed `hello`, `ShutdownInProgress`, a connection that we closed, and a handshake refused at `connections_max`.
`tests/test_drivers_writes.py` lost acknowledged writes of Python's and Java's on 0.5.0 in its first run, in a pause, in a cut and in a restart.

## How to send a driver away

| Option | Verdict |
|---|---|
| Fail `hello`, but later | Any longer outage loses the same writes. |
| Fail `hello` once refusals have stopped, as we did for Node | A monitor that is failed reconnects, and without logins its handshake looks like a pool's. Failing both fails a waiting call, and answering both invites the driver back. |
| Only seem slow | Drivers take a timing every ten seconds, and commands that are under way stay stuck. |
| **Refuse commands with 11602, hold the monitor's `hello` for its heartbeat, and seem slow** | Chosen. Every driver then leaves the router and keeps its pool, so those who wait are refused in turn, and repeated in the usual way. |

A stopping router does the same, and answers its pools' handshakes to the end. Where a cut-off router would close a first statement's connection, the four drivers get the label that they would add themselves.
A refused handshake now bears the router's `topologyVersion`, by which PyMongo and Node's driver take it for old news.
This replaces the held handshake and the special case for Node of [the earlier design](drivers-through-cuts-and-restarts.md). Our own tools, and clients that name no driver, still get a failed `hello`.

## When to send it away

In an outage of the nodes every router refuses, and calls use up their retries. A router cannot tell that from its own cut by silence alone.

| Option | Verdict |
|---|---|
| Wait some seconds first | It delays every real failover, and still fails in a longer outage. |
| Go by TCP, since a paused process's kernel still acknowledges | True of SIGSTOP, but not of a frozen machine, a cut of all routers, or a proxy. |
| **Ask the other routers' `/ready`** | Chosen. Routers list themselves in the catalog once a minute, and read the list each second. |

It keeps its clients only on evidence: every other router answers 503, or it has no other. One that is silent, or refuses the connection, may be serving beyond the cut.
The list may be stale, so it keeps them for 30 s at most. With TLS it asks for the member's certificate, since the public one's names and authority are the operator's.

## Costs

- A router that alone is cut off gives up 0.3 to 0.8 s later than before, and up to half a second more for each other router that is slow to answer.
- A driver that was idle meanwhile is refused once, and repeats the command elsewhere. After the cut it prefers other routers for a minute or two.
- For 150 s after a router has died or stopped, or if routers cannot reach each other's HTTP ports, or before `finalize`, an outage of the nodes is treated as a cut. Calls may then fail, but no pool is cleared.
- A stopping router stays for a second after its last refusal. With 0.2 s it left while Node was busy building a batch, and nine calls failed on dead connections. A program that stalls for longer, with calls queued for a connection, meets its end as if it were killed.
- A client that names only one of several routers is sent away like the rest.
- Each router makes one more read of the catalog a second.
