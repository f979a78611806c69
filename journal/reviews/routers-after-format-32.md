# A check of the routers' changes since 0.4.0

*2027-01-10 · testing · record*

An independent check read the changes to drivers' handling, logins, replays, the commit path and lock waits. It then ran single trials of the `quick` build, on a machine with a load average of 35 to 60. Drivers were PyMongo 4.20 and Node's 7.8, alone and under Mongoose.

## Found

| Bug | State |
|---|---|
| [A retry ran twice once a range's loss was accepted](../bugs/lost-groups/bug-retry_runs_twice_after_a_range_is_lost.md) | Fixed |
| [A batch was sent back by each of its groups](../bugs/transactions/bug-batch_is_sent_back_by_each_of_its_groups.md) | Fixed |
| [With `maxAdaptiveRetries=0`, waiting writes fail](../../tests/bugs/transactions/waiting_write_fails_without_adaptive_retries.py): 2,665 of 5,348, against none in 0.4.0 | Open |
| [A router without `auth` describes itself while the catalog is down](../../tests/bugs/security/router_without_auth_describes_itself_while_the_catalog_is_down.py) | Open |
| [A cut fails Node's transactions that wait for a connection](../../tests/bugs/transactions/cut_off_router_fails_nodes_transactions_that_wait_for_a_connection.py), as in 0.4.0 | Fixed after this check |

## Run

| Trial | Result |
|---|---|
| Three Node programs, with pools of 100, 8 and 6, half of whose transactions began with `Promise.all`. All nodes paused for 4 s and 8 s, three primaries killed, a router paused, and a rolling restart. Twice | 34,989 commits. None twice, in part or lost, and every counter was right. No ID that was called transient committed, 131 of them with `HostUnreachable` |
| Racing raw commands of one transaction on two routers, with time limits, dropped connections and pauses. Twice | 71,257 replies, no panic, and no ID with two fates. The first run had two commits that lacked their insert, and kept no history. The second had three: in each, an update had begun the transaction and no insert was acknowledged |
| 30 transactions and 20 plain writers on a pool of ten: single updates, both kinds of batch, no shard key, `updateMany`, and no retries. Also a smaller crowd on a pool of one | The counters were right, wherever no write had failed |
| A router without `auth`: 15 commands raced against its start, then eleven commands and the console, with the catalog well and paused | No stored data or user was given |
| Eleven kinds of retry and one status, after a range's loss | The first bug above. The status stayed `committed` |

**Not explained.** In the Node runs, seven and three transactions failed with a network error that had no label. Four and one of them were in the rolling restart. One run of 0.4.0 had none, at a fifth of the rate. We did not learn which commands they were, and have no script.

**Slow, but not new.** With PyMongo's pool of ten, `retryWrites=false` and tight loops of plain writes, a transaction waited for as long as those went on (20 s). In 8 s, 73 committed, against 85 in 0.4.0, and 200 if the writes went elsewhere. With retries the longest wait was 7.7 s, and with a pool of 100 it was 0.3 s.

## Only read

- **Node's label stays.** It is the one that the driver adds to a closed connection, so it causes no rerun that a hang-up was not meant to. The premise is a little too strong: 7.8 sends `startTransaction` until it has a reply, so a program that swallows a
  first statement's error can begin one number on two routers. No other version was tried.
- **`is_won` cannot fail.** Only `succeed` opens a transaction, it demands that the claim was awaited, and a failed wait aborts.
- `LossGuard` and the write path's plan make the same checks as before, and so do the windows' and reruns' lines. The move to `Recovery` was not compared line by line.
- The two refused replays, the doubt of format 30's groups, and the refusal of format 29's prepares: nothing was found, and nothing was run. Nor were logins tried before `finalize` or after a restore, nor lock waits with Go or Java.
