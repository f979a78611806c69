"""In a collection with the Spanish collation, `find({"lines.text": "naranjas"})` fails with error 146, because one other document has 2.4 MB.

That is a manifest of 20,000 lines of 100 bytes. The refusal comes after about 10 ms of real work, and meets every query that scans the collection.
Swedish, Chinese and all but ten other locales do the same. 0.3.0 answers, also beside 14 MB. With CONTROL=1 the locale is English.

Promise broken: P130, and docs/reference/limits.md: "Ordinary filters, updates and patterns work on the largest documents", with "about a second more for collated text".
It is `collated_in_fails_on_one_large_document` again, in another locale.

Cause: since b9eef011, `compare` in crates/document/src/collation/icu.rs charges the budget `CONTRACTION_WORK` for every byte of both strings. `first_unlike_letter`
gives up wherever `may_contract`, so that is so even where the collator stops at the first letter."""
from _cluster import Cluster, run
from _streams import IS_CONTROL, outcome


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        manifests = cluster.client().freight.create_collection("manifests", collation={"locale": "en" if IS_CONTROL else "es", "strength": 2})
        manifests.insert_one({"_id": 1, "lines": [{"text": "naranjas"}]})
        manifests.insert_one({"_id": 2, "lines": [{"text": f"caja {number} " + "de limones frescos " * 5} for number in range(20_000)]})
        found = outcome(lambda: [it["_id"] for it in manifests.find({"lines.text": "naranjas"})])
        return found != [1], f"a filter for one word gave {str(found)[:80]}"


run(finding)
