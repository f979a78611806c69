"""An import with a mistyped `--db Shop` is refused beside the database `shop`, unless the dump has a view. Then it makes a second database.

The dump has a view `active` and a collection `invoices`. The view is made in `Shop` unchecked. From then on `Shop` exists, so the collection
passes too, and the import exits 0. With the default `--jobs`, it is a race: some collections go in, and others get error 13297.
The applications see none of the documents, and the cluster has two databases that no MongoDB could take.

Promise (docs/reference/compatibility.md): new names cannot "differ from a database's only in case".
Cause: `admit_new_name` in crates/router/src/ddl/names.rs lets any tool pass, and `admit_import`, which is there to catch this mistake,
is called for collections but not by `define_view`.

CONTROL=1 leaves the view out of the dump.
"""
from _backups import IS_CONTROL, waybill
from _cluster import Cluster, run


def finding():
    with Cluster(1, cache_mib=64) as cluster:
        client, dump = cluster.client(), f"{cluster.temp}/dump"
        client.shop.invoices.insert_many({"_id": id} for id in range(10))
        if not IS_CONTROL:
            client.shop.create_collection("active", viewOn="invoices", pipeline=[])
        assert waybill("export", "--uri", cluster.uri, "--db", "shop", "--out", dump).returncode == 0
        imported = waybill("import", "--uri", cluster.uri, "--from", f"{dump}/shop", "--db", "Shop", "--jobs", 1)
        names = sorted(name for name in client.list_database_names() if name.lower() == "shop")
        return len(names) > 1, f"the import exited {imported.returncode}, and the cluster has the databases {names}"


run(finding)
