# Removing two groups discarded history that was held

*2027-01-09 · sharding · fixed*

**Found by** the independent check of clients and streams at 0.3.0, 2027-01-09.

**How it showed.** Two groups each had 10 MiB of held history, under a limit of 16. After both were removed, the consumer's token got error 286.

**Cause.** The catalog counted all that it adopted against its one limit.

**Fix.** A group logs how much it has adopted, and through what time, and allows that on top of its limit. The allowance shrinks as the rows of that time go. The row waits for format 31 (`INHERITANCES`).
The catalog's nodes may thus keep `retentionMiB` for each removed group.

**Rejected.** Not counting adopted rows, which needs no new row. They would then not give way on a disk that is nearly full, nor show in the metrics.

**Test.** `each_removed_group_keeps_its_own_allowance_of_history` (router), and [the script](../../../tests/bugs/sharding/removing_two_groups_discards_history_that_is_held.py).
