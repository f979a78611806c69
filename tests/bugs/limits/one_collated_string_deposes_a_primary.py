"""One insert of a long string under a Hungarian index holds the primary for seconds, and the group elects another. No fault is needed.

The string is 16,000,000 times "D", a letter that may begin a contraction. Czech "C" and Danish "A" are much the same. Its sort key takes up to four
seconds of the primary's thread, where a whole budget is meant to take a quarter of one. Every such insert causes another election.

Promise broken: P38 (docs/reference/guarantees.md), that a large request deposes no primary.

Cause: `work_for` in crates/document/src/collation/icu.rs charges 16 for any ASCII byte, whatever the locale and strength. So the largest string fits
the budget, and goes to the library in one call that nothing can interrupt, at about 200 ns a byte."""
import time

from _cluster import Cluster, run
from _logins import attempt
from _plans import IS_CONTROL

ROUNDS = 3


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        names = cluster.client(retryWrites=False).freight.names
        names.create_index("other" if IS_CONTROL else "name", collation={"locale": "hu"})
        codes, elections = [], 0
        for _ in range(ROUNDS):
            term = cluster.term("g0")
            codes.append(getattr(attempt(lambda: names.insert_one({"name": "D" * 16_000_000})), "code", "ok"))
            time.sleep(3)
            elections += cluster.term("g0") > term
        return elections == ROUNDS, f"{elections} of {ROUNDS} inserts caused an election; they got {codes}"


run(finding)
