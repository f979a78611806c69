"""Eight `createIndexes` that change nothing, from a `readWrite` user, erase every earlier record of `collections.log` if they have `maxTimeMS: 1`.

Each lists 250 indexes, where a collection may have 64, and their names are 16,000 control characters. That is within the 4 MiB of a record, but
takes 24 MB as JSON. Without a time limit it is refused with 67, and writes nothing to the file. With one it fails with 50, its last line goes in
the file whatever the user's share, and each such line begins a new file. The user's own earlier `drop` is then in none.

Promises broken: P141, and docs/operate/security.md: "Refused changes push nothing out. One user's may take a 32nd of each file."

Cause: `UNKNOWN_OUTCOMES` in crates/wire/src/audit/changes.rs has `MaxTimeMSExpired`, which the client can choose, and `admit` in
crates/server/src/router/audit/attempts.rs lets every such line in. `RECORD_BYTES_MAX` measures the record as BSON, not as it is written."""
from _cluster import run
from _logins import GuardedCluster, attempt
from _roles import IS_CONTROL, audit_files


def finding():
    with GuardedCluster() as cluster:
        cluster.root.shop.ledger.insert_one({})
        shop = cluster.user("clerk", "readWrite@shop", seconds=60).shop
        shop.ledger.drop()
        indexes = [{"key": {f"field{number}": 1}, "name": f"{number}" + "\x01" * 16_000} for number in range(250)]
        limit = {} if IS_CONTROL else {"maxTimeMS": 1}
        codes = {attempt(lambda: shop.command("createIndexes", "scratch", indexes=indexes, **limit)).code for _ in range(8)}
        assert len(list(shop.scratch.list_indexes())) <= 1
        is_kept = any(b'"event":"drop"' in open(path, "rb").read(1 << 20) for path in audit_files(cluster, "collections"))
        return not is_kept, f"eight commands failed with {codes} and made no index; the drop's record is {'kept' if is_kept else 'gone'}"


run(finding)
