# A restore to a time lacked the collection that a transaction had made

*2027-01-09 · backups · fixed*

Found by the independent check of backups, 2027-01-09.

A transaction registered a tenant and made its empty collection, with a unique index. A restore to that commit's time had the tenant and no collection.
The cause and the fix are those of [the late `create` event](../queries/bug-create_event_follows_its_transactions_inserts.md), whose tests cover it with the bug's own script.

An archive that was made before the fix still has the late events. They are dated back where a write to the collection came first. For an empty one, nothing in that archive says when it was committed.
