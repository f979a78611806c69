"""A cluster that is restored from a backup calls an acknowledged write `aborted`, though the backup's own cluster calls it unknown.

A retryable write is acknowledged while its claim replicas are down. Its router is paused while its group is lost and that loss accepted, and then
comes back and reports the write. Its status is `OutcomeUnknown`, as it should be. A backup is taken and restored elsewhere, and there the status is
`aborted`. The control does not pause the router.

Promise broken (docs/operate/backups.md): P108, that for a write which may have committed in a group that had been lost, the status is `OutcomeUnknown`.

Cause: a late report stays a page of `unseated` numbers. `list_loss_watermarks` (crates/router/src/commit/loss_watermarks.rs) lists only those of
`only_old`, and `may_lack_old_numbers` is false once every router has reported."""
import contextlib

from _backups import back_up, last_line, restore
from _cluster import Cluster, run
from _late_witness import write_and_lose
from _losses import settled_status
from _outages import through


def finding():
    with Cluster(groups=3, cache_mib=64) as old:
        with contextlib.ExitStack() as stack:
            session = write_and_lose(old, stack)
            assert settled_status(through(old), session.lsid, session.number) == "unknown"
            backup = back_up(old)
        old.down()
        with Cluster(groups=1, port_offset=4, cache_mib=64) as new:
            done = restore(new, backup)
            assert done.returncode == 0, last_line(done)
            status = settled_status(through(new), session.lsid, session.number)
        return status == "aborted", f"the acknowledged write was unknown in its own cluster, and is {status} in the restored one"


run(finding)
