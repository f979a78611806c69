# Writes that vouching gives up

*2027-01-04 · replication · current*

**How we knew.** An independent check vouched for an old disk and then started the member that held the only copy of some
acknowledged writes. The runbook said that it would keep them and wait. It rolled them back, with one INFO line.

**Our wrong guess.** We had a test for this, and it passed. It flushed the member's store before killing it, so the member
knew the writes to be committed and refused to cut them. But the store has no write-ahead log. A killed member remembers
only its last flush, and all that came later looks like any tail that never reached a majority. And a member that did wait
would resync over its store as soon as the primary's log had moved past it.

**The question is which cuts may drop an acknowledged write.** The member cannot tell from its own disk.

| Option | Why not, or why |
|---|---|
| Keep every rollback, as MongoDB does | Nearly every failover under load has one, and none of those was acknowledged. An alert on them would be ignored. |
| Log a record of the vouching | The returning member reads it only after it has cut its own entries to make room, and never if it resyncs. |
| A field in each heartbeat and in each member's standing | It works, but is one more thing to carry through elections and replacements. |
| **Vouching raises the term to the next multiple of a billion** | Chosen. Terms already reach everyone, durably. An entry is in doubt exactly when a later *era* replaces it. |

The leap closes a second hole, which we found by reading and did not reproduce. An old disk has forgotten the terms in which
it voted, so its group could elect a second primary in one of them. Two different entries would then have the same term and
index, and the returning member would take its log to match. The price is an election, and terms like 1000000001.

**Wait, or go on?** A member that waits keeps everything, but leaves the group with no spare until someone acts, even when
the vouched disk was current and the tail was never acknowledged. So it sets the history aside and rejoins by itself.
If the disk has no room for that, it cuts nothing.

**What is kept** is a checkpoint of the store, in hard links, and the log from where the histories part. Entries alone would
not do: they hold deltas, and numbers in place of collections' names. If neither log reaches back to the parting, the
checkpoint is all there is, and `waybill given-up` prints every document in it with its time.

**What is left.** Two old disks with no vouching are outside the fault model, and begin no era. Eras have since been placed
[by the clock and by chance](../bugs/lost-groups/bug-second_vouching_reuses_terms.md), in place of multiples of a billion. Changes to collections and indexes show only
as the catalog's documents. The checkpoint is made on the node's thread, so that backup is silent while its store flushes.
