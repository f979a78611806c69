# Renames, expiry and views, with nobody in charge

*2027-01-04 · routers · current*

Routers keep no state and any may die, so none of these can have a coordinator.

## A rename changes two entries

`$out` and a restore both publish by renaming, so a reader must never find the target missing, or old after it was new.
The catalog changes one entry at a time. A transaction on the catalog could change two, but groups must be told in between
in any case, so both entries need an unfinished stage whichever way they are written. We used two compare-and-sets: the
source names the revision of the target that it may replace, and replacing that revision is the decision. Two renames that
want each other's names both cancel, and try again after a random pause; there is no lock to deadlock on.

A test kills the router after each round trip and reads both names through routers with stale caches. Two things were
not in the first design. The entry left under the old name must not keep the collection's id, or whatever clears up after
dropped collections could take the living one for dead. And a retried write under the old name would have run again in the
collection made since, so a rename passes receipts on as a drop does.

## Routers expire documents

A primary could delete from its own TTL indexes with no messages. But it would need its own rules for ranges that are
arriving or leaving, for locks, and for a restore in progress. An ordinary delete already has them all, so routers send
ordinary deletes. We did not build the other design.

- **No lease.** Every router makes a pass. One that finds over half of a round already deleted stops, so they do not all
  work through one backlog. An idle pass costs one index seek in each group, and writes nothing.
- **One request for each document.** In a batch, one document that a transaction had locked would hold up all after it.
- **Not the cluster's time**, which follows the fastest clock. A wrong clock may cost time but not data, so the cutoff is
  [one that several machines have reached](../bugs/replication/bug-one_fast_machine_expires_documents_early.md).

150,000 expired documents in three groups went in 29 s, on a 32-core machine with a load average near 60 (one run).

## `currentOp` goes through the catalog

A driver picks a router for each command, so `currentOp` on one router would miss half of a two-router cluster, and the
`killOp` that followed could miss too. Routers do not know each other. A router with operations older than 400 ms
posts the oldest 32 commands and 32 transactions in one catalog document, and reads requests to kill from it. With none it
writes nothing. Each command pays two uncontended locks on its own connection's record.

## A view is the entry of an unused name

Given a collection's entry, a view would have had to be left out by the balancer, by group removal and by every size and
copy. In the options of a dropped entry it is invisible to them all. The one exception is the chore that forgets dropped
entries, which would have deleted views after an hour; that was found by reading it.

## Found by MongoDB and its tools

- The tests of the planner and of collections were run against MongoDB 6.0.5. We had the wrong code for a cycle of views
  (93 for 5). A probe also showed that it allows a TTL on a hashed index, which we had refused.
- `mongorestore` failed on its first insert, for an option that it sends to any server of version 8:
  `bypassEmptyTsReplacement`.
- `unique: true` on `_id` was accepted and did nothing, even under another shard key. Found by reading; it is now refused.
