"""The `create` event of a time series shows an internal option, so a consumer that mirrors definitions stops there.

With `showExpandedEvents`, an event's `operationDescription` is the options of the `create` command, and a consumer gives
them to `create` elsewhere. For a time series they now include `sortsMetaField: true`, which `create` refuses (40415).

Promise: events are MongoDB's (P85, P94). The journal says that the mark is not listed, since MongoDB would refuse it.
Cause: efb7737d takes `MetaField::MARK` out of `listCollections`, but the event is made from the stored options.
0.3.0 does not have it. CONTROL=1 makes a time series with no metaField.
"""
import os

from _cluster import Cluster, run
from pymongo.errors import OperationFailure

SERIES = {"timeField": "at"} if os.environ.get("CONTROL") else {"timeField": "at", "metaField": "sensor"}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        with client.fleet.watch([{"$match": {"operationType": "create"}}], show_expanded_events=True) as stream:
            client.fleet.command("create", "readings", timeseries=SERIES)
            options = next(stream)["operationDescription"]
        try:
            client.mirror.command("create", "readings", **options)
        except OperationFailure as error:
            return True, f"the event's options {list(options)} are refused: {error.details['errmsg']}"
        return False, "the event's options made a copy"


run(finding)
