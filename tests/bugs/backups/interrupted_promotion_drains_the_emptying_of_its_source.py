"""A source has two standbys. The first one's promotion is killed just after it has stopped the source, and that cluster goes down. The operator
promotes the second instead, and empties the source to go back. When the first is promoted after all, it drains those drops, is left empty, and says
that nothing was lost.

Promise broken: docs/operate/standby.md's, that the other standbys keep what they have, even if they are promoted later.

Cause: crates/backup/src/backup/standby/promote.rs wants every change of a source that was stopped for this standby, though nothing after the stop is an application's."""
from _cluster import Cluster, run
from _standbys import copy_once, interrupt_after_the_stop, promote


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as source, Cluster(groups=1, port_offset=2) as first:
        near = source.client()
        near.bank.accounts.insert_many({"_id": key} for key in range(100))
        copy_once(source, first)
        first.down()
        with Cluster(groups=1, port_offset=4) as second:
            copy_once(source, second)
            second.down()
            first.launch(first.port, first.groups, first.settings)
            interrupt_after_the_stop(source, first)
            first.down()
            second.launch(second.port, second.groups, second.settings)
            promote(second, "--planned").check_returncode()
        near.drop_database("bank")
        first.launch(first.port, first.groups, first.settings)
        said = promote(first)
        held = first.client().bank.accounts.count_documents({})
    return held != 100, f"it has {held} of 100 documents, and said {said.stdout + said.stderr!r}"


run(finding)
