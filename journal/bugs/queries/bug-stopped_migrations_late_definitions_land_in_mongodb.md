# A stopped migration's late change to a definition landed in MongoDB

*2027-01-09 · queries · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09.

**How it showed.** A `dropIndexes`, a `collMod` or a view's `drop` was held up on a slow link while its run was stopped. The next run cut over and exited 0, and the command then changed the target.

**Cause.** MongoDB runs none of these in a transaction, and a server that stands alone has no transactions at all.

| Option | Why not, or why |
|---|---|
| `collectionUUID` on each, and a fresh copy after a kill | A view has no id, and a lone server's whole copy would start again after every kill. |
| Close the old connection | MongoDB has no command that closes an idle one. |
| Always wait for the old run's connections | It would wait for writes that are void already, and for any router that is down. |
| **Wait only if a change was unanswered, and only for its server** | A command can arrive only on a connection that the server has already. |

**Fix.** Each process gives a name of its own in its handshakes. The file `in-flight` names it and the server from before such a change until its answer, and throughout a run if MongoDB stands alone.
The next run changes nothing until `$currentOp` shows no connection of that name there, or the port refuses, and no shard has an operation of that name.
A sharded MongoDB 8.3 was tried too, with a command held on the link, and with one held in a shard whose router was then killed.

**Cost.** A sync for each change of a definition. After a machine's failure, the next run may wait for the server's TCP keepalive. If the server never answers again, the operator must delete the file.

**Left.** A command that a dead `mongos` had sent, and that has not yet reached its shard, cannot be seen. A run of 0.3.0 leaves no such file.

**Test.** The script, and `test_a_migration_waits_for_a_stopped_runs_connections_to_a_lone_mongodb` in `tests/test_mongodb_tools.py`.
