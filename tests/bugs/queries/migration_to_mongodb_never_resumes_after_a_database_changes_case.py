"""A migration to MongoDB never resumes, once the source has dropped the database `Shop` and made `shop`.

The source never has both at once. Every later run ends with "db already exists with different case" (13297), though MongoDB lists no such database.

Promises: P119, that later changes are carried; P120, that the same `--state` resumes.

Cause: `align` in crates/backup/src/migrate/schema.rs drops only collections. MongoDB keeps an emptied database's name until `dropDatabase` or a restart.

With CONTROL=1 the new database is `store`. Release 0.3.0 has it too.
"""
from _cluster import Cluster, run
from _streams import IS_CONTROL, Migration, Mongod


def finding():
    with Cluster(groups=1, cache_mib=64) as source, Mongod() as target:
        client, migration, name = source.client(), Migration(source.uri, target.uri, source.temp), "store" if IS_CONTROL else "shop"
        client.Shop.invoices.insert_one({})
        with migration.following():
            pass
        client.drop_database("Shop")
        client[name].invoices.insert_one({})
        if migration.is_stuck():
            return True, f"three runs in a row failed: {migration.last_words()}"
        return not target.client()[name].invoices.find_one(), "the migration resumed"


run(finding)
