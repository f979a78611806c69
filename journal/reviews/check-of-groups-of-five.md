# Check of groups of five

*2027-01-08 · replication · record*

An independent check of [groups of five](../decisions/groups-of-five.md). Each fault has a test that failed first, in the replica's `five.rs` or in `tests/test_five.py`.

| What broke | Fix |
|---|---|
| **Acknowledged writes were lost.** Two voters missed the fifth's vote. Two others came back on old disks, and passed the gate of four while the fifth, which held the writes, was silent | The gate of four waits for the fifth member too, unless three proven voters answer |
| **The same, through the gate of three.** A founder's disk stalled during the growth, so it forgot both votes in a crash | The voters change again only once those that stay have synced the last change |
| A founder's death in a shrink's last step stopped the group, since the fourth's syncs no longer counted | They count |
| A primary judged its group's room by the roomiest backup, even one without a vote | It goes by a majority of voters |
| A removed member's clock stayed a witness for ever, so it could second a later fast clock for expiry | It is dismissed |
| A router that had not read the catalog told `shrinkGroup` and `stepDownPrimary` that a group did not exist. The simulator had been told to accept that | It reads the catalog before it says so |

The model missed the first two because it loses only one disk while a group grows, and syncs a membership as it adopts it. [A later check](check-of-the-model-of-five.md) gave it both new rules.
The first has a price: a group that loses its fifth member between the two votes, and then has two others reboot at once, waits for that member or an operator.

**Held.** Vouching for three or four after a power cut, and for a survivor that lags another. On real processes: two founders on empty disks, then three, then all five formed again and the loss accepted.
Also 420 seeds in which a fault follows each change of membership at once, and disks go back to any age, past a shrink and a new growth.

**Only read.** Groups of three: each changed condition comes to what it was. A router's confirmation by one backup: the digest names the membership, and any three of four include one of the two that gave it.
Reads on backups, complaints, relays, handovers, replacements, rolling restarts, finalising beside a growth, and the uses of member 0. Backups, the console and the manifests were only searched for counts of three.

**Changed tests.** The test disk now keeps a batch's last membership, as a store does. The simulator's refusals of `finalizeUpgrade` are sound, since it must succeed once the faults end, and `addShard`'s is matched by its text.
It accepts `ShardNotFound` from `shrinkGroup` for any group, where only a spare or a removed one deserves it; `tests/test_five.py` covers a listed one.

**Left.** `WaybillGroupHasNoSpare` fires during a copy of over half an hour. `createIndexes` accepts a `commitQuorum` of 4 or 5 in a group of three. The Kubernetes manifests have only groups of three.
