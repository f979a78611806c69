# A third hunt for requests that stop a group

*2027-01-04 · testing · record*

The [second hunt](second-hunt.md) found something in its last pass, so someone else went on, chiefly in code that was newer than
it. The measures were the watchdog's log, terms, peak memory and a bystander's pings. Times are from a development build on a
crowded 32-core machine.

## Large twins

Each write to a twin read all the others in its group, so 150 of 4 MB cost two elections.

- *Number places by a hash of the shard key.* A client can choose keys that collide.
- *Read them in turns.* Each write would still cost the size of all of them.
- *Ask the listing*, which moves already keep: its entries are a shard key and then a place. We chose this, and no row changed.

A new twin takes a place that its shard key has had before, or the first, or the one after the last. A plain insert stops at
the first twin that it meets. Moving 75 such twins to join 75 others now takes 2.6 s and updating all takes 1.2 s, with no election.

## What else it found

| Request | Before | Now |
|---|---|---|
| 400 tiny inserts that repeat the `_id`s, or unique keys, of four 15 MB documents | An election: reading the other document was not counted. | It counts, so the batch takes turns. |
| A 1,900-byte value and an `$in` of 200,000, on a compound index | An election. The plan copied the value into every range until the budget ran out. | It keeps one wider range, and answers in 0.3 s. |
| Twelve documents that are too costly for 60 global indexes | The router froze for 3.9 s, listing entries that the group would refuse. | It stops early, and the group asks for what is missing. Deferred writes have the same bound. |
| Filling a costly partial global index | The router froze for 4.5 s. | 0.1 s. It pauses. |
| A shared increment, after reading 40 documents of 3 MB | The vote read them all again without a break, and the watchdog named it. | A document over 1 MiB is not pinned, so such a transaction does not share. |
| 500 queries of 1 KiB, each with 40 counted patterns, sent three times | 700 MiB in kept pages that were reckoned at 5 KiB each. | Compiled patterns count, there and among parsed filters. |
| 150 idle cursors with such patterns | 1.4 GB in a router, none of it in the query budget. | They count, and further cursors are refused. |
| Four open transactions, each with 40 filters of 8 MB | 1.6 GB in a router, kept in case their snapshots moved. | It keeps copies of 256 KiB at most. Beyond that the snapshot stays put. |
| 60 idle cursors whose commands had comments of 8 MB | 640 MB in a router: a slice of the filter kept the whole message. | A small part of a large command is copied. |

By reading, a move's walk counted a 4 MB shard key as a sixteenth of a row, and a parcel's departures did not count the
documents that they deleted. Both are mended. Those two, and the router's two freezes, later got tests that count work. Each fails with its fix taken out.

## The replaced fault tests

The replacements for a backup under a drop, a move whose router died, and the simulator's search for second copies are as strict
as before. Two had lost something, which is now tested again: a member that holds writes which two old disks lack, with no
vouching, and the reports of expiry and of a move that cannot finish a document.

## A seed

Seed 200000052 said that expiry took over 20 s. Its trace shows the last lease deleted under 4 s after healing. The *reader* that
looked for leases never finished: with that seed's cache misses, one `getMore` for all of them outlasted its timeout of 1 s, ten
times over. We made it read in batches, which was wrong: [the fault was the shard's](../decisions/reads-from-disk.md#in-the-simulator), and the test is back as it was.

## The last pass

After the last fix, some twenty new probes found nothing: sorts and groups by 2 MB keys, 50 clients on one 11 MB document, contended
deferred writes, long lists over many ranges, and idle cursors and transactions with large commands. That pass was short, and nearly
every earlier one found something. Relays through backups were only read, and not tried with large requests.
