"""An application adds a fee to every parcel with one `updateMany`, while an operator changes the shard key by the manual's steps. The page says
"During step 4, every write fails with error 121. Repeat it." The write had begun before step 4, and fails with 121 half way. The application repeats it,
and thousands of parcels pay twice. An ordered batch fares the same.

Promise broken: the page's advice. It was there in 0.5.0 too. The server's reply is right, so mend the advice: only a write of one document, or a transaction,
can be repeated blindly.

Cause: docs/operate/changing-a-shard-key.md. Each round of a multi-write commits alone, and the refusal stops only the later ones.

With CONTROL=1 the write begins after the collection has become read-only."""
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import OperationFailure

from _cluster import Cluster, require, run
from drills.parcels import PAGE, steps_of_the_page

IS_CONTROL = os.environ.get("CONTROL") == "1"


def finding() -> tuple[bool, str]:
    if "every write fails with error 121.** Repeat it. That" not in PAGE.read_text():
        return False, "the page no longer says to repeat every write"
    with Cluster(groups=2, cache_mib=64) as cluster, ThreadPoolExecutor() as pool:
        client, variables = cluster.client(), {}
        parcels = client.freight.parcels
        client.admin.command("addShardToZone", "g0", zone="eu")
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        parcels.insert_many({"_id": number, "region": "us", "tracking": number, "fees": 0} for number in range(40000))

        def charge() -> None:
            while True:
                try:
                    parcels.update_many({}, {"$inc": {"fees": 1}})
                    return
                except OperationFailure as error:
                    if error.code != 121:
                        raise
                    time.sleep(0.2)

        *preparation, switch = steps_of_the_page(cluster.uri)
        closing, rest = switch.split("\n", 1)
        exec("".join(preparation), variables)
        if IS_CONTROL:
            exec(closing, variables)
        charging = pool.submit(charge)
        if not IS_CONTROL:
            require(lambda: parcels.find_one({"_id": 0})["fees"], "the first fee")
            exec(closing, variables)
        exec(rest, variables)
        charging.result()
        fees = Counter(it["fees"] for it in parcels.find())
    return set(fees) != {1}, f"one fee was charged to each of 40000 parcels, and {fees[2]} have paid two"


run(finding)
