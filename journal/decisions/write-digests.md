# Binding a receipt to its statement

*2027-01-10 · retries · current*

**The problem.** We had assumed that a number names one write. Three stock drivers break that. [Java](../bugs/retries/bug-java_bulk_write_is_acknowledged_and_lost_after_a_short_outage.md) and
[Node](../bugs/retries/bug-nodes_writes_side_by_side_in_one_session_are_acknowledged_and_lost.md) send new writes under a used number, which old receipts acknowledged.
[Go](../bugs/retries/bug-gos_bulk_write_inserts_a_document_twice_after_a_router_is_killed.md) changes a retry's `_id`s, so it ran again in another group.

**The design** (`router/write/digests.rs`, `protocol/digest.rs`) has two layers.

- *Each statement has a digest* of 64 bits: of its namespace, kind, documents and `let`, before `$$NOW` is bound, and of its write's *head*, the statements that begin in its first 8 MiB. It is stored inside the receipt, as `StatementResult::Bound`, so it goes wherever that goes: into prepare records, with moved ranges, and out of key zones.
  A group stops at a receipt with another digest, and the router turns that into the error. Backups and standbys carry no receipts: they refuse the number.
- *The claim has a digest of the whole write,* in the bits of the attempt that a claim replica already stores. That stops a copy that is bound for another group. If the claim replicas are silent it runs there, and is stored as well as acknowledged. That harms only Go's retry, which therefore waits for them.

The error is `OutcomeUnknown`, with no label. Nothing says which of the two writes its sender means, and a part of it may have run.

| Option | Verdict |
|---|---|
| Run a mismatch as a new write | Right for Java and Node, and doubles Go's. The server cannot tell which it has. |
| One digest of the command's bytes | Go writes a map's fields in another order each time, and a driver may cut a retry at another statement. |
| Sort the fields, then hash | It allocates. A sum of the elements' hashes needs one pass and no memory. |
| Digests only in claims | A claim gives up after half a second, and Java's mistake comes just after an outage. |
| Digests only in receipts | Go's retry never meets its receipt. |
| Send Go's inserts through the session's receipt group, as those with no `_id` go | A commit across groups for each document, and one group's election holds up all of them. |
| Every write waits for three claim replicas | [It breaks promise 5](unavoidable.md#a-number-is-used-twice-while-three-claim-replicas-are-down) for every driver. |

**Costs.** Each statement of a retryable write is 8 bytes longer between router and group, and each receipt 9 bytes longer in the log, with one small allocation. Claims are the same size in the log, and no round is added but Go's.
The router's time for a digest, as the best of seven runs on a busy machine:

| Document | Bytes | Time |
|---|--:|--:|
| 10 fields, some nested | 133 | 0.2 µs |
| 30 fields | 1,043 | 0.5 µs |
| One string | 1 MiB | 35 µs |
| An array of 100,000 integers | 1.04 MiB | 1.5 ms |

**Upgrades.** Digests are sent once a router has found the cluster at format 33, which is within a second of `finalize`. A receipt or a claim with none matches anything, so a retry across the upgrade is answered as before.
A router that cannot yet tell, having started while the catalog is silent, sends none, but still compares the receipts that it is given.

**What is left.**

- A new write that is the same as the last, under its number, is a retry to any server.
- If two copies have the same head of 8 MiB and differ in length, only the receipts tell the rest apart. An exclusive claim is refused instead, so a true retry of such a `bulkWrite` that is cut elsewhere gets the error.
- A Go map as a shard key's *value* can put a retry in another range under the same digest. Such a key cannot be matched reliably either.

**Wrong guesses.** One claim replica's word was at first enough to refuse a write. But a mismatch can take the two that had not heard of the first, and the true retry was then refused. It now takes three, or one once the wait has run out.

A digest at first covered its own statement alone, and we trusted the receipts to expose the rest of a write that began like the last. [They are in other groups](../bugs/retries/bug-javas_bulk_write_that_begins_like_the_last_is_acknowledged_without_its_first_write.md).

Four tests moved a date inside `let` to stand for the time between two copies. Those are different statements now, so they wait for a real deadline.
