"""The console, in a real browser."""

import os
import re
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from browser import chromium, count, text
from harness import WAYBILL, Cluster, eventually, fails, locate, shard, transaction_id
from tools import started

pytestmark = pytest.mark.waybill_only


@pytest.fixture(scope="module")
def watched():
    with Cluster.running(groups=2, settings={"log_retention_mib": 1, "resync_mib_per_s": 1}) as running:
        yield running


@pytest.fixture(scope="module")
def browser():
    with chromium() as started:
        yield started


@pytest.fixture
def page(watched, browser):
    browser.get_log("browser")
    browser.get(watched.process("router-0")["http"])
    eventually(lambda: text(browser, "#verdict") == "Every group is serving", "the page has loaded")
    return browser


def look_up(page, identity):
    box = page.find_element("id", "transaction")
    box.clear()
    box.send_keys(identity + "\n")
    return eventually(lambda: text(page, "#answer").replace("Asking…", ""), "it is answered")


def settle(page):
    page.find_element("id", "settle").click()
    return eventually(lambda: text(page, "#answer").replace("Asking…", ""), "it is answered")


def name_of(session):
    identity = transaction_id(session)
    return f"{identity['sessionId']['id'].as_uuid()}:{int(identity['transactionNumber'])}"


def test_it_plots_traffic_and_loads_nothing_from_elsewhere(watched, page):
    def all_are_plotted():
        client.test.things.insert_one({})
        rates = [text(page, f"#{plot}-plot .legend .writes b") for plot in ("cluster", "router", "latency")]
        return not {"–", "0", ""} & set(rates)

    with watched.router(0) as client:
        eventually(all_are_plotted, "writes are plotted")
    assert count(page, ".group.good") == 3 and count(page, ".group .member.primary") == 3
    assert "term" in text(page, "[data-group=g0]")
    loaded = page.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert all(address.startswith(page.current_url) for address in loaded)
    assert page.get_log("browser") == []


def test_it_shows_who_waits_for_a_document_and_its_key_stays_text(watched, page):
    key = """</code><img src=x onerror="document.title='owned'"><script>alert(1)</script>"""
    with watched.router(0) as client, client.start_session() as holder, ThreadPoolExecutor() as pool:
        things = client.test["<img src=x>"]
        things.insert_one({"_id": key})
        holder.start_transaction()
        things.update_one({"_id": key}, {"$set": {"by": "holder"}}, session=holder)
        waiter = pool.submit(things.update_one, {"_id": key}, {"$set": {"by": "waiter"}})

        eventually(lambda: "write" in text(page, "#hot td:nth-child(4)"), "the waiter is shown")
        assert key in text(page, "#hot td") and "test.<img src=x>" in text(page, "#hot td")
        assert count(page, "main img, main script") == 0 and page.title == "Waybill"
        # Even a mistake in the page's own script could not make markup of it.
        attempt = "try { document.body.innerHTML = arguments[0] } catch (error) { return error.name }"
        assert page.execute_script(attempt, key) == "TypeError"

        page.find_element("css selector", "#hot td:nth-child(3) button").click()
        assert page.find_element("id", "transaction").get_attribute("value") == name_of(holder)
        assert look_up(page, name_of(holder)).startswith("unsettled")
        assert not waiter.done()
        assert settle(page) == "aborted"
        assert waiter.result(timeout=30).modified_count == 1


def test_it_looks_up_a_transaction(watched, page):
    with watched.router(1) as client, client.start_session() as session:
        session.with_transaction(lambda session: client.test.things.insert_one({}, session=session))
        assert look_up(page, name_of(session)) == "committed"
    assert "UUID" in look_up(page, "nonsense")


def test_it_shows_a_range_on_the_move(watched, page):
    with watched.router(1) as client, ThreadPoolExecutor() as pool:
        pallets = shard(client.test.pallets, {"site": 1})
        pallets.insert_many({"site": site, "load": "x" * 400} for site in range(3000))
        [source] = locate(pallets, [{"site": 0}])
        target = {"g0": "g1", "g1": "g0"}[source]
        client.admin.command("configureFailPoint", "holdMoveCopying", mode="alwaysOn")
        try:
            move = pool.submit(client.admin.command, "moveChunk", pallets.full_name, find={"site": 0}, to=target)
            eventually(lambda: f"test.pallets{source} → {target}" in text(page, "#work"), "the move is shown")
            assert count(page, "#work progress") == 1
        finally:
            client.admin.command("configureFailPoint", "holdMoveCopying", mode="off")
        move.result(timeout=60)
        eventually(lambda: text(page, "#work") == "Nothing is being copied.", "the move has ended")
        pallets.drop()


def test_it_shows_each_node_and_the_age_of_the_last_backup(watched, page, tmp_path):
    version = subprocess.check_output([WAYBILL, "--version"], text=True).split()[1]
    row = rf"g0-a .*:7400(primary|backup){socket.gethostname()}\d+% · .*iB free[\d.]+ cores[1-9].*iB of .*GiB.*{version}"
    assert count(page, "#nodes tbody tr") == 9 and re.match(row, text(page, "#nodes tbody tr"))
    assert not page.find_element("id", "certificates").is_displayed()
    eventually(lambda: page.find_element("id", "backup").text == "No backup on record", "it has asked the catalog")
    subprocess.run([WAYBILL, "backup", "--uri", watched.uri, "--out", tmp_path], check=True, timeout=120)
    eventually(lambda: re.fullmatch(r"Last backup \d+ s ago", text(page, "#backup")), "the backup is shown")


def test_it_shows_how_far_the_archive_is_behind(watched, page, tmp_path):
    assert not page.find_element("id", "archive").is_displayed()
    with started("backup", "--uri", watched.uri, "--follow", "--out", tmp_path):
        eventually(lambda: re.fullmatch(r"Archive \d+ s behind", page.find_element("id", "archive").text), "its lag is shown")


def test_it_tells_afterwards_of_a_full_disk(watched, page):
    watched.run("settings", f"disk_reserve_mib={1 << 24}")
    try:
        eventually(lambda: "No room for writes" in text(page, "#verdict") and "disk full" in text(page, "#nodes tbody tr"), "it is shown")
        eventually(lambda: "g0: no room for writessince" in text(page, "#troubles"), "it is listed")
    finally:
        watched.run("settings", "--reset", "disk_reserve_mib")
    eventually(lambda: "since" not in text(page, "#troubles"), "it is over")
    page.refresh()
    eventually(lambda: re.search(r"g0: no room for writes[^,]*, for \d+ s", text(page, "#troubles")), "a new page knows of it")
    assert int(text(page, "#day-nodes .legend .writes b")) > 0 and page.get_log("browser") == []


def test_it_follows_a_failover_and_a_resync(watched, page):
    with watched.router(0) as client:
        client.test.heavy.insert_many({"_id": n, "load": os.urandom(1 << 18)} for n in range(24))
        [group] = locate(client.test.heavy, [{"_id": 0}])
    tile = f"[data-group={group}]"
    victim = watched.process(watched.primary(group))
    os.kill(victim["pid"], signal.SIGKILL)
    eventually(lambda: count(page, f"{tile}.warn .unreachable") == 1, "the dead member is shown")
    heir = watched.process(watched.primary(group))
    eventually(lambda: f"{heir['name']} elected in term {heir['term']}" in text(page, "#events"), "it is listed")
    assert text(page, f"{tile} .primary") == heir["name"][-1] and group in text(page, "#verdict")

    # The log must no longer reach back to its start, or the emptied member would simply replay it.
    with watched.router(0) as client:
        eventually(
            lambda: client.test.heavy.insert_one({"load": os.urandom(1 << 16)})
            and all(node["log_base"] > 0 for node in watched.processes() if node.get("group") == group and node["pid"]),
            "the log has been trimmed",
        )
    shutil.rmtree(victim["data_dir"])
    watched.run("start", victim["name"])
    progress = "const bar = document.querySelector('#work progress'); return bar && bar.value > 0 && bar.position < 1"
    eventually(lambda: page.execute_script(progress), "the resync is under way")
    assert f"{victim['name']} is resyncing" in text(page, "#work")
    eventually(lambda: f"{victim['name']} finished a resync" in text(page, "#events"), "the resync has ended")


def test_it_lists_a_rollback(watched, page):
    with watched.router(0, retryWrites=False) as client:
        client.test.lost.insert_one({"_id": 0})
        [group] = locate(client.test.lost, [{"_id": 0}])
        primary = watched.primary(group)
        backups = [node for node in watched.processes() if node.get("group") == group and node["name"] != primary]
        for backup in backups:
            os.kill(backup["pid"], signal.SIGSTOP)
        with fails(50):
            client.test.command("insert", "lost", documents=[{"_id": 1}], maxTimeMS=500)
    # The write is now in the primary's log and in no other.
    with watched.killed(primary):
        for backup in backups:
            os.kill(backup["pid"], signal.SIGKILL)
        for backup in backups:
            watched.run("start", backup["name"])
        watched.primary(group)
    eventually(lambda: f"{primary} rolled back 1 unacknowledged write" in text(page, "#events"), "it is listed")


def test_it_says_when_its_router_is_gone(watched, page):
    with watched.killed("router-0"):
        eventually(lambda: "not answering" in text(page, "#verdict"), "the page notices")
        assert count(page, "main.stale") == 1
    eventually(lambda: count(page, "main.stale") == 0, "the page recovers")
