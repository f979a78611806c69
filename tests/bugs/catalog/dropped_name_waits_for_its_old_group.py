"""For an hour or so after a drop, the name cannot be given a new collection while the old one's group elects, even by a write that cannot be a
retry. That is against the README's fifth promise. A retryable write does need that group, which may have its receipt.

Cause: the old group's receipts are passed on before the new collection is stored, and not when a retry first needs them
(`create_over` in crates/router/src/ddl/collections.rs). See journal/reviews/waits-that-remain.md."""
from _cluster import Cluster, run
from _outages import PATIENCE_S, electing, is_served, require_served, through


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        client = through(cluster, retryWrites=False)
        client.freight.report.insert_one({})
        (owner,) = client.freight.command("locate", "report", keys=[{}])["groups"]
        client.freight.report.drop()

        with electing(cluster, owner):
            require_served(lambda: client.freight.other.insert_one({}), "an insert under a new name")
            if not is_served(lambda: client.freight.report.insert_one({})):
                return True, f"an insert that is not retryable waited over {PATIENCE_S} s for the group of a dropped collection"
        return False, "the name was used again at once"


run(finding)
