"""An export exits 0 and leaves a directory whose every import exits 1, with "the export of that collection did not finish".

A nightly export fails, because shop.scratch is dropped while it is read. It is run again into the same directory, and succeeds. scratch.unfinished stays for ever.

Promise broken: P115, and "a directory has `NAME.unfinished` for each collection that was not written" (docs/start/import-export.md). Release 0.3.0 imports it with exit 0.

Cause: `hide_stale_files` in crates/backup/src/exchange/export.rs goes by `name_files`, which knows no `.unfinished`, and only a collection's own export removes its mark."""
import os
import subprocess

from _backups import IS_CONTROL, waybill
from _cluster import BINARY, Cluster, require, run
from _late_messages import Gate, Relay


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        shop, dump, gate = cluster.client().shop, os.path.join(cluster.temp, "dump"), Gate()
        for name in ("accounts", "scratch"):
            shop[name].insert_one({})
        link = Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", gate)
        gate.shut_at(b"\x02find\0", b"scratch")
        export = subprocess.Popen([BINARY, "export", "--uri", f"mongodb://{link.address}/", "--out", dump])
        try:
            require(gate.has_shut.is_set, "the export to reach shop.scratch")
            if not IS_CONTROL:
                shop.scratch.drop()
            gate.open()
            export.wait(60)
        finally:
            export.kill()
        shop.scratch.drop()
        waybill("export", "--uri", cluster.uri, "--out", dump).check_returncode()
        done = waybill("import", "--uri", cluster.uri, "--from", dump, "--drop")
        print(done.stdout)
        files = sorted(os.listdir(os.path.join(dump, "shop")))
        return done.returncode != 0, f"the second export exited 0 and left {files}, whose import exited {done.returncode}"


run(finding)
