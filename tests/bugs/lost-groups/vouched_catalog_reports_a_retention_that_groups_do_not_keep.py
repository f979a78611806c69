"""After the catalog is vouched for, `changeStreamStatus` says that history lasts a day, and a token that is ten seconds old gets error 286.

`retentionSeconds` was lowered after the catalog's disks were imaged. The catalog has forgotten that and reports the old value, but the groups go on with the new one,
however many streams open. A consumer that was released meanwhile is likewise listed as holding history, and holds none. With CONTROL=1 the setting was never changed.

Promise broken: P101, that history lasts `retentionSeconds`, or longer for a named consumer.

Cause: `History::retain`, in crates/shard/src/data/changes/history.rs, ignores a lower revision, and `resume_recording` gives a vouched catalog's settings no new one. 0.3.0 has it too."""
import time

from _cluster import Cluster, run
from _streams import IS_CONTROL, drain, outcome
from _vouching import CatalogImages


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        pallets = client.freight.create_collection("pallets")
        client.admin.command("configureChangeStreams", alwaysOn=True)
        images = CatalogImages(cluster)
        if not IS_CONTROL:
            client.admin.command("configureChangeStreams", retentionSeconds=2)
        images.vouch()
        time.sleep(2)
        with pallets.watch() as stream:
            token = stream.resume_token
        pallets.insert_one({})
        time.sleep(10)
        seconds = client.admin.command("changeStreamStatus")["retentionSeconds"]
        result = outcome(lambda: len(drain(pallets.watch(resume_after=token))))
        return seconds > 2 and result != 1, f"retentionSeconds is reported as {seconds}, and a token of 10 s gave {getattr(result, 'code', 'its event')}"


run(finding)
