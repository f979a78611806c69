# A shared counter spread an outage to other documents

*2027-01-05 · transactions · fixed*

**How it showed.** Two transactions incremented one counter. The first was prepared, and waited for another group's election. The second
touched only a healthy group and was acknowledged, yet none of its documents could be read or written until the election ended.

**Cause.** Increments become versions in order of commit time, so the second's decision waited for the first's, with all its writes and locks.

**Fix.** A decision that has waited 100 ms for its turn goes round the increments that must wait. It stages its other writes, its
increments of other counters among them, records its commit in its session, and lets go of every lock but theirs. The row that says how far
a large commit has got now also lists what was passed over, and whether the locks have gone, so a successor writes nothing twice and
takes back no lock that another may hold. The transaction stays prepared, and its other groups keep its outcome, until the last increment is written.

Refusing such transactions would have left a window, since nobody can tell at first that a vote will be late. Turning increments away
from a stuck one was tried before, and made a busy document collapse.

**Tests.** `a_commit_behind_an_undecided_increment_holds_only_that_document`, in `crates/shard/tests/shard/prepared.rs`, with failovers
at each stage. `an_increment_behind_a_stuck_one_commits_and_gives_up_its_other_documents`, in `crates/router/tests/router/outages.rs`,
brings back the case that fa9afcb took out. The simulator's `HASTY_COUNTER_SEEDS` go round at once, under every fault, since its other
seeds seldom wait so long.

**Cost.** The row for a staged commit has a new format. A decision that waits so long logs two more rows.

**Independent check.** Read for a pause or a failover between any two steps, a second decision, and a move of a document that has been
let go. Both tests fail on the code before it. The simulator took the path once in 300 seeds, so the hasty seeds were added: 300 of them took it
115 times, and passed.

A second check staged such a commit, its session's next number on a document that it had let go, and then a move of that document, the build of a unique index or a drop, each with and
without a failover and with status queries: `a_commit_that_has_gone_round_an_increment_is_whole_whatever_happens_next`, in `outages.rs`. All held. So did 400 more hasty seeds, which took the path 162 times.
Backups were only read for: 60 hasty backup seeds passed, but took it once. Counting the size of the counter's collection still waits for the increment.

A third check found that so did counting the size of any other collection that the commit had written. That is mended, and
`a_commit_that_has_gone_round_an_increment_holds_up_no_tally_of_its_other_collections` fails without it.
