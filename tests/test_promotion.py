"""`waybill standby promote`: it never leaves a source that answers taking writes, and never hides that either cluster has lost data."""

import contextlib
import os
import shutil
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from bson import Int64
from harness import Cluster, eventually, fails, ids_by_group, shard, status, transaction_id
from pymongo import MongoClient
from test_standby import FOLLOWERS_ROLES, OUTCOME_UNKNOWN, PASSWORD, WRITES_BLOCKED, Pair
from tools import finish, relay, started, wait_for, waybill

from drills.launcher import paused

HOST_UNREACHABLE, ILLEGAL_OPERATION = 6, 20


def promotion(pair: Pair, *flags: str) -> list[str]:
    return ["standby", "promote", "--uri", pair.standby.uri, *flags]


def mode_of(client: MongoClient) -> str:
    return client.admin.command("standbyStatus")["mode"]


def pids(cluster: Cluster, **fields: str) -> list[int]:
    return [process["pid"] for process in cluster.processes(**fields)]


class Image:
    """Of one member's disk, as it is now."""

    def __init__(self, cluster: Cluster, group: str):
        self.cluster, self.group, self.member = cluster, group, cluster.primary(group)
        self.data_dir = cluster.process(self.member)["data_dir"]
        self.path = Path(cluster.directory, f"image-of-{group}")
        with cluster.killed(self.member):
            eventually(lambda: not cluster.process(self.member)["pid"], "the member is gone")
            shutil.copytree(self.data_dir, self.path)
        cluster.primary(group)

    def lose_every_disk(self) -> None:
        members = self.cluster.processes(group=self.group)
        self.cluster.kill(*(member["name"] for member in members))
        eventually(lambda: not any(pids(self.cluster, group=self.group)), "the group is gone")
        for member in members:
            shutil.rmtree(member["data_dir"])

    def vouch(self) -> None:
        shutil.move(self.path, self.data_dir)
        for member in self.cluster.processes(group=self.group):
            self.cluster.run("start", member["name"])
        eventually(lambda: all("vouch for one" in str(it) for it in self.cluster.processes(group=self.group)), "they wait for an operator")
        self.cluster.run("vouch", self.member, "--accept-data-loss")
        self.cluster.primary(self.group)


def test_a_source_with_a_silent_group_is_stopped_where_it_answers_and_is_not_promoted_over():
    with Pair.running(2, 1) as pair:
        things = shard(pair.near.shop.things)
        key = ids_by_group(things)["g0"]
        with pair.following():
            things.insert_one({"_id": key})
        with paused(pids(pair.source, group="g1")):
            assert "--without-source" in waybill(*promotion(pair), succeeds=False)
            assert mode_of(pair.far) != "writable"
            with fails(WRITES_BLOCKED):
                things.delete_one({"_id": key})
        assert pair.promote()["drained"]
        pair.assert_alike()
        for uri in (None, pair.source.uri):
            assert "HANDED OVER" in pair.source.verdict(uri)


def test_a_source_that_is_slow_to_answer_is_drained():
    delays_s = [2.5, 2.5]

    def dawdles(name: str, *_: object) -> bool:
        if name in ("standbyStatus", "holdSnapshot") and delays_s:
            time.sleep(delays_s.pop())
        return False

    with Pair.running(1, 1) as pair, relay(pair.source, dawdles) as far_away:
        with pair.following():
            pass
        pair.near.shop.things.insert_one({})
        assert pair.promote("--from", far_away)["drained"]
        pair.assert_alike()


def test_an_at_sign_among_the_options_does_not_hide_the_source():
    with Pair.running(1, 1) as pair:
        # Should the address be cut at the sign, it names the standby, and no stranger.
        source = f"{pair.source.uri}?appName=follower@127.0.0.1:{pair.standby.ports[0]}"
        with started("standby", "follow", "--from", source, "--to", pair.standby.uri) as follower:
            wait_for(follower, "the standby has reached")
        pair.near.shop.things.insert_one({})
        assert pair.promote()["drained"]
        pair.assert_alike()


def test_a_repeated_promotion_stops_the_source_that_it_was_promoted_over_and_no_later_one():
    with Pair.running(1, 1) as pair:
        with pair.following():
            pair.near.shop.things.insert_one({})
        with paused(pids(pair.source)):
            assert not pair.promote()["drained"]
        pair.promote("--without-source")
        pair.near.shop.things.insert_one({})
        assert not pair.promote()["drained"]
        with fails(WRITES_BLOCKED):
            pair.near.shop.things.insert_one({})

        back = Pair(pair.standby, pair.source)
        pair.near.drop_database("shop")
        with back.following():
            back.promote("--without-source")
        pair.promote()
        assert mode_of(pair.near) == "writable"


def test_no_source_is_stopped_for_a_standby_that_cannot_take_the_rest():
    with Pair.running(1, 1) as pair:
        with pair.following():
            pair.near.shop.things.insert_one({})
        pair.standby.run("settings", f"disk_reserve_mib={1 << 24}")
        eventually(lambda: "NO ROOM" in pair.standby.verdict(), "the standby is full")
        with started(*promotion(pair, "--planned")) as switch:
            eventually(lambda: switch.poll() is not None or mode_of(pair.near) == "stopped", "the switch has decided")
            assert mode_of(pair.near) == "writable"
            assert "no room" in finish(switch, succeeds=False)
        pair.standby.run("settings", "disk_reserve_mib=256")
        eventually(lambda: "NO ROOM" not in pair.standby.verdict(), "the standby has room")
        assert pair.promote("--planned")["drained"]
        pair.assert_alike()


def test_no_source_is_stopped_while_the_standby_builds_an_index():
    with Pair.running(1, 1) as pair:
        parcels = pair.near.shop.parcels
        parcels.insert_many({"scans": list(range(1000))} for _ in range(1500))
        with pair.following():
            parcels.create_index("scans")
            pair.catch_up()
            with started(*promotion(pair, "--planned")) as switch:
                eventually(lambda: switch.poll() is not None or mode_of(pair.near) == "stopped", "the switch has decided", 120)
                assert "scans_1" in pair.far.shop.parcels.index_information()
                finish(switch)


def test_a_source_is_stopped_through_a_router_that_the_follower_was_not_given():
    with Pair.running(1, 1) as pair, pair.source.router(1) as survivor:
        given = f"127.0.0.1:{pair.source.ports[0]}"
        eventually(lambda: len(survivor.admin.command("standbyStatus")["routers"]) == 2, "both routers are listed")
        with started("standby", "follow", "--from", f"mongodb://{given}/", "--to", pair.standby.uri) as follower:
            wait_for(follower, "the standby has reached")
        pair.source.expects_dead.add("router-0")
        pair.source.kill("router-0")
        survivor.shop.things.insert_one({})
        assert pair.promote()["drained"]
        assert pair.far.shop.things.count_documents({}) == 1
        with fails(WRITES_BLOCKED):
            survivor.shop.things.insert_one({})


def test_a_source_that_is_full_of_connections_is_not_taken_for_lost():
    with Cluster.running(1, settings={"connections_max": 50}) as source, Cluster.running(1) as standby:
        pair = Pair(source, standby)
        with pair.near, pair.far:
            eventually(lambda: len(pair.near.admin.command("standbyStatus")["routers"]) == len(source.ports), "the routers are listed")
            with pair.following():
                pass
            with contextlib.ExitStack() as rush:
                for port in source.ports * 200:
                    rush.enter_context(socket.create_connection(("127.0.0.1", port)))
                with started(*promotion(pair)) as promoting:
                    promoting.communicate(timeout=120)
            if mode_of(pair.far) == "writable":
                assert eventually(lambda: mode_of(pair.near), "the source answers") == "stopped"


def test_a_change_that_was_made_before_the_stop_is_not_called_refused():
    with Cluster.running(1) as cluster, cluster.router(0) as client, ThreadPoolExecutor() as pool:
        client.shop.command("createUser", "clerk", pwd=PASSWORD, roles=[])
        # Its answer is held until every router has had time to learn of it.
        grant = pool.submit(client.shop.command, "grantRolesToUser", "clerk", roles=["read"])
        eventually(lambda: client.shop.command("usersInfo")["users"][0]["roles"], "the change has been made")
        client.admin.command({"changeClusterMode": "stopped", "from": Int64(0), "serial": Int64(1)})
        assert grant.exception() is None or grant.exception().code == HOST_UNREACHABLE
        with fails(WRITES_BLOCKED):
            client.shop.command("dropUser", "clerk")


def test_a_promotion_that_waits_for_a_vouching_tells_of_the_loss():
    with Pair.running(1, 2) as pair:
        with pair.following():
            image = Image(pair.standby, "g1")
        image.lose_every_disk()
        with started(*promotion(pair, "--without-source")) as waiting:
            image.vouch()
            assert "--accept-data-loss" in finish(waiting, succeeds=False)
        assert mode_of(pair.far) != "writable"
        pair.promote("--without-source", "--accept-data-loss")
        assert mode_of(pair.far) == "writable"


def test_a_standby_whose_catalog_forgets_its_source_stays_read_only_and_can_be_promoted():
    with Pair.running(1, 1) as pair:
        pair.near.shop.things.insert_one({})
        image = Image(pair.standby, "catalog")
        spare = shutil.copytree(image.path, image.path.with_name("spare"))

        def forget() -> None:
            image.lose_every_disk()
            image.vouch()

        def is_whole() -> bool:
            return pair.status()["state"] == "following" and pair.far.shop.things.count_documents({}) == pair.near.shop.things.count_documents({})

        with pair.following():
            pass
        forget()
        eventually(lambda: mode_of(pair.far) == "standby" and pair.far.shop.things.find_one(), "the catalog agrees with the groups")
        with pair.following():
            assert mode_of(pair.far) == "standby"
            image.path = spare
            forget()
            pair.near.shop.things.insert_one({})
            eventually(is_whole, "it has been copied again")
        assert pair.promote("--planned")["drained"]
        pair.assert_alike()


def test_a_standby_that_has_forgotten_what_it_holds_can_be_opened_when_its_source_is_lost():
    with Pair.running(1, 1) as pair:
        image = Image(pair.standby, "catalog")
        with pair.near.start_session() as session, session.start_transaction():
            pair.near.shop.things.insert_one({}, session=session)
            identity = transaction_id(session)
        with pair.following():
            pass
        image.lose_every_disk()
        image.vouch()
        eventually(lambda: mode_of(pair.far) == "standby" and pair.far.shop.things.find_one(), "the catalog agrees with the groups")
        assert "--accept-data-loss" in waybill(*promotion(pair, "--without-source"), succeeds=False)
        assert pair.promote("--without-source", "--accept-data-loss")["time"] is None
        pair.far.shop.things.insert_one({})
        assert pair.far.shop.things.count_documents({}) == 2
        with fails(OUTCOME_UNKNOWN):
            status(pair.far, identity)


def test_only_an_operator_stops_a_cluster_or_empties_it():
    @contextlib.contextmanager
    def user(name: str, *roles: object) -> Iterator[MongoClient]:
        root.admin.command("createUser", name, pwd=PASSWORD, roles=list(roles))
        with MongoClient(cluster.uri, username=name, password=PASSWORD) as client:
            yield client

    stop = {"changeClusterMode": "stopped", "from": Int64(0), "serial": Int64(1)}
    with (
        mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD),
        Cluster.running(1, settings={"auth": "true"}) as cluster,
        MongoClient(cluster.uri, username="admin", password=PASSWORD) as root,
        user("follower", *FOLLOWERS_ROLES) as follower,
        user("application", {"role": "dbOwner", "db": "shop"}) as application,
    ):
        with fails(ILLEGAL_OPERATION, mentioning="no standby"):
            follower.admin.command(stop)
        application.shop.things.insert_one({})
        follower.admin.command("holdChanges", "standby-of-this-test")
        follower.admin.command(stop)
        with fails(WRITES_BLOCKED):
            application.drop_database("shop")
        assert application.shop.things.count_documents({}) == 1
        root.drop_database("shop")
        assert application.shop.list_collection_names() == []


def test_a_source_that_cannot_be_reached_brings_no_advice_of_a_wrong_flag():
    with Cluster.running(1) as standby, relay(standby, lambda *_: True) as nobody:
        with started("standby", "follow", "--from", nobody, "--to", standby.uri) as follower:
            advice = follower.stderr.readline()
        assert "cannot reach a server" in advice
        assert "--uri" not in advice
