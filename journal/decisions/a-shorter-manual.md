# A shorter manual

*2027-01-10 · operations · current*

The manual had grown to 56,000 words, since every fix had added its sentence. It read like a specification, and an operator could not use it in an emergency.

## What we tried

| Way | Result |
|---|---|
| Compressing sentences, in earlier releases | The pages got shorter and unreadable: "So do the backup's own while `--collection`, or a second lost group, leaves some of its documents out." |
| Adding the new features' pages and cutting nothing | 46,000 words became 56,000 |
| Leaving things out | Chosen |

We left out what an error's message or `--help` says when it matters, how a mechanism works inside, and timings that no application should depend on.
The rarer differences of the query language went beside [the comparison that allows them](../../tests/differential/README.md). Every exception to a promise stayed, though several now share a sentence.
The behaviour did not change. Commit 900adba2 has the whole text, which is still the most exact account of the corners.

## Limits that the manual no longer lists

They guard a server's memory and time against input that no ordinary application sends, and each has an error that names it.

| What | Limit | What happens |
|---|---|---|
| A write's unique keys | 150,000 former holders that are still in the history, between them | Error 146 |
| The results of one batch of writes | 16 MiB of errors; 64 MiB of upserted `_id`s, and 16 MiB of those in each group | Later errors have only their codes; error 10334, and the batch stops there |
| An error's message | 16 KiB; 512 bytes of it as the reason why a transaction was aborted | It is cut short |
| Requests of over 1 KiB that wait in a primary | 256 MiB together, or 192 MiB for one that would wait for a lock. Past 128 MiB, each may take half of what is left, or a sixteenth for a lock | They wait in their routers; past 30 s, error 462 |
| An idle transaction, after its router has refused a connection that may have been its client's | 5 s | Error 251, labelled `TransientTransactionError` |
| Parsing a query, planning it, or applying it to one document; making a key of one value | About 0.25 s of work for each, and about a second more for collated text and stored shapes | Error 146, or 51156 inside a regular expression |
| What queries keep while they wait for a group with no primary | A quarter of their memory again | Error 146, for one that would keep other reads waiting |
| An unread reply, while other reads wait for its memory | 5 s without progress | Closed, and the log says why |
| The indexes that one `createIndexes` lists | 1,000 | Error 67 |
| Key zones | 128 bytes for a name; 1,000 that one group has ever been in | Error 2 |
| Caches of definitions | 32 MiB in each router for those of over 8 KiB, whose long fields lists of collections leave out. 128 MiB in each primary and router for compiled validators and partial filters | They are read or compiled again |
| Checking one command's rights | One step of work: about 100,000 collections named, divided by the user's custom roles, unless a built-in role gives the right | Error 146 |
| Users of one session ID, for a status that does not say whose is meant | 1,000 | Error 13 |
| What commits may take of a nearly full disk | Half of `disk_reserve_mib` (256); a transaction counts for four times its writes | Error 251, labelled `TransientTransactionError` |
| What transactions' IDs and statuses may take of a nearly full disk | All but an eighth of `disk_reserve_mib`, or 32 MiB if that is less | A status that must be recorded gets error 14031. A transaction waits for three claim replicas in other groups; after 30 s its connection is closed |
| Messages that wait their turn before a login | 32, and 16 KiB in all | The connection is closed, and the log says why |
| What connections send at once, or leave unread, before a login | 4 KiB each, and 32 MiB more between them all. So one address with no login takes about 150 MiB, with TLS | The oldest that have passed 4 KiB are closed, and the log says why |
| Asking a status, or ending a transaction that the router does not know, by users who may not write | The same | Likewise |
| Those users' first transaction in a session that the router has not met | The same | They wait; past 10 s, the connection is closed |
| Callers of a node that have not greeted | 10 s; an eighth of its descriptors | The oldest is closed |
| An HTTP request | 8 KiB, 5 s | Closed |
| HTTP connections | 1,024, or a sixteenth of the descriptors | The oldest of the address that has most is closed, so a crowd cannot fail `/health` |
| Query shapes in `$queryStats` | 1,000 for each of a router's threads | The stalest, and then the cheapest, are dropped |
| One command's audit record | 4 MiB; 16 KiB for an argument other than roles, privileges and settings | The command is refused; the argument is given by its size |
| The balancer's moves at once | 4 for a group, and 32 for the cluster | Others wait |
| Unique keys that `restore` checks in memory | 16 million in a collection | It keeps 16 bytes for each in `TMPDIR` |

## Fields that only Waybill's own tools send

| Field | Of | Does |
|---|---|---|
| `onlyIfClosed` | `renameCollection`, `drop` | Replaces or drops only a name that a restore has closed |
| `onlyIfView` | `drop` | Drops a view, and does nothing to a collection |
| `allowTwins` | `insert` | Admits an `_id` that the group has, under another shard key |
| `sharesKeysWith` | `insert` | With `allowTwins`, names the documents whose prepared keys may be shared |
| `permit` | inserts, and changes to collections, views and users | Runs only while that result of `getPermit` has not been revoked, so the copy that a paused router still holds does nothing |
| `digest` | `validate` | Gives only a count, and a digest of the documents' bytes in any order. It takes the right to read them, or the role `restore` |
| `checkNesting: false` | `create` | Admits a cycle of views, a view whose time has passed, or a validator that no longer parses. With `replaceView: true` too, a view takes the place of another, if the user may drop that |
| `keepMetaOrder` | `create` | Makes a time series store its `metaField` as it is written |
| `unsetCustomData` | `updateUser` | Removes `customData` |
