"""A retryable write from before a group's loss runs again, although its router is well and has told the catalog of it.

The write is acknowledged while its claim replicas are down. Its router is paused while its group is lost and that loss accepted, and then comes back
and reports the write. Seconds later a retry goes through that same router. It should fail with `OutcomeUnknown`, but is applied. Its first effect
went with the group. The control does not pause the router.

Promise broken (docs/reference/guarantees.md): P58, that such a retry "never runs again". The exception is for a router "that is dead or out of touch".

Cause: a late report stays a page of `unseated` numbers (crates/router/src/commit/loss_watermarks.rs). Statuses heed it, by `was_reported_late`, but
`read_loss_watermarks` leaves it out, so `may_precede_loss` does not."""
import contextlib

from _by_hand import is_applied
from _cluster import Cluster, run
from _late_witness import WRITE, write_and_lose


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        again = write_and_lose(cluster, stack).numbered(1, "freight", WRITE)
        return is_applied(again), f"the retry {'ran again' if is_applied(again) else 'failed with ' + again['codeName']}"


run(finding)
