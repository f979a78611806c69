# A migration carries `_id`s, and reads each document again

*2027-01-08 · backups · current*

**The problem.** An export and import of a live MongoDB gave 390 debits and 270 ledger rows for 1,336 transfers, and exited 0.

**Not built: replaying events.** That is the usual design, and costs the source least. But the copy is of no one time, so an `updateDescription` can meet a later document and fail, or leave its fields in another order.
MongoDB's post-images must be turned on in the source, and a snapshot there lasts five minutes.

**Chosen.** The copy and the change stream each only name `_id`s. One routine reads them on both sides, puts right what differs, and reads the target back. It can be repeated in any order, so resuming needs
only a token and the last `_id`. Changes of shard key and twins need no case of their own. Definitions go the same way: the source is listed every 30 s, and no event is interpreted but to forget a name.
The price is three reads for each write, and a whole copy after a rename.

- **A document is replaced in place, since 2027-01-10.** Deleting and inserting it gave a busy one [a long past](long-pasts.md), and hid it from readers in between. Whatever still differs afterwards is deleted and inserted as before.
  That covers a new shard key, swapped unique keys, a field that begins with `$` and an empty timestamp, with no list of such cases. Only they cost a fourth read.
- **A thread of its own reports the lag.** It used to be worked out after each step, from times that were read before it. So a stalled run said nothing, and then "0 s behind".
- **Unique indexes stay on.** Building them at the cut-over would lengthen it by the size of the data. A duplicate key means that the key's old holder has an event still to come, so the refused `_id` is kept and tried with each batch.
- **Copying and following take turns.** Otherwise the source's oplog would have to outlast the copy.
- **The target judges what can be carried.** Each definition is tried there, empty, so no list of features can go stale, and the way back needs no second list.
- **Two mistakes would destroy the source,** and both are refused: one cluster on both sides with `--drop`, and the sides swapped under an old `--state`.

**Measured,** on a shared machine, by `make drill NAME=migrate` with two MongoDB 8.3 shards, 15,000 documents, 150 writes a second and three kills: the main job's audit passed on Waybill.
The cut-over took 35 s, most of it waiting for MongoDB's idle shards to advance its stream. `appendOplogNote` would end that wait, but it writes to the source and needs another role.
Not measured: the highest rate that it can follow, and any large copy.
