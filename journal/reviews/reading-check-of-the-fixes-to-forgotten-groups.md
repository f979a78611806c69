# An independent check of the second round of fixes

*2027-01-09 · operations · record*

Commit 940ca255, 2027-01-09. An interruption took over half of the time, so most changes were only read. No load with faults was run, and no cluster mixed with 0.3.0.

## Changes to existing tests, by reading

- **d2aa8dce** is looser, narrowly. Where four voters have lost two disks, the walk may vouch three times, not once, and so for a lost disk after a sound one. Nothing there now demands that one vouching is enough.
- **e9dc8b0f** is looser for one case, as is the product. An unnamed driver's first `hello` had to take over 200 ms. Now only PyMongo's must, and Node's takes 40 to 80 ms. The upper bounds and other cases are new and stricter.
- **55b7cb82** is stricter with two routers, but that test no longer covers `replica_set` with one router.
- **c72f1a38** only adds a handshake, and is as strict.
- **63e7987c** keeps its assertions under a new name, and is as strict.

## Leads, not run

- 144f78b8: `mark_in_use` takes the first open file with `.mark` in its name, so a log such as `db.market.log` should make `node --check` refuse a sound node. A wrong `--mark-dir` on tmpfs now passes.
- f474e980: a restarted router may reconcile the catalog before one that knows the forgotten group lists it again. That group's collections might then never be adopted. A router that missed a forgotten removal may list a removed group again.
- 4a49567e: an introduced address outlives an applicant that gives up. Reading found no loss of data in it, 772bda4f or 296255f5.
- The fixes to time series, migration, backups, restored views and handover were only read.

## What was run

Only two things, so these fixes count as read, and not as tested.

- **17d047cb, once, with no control.** A vouched catalog forgot g1's removal, with some drops, a `$out` and a rename with `dropTarget`. An insert into an unrelated new collection then failed with 251,
  "a group that was needed has been removed". The targets of the `$out` and the rename could not be read either. Dropping the four failing names cured it.
- **63e7987c.** A streaming PyMongo sent `updateMany`s 1.2 to 1.35 s after a router's SIGTERM. None failed in four stops, on this build or on 0.3.0.

Another check, which staged the known issues that had no script, saw this once and did not trace it. In a cluster of one group, after `restore --drop` and the loss of g0,
`--lost-group g0`, and then the same with `--collection`, exited 0 with one of a transaction's two writes back. Its status stayed `committed`.
