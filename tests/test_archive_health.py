"""An archive takes every lawful write, and its archiver claims only what a restore would open."""

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from test_archive import archived, clusters, everything, following, restore, source, target  # noqa: F401

pytestmark = pytest.mark.waybill_only


def ordered(*fields):
    """A document whose names may repeat."""
    body = b"".join(bson.encode({name: value})[4:-1] for name, value in fields)
    return RawBSONDocument((len(body) + 5).to_bytes(4, "little") + body + b"\0")


def test_fields_that_share_a_name_come_back_as_they_were(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    changes = [(["A", "B"], ["A", "C"]), (["A", {"by": 1}], ["A", {"by": 2}]), (["A"], ["A", "B"]), (["A", "B"], ["A"])]

    def seals(values):
        return {"seals": ordered(*[("seal", value) for value in values])}

    client.shop.pallets.insert_many({"_id": number, **seals(before)} for number, (before, _) in enumerate(changes))
    with following(old.uri, tmp_path):
        for number, (_, after) in enumerate(changes):
            client.shop.pallets.update_one({"_id": number}, {"$set": seals(after)})
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert everything(restored) == everything(client)


def test_an_update_whose_description_would_be_too_large_is_streamed_and_archived(source, target, tmp_path):
    (old, client), (new, restored) = source, target

    def readings(value):
        return {"readings": {f"{minute:03000}": value for minute in range(2500)}}

    client.shop.reefers.insert_one(readings(1))
    with following(old.uri, tmp_path), client.shop.watch([{"$changeStreamSplitLargeEvent": {}}], show_expanded_events=True) as stream:
        client.shop.reefers.update_one({}, {"$set": {**readings(2), "log": "x" * 100_000}})
        client.shop.reefers.update_one({}, {"$set": readings(3)})
        assert [stream.next()["fullDocument"]["readings"] for _ in range(2)] == [readings(it)["readings"] for it in (2, 3)]
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert everything(restored) == everything(client)


def test_a_largest_document_with_a_long_id_is_archived_without_a_gap(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    with following(old.uri, tmp_path):
        client.shop.scans.insert_one({"_id": "x" * 60_000, "scan": b"x" * ((16 << 20) - 60_100)})
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert everything(restored) == everything(client)
