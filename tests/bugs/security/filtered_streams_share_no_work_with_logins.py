"""With logins, change streams that begin with `$match` no longer share their work, and cost their router three times the CPU that they did in 0.3.0.

Two hundred streams, each for one customer, pass 10,000 events of others. They cost as much as streams with `showExpandedEvents`, which never share.
With CONTROL=1 there are no logins, and they cost a third of that. 0.3.0 shares with logins too.

Promise broken: docs/develop/change-streams.md, "Put `$match` first: streams with no `fullDocument` or other such option then share most of their work."

Cause: a09d0578 put `reader_tag` in `Presentation`. `ChangeStream::new`, in crates/router/src/read/watch/stream.rs, uses the shared rendering only
if `presentation == Presentation::default()`, which is now false for every user."""
from _cluster import Cluster, run
from _logins import GuardedCluster
from _streams import IS_CONTROL

STREAMS = 200


def cpu_ticks(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13]))


def cost(cluster, scans, **options):
    streams = [scans.watch([{"$match": {"fullDocument.customer": customer}}], **options) for customer in range(STREAMS)]
    scans.insert_many({"customer": -1, "note": "x" * 300} for _ in range(10_000))
    scans.insert_many({"customer": customer} for customer in range(STREAMS))
    pids = [router["pid"] for router in cluster.routers()]
    before = sum(map(cpu_ticks, pids))
    for stream in streams:
        with stream:
            stream.next()
    return sum(map(cpu_ticks, pids)) - before


def finding():
    with (Cluster if IS_CONTROL else GuardedCluster)(groups=1, cache_mib=64) as cluster:
        scans = (cluster.client() if IS_CONTROL else cluster.root).freight.create_collection("scans")
        plain, unshared = cost(cluster, scans), cost(cluster, scans, show_expanded_events=True)
        return plain > 0.6 * unshared, f"plain filtered streams took {plain} ticks of the routers' CPU, and streams that cannot share {unshared}"


run(finding)
