"""A `distinct` of 16,570 strings, whose reply is 19 KB short of 16 MiB, gets error 17217. It was answered before ef9cbaa1. CONTROL=1 has 16,500.

Promise broken: P128 (input within a limit works).

Cause: `Distinct`, in crates/router/src/read/commands.rs, counts every item as if its place in the array had seven digits."""
from _cluster import Cluster, run
from _logins import attempt
from _roles import IS_CONTROL

VALUES = 16_500 if IS_CONTROL else 16_570


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        notes = cluster.client().freight.notes
        notes.insert_many({"text": f"{number:01000}"} for number in range(VALUES))
        answer = attempt(lambda: len(notes.distinct("text")))
        assert answer == VALUES or answer.code == 17217, answer
        return answer != VALUES, f"a distinct of {VALUES} values gave: {str(answer)[:26]}"


run(finding)
