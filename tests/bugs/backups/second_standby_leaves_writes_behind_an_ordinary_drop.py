"""A source has two standbys. The first one's promotion stops the source, and that cluster is then lost. The second has an ordinary drop in its
backlog, and writes after it. The source is whole and has been emptied by nobody, but the second can never drain it, and no follower can copy it.

Promise broken: docs/operate/standby.md's, that `promote` stops and drains a source that answers.

Cause: crates/backup/src/backup/standby/follow.rs takes a drop from before the stop for the emptying of the source, unless the stop was its own."""
from _cluster import Cluster, run
from _standbys import copy_once, interrupt_after_the_stop, promote


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as source, Cluster(groups=1, port_offset=2) as second:
        near = source.client()
        near.bank.scratch.insert_one({})
        copy_once(source, second)
        second.down()
        with Cluster(groups=1, port_offset=4) as first:
            copy_once(source, first)
            near.bank.scratch.drop()
            near.bank.accounts.insert_many({"_id": key} for key in range(100))
            interrupt_after_the_stop(source, first)
        second.launch(second.port, second.groups, second.settings)
        said = promote(second)
        held = second.client().bank.accounts.count_documents({})
    return held != 100, f"it has {held} of 100 documents, and said {said.stdout + said.stderr!r}"


run(finding)
