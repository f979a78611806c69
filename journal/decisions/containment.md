# One request fails alone

*2027-01-04 · operations · current*

A check from outside stopped groups with ordinary requests. A work budget now limits what evaluation costs. This page
is about the rest: what is stored and sent, and what happens when evaluation has a bug anyway.

## Receipts and messages

An unordered insert of 100,000 documents that a validator refused left 100,000 receipts, each with its `errInfo`.
Sessions were passed on in pages of 1 MiB, but a page held at least one whole session, and errors were not counted. So
the next move sent them in one message: no write for six minutes, 136 elections, 4 GiB a node.

Dropping failures' receipts would be wrong, since [a late copy](late-copies.md) could then succeed after its client was
told that it had failed. So they are cut down. A reply already gave only codes after 1 MiB of errors; a group now does
the same *before* it stores a result, and a retry gets the same answer to the byte. A page of sessions can also end
part-way through one.

That was not enough. The test's insert still took over 60 s, explaining refusals that were then thrown away. A group now
stops explaining when the allowance is spent, and the whole test, with its move and its retry, takes 17 s on a
development build.

We then read every message and row for what a client can make it hold.

| | Bound |
|---|---|
| One write's receipts in a group | 1 MiB of errors, and one more; 16 MiB of upserted `_id`s, and one more. A pipeline could make 64 KiB of `_id` from a few bytes, 100,000 times. Later upserts fail. |
| Pages of sessions, and sessions in parcels | 1 MiB, and one receipt |
| Parcels of changes | by bytes, which now include the keys of deleted documents |
| Prepare records | 32 MiB, which now includes shared increments and their filters; 64 pins |
| `StillOpen`, `InDoubt` | 1,000 transactions. The first had no limit. |
| Pages of documents | 4 MiB, and one document. A sorted page was projected after it had been measured. |
| Log entries | closed at the first request that passes 1 MiB; a request stages at most a transaction, or 64 MiB and a statement |
| Catalog entries, and so definitions | 16 MiB, as documents |
| Every request and reply | 96 MiB, checked in one function before it is sent. Beyond that, the request fails. |

`Usage` has a few dozen bytes for each collection and is not paged. It would meet the last limit at over a million.

## Panics

We first meant to catch panics around a whole statement, and a whole command. But those change locks and sessions, and
a broken invariant there must stop the node. The query engine changes nothing, and each of its entry points already
opens a budget. So that is where a panic becomes an error, for nodes, routers and background work at once. Only a server
asks for this; the fuzzers and the simulator still see the panic. The log gives its place in the code and not its
message, which may quote a document.

## Which request stopped the primary?

A stack overflow or a loop that is never charged would still stop a primary, and the router would give the request to
the next. We weighed three kinds of evidence, and built the third.

- **Count the primaries that each request has outlived.** Everything queued behind the culprit has the same count. And
  the second crash is already the group's majority.
- **Retry suspects one at a time.** That finds it, but by losing a second primary, and it slows every ordinary failover.
- **Let the primary say.** A watchdog thread looks 20 times a second at which job the core is in. When one has had 200 ms
  of *processor* time, or the process is aborting, it tells that request's router. A pause, a crowded machine or a slow
  disk uses no processor time, so the request that happened to be running is not named.

Being named costs nothing if the primary survives. Otherwise the request fails with `RequestStoppedPrimary`. We wanted
to label it `RetryableWriteError`, as other unknown outcomes are, but the driver would then hand it on for us, through
another router. So it is an unlabelled error of the whole command, like a timeout. Votes and decisions are never named.

This does not stop a client from sending it again. Relays, other signals and kills for memory [came later](../bugs/limits/bug-relayed_request_stops_two_primaries.md).

## Background work

An index build is resumed by each new primary, so it has no router to give up on it. A new primary now logs that it is
about to take the step, and after two such tries at one position the build fails. Our first version did that as soon as
it was elected, and a randomised test failed a sound build with three failovers in a row. It now serves for 2 s first.

Expiry that fails on a document logs the collection and rests, where it used to try again every 5 s in silence. So
does a sweep of orphans, which used to try again every millisecond. Sweeps and parcels also give way by the work that
their indexes take, and not only by their size.

Reading turned up one more: a new primary parsed every definition before its first heartbeat. With 160 collections
whose validators had 50,000 clauses, and an election timeout of 300 ms, a restarted group took 17 elections and 25 s to
accept a write. It now reads them in turns, and took one election and 2.7 s.
