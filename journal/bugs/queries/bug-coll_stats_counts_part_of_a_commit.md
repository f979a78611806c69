# `collStats` counted none or a part of an acknowledged commit

*2027-01-05 · queries · fixed*

**How it showed.** An independent check of [commits in turns](../limits/bug-one_decision_deposes_every_primary.md) staged it in one primary. A
transaction's 2,000 inserts had been voted for, so its client could have been told that they were committed. The group's tally, which is what
`collStats` and `dbStats` give for a large collection, was 0. On real processes, `collStats` just after a commit of 50,000 inserts had counted hardly any.

**Cause.** A tally counts what has been staged, and did not wait for prepared transactions as a read does. With several groups that was an old
race. It became likely when large commits came to be staged in turns, after their acknowledgement, in one group too.

**Fix.** A tally waits for the collection's transactions that were prepared when it was asked for, and for any that is partly written.

**Tests.** `a_tally_counts_the_whole_of_a_commit_that_its_client_may_have_been_told_of` and `a_tally_counts_no_part_of_a_later_commit`, in
`crates/shard/tests/shard/half_written.rs`.

**Cost.** Like a read, it now waits while such a transaction's other group is down. An unbroken run of overlapping large commits delays it until there is a gap.

**Independent check.** Staged at c43cd52, on two groups. Four transactions each inserted 20,000 documents across both, while another client asked for `collStats` without a pause, and went on asking through six moves.
It saw only multiples of 20,000, and each commit was counted as soon as it was acknowledged. By reading, both requests that give a tally wait first. No primary was killed.
