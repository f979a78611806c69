"""An archive lists only the outcomes that have changed, and still gives the statuses that a backup would."""

import re
import threading
from pathlib import Path

import bson
import pytest
from harness import eventually, shard, status
from raw import Connection
from test_archive import archived, following, restore, stretches
from test_lost_group_restore import commit_alone, repair, status_or_unknown
from test_restored_outcomes import assert_only_they_are_refused, bill, new_id, running
from test_runbooks import laid_out, losing
from tools import relay, wait_for, waybill

pytestmark = pytest.mark.waybill_only
BLOCKS = 300
BLOCKS_PER_PACK = 32


def age(cluster):
    """One session's retryable writes, each in a block of the ledger of its own."""
    session = new_id()["sessionId"]
    writes = [new_id(512 * block, session) for block in range(BLOCKS)]
    with Connection(cluster.ports[0]) as connection:
        for write in writes:
            command = {"insert": "scans", "documents": [{}], "lsid": session, "txnNumber": write["transactionNumber"]}
            assert connection.command("shop", command)["n"] == 1
    return writes


def test_segments_read_no_old_outcome_again_after_a_restart_an_election_or_a_restore(tmp_path):
    archive, blocks = tmp_path / "archive", []

    def count(reply):
        """No other session gets as far as the latter half of the old blocks."""
        firsts = [int.from_bytes(it, "little") for it in re.findall(rb"\x12first\x00(.{8})", reply, re.DOTALL)]
        blocks.append(sum(first >= 512 * BLOCKS / 2 for first in firsts))
        return reply

    with running(groups=2) as (old, client), running() as (new, restored), relay(old, lambda *_: False, count) as uri:
        shard(client.shop.invoices)
        writes = age(old)
        waybill("backup", "--uri", old.uri, "--out", tmp_path / "backup")
        with following(uri, archive):
            assert sum(blocks) >= BLOCKS // 2 // BLOCKS_PER_PACK
            waybill("restore", "--uri", old.uri, "--from", tmp_path / "backup", "--collection", "shop.scans", "--drop")
            for _ in range(2):
                archived(client, archive)
        blocks.clear()
        committed = [bill(old, new_id(), "while it was away")]
        with following(uri, archive):
            for group in "g0", "catalog":
                with old.killed(old.primary(group)):
                    committed.append(bill(old, new_id(), f"beside an election in {group}"))
                    moment = archived(client, archive)
        assert sum(blocks) == 0 and len(stretches(archive)) == 1
        restore(new.uri, archive, moment)
        assert {status(restored, identity) for identity in committed + writes[::50]} == {"committed"}
        assert status(restored, new_id(1, writes[0]["sessionId"])) == "aborted"


def test_an_id_that_was_called_aborted_cannot_commit_after_a_restore_to_a_later_time(tmp_path):
    archive, session = tmp_path / "archive", new_id()["sessionId"]
    aborted = [new_id(), new_id(5, session), new_id(6, session)]
    with running() as (old, client), running() as (new, restored):
        client.shop.create_collection("invoices")
        assert status(client, aborted[0]) == "aborted"
        with following(old.uri, archive):
            for identity in aborted[1:]:
                assert status(client, identity) == "aborted"
                moment = archived(client, archive)
        restore(new.uri, archive, moment)
        assert_only_they_are_refused(new, restored, aborted)


def test_segments_go_on_while_a_base_lists_all_outcomes_and_pruning_keeps_that_listing(tmp_path):
    is_held, may_go_on, relistings = threading.Event(), threading.Event(), set()

    def note(reply: bytes) -> bytes:
        """A later base's listing begins where the first one's replies have said."""
        relistings.add(bson.decode(reply[21:]).get("relisting", b""))
        return reply

    def hold(name, command, _frame):
        if name == "followOutcomes" and command[name] == "catalog" and command.get("resume") in relistings:
            is_held.set()
            may_go_on.wait()

    def bases():
        return {int(it.name) for it in (tmp_path / "bases").iterdir() if it.name.isdigit()}

    with running(groups=2) as (old, client), running() as (new, restored), relay(old, hold, note) as uri:
        shard(client.shop.invoices)
        committed = [bill(old, new_id(), "before the first base")]
        with following(uri, tmp_path):
            pass
        with following(uri, tmp_path, "--base-every-hours", 0.0001, "--keep-days", 1e-9):
            eventually(is_held.is_set, "all outcomes are being listed")
            committed.append(bill(old, new_id(), "meanwhile"))
            archived(client, tmp_path)
            assert bases() == {0}
            may_go_on.set()
            eventually(lambda: 0 not in bases(), "the first base is pruned")
        restore(new.uri, tmp_path, "latest")
        assert {status(restored, identity) for identity in committed} == {"committed"}


def test_a_later_base_has_packs_of_its_own_and_asks_for_them_again_only_if_the_last_copy_is_damaged(tmp_path: Path) -> None:
    old_pack, copies = b"\x12first\x00" + (512 * BLOCKS_PER_PACK).to_bytes(8, "little"), []

    def count(reply: bytes) -> bytes:
        copies.append(reply.count(old_pack))
        return reply

    def take_two_bases() -> None:
        def bases() -> set[int]:
            return {int(it.name) for it in (tmp_path / "bases").iterdir() if it.name.isdigit()}

        with following(uri, tmp_path, "--base-every-hours", 0.00001, "--keep-days", 1e-9):
            for _ in range(2):
                last = max(bases())
                eventually(lambda last=last: min(bases(), default=0) > last, "a later base has replaced the others")

    with running() as (old, _), relay(old, lambda *_: False, count) as uri:
        writes = age(old)
        with following(uri, tmp_path):
            pass
        # These change a pack that has been stored, and begin another.
        writes += [bill(old, new_id(512 * block, writes[0]["sessionId"]), block) for block in (BLOCKS, BLOCKS + 1, 2 * BLOCKS, 3 * BLOCKS)]
        for is_damaged in False, True:
            earlier = set((tmp_path / "data").iterdir())
            for chunk in earlier if is_damaged else []:
                chunk.write_bytes(b"damaged")
            take_two_bases()
            assert sum(copies) == 1 + is_damaged
            for chunk in earlier:
                chunk.unlink(missing_ok=True)
            with running() as (new, restored):
                restore(new.uri, tmp_path, "latest")
                assert {status(restored, identity) for identity in writes} == {"committed"}


def test_statuses_follow_a_loss_and_its_repair(tmp_path):
    archive = tmp_path / "archive"

    def statuses_in(moment):
        with running() as (new, restored):
            restore(new.uri, archive, moment)
            return [status_or_unknown(restored, identity) for identity in (whole, in_part)]

    with running(groups=2) as (cluster, _), cluster.router(0) as client:
        crates = laid_out(client, "crates", "_id", ["g0", "g1"])

        def commit(*keys):
            return commit_alone(client, lambda it: crates.insert_many([{"_id": key} for key in keys], session=it))

        with following(cluster.uri, archive):
            pass
        whole = commit(1, 11)
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "backup")
        in_part = commit(2, 12)
        with following(cluster.uri, archive) as archiver:
            before_loss = archived(client, archive)
            with losing(cluster, client, "g1"):
                wait_for(archiver, "GAP")
                wait_for(archiver, "Following")
                unrepaired = archived(client, archive)
                repair(cluster, tmp_path / "backup")
                # What a repair restores is certain from the next segment on.
                archived(client, archive)
                repaired = archived(client, archive)
    assert statuses_in(before_loss) == ["committed"] * 2
    assert statuses_in(unrepaired) == ["unknown"] * 2
    assert statuses_in(repaired) == ["committed", "unknown"]
