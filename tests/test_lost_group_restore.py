"""Backups and restores that meet the loss of a group lose nothing in silence, and bring back nothing that was seen deleted."""

import contextlib

import pytest
from harness import ids
from test_runbooks import laid_out, losing, own  # noqa: F401
from tools import relay, waybill

# ruff: noqa: F811

pytestmark = pytest.mark.waybill_only


@contextlib.contextmanager
def losing_at(cluster, client, is_moment):
    """The address of a router. g1 is lost just before the first such command reaches it."""
    with contextlib.ExitStack() as stack:
        moments = []

        def lose(name, command, _frame):
            if is_moment(name, command) and not moments:
                moments.append(name)
                stack.enter_context(losing(cluster, client, "g1"))

        with relay(cluster, lose) as uri:
            yield uri


def repair(cluster, backup, *flags, **options):
    return waybill("restore", "--uri", cluster.uri, "--from", backup, "--lost-group", "g1", *flags, **options)


def test_a_backup_across_a_loss_fails(own, tmp_path):
    cluster, client = own
    laid_out(client, "crates", "_id", ["g0", "g1"]).insert_many({"_id": id} for id in range(20))
    with losing_at(cluster, client, lambda name, _: name == "readSnapshot") as uri:
        assert "loss of g1" in waybill("backup", "--uri", uri, "--out", tmp_path, "--jobs", 1, succeeds=False)


def test_a_restore_across_a_loss_fails_and_says_how_to_make_it_good(own, tmp_path):
    cluster, client = own
    crates = laid_out(client, "crates", "_id", ["g0", "g1"])
    crates.insert_many({"_id": id} for id in range(20))
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    with losing_at(cluster, client, lambda _, command: command.get("to") == crates.full_name) as uri:
        said = waybill("restore", "--uri", uri, "--from", tmp_path, "--drop", succeeds=False)
        assert "--lost-group g1 --collection freight.crates" in said and crates.count_documents({}) < 20
        repair(cluster, tmp_path, "--collection", "freight.crates")
        assert sorted(ids(crates.find())) == list(range(20))
