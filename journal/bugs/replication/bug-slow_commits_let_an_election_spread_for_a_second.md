# After slow commits, an election held other documents for a second

*2027-01-09 · replication · fixed*

**Found by** [the independent check of earlier votes](../../reviews/check-of-earlier-votes.md), 2027-01-08. A transaction that followed a prepared one, which needed an electing group, kept its other documents locked for a second, where promise 5 had said 0.2 s.

**Cause.** A primary could tell a stuck prepare from a slow one only by its age, and that limit [grows with the time that votes take](../../decisions/patience.md).

**Fix.** The router that is collecting the votes knows better. While a voter is silent, it tells the groups that have prepared, every 50 ms (`next_vote` in `router/src/commit/settle.rs`). For such a transaction they use the shortest limit.
One that waits for a group which is only slow keeps the longer one. The message is the one that open transactions already use, and 0.3.0 ignores it for a prepared one, so it needs no gate.

**Cost.** A timer for each vote after a round's first. It was not measured. If the router has died as well, nobody reports, and the wait can still be a second.

**Test.** `a_follower_soon_frees_its_other_documents_in_an_election_though_commits_were_slow`, in `crates/router/tests/router/followers.rs`.
