"""`waybill import --drop` replaces live collections from an export that failed, if that export was into a new directory.

An export of shop.accounts and shop.payments is killed after the first. The directory has accounts.bson and payments.unfinished. The import says "the export of that
collection did not finish", replaces shop.accounts all the same, and then exits 1. Accounts are back at the time of the export, and payments are not.
In an old directory the same failure is refused, with "nothing was changed".

Promise broken: P117, and "What a failed export leaves replaces nothing" (docs/start/import-export.md).

Cause: `find_sources` in crates/backup/src/exchange/import.rs looks only at the `unfinished_mark` of each source. A collection that has a mark and no file yet is no
source, so its mark only reaches `name_if_skipped`, and a problem that is reported there stops no replacement."""
import os
import subprocess

from _backups import IS_CONTROL, waybill
from _cluster import BINARY, Cluster, require, run
from _late_messages import Gate, Relay


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop, dump, gate = cluster.client().shop, os.path.join(cluster.temp, "dump"), Gate()
        for name in ("accounts", "payments"):
            shop[name].insert_many({"_id": number} for number in range(10))
        if IS_CONTROL:
            waybill("export", "--uri", cluster.uri, "--out", dump).check_returncode()
        link = Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        gate.shut_at(b"\x02find\0", b"payments")
        export = subprocess.Popen([BINARY, "export", "--uri", f"mongodb://{link.address}/", "--jobs", "1", "--out", dump])
        try:
            require(gate.has_shut.is_set, "the export to reach the payments")
        finally:
            export.kill()
            export.wait()
        files = set(os.listdir(os.path.join(dump, "shop")))
        assert {"accounts.bson", "payments.unfinished"} <= files, files
        for name in ("accounts", "payments"):
            shop[name].insert_many({"_id": number} for number in range(10, 30))
        done = waybill("import", "--uri", cluster.uri, "--from", dump, "--drop")
        print(done.stdout)
        counts = [shop[name].count_documents({}) for name in ("accounts", "payments")]
        return counts != [30, 30], f"the import exited {done.returncode}, and left {counts[0]} of 30 accounts and {counts[1]} of 30 payments"


run(finding)
