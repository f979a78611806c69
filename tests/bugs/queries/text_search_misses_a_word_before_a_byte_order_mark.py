"""A word that is followed by a byte order mark, as where two files were joined, is not found by a search for it, in a new index. MongoDB 8.3 finds it.

Promise broken: P79, and the changelog: a new text index "drops a byte order mark, as MongoDB's does".

Cause: `Word::term` in crates/document/src/text/words.rs stems first and drops `MORE_DIACRITICS` afterwards, so the key is `crates`, and a search asks
for `crate`. MongoDB drops the mark first, before it looks for stop words too. Mending this changes the second version's keys."""
import os

from _cluster import Cluster, run

MARK = "" if os.environ.get("CONTROL") == "1" else "\ufeff"


def finding():
    with Cluster(groups=1) as cluster:
        claims = cluster.client().freight.claims
        claims.insert_one({"body": f"broken crates{MARK}"})
        claims.create_index([("body", "text")])
        found = claims.count_documents({"$text": {"$search": "crates"}})
        return found != 1, f"a search for crates found {found} of 1"


run(finding)
