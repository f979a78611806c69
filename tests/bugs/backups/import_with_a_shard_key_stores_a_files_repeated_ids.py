"""`import --shard-key` of a plain JSON file stores every record that repeats an `_id`, says nothing, and exits 0, even with `--drop --stop-on-error`.

The file is no sharded collection's dump: it has an old and a new row for each order. Before 51c12201 the repeats were reported (E11000), and
nothing was replaced. Now the collection is replaced by one that has each order twice, in one group. With CONTROL=1 there is no `--shard-key`.

Promises broken: P116 and P117; docs/start/import-export.md gives a duplicate `_id` as its example of a bad record.

Cause: `may_have_twins`, in crates/backup/src/exchange/load.rs, is meant for when "the dump's collection was sharded". But it asks
`definition.shard_key`, which `--shard-key` sets too."""
import json
from pathlib import Path

from _cluster import Cluster, run
from _files import IS_CONTROL, tool


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        orders, file = cluster.client().freight.orders, Path(cluster.temp, "orders.jsonl")
        orders.insert_one({"_id": 0, "depot": "oslo"})
        file.write_text("\n".join(json.dumps({"_id": number, "depot": depot}) for depot in ("oslo", "bergen") for number in range(5)))
        sharding = [] if IS_CONTROL else ["--shard-key", '{"depot": 1}']
        done = tool(cluster.uri, "import", "--from", str(file), "--db", "freight", "--drop", "--stop-on-error", *sharding)
        copies = orders.count_documents({"_id": 0})
        return copies > 1, f"the import exited {done.returncode}, and {copies} orders have the _id 0"


run(finding)
