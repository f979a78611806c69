"""An archive reads each group's changes apart, perhaps on several machines, and a restore puts them in order again."""

import re
import signal
import threading

import pytest
from harness import eventually, fails, shard, status
from test_archive import archived, clear, clusters, everything, following, restore, source, stretches, target  # noqa: F401
from test_restored_outcomes import bill, new_id, running
from test_runbooks import laid_out, move
from tools import relay, started, wait_for

# ruff: noqa: F811

pytestmark = pytest.mark.waybill_only
SHARD_NOT_FOUND, INVALID_RESUME_TOKEN, HISTORY_LOST = 70, 260, 286


def present(client):
    """Unlike `now`, it holds no snapshot, which a group's removal would wait for."""
    return client.admin.command("ping")["operationTime"]


def read_feed(client, group, token):
    """Its events up to the present, and the token after them."""
    through, events = present(client), []
    while token["_data"][2:18] <= f"{through.time:08X}{through.inc:08X}":
        reply = client.admin.command("readChangeFeed", group, startAfter=token, through=through)
        events, token = events + reply["events"], reply["resumeToken"]
    return events, token


def test_a_document_keeps_its_order_as_it_passes_between_groups_that_come_and_go(target, tmp_path):
    new, restored = target
    with running(groups=2) as (cluster, _), cluster.router(0) as client:
        client.admin.command("balancerStop")
        crates, states = laid_out(client, "crates", "site", ["g0", "g1", "g0"]), []

        def write():
            crates.update_many({}, {"$push": {"seen": len(states)}})
            with client.start_session() as session:
                # It is deleted in one group and inserted in another, at one time.
                site = crates.find_one({"_id": "rover"})["site"]
                change = {"_id": "rover", "site": site}, {"$set": {"site": (site + 20) % 30}}
                session.with_transaction(lambda _: crates.update_one(*change, session=session))
            moment = present(client)
            states.append(((moment.time, moment.inc), everything(client)))

        crates.insert_many([{"_id": "rover", "site": 5}, *({"_id": site, "site": site} for site in range(30))])
        with following(f"mongodb://127.0.0.1:{cluster.ports[1]}/", tmp_path):
            pass
        # That ends the base's hold.
        cluster.restart("router-1")
        opening = client.admin.command("holdChanges", "test")["resumeToken"]
        # All of this is in one segment, and one of its groups has come and gone before that is read.
        cluster.run("add-group")
        for group in ("g2", "g1", "g2", "g0"):
            move(client, crates, 0, 10, group)
            write()
        billed = bill(cluster, new_id(), "beside a removal")
        before_removal, _ = read_feed(client, "g2", opening)
        client.admin.command("balancerStart")
        eventually(lambda: client.admin.command("removeShard", "g2")["state"] == "completed", "the removal")
        assert before_removal and read_feed(client, "g2", opening)[0] == before_removal
        assert not any("documentKey" in event for event in read_feed(client, "catalog", opening)[0])
        move(client, crates, 0, 10, "g1")
        write()
        asked = []
        with relay(cluster, lambda name, command, _: name == "readChangeFeed" and asked.append(command[name])) as uri, following(uri, tmp_path):
            assert set(asked) == {"catalog", "g0", "g1", "g2"}
            asked.clear()
            write()
            archived(client, tmp_path)
            assert "g2" not in asked
    assert len(stretches(tmp_path)) == 1
    for moment, state in states[1::2]:
        clear(restored)
        restore(new.uri, tmp_path, moment)
        assert everything(restored) == state
    assert status(restored, billed) == "committed"


def test_machines_share_the_changes_though_one_hangs_dies_or_runs_twice(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    things, has_claimed, may_go_on = shard(client.shop.things), threading.Event(), threading.Event()
    things.insert_many({"_id": number} for number in range(50))
    helping = ["backup", "--follow", "--out", tmp_path, "--part", "2/2", "--uri"]

    def let_a_helper_claim(name, *_):
        """The lead would otherwise have copied so few changes before any helper looked."""
        if name == "readChangeFeed" and not has_claimed.is_set():
            latest = max(tmp_path.glob("plans/*[0-9]")).name.split("-")[0]
            eventually(lambda: has_claimed.is_set() or any(tmp_path.glob(f"claims/{latest}-*")), "a helper has claimed its share")

    def write():
        things.update_many({}, {"$inc": {"n": 1}})
        archived(client, tmp_path)

    with following(old.uri, tmp_path):
        pass
    with (
        started(*helping, old.uri) as one,
        started(*helping, old.uri) as twin,
        relay(old, let_a_helper_claim) as uri,
        following(uri, tmp_path, "--part", "1/2") as lead,
        relay(old, lambda name, *_: name == "readChangeFeed" and not may_go_on.wait()) as hanging_uri,
    ):
        for _ in range(3):
            write()
        assert any(tmp_path.glob("shares/*"))
        with started(*helping, hanging_uri) as hanging:
            one.kill()
            twin.send_signal(signal.SIGSTOP)
            things.update_many({}, {"$inc": {"n": 1}})
            wait_for(lead, "part 2 is late")
            has_claimed.set()
            write()
            may_go_on.set()
            twin.send_signal(signal.SIGCONT)
            write()
            assert hanging.poll() is None
        things.delete_many({"_id": {"$lt": 5}})
        moment = archived(client, tmp_path)
    assert len(stretches(tmp_path)) == 1
    restore(new.uri, tmp_path, moment)
    assert everything(restored) == everything(client)

    with following(old.uri, tmp_path, "--base-every-hours", 0.00001, "--keep-days", 1e-9):
        eventually(lambda: not any(re.fullmatch("plans|claims|shares", it.parent.name) for it in tmp_path.glob("*/*")), "they are pruned")


def test_a_feed_refuses_what_it_cannot_go_on_from(source):
    _, client = source
    opening = client.admin.command("holdChanges", "test")["resumeToken"]
    with client.watch() as stream:
        client.shop.things.insert_one({})
        of_an_event = next(stream)["_id"]
    another_history = {"_data": opening["_data"][:20] + "0" * 16 + opening["_data"][36:]}
    too_early = {"_data": "82" + "0" * 16 + opening["_data"][18:]}
    for code, group, token in [
        (SHARD_NOT_FOUND, "g9", opening),
        (INVALID_RESUME_TOKEN, "g0", of_an_event),
        (HISTORY_LOST, "g0", another_history),
        (HISTORY_LOST, "catalog", too_early),
    ]:
        with fails(code):
            client.admin.command("readChangeFeed", group, startAfter=token)
    client.admin.command("releaseChanges", "test")


def test_an_archive_goes_on_from_a_stream_to_feeds_as_after_an_upgrade(source, target, tmp_path):
    (old, client), (new, restored), asked = source, target, set()
    crates, states = laid_out(client, "crates", "site", ["g0", "g1"]), []
    crates.insert_one({"_id": "rover", "site": 5})
    with following(old.uri, tmp_path):
        pass
    with relay(old, lambda name, *_: asked.add(name), lambda reply: reply.replace(b"\x04feeds\0", b"\x04other\0")) as unfinalised:
        for uri in (unfinalised, old.uri, unfinalised):
            for before, after in [(5, 15), (15, 5)]:
                with client.start_session() as session, session.start_transaction():
                    crates.update_one({"_id": "rover", "site": before}, {"$set": {"site": after}, "$inc": {"trips": 1}}, session=session)
            with following(uri, tmp_path):
                states.append((archived(client, tmp_path), everything(client)))
    assert "getMore" in asked and "readChangeFeed" not in asked and len(stretches(tmp_path)) == 1
    for moment, state in states:
        restore(new.uri, tmp_path, moment, "--drop")
        assert everything(restored) == state
