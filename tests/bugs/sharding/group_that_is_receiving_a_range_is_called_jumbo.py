"""Beside one large customer, the balancer can also report a jumbo with no key, in a group that has only small ones. No fault is needed.

A move is planned to fill that group to just over the mean. The balancer then looks there for a range to pass on, before any has arrived,
finds none, and gives up on the group."""
import random
import time

from _cluster import Cluster, run


def finding():
    with Cluster(groups=3) as cluster:
        client = cluster.client()
        for seed in range(12):
            draw, name = random.Random(seed), f"freight.parcels{seed}"
            client.admin.command("balancerStop")
            client.admin.command("shardCollection", name, key={"customer": 1})
            customers = [0 if draw.random() < 0.6 else draw.randrange(1, 30) for _ in range(3000)]
            client.freight[f"parcels{seed}"].insert_many([{"customer": it, "notes": "x" * 450} for it in customers], ordered=False)
            client.admin.command("balancerStart")
            deadline = time.monotonic() + 60
            while not ((status := client.admin.command("balancerCollectionStatus", name))["balancerCompliant"] and "jumbo" in status):
                assert time.monotonic() < deadline, status
                time.sleep(0.1)
            if false := [it for it in status["jumbo"] if it.get("key") != {"customer": 0}]:
                return True, f"{name} has {false}"
        return False, "only the large customer was named, in twelve collections"


run(finding)
