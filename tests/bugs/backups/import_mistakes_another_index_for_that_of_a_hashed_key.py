"""`import` does not give back an export whose hashed key's index was dropped, if another index resembles it.

In one collection it was replaced by a sparse one, which has the same default name. The import exits 1, and leaves the collection unsharded. In another, sharded
by `{site: 1, plate: "hashed"}`, it was replaced by `{plate: "hashed", site: 1}`. The import exits 0, and the copy has the dropped index again.

Promise broken: P115, that export and import keep every index and shard key. The build before e17ee29f has both too.

Cause: the import shards with the dump's index in place, whose name the key's own then clashes with (crates/backup/src/exchange/load.rs). And
`drop_unlisted_key_index` (crates/backup/src/definition.rs) compares keys as `Document`s, whose equality ignores the order of fields.

With CONTROL=1 nothing replaces the dropped indexes.
"""
import os

from _cluster import Cluster, run
from _files import IS_CONTROL, tool

CASES = {
    "sparse": ({"plate": "hashed"}, "plate_hashed", [("plate", "hashed")], {"sparse": True}),
    "turned": ({"site": 1, "plate": "hashed"}, "site_1_plate_hashed", [("plate", "hashed"), ("site", 1)], {}),
}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client, wrong = cluster.client(), []
        for name, (key, dropped, other, options) in CASES.items():
            pallets, dump = client[name].pallets, os.path.join(cluster.temp, name)
            client.admin.command("shardCollection", pallets.full_name, key=key)
            pallets.insert_one({"site": 1, "plate": 1})
            pallets.drop_index(dropped)
            if not IS_CONTROL:
                pallets.create_index(other, **options)
            before = pallets.index_information()
            assert tool(cluster.uri, "export", "--db", name, "--out", dump).returncode == 0
            pallets.drop()
            code = tool(cluster.uri, "import", "--from", dump).returncode
            if code != 0 or pallets.index_information() != before:
                wrong.append(f"{name}: exit {code}, with {sorted(pallets.index_information())}")
        return bool(wrong), "; ".join(wrong) or "both came back as they were"


run(finding)
