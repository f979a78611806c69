# A prepare of format 29 was taken on unsettled

*2027-01-10 · lost-groups · fixed*

**Found by** a review of the bugs that were said to have no fix.

**How it showed.** [Such a prepare commits in the groups that are left](bug-one_round_prepare_meets_a_loss.md), though a lost one had refused it. The outcome cannot be known afterwards. But only the manual asked that none be left before an upgrade.

**Fix.** A node reads its store and the rest of its log, without writing, and refuses to start if they hold an undecided prepare of one round (`server/src/node/format_29.rs`). `cluster up` checks every directory before it starts any process.
Stores that 0.3.0 or 0.4.0 has opened are checked too, until format 32 is finalised.

**The way on was release 0.4.0** [until format 33](bug-upgrade_from_format_29_strands_a_cluster_with_a_prepare.md), and not the build that wrote the store. Across machines, the nodes with no such prepare will have started and marked their directories, which 0.1.0 then refuses. 0.4.0 opens both kinds.

| Option, by reading | Why not |
|---|---|
| Look only at the store | It has no log of its own, so the latest prepares are only in the node's log |
| A flag that opens it anyway | It brings the bug back, and 0.4.0 does the same work |
| Check only stores whose highest format is 29 | 0.3.0 and 0.4.0 mark a store as they open it, even while the transaction's other group is down |

**Cost.** One more reading of the log: once for a store of format 30, and at each start before `finalize` for one that has had format 29.

**Left.** The code that settles such prepares stays, since a member of 0.4.0 can hold one during a rolling upgrade. That takes a `finalize` of 0.4.0, with every group up, before it had settled them. `node --check` cannot read a running store, so a rolling restart learns of one only as that member fails to start.

**Tests.** The script, and `test_prepares_of_format_29_are_refused_and_left_untouched`. `one_whose_only_refusal_is_lost_commits_nowhere`, which expected the bug, has gone: it put the prepare into a running group.
