# A rename ran twice, or answered ok without having run

*2027-01-05 · catalog · fixed*

**How it showed.** A router was paused during a rename, which others finished or cancelled. When it went on, it ran the rename
again and dropped a new target, or answered ok for a rename that never happened.

**Cause.** It judged the outcome by which collection then had the source's name.

**Fix.** Each try at a rename has a *ticket* in `catalog.renames`, made before it begins. Whoever finishes the rename marks the
ticket before the source's entry is dropped. So once the source has stopped leaving, the ticket says whether the rename happened,
whatever was done to either name since. Its holder then deletes it, and those of dead routers go with the entries of dropped
collections. A router that slept for so long that its ticket is gone says that the outcome is unknown, and does not run again.

**Test.** `a_rename_that_others_finished_and_undid_does_not_run_again`, `a_rename_that_was_overtaken_says_so` and
`a_rename_whose_router_sleeps_until_all_is_forgotten_neither_runs_again_nor_is_refused`, in
`crates/router/tests/router/changes.rs`, pause the router at each step.

**Cost.** A rename or a `$out` waits for two more writes and one more read of the catalog; the time was not measured. The catalog
has one more collection, and a rename's entries one more field.

**An independent check** tried 22 commands against each other in the router's harness: renames with and without `dropTarget` and
across databases, drops, `dropDatabase`, index builds, `collMod`, `shardCollection`, `$out`, a view, inserts and a move. Each
was paused, and then killed, at each step while each other ran, and paused under over 9,000 of the 10,648 sequences of two. The
result had to be that of some serial order of the commands that were not refused. No rename ran twice or misreported. It only
read the sweep of tickets, and how `HostUnreachable` is labelled: it has no label that lets a driver repeat the command. The
simulator's driver took any of eight errors for any command in a yard, even a `find`; it now takes only those that each command
can earn.
