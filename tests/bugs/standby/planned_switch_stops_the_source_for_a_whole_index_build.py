"""A planned switch stops the source while the standby is still building an index, so neither cluster takes writes until that build ends.

An index is built on the source, and the operator then makes a planned switch, with the follower running as usual. The standby's own status
counts the build as lag. Yet `promote` stops the source for good at once, and only then waits for the build. The outage is as long as the build:
seconds here, and hours for a large collection. It cannot be undone or skipped. No fault is needed. With the follower stopped, the same
command waits first, and the outage is under a second.

Promise: "Once the standby has caught up, and has room, it stops the source's writes", and a build "counts as lag" (docs/operate/standby.md).
The manual no longer tells the operator to check the lag first. The rule is: "A planned switch proves that the standby can take the rest before
it stops anything."

Cause: `reach` in crates/backup/src/backup/standby/promote.rs returns as soon as `consistentTime` has passed the source's present, which a
running follower does while the checkpoint's `building` is not empty. Only the promotion's own round (`is_building` in follow.rs) waits for
builds, and that runs only if the follower stands still for a second.

It is OK if the source was not stopped for over 2 s while the standby lacked the index. CONTROL=1 stops the follower before the switch.
"""
import os
import threading
import time

from _cluster import Cluster, run
from _standby_following import following
from _standbys import promote


def finding():
    with Cluster(groups=1, cache_mib=64) as source, Cluster(groups=1, port_offset=20, cache_mib=64) as standby:
        near, far = source.client(), standby.client()
        near.freight.depots.insert_many({"_id": n, "notes": " ".join(f"w{n * k % 9973}" for k in range(40))} for n in range(100_000))
        with following(source.uri, standby.uri, near, far) as follower:
            near.freight.depots.create_index([("notes", "text")])
            follower.catch_up(200)
            if os.environ.get("CONTROL") == "1":
                follower.process.kill()
            lag, switched, stopped, lacking = follower.status()["lagSeconds"], [], [], []
            switch = threading.Thread(target=lambda: switched.append(promote(standby, "--planned")))
            switch.start()
            while switch.is_alive():
                if near.admin.command("standbyStatus")["mode"] == "stopped" and follower.status()["mode"] != "writable":
                    stopped.append(time.monotonic())
                    lacking += stopped[-1:] * ("notes_text" not in far.freight.depots.index_information())
                time.sleep(0.05)
            assert switched[0].returncode == 0, switched[0].stderr
        outage, building = (times[-1] - times[0] if times else 0 for times in (stopped, lacking))
        return building > 2, (
            f"the standby was {lag:.1f} s behind; neither cluster took writes for {outage:.1f} s, of which the build took {building:.1f} s")


run(finding)
