# A collection is read-only while its copy takes its place

*2027-01-10 · operations · current*

**The problem.** [The steps for changing a shard key](changing-a-key-by-a-copy.md) stopped writes with a validator. Deletions and writes that bypass validation passed it, and the rename lost them. Nothing checked that the copy had the same indexes.

| Option | Verdict |
|---|---|
| Close it as a restore does | Reads would fail too, and the last round of catching up is a read. |
| Have the rename fail if anything was written since a given time | Nothing is lost, but a steady loader starves the switch. |
| Let a validator that nothing passes stop every write | MongoDB's does not, and the old steps themselves fill their copy past one. |
| **`collMod` with `readOnly`** | Chosen. |

Each statement then fails with 121, the code that applications were told to repeat. The command aborts open writers, and returns once prepared ones have ended, as closing for a restore does. So one round of catching up is enough, and step 4 has three lines in place of eight.
A rename over a read-only collection checks the copy's options and indexes, as `$out` does. Nothing follows the rename, so a program may die anywhere.

**It is a field of the entry, and no option.** Otherwise a backup taken during the switch would restore a collection that cannot be loaded. It takes the gate `READ_ONLY_COLLECTIONS`.

**The old steps run as they did, and can still lose writes.** At first a `collMod` to exactly their validator, beside a sharded collection that had it already, set `readOnly` too.
That [froze collections whose key nobody was changing](../bugs/sharding/bug-validator_that_freezes_a_second_collection_makes_it_read_only_for_good.md), and was deleted. The changelog says to take the new steps.
