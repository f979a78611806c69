# Two old machines and one old disk of three lost writes

*2027-01-09 · replication · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** One member's name passed to a new machine, and another member was replaced. The third rebooted on a copy from before both, while the new machines were silent and
the old ones ran. The three elected, and a read missed 50 acknowledged writes.

The cause, the fix and the tests are those of [the same fault among five](bug-replaced_machine_and_two_failed_disks_of_five_lose_writes.md). The model's story is `NAME_TAKEN_AND_REPLACED`.
