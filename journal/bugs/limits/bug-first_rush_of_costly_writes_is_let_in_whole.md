# A first rush of costly writes was let in whole

*2027-01-10 · limits · fixed*

**Found by** an independent check of the gate. The script sends 700 costly updates to an idle cluster at once, and another address's cheap write then waited for seconds.

**Cause.** The gate limited a lane only once replies told of a queue, and by then all were in the primary.

**Fix.** [A ramp](../../decisions/a-gate-for-rushes-and-jitter.md) lets a rush in no faster than the groups answer. That page has the two versions that failed. A burst on an idle router now takes a round trip more for each doubling above 16 commands.

**Test.** `a_rush_is_let_in_no_faster_than_its_group_answers_and_holds_up_no_other_group`, in `crates/router/tests/router/backlogs.rs`. The script failed before the fix, and passed five times of five after it.
