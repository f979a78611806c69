"""After the upgrade from 0.3.0, a Spanish collection whose validator lists 4,000 IDs takes no write, and the backup from before the upgrade is refused whole.

Every document is tiny. The same holds for a partial index with that filter, and a view with it cannot be read. New backups exit 1 too.
It is last_releases_backup_is_refused_for_a_collated_partial_index.py with the text in the rule.

Promises broken: P106, P122 and P124.

Cause: as in list_of_four_thousand_ids_fails_in_a_spanish_collection.py. 3ea9e0d4 gives stored filters the whole allowance when they are applied, but not when they are parsed.

With CONTROL=1 the collation is `en`.
"""
import os
import random
import subprocess
import uuid

from _backups import IS_CONTROL, restore
from _cluster import run
from _streams import outcome
from _upgrades import OLD, old_cluster, stop_and_start

COLLATION = {"locale": "en" if IS_CONTROL else "es"}


def finding():
    draws = random.Random(1)
    ids = [str(uuid.UUID(int=draws.getrandbits(128))) for _ in range(4000)]
    rule = {"depot": {"$in": ids}}
    with old_cluster(groups=1, cache_mib=64) as cluster:
        shop, folder = cluster.client().shop, os.path.join(cluster.temp, "backup")
        shop.create_collection("validated", collation=COLLATION, validator=rule)
        shop.create_collection("indexed", collation=COLLATION).create_index("code", partialFilterExpression=rule)
        shop.create_collection("view", collation=COLLATION, viewOn="indexed", pipeline=[{"$match": rule}])
        uses = {
            "the validator": lambda: shop.validated.insert_one({"depot": ids[0]}),
            "the index": lambda: shop.indexed.insert_one({"depot": ids[0]}),
            "the view": shop.view.find_one,
        }
        assert all(use() for use in uses.values())
        subprocess.run([OLD, "backup", "--uri", cluster.uri, "--out", folder], capture_output=True, check=True)
        stop_and_start(cluster)
        failed = [name for name, use in uses.items() if isinstance(outcome(use), Exception)]
        failed += ["the backup"] * (restore(cluster, folder, "--drop").returncode != 0)
        return bool(failed), f"refused after the upgrade: {', '.join(failed) or 'nothing'}"


run(finding)
