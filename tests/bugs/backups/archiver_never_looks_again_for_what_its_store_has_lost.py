"""The archiver goes on reporting health after its store has lost a chunk of the base, though no time can be restored. It looks for each object only once.

The archive is so small that one turn of 64 looks would cover it. One chunk is deleted, as a bucket's lifecycle rule or a file system's repair would do. Forty segments
later there is no `GAP`, no warning and no new base, `--list-times` offers every second, and `restore --check --to-time latest` refuses.

Promises broken: P112; and docs/operate/continuous-backup.md: "It notices what the store loses. After each segment it looks for up to 64 of the objects that the latest time needs, in turn".

Cause: `Patrol::take_turn` in crates/backup/src/backup/archive/patrol.rs begins a new round only if `has_passed(last)` at the start of a turn. Each turn follows a new segment, so `last`
has always grown, and that is never so. Once it has caught up, it looks only at the newest segment."""
import os
from pathlib import Path

from _backups import IS_CONTROL, Archiver, last_line, waybill
from _cluster import Cluster, poll, require, run

SEGMENTS = 40


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        cluster.client().freight.pallets.insert_many({"scan": os.urandom(1000)} for _ in range(100))
        with Archiver(cluster, every_s=0.2) as archiver:
            folder = Path(archiver.folder)

            def await_segments(more):
                wanted = len(os.listdir(folder / "segments")) + more
                require(lambda: len(os.listdir(folder / "segments")) >= wanted, "segments", 120)

            def check():
                return waybill("restore", "--from", folder, "--check", "--to-time", "latest")

            await_segments(3)
            if not IS_CONTROL:
                max((folder / "data").glob("000000000000-*"), key=lambda chunk: chunk.stat().st_size).unlink()
            await_segments(SEGMENTS)
            has_warned = "GAP" in archiver.log()
            is_whole = poll(lambda: check().returncode == 0, 30 if has_warned else 1)
            return not is_whole, f"{SEGMENTS} segments later the archiver has {'' if has_warned else 'not '}warned, and a check says: {last_line(check())}"


run(finding)
