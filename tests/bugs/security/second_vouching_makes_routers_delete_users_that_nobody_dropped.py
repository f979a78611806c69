"""Routers delete a user and a role from the catalog that nobody ever dropped, though the vouched disks have both.

The catalog's disks are lost, and the operator vouches for Monday's images. An application's user, made on Tuesday, is missing, as it must
be. The operator then finds Wednesday's images, which have everything, and vouches for those instead. The routers delete Tuesday's user and
role from them, and log that "the catalog had forgotten a change". Release 0.5.0 keeps both.

Promise broken: docs/operate/disasters.md, by which a vouched group loses "the writes that the disk lacks", and routers repeat "the drops
and revocations that they have seen". These were acknowledged writes that the disk has, and there was no drop.

Cause: `review` and `update_account` in crates/router/src/access/accounts.rs call `note_dropped` for whatever the catalog no longer has, even
if a vouching is why. `give_revocations_back` in revocations.rs deletes it after the next one.

CONTROL=1 vouches for Wednesday's images at once.
"""
import os
import shutil
import time

from _cluster import require, run
from _logins import GuardedCluster, attempt
from _vouching import CatalogImages


def succeeds(action):
    require(lambda: not isinstance(attempt(action), Exception), "a command to succeed")


def take_images(cluster, day):
    taken = CatalogImages(cluster)
    taken.images = [(node, shutil.move(image, f"{image}-{day}")) for node, image in taken.images]
    return taken


def finding():
    with GuardedCluster(cache_mib=64) as cluster:
        root = cluster.root
        root.freight.pallets.insert_one({"_id": 1})
        monday = take_images(cluster, "monday")
        succeeds(lambda: root.freight.command("createRole", "scanner", privileges=[], roles=["read"]))
        assert cluster.user("app", "scanner@freight").freight.pallets.find_one()
        wednesday = take_images(cluster, "wednesday")
        for images in [wednesday] if os.environ.get("CONTROL") else [monday, wednesday]:
            images.vouch()
            wednesday.nodes = wednesday.nodes[:2]  # The third member stays away.
            succeeds(lambda: root.admin.command("usersInfo", "app"))
            time.sleep(3)
        kept = {"user": root.admin.command("usersInfo", "app")["users"], "role": root.freight.command("rolesInfo", "scanner")["roles"]}
        gone = [kind for kind, found in kept.items() if not found]
    return bool(gone), f"of a user and a role that the vouched disks have and that nobody dropped, {len(gone)} are gone {gone}"


run(finding)
