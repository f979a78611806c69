# One budget a turn, and no waiting for drafts

*2027-01-08 · limits · current*

**Problem.** `test_a_queue_of_costly_writers_leaves_the_primary_time_to_lead` [failed two times in five](../reviews/suites-on-a-crowded-machine.md) on crowded cores. It queues 40 writes, whose filters take 0.11 s each.

**Our guess was wrong.** We thought that a write which waits is not charged. It is: with cores to spare, the node answered for its metrics within about 0.12 s throughout, and once after 0.25 s.
Entries of nearly 40 operations had looked like 40 writes in one turn. In our runs they came before the lock's holder had committed, so they must have been the new sessions' claims.

We ran six copies on four shared cores, and read the watchdog's lines, which give the thread's state.

| State | Cause | Fix |
|---|---|---|
| Asleep | To let its workers go, the node's thread waited for every batch that they had, and each could hold a costly filter. It let them go just then, since a draft counts as load only once it ends | The link thread stops reading, and the node goes on turning until the last batch is back. A batch that has waited 100 ms for a worker is only decoded |
| Running | A turn had two budgets: one for what arrived, and a new one for the backlog. So two such writes ran with no heartbeat between them | If arrivals have made a break overdue, the backlog waits for the next turn |

Reading every search's callers found two that really were not charged for their rows: one that ends in a miss or a wait, and the one that looks for a document to share. Both now are.

**Result.** Before, all of six copies failed, at least four with elections, and one reached term 5. After, three of six passed, and one had an election. The machine was shared, and its load differed, so these are only rough.
The two fixes were not measured apart. The second has an exact test, `a_turn_that_begins_with_a_costly_write_takes_no_other_from_the_backlog`.

**What is left.** There a single write took over half a second. In two copies the backlog then became late, and a request was shed with error 462, as designed. In the third the backups gave up on a silent primary
before its watchdog had reported the stall. One statement cannot be split.

**Not built.**

- A smaller budget for a draft. Overdrawing unwinds, and a draft passes through the shared cache and through calls that expect a stored document's keys to be computable.
- Starting the budget at the top of each turn. Votes and decisions, which do not queue, could then take all of every one, and starve the backlog.
