# A replayed transaction makes a later commit aborted

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to statuses, 2027-01-09. After the only group and a router were lost, late copies of a whole old transaction made its session's later commits `aborted`.

**Cause.** Numbers above a session's first commit since the loss counted as new, as [the design](../../decisions/routers-as-witnesses.md) foresaw.

**Fix.** In a blind bucket with a silent router, nothing counts as new.

**Not chosen.** A commit that brings the new attempt's recovery token is no late copy, so the inference could be kept for those. That passes the script, but a client that runs an old number again would still get a false `aborted`.

**Cost.** In such a cluster, every ID that has not committed is `OutcomeUnknown`, with no end. So `forgetUnknownOutcomes`, an operator's word that nobody will ask about earlier transactions, now covers the latest loss too.
`after_the_loss_of_most_claim_replicas_only_what_is_known_to_be_new_is_called_aborted` asserted the inference, and now asserts unknown.
So did the simulator's `losses`, in a history that the cluster cannot tell from the script's. It now asserts unknown before that command, and `aborted` after.

**Test.** `a_replayed_commit_shows_no_later_number_to_be_new_until_an_operator_says_so`, in `crates/router/tests/router/witnesses.rs`.
