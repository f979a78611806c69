# A snapshot that began in `config` read at time zero

*2027-01-05 · transactions · fixed*

**How it showed.** A snapshot session's first read was a `find` in the `config` database. Its later reads found every collection empty.

**Cause.** That read never set the operation's time, so the driver was given zero. It also showed the catalog as it was at that moment,
whatever the snapshot's time.

**Fix.** The `config` database and the stages that report on the cluster, such as `$collStats`, can only show the present. So they are
refused in a snapshot and in a transaction. Any other snapshot read starts with a time, whether or not it reads a collection.

**Test.** `test_a_snapshot_shows_nothing_as_it_is_now_and_takes_no_time_from_it`, in `tests/test_snapshots.py`. It fails without the fix.

**Cost.** A feature is missing: MongoDB can read `config` in a snapshot session, though not in a transaction.

**An independent check** began snapshots and transactions on real processes with 25 other commands, among them `count`, `distinct` and `aggregate` in `config`,
`$indexStats`, `$documents`, `listCollections` and reads of missing collections. Each was refused, or was followed by a read that found its documents.
