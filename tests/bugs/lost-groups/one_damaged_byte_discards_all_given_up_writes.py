"""A disk that returns after a vouching, with one damaged byte in its log, destroys the only copy of the writes that were given up.

Fifty writes are acknowledged while one member is down. The other two disks fail, and the operator vouches for the survivor. One of the failed
disks is then made to work again, with a flipped bit in an *earlier* entry, which the group has. All fifty writes are whole in its log. But
`given-up --all` prints nothing of such a disk. Started on it, the member sets nothing aside, WaybillWritesGivenUp never fires, and the log is gone.

Promise: "A member that returns with such writes never discards them: it sets them aside, and raises an alert" (docs/reference/guarantees.md).

Cause: recovery discards a damaged log whole (`Found::Damaged` in storage/src/log/recovery.rs), before the member can know of any vouching.
`set_aside_if_given_up` then finds no parting of histories.

With CONTROL=1 no bit is flipped.
"""
from pathlib import Path

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, poll, run
from _survivor import Survivor


def files_with(text, folder):
    return [path for path in Path(folder).rglob("*") if path.is_file() and text in path.read_bytes()]


def finding():
    with Cluster(groups=1) as cluster:
        pallets = cluster.client().freight.pallets
        pallets.insert_one({"_id": "an early pallet"})
        with Survivor(cluster) as survivor:
            for number in range(50):
                pallets.insert_one({"_id": f"late pallet {number}"})
        (log,) = files_with(b"an early pallet", Path(survivor.lost_disk, "log"))
        contents = bytearray(log.read_bytes())
        contents[contents.index(b"an early pallet")] ^= not IS_CONTROL
        log.write_bytes(contents)
        assert files_with(b"late pallet 49", survivor.lost_disk)
        survivor.bring_back_lost_disk()
        folder = survivor.holder["data_dir"]
        printed = poll(lambda: waybill("given-up", folder).stdout.count("late pallet"), 10, every_s=1)
        cluster.down()
        kept = files_with(b"late pallet 49", folder)
        return not printed and not kept, f"given-up prints {printed} of 50 acknowledged writes, and {len(kept)} files still hold the last"


run(finding)
