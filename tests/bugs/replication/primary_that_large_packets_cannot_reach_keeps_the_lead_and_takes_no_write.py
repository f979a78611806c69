"""A primary that large packets cannot reach keeps the lead, and its group takes no write of any size for as long as that lasts.

The network has jumbo frames, and the way to one machine goes back to 1,500 bytes: larger packets to that machine vanish, and small
ones pass. It holds the primary. The other two members and the routers are well, and reach each other. One client writes documents of 4 KB, and
another only increments a counter. Neither has a write acknowledged until that is mended, and there is no election and no handover. The script does
this to three groups at once. With CONTROL=1 every packet to those machines is dropped, which is the worse fault, and writes pause for about a second.
If large packets vanish both ways, the same happens unless the primary happens to send one, which ends in an election.

It breaks P5 and P48 (10 s, given "a majority of well members that can reach each other"), and P49 (the routers reach both secondaries).

Cause: heartbeats, echoes and pings are small, so by them the primary is well (crates/replica/src/handover.rs). A large request jams the router's
connection, with all that is behind it, until `SILENCE_MAX` ends that (crates/server/src/net/dial.rs). The router sends it again, first in its backlog, through
one secondary or on the new connection (`resend_backlog` in crates/router/src/runtime/links/sweep.rs), and jams that too. The other secondary
still hears the primary, and so ignores the routers' complaints and refuses its vote (crates/replica/src/election.rs). Nothing counts links that keep dying.

It needs root and nftables, and makes its own network namespace.
"""
import os
import time

from _cluster import Cluster, run
from _disks_network import Writer, enter_own_network, spoil

GROUPS, FAULT_S, BOUND_S = ["g0", "g1", "g2"], 45, 10


def finding():
    with Cluster(groups=len(GROUPS), cache_mib=64) as cluster:
        client = cluster.client()
        for group in GROUPS:
            client.depot[group].insert_one({"_id": 0})
            client.admin.command("moveCollection", f"depot.{group}", toShard=group)
        time.sleep(4)
        how, rules = "drop" if os.environ.get("CONTROL") == "1" else "meta length > 1500 drop", []
        for group in GROUPS:
            primary = cluster.primary(group)
            others = [it for it in cluster.processes() if it["name"] != primary["name"]]
            rules += [(other, primary, how) for other in others]
        terms = [cluster.term(group) for group in GROUPS]
        small, large = ([Writer(client.depot[group], size, FAULT_S + 1, size) for group in GROUPS] for size in (1, 4000))
        time.sleep(1)
        spoil(rules)
        for writer in small + large:
            writer.join()
        spoil([])
        elections = [cluster.term(group) - term for group, term in zip(GROUPS, terms, strict=False)]
        gaps = [[round(writer.gap, 1) for writer in writers] for writers in (small, large)]
        return max(max(gaps[0]), max(gaps[1])) > BOUND_S, (
            f"in a fault of {FAULT_S} s, the groups took no small write for {gaps[0]} s and no large one for {gaps[1]} s, and had {elections} elections"
        )


enter_own_network(mtu=9000)
run(finding)
