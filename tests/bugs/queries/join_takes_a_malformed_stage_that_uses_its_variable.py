"""A view is created though its `$lookup` has a misspelt stage, and reads well until its collection gets a document. Then every read fails.

Before ff6c78b3 it was refused (40324), as a pipeline like it is by MongoDB even on an empty collection. An undefined variable or an `$out` passes likewise.

Promise broken: P84, MongoDB's error codes; and the code's own rule, "A bad pipeline is an error even if no document comes".

Cause: `Lookup::parse` in crates/document/src/pipeline/lookup.rs leaves the whole of each of `NEED_CONSTANTS` out of its trial if a variable of the join
occurs anywhere in it. Those include `$facet`, `$lookup` and `$unionWith`, with all the stages that they hold."""
import os

from pymongo.errors import OperationFailure

from _cluster import Cluster, run

VALUE = 1 if os.environ.get("CONTROL") == "1" else "$$shipment"
INNER = {"from": "crates", "as": "crates", "pipeline": [{"$set": {"shipment": VALUE}}, {"$limt": 1}]}
OUTER = {"from": "pallets", "as": "pallets", "let": {"shipment": "$_id"}, "pipeline": [{"$lookup": INNER}]}


def finding():
    with Cluster(groups=1) as cluster:
        try:
            cluster.client().freight.command("create", "loads", viewOn="shipments", pipeline=[{"$lookup": OUTER}])
        except OperationFailure as error:
            assert error.code == 40324, error
            return False, "the view was refused"
        return True, "a view with the stage $limt was created"


run(finding)
