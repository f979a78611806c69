# Statuses and numbers after a lost group

*2027-01-09 · lost-groups · record*

This is an independent check of 91b66407, 795815d4, 4afa9090, f2a8c18e, 0f7606fe and d0f31052, on real processes of the build b6eec9e6. Its labels are model-labelled, and its causes come from reading the code.

## Found

Each script repeated, and its control passed.

| Script | What it shows |
|---|---|
| `snapshot_from_before_a_loss_misses_a_new_collection` | Half of a transaction, if its new collection was still provisional when its group was lost. 0.3.0 fails the read, as it should. |
| `replayed_transaction_makes_a_later_commit_aborted` | After the loss of the only group and a router, late copies of one transaction make a later acknowledged commit `aborted`. The decision foresees it; the known issues do not. |
| `restore_of_one_collection_turns_aborted_into_unknown` | A restore that only adds a collection changes the live cluster's statuses. 0.3.0 does not. |
| `upgrade_turns_aborted_into_unknown` | So does the upgrade of a cluster that has lost a group. |
| `cluster_down_makes_its_routers_count_as_killed` | An orderly stop leaves silent witnesses for good. |
| `backup_calls_a_write_that_was_reported_late_aborted` | Backups leave out late reports of unclaimed writes. |
| `retry_runs_again_though_its_router_has_reported_it` | So do retries. The first effect is gone by then. |
| `restored_commit_is_called_transient_by_a_slow_router` | For a second after `--lost-group`, a restored transaction that is sent again gets `TransientTransactionError`. No stock driver sends it. |
| `catalog_election_just_after_a_loss_stalls_healthy_groups` | Healthy groups wait for an election that follows an acceptance within a second. 0.3.0 does too. |

## Held

- drills/promises with lost groups, seeds 92000 to 92010: nine passed. 92004 and 92006 could not tell, since a probe repeated an unknown commit for two minutes. Their faults passed on other seeds, without the probes.
- A checker of its own, with 5,757 numbers that were repeated as writes and as transactions, in three groups, under killed, stopped and paused routers, elections and two losses.
- 27 commands on open, aborted and a transaction's own new collections answered as on missing or real ones. Writes to `config` were refused, and aborted their transactions.
- 16 kinds of write at a snapshot from before a loss failed. A restore of a lost group from an archive barred repeats.
- Writes and commits went on through elections of the catalog and of another group, after a router's restart and some seconds after a loss.

## Other runs that were flagged

- With one group and no router killed: a repeated first statement on the same router joins the open transaction, so both copies commit. 0.3.0 does the same.
- In both runs with one group, an ID was `committed` after the loss and then unknown, probably by one router's memory.
- With one group and killed routers: three numbers were acknowledged twice. The two that were looked at ran again after a loss, as the guarantees now admit of writes. One commit was `aborted`, probably the second find.
- With one router of 0.3.0: twelve numbers were acknowledged twice, and the two looked at were a write and a transaction, as in that release. Four statuses went from `aborted` to unknown, and at least one came back.
- The first script showed its bug in 6 of 14 runs until it paused the catalog. Nine more runs could not tell, for a missing import.

## Strictness

No drill, bug script or simulator check was loosened. Unit tests in evidence.rs and losses.rs now expect unknown where they required `aborted`, and two expected failures became tests of that. The test that a busy session never waits for a claim is deleted,
each write's budget is six requests, and the fate "stopped" left reservations.rs. `KeepUsedNumbers` went with its code, and stays in the model. These follow from the issue. Tests of reused numbers are stricter.

docs/guarantees.md promises more for reused numbers, and for writes at old snapshots. It promises less in three places: more statuses are unknown, which the issue accepts; a router's first commit needs the catalog;
and "it never runs again" has an exception for a dead or absent router, though the issue says that nothing runs twice.

## Not tried

The recipes for a transaction's ID were only read, and only Node's. Also untried: logins, a vouched catalog that forgets a router's registration, a full catalog, concurrent acceptances, and a router that stops while the catalog elects.
