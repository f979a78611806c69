"""With four routers, a pause of all nodes for six seconds still ends the change stream of a driver that polls, about one time in four.

No event is lost: the stream's last token resumes it. It is a variation of short_outage_ends_a_polling_drivers_stream, without a load balancer. Release 0.3.0 says OK.

Promise broken: docs/develop/change-streams.md, "If none is well, a resumption waits 30 s before it fails".

Likely cause, by reading: the driver resumes on a router of its choice. If it has no connection there yet, the cut-off router fails the new one's `hello` with error 6, before
`await_groups_to_resume` is reached. The driver tries one more router. Of two, one always has a connection.

CONTROL=1 has two routers."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, paused, run

ROUTERS, CONSUMERS = 2 if os.environ.get("CONTROL") == "1" else 4, 24


class WideCluster(Cluster):
    def launch(self, port, groups, settings, routers=ROUTERS):
        super().launch(port, groups, settings, routers)


def finding():
    with ThreadPoolExecutor(CONSUMERS) as pool, WideCluster(groups=1, cache_mib=64) as cluster:
        clients = [cluster.client(serverMonitoringMode="poll") for _ in range(CONSUMERS)]
        for client in clients:
            client.freight.pallets.insert_one({})
        streams = [client.freight.pallets.watch() for client in clients]
        events = [pool.submit(stream.next) for stream in streams]
        with paused([node["pid"] for node in cluster.processes(kind="node")]):
            time.sleep(6)
        cluster.client().freight.pallets.insert_one({})
        errors = [str(error)[:70] for event in events if (error := event.exception(40))]
    return bool(errors), f"{len(errors)} of {CONSUMERS} streams ended" + "".join(f": {it}" for it in errors[:1])


run(finding)
