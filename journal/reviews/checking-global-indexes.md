# Checking global indexes, joins, `$out`, expiry and restores

*2027-01-04 · testing · record*

**Problem.** [Global indexes](../decisions/global-indexes.md) had one file of tests, written with the code, and none of them had a fault in the
middle of a write. An index that loses an entry gives no error, only a shorter answer. So someone who had not written them read the code
against [the promises](../../docs/reference/guarantees.md), and extended the simulator and the black-box check.

## What was found

**One way to a wrong answer, by reading.** A transaction looks entries up at its snapshot, and a deposed primary may rightly answer for
that time. But the entries of the transaction's *own* writes are later, and only the successor has them. One router thread never
goes back to an older primary, but a transaction's next statement may reach another thread, which has not yet heard of the election. The
query would then miss the transaction's own document. Now a transaction looks up afresh, so the keeper must prove that it
leads. No seed ever reached this, and its test can only show that the lookup is fresh. One that has not posted [must do so too](../bugs/clocks/bug-clock_jump_behind_a_cut_hides_a_write.md).

**One leftover, by seed 400021320.** A transaction had only locked what it read in a group, which was then drained and removed. Routers
answer for a removed group, so its nodes never heard that the transaction was over. They are now told for as long as they run.

**One mistake in the check.** Five seeds said that leases had not expired in 20 s. They had, but the client that looked gave up after a second, and
with the shortest turns its scan took longer. It now waits five; the 20 s stand.

No answer was ever seen to be wrong. Three suspicions were wrong:

- A page is cut off by naming its index and two encoded keys, so another index that took the name would cut it anywhere. But a newer index
  counts as a change, the read settles after it, and the second lookup finds its generation gone. A test now holds that in place.
- A write that stops for its entries, and then meets a move, seemed to lose the results so far and run twice. Every caller keeps one ID
  across its rounds, so receipts answer.
- An old transaction can write without posting once a generation is removed, and so seemed able to commit beneath a lookup.
  But keepers' clocks reach the router that retires it, and that router's clock reaches every group with the new definition.

## The simulator

Seeds from 400,000,000 run the main workload, with its usual checks, over two to five groups whose indexes are global. They add lists
of values, counts and sorted pages; pins, hiding and renaming of indexes; generations that wear out within seconds; and in a third of them,
shard keys that change. We chose this over a workload of its own because the existing graph already judges transactions' own writes, moving snapshots and retries.

**20,000 seeds passed, and proved much less than they seemed to.** Entries are never removed, so a value that has been used a few times leads to
every group, and a lost entry changes nothing. We had foreseen that, and let the values drift. It was not enough: switching the
rules off showed that none of the four about *when* an entry is posted was being tested. So on every beat two clients now write a value
that has never been used, just as two others look it up and then scan at the same time.

| Rule switched off | Caught in 100 seeds with drift alone | With races, the first three seeds to catch it |
|---|---|---|
| An insert waits for its posting | never | 17, 32, 38 |
| An update goes on above its posting | never | 13, 16, 17 |
| A transaction commits above its postings | never | 9, 13, 31 |
| A posting is majority-committed | never | 0, 174, 231 |

There are 17 such rules in all. Thirteen are caught by seeds. Four need too much to happen at once, and have scripts in which the wrong answer can be read:
`deposed_keeper`, `new_generation` and `retiring_generation`. The first is the hardest to stage, since a lookup that finds nothing sends the
query to the keeper itself, which then checks that it leads after all.

Seeds from 200,000,000 add joins, a `$out` that is repeated onto one target, and leases that are overdue from the start and race
their own expiry. A join and a `$out` are each one read, so the graph judges them too. A lease's two dates are decades from the present, so no
wrong clock excuses anything. Those from 250,000,000 also take backups, with each step through another router, and a whole backup is judged as one
fresh read. A restore is a client with files and sockets, so only the chaos drill runs that.

## Real processes

The simulator has only integers for keys. `test_global_index_shapes.py` draws descending, hashed, dotted, sparse and partial indexes, values of
many types, arrays and long keys, and compares each query with a plain scan. 150 indexes of 150 queries each all agreed.

The [chaos drill](../../drills/chaos/README.md) has `--global-indexes`, `--pipelines` and `--restores`. Its rounds strike all groups but one, which
says nothing about a promise that covers one election, so with the first option every other round strikes a single group.

## Results

All on 8-core virtual machines, with development builds of the code as it stood at the time.

| Check | Runs | Operations | Violations |
|---|--:|--:|--:|
| Simulator, global indexes, before the races | 20,000 | 4.3 million | 0 |
| Simulator, global indexes, with them | 24,000 | 8.8 million | 1, the open transaction above |
| Simulator, joins, `$out` and expiry | 11,000 | 3.5 million | 5, all the check's own |
| Chaos with global indexes: three runs reshaped, five had pipelines, two restores and one `--grey` | 7 | 956,000, under 281 faults | 0 |
| Chaos on a build that neither cut pages off nor tried the second keeper | 1 | 23,000 | 81 of `index-agrees`, 63 of `inserts-go-on` |

## Left as it is

- If both of a value's keepers lack a primary, a write of that value waits, though its own group is well. No design in which a reader asks
  only some groups can avoid that, and promise 5 says so. A lost zone brings it about for the length of an election.
- `createIndex` with `global: true` on an index that exists succeeds and pins nothing, as `hidden` does. `collMod` pins it.
- Restores are checked only on real processes, since the program is a client and no part of the simulator. They run after the load, and into the same cluster.
