# A slow router that had just started stamped dates that expire at once

*2027-01-05 · clocks · fixed*

**How it showed.** A router whose clock was two hours behind was started while clients waited. Their first `update`, `findAndModify` and `$merge`
stored a `$$NOW` that was two hours old, which a TTL index of one hour would delete. A machine that has just booted is the likeliest to have such a clock.

**The cause.** A router [corrects its dates by the primaries'](bug-slow_clock_expires_fresh_documents.md), but a command's `$$NOW` was fixed as it was
parsed, before the router had reached any of them. Each of its threads also went only by what it had heard itself.

**The fix.** A command that may store `$$NOW` first waits until the router has the catalog's key (`Operation::check_clock`). A primary tells its
date before any reply, so one has been heard by then. A thread that has heard none goes by another's.

**Test.** `test_nor_does_a_slow_router_that_has_yet_to_hear_from_a_primary`, which fails at 8d0580a.

**The cost.** None: such a command needed the key for its route anyway.

## Independent check

By reading. A primary's date follows its announcement at once, ahead of any reply, also through a relay; the key comes only from the catalog, even now that routes may come from the groups; and each command that
stores a date waits for the key first. Nothing was found.
