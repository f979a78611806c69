# A unique index across groups, without a transaction

*2027-01-10 · indexes · current*

**Problem.** Tracking numbers must be unique, and the shard key is the customer. `createIndex({tracking: 1}, {unique: true})` was refused, Mongoose swallowed the error, and duplicates got in.

## Who owns a value

Only the last was built. The first was timed from the client's side, with a second collection sharded by the value.

| Option | Verdict |
|---|---|
| A document for each value in a hidden collection, written in the write's transaction | It was the plan, since moves, locks and commits come with it. But a prepare holds one receipt, so a retryable `insertMany` would be a thousand commits in a row. Deletions and expiry would be transactions too. And a second collection must follow every rename, drop, backup, stream, listing and role, and be rebuilt after a loss on either side |
| The same documents, reserved first and taken over when stale | Batches stay batches, but it needs a sweeper, and a takeover must still stop the write that is on its way |
| A reservation with a lease | A value that was just deleted could not be used until its lease ran out |
| Ordinary global indexes, and a lookup before the write | Four groups and three rounds for an insert, and they leave out nulls, arrays, long keys and collations |
| **Each group's own unique index, entries that say where else to check, and timestamp ordering** | Chosen |

The entries are a global index's, so they are filled, copied off a leaving group, replaced when half are stale, and retired after a loss by code that was there. Nothing says that a value is *taken*
but the document itself, so nothing can be left held, and giving a value up costs nothing. And checking every group is always right, so a collection is safe whenever it has no entries: after a loss, a restore or a sharding, and in key zones.

Two writers that both post and then check can still miss each other, since neither has written yet. So the index shard gives tickets in order, and a check leaves a fence against earlier ones, as a read does in CockroachDB's timestamp cache.
Fences are only in memory. An election or an arriving range raises one floor over them all, which costs the writes in flight a second ticket.
The router sends its finding to the document's group even when that is "taken", so the error comes after the validator's, and has a receipt like any other.

A transaction cannot know its keys beforehand without running twice. It writes first, and its lock on the key does a ticket's work.

## What the model and the tests showed

`crates/model/src/spanning.rs` needs each of its seven rules. One was missing from the first sketch: a transaction that passes over a rival in its own group must confirm its route there, since that rival's range may have left after the statement ran.

- **A build's checks lie.** A group that has indexed half its documents calls a value free. Making checks wait would stop writes for the whole build. So when all have built, each group is *sealed*, which voids every earlier ticket, and the router merges the keys that are older than that. It holds no snapshot, and a page for each group.
- **Long keys.** The first lookup digested the planner's whole key, where the index stores a cut one. Random writes beside an unsharded collection found that at once.
- **One key in 256.** A generation is copied by `KeyRange::full`, which ends at `0xFF`, and a digest may begin with that. A drain then lost 3 entries of 499, and let their duplicates in. 700 simulated seeds had passed, with too few values each. The first ad hoc drain found it.
- **A wait that nobody saw.** Checks were joined through an iterator of unknown length, which polls only what has been woken, so a pool full of waiting inserts was never found to be exhausted.

## Cost

| Requests to groups, counted in `router/tests/router/spanning.rs` | |
|---|--:|
| An update that keeps the value, or a deletion | 1, as before |
| An insert | 2 |
| An update to a new value, which is refused once to learn it | 3 |

A query by the value asks two groups at most, or one if nobody has it.

One PyMongo client, five groups on eight cores, data in memory, a development build, and 500-byte documents. Each figure is the range of three runs' medians, in milliseconds.

| | Not unique | Spanning | Spanning, `global: false` | An owner's document, in a client's transaction |
|---|---|---|---|---|
| An insert | 1.72-1.75 | 2.46-2.62 | 2.08-2.21 | 3.35-3.64 |
| An update of another field | 1.68-1.86 | 1.82-1.88 | 1.77-1.96 | |
| An update of the value | 1.89-1.96 | 3.08-3.38 | 2.77-2.99 | |
| A deletion | 1.76-1.97 | 1.75-1.97 | 1.57-1.81 | |
| An insert in a transaction | 2.15-2.28 | 2.60-2.86 | 2.45-2.58 | |
| 1,000 inserts, unordered | 14-16 | 23-25 | 23-27 | |
| 1,000 inserts, ordered | 591-639 | 655-734 | 700-732 | |
| `findOne` by the value | 1.09-1.12 | 1.45-1.63 | 1.06-1.31 | |

An index of 200,000 documents took 2.4 s until its entries were ready, against 0.23 s for one that is not unique.

We expected entries to be quicker even here. On five idle groups, asking all is: a check logs nothing, and all go in one round. Entries are kept from three groups on all the same,
since without them every insert costs each group a request, and waits for any group's election.

## What is left

- A write of a new value waits for its one index shard's election. Two of three would avoid that, for a third group in every insert.
- A refused duplicate leaves its entry, so a query for that value asks one more group until the generation is replaced.
- Rivals for one value fence each other, and back off at random. 40 clients that took and deleted one value for 4 s, on a crowded machine, took it 40 times, and the slowest insert took 2.4 s.
- Every router that meets an unfinished build merges its keys, from the start.
- `prepareUnique` and conversions are refused. They would change what a live generation holds.
