# After a vouched catalog, a vouched group waits for every other (a limit: no fix is safe)

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** The catalog and g0 were vouched for on current disks, while g1 was away. A collection that is wholly in g0 could not be read until g1 was back.

**Cause.** A group is reconciled only after the catalog, which asks every group.

**Why no fix is safe.** Take two histories. In one the disks are current. In the other they stopped at the same byte, and the other members then moved the collection to g1, which took acknowledged writes and lost nothing.
The two vouched disks are the same in both. So is a router that has restarted, or that never used the collection. Only g1 differs.

| Option | In the second history |
|---|---|
| Serve at once, as 0.3.0 did | Writes go to g0, and are swept when g1 returns: `late_adoption_of_a_move_deletes_writes_made_after_vouching`. |
| Serve only reads, which would pass the script | They miss acknowledged writes that are on sound disks, and which no operator gave up. |
| Serve what has no move on record | The whole move, from its record on, is later than both disks. |

It is therefore [a limit](../../decisions/unavoidable.md#a-vouched-group-waits-for-every-other-after-a-vouched-catalog), and the guarantees state it.

**The ways out.** Bring g1 back, vouch for it, or accept its loss.

**Test.** The script of this name, as an expected failure.
