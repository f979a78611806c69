"""The console is behind the same login as drivers."""

import base64
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from browser import chromium, count, text
from harness import Cluster, eventually
from pymongo.errors import OperationFailure
from test_console import look_up, name_of, settle
from test_watching import get

pytestmark = pytest.mark.waybill_only

ADMIN = ("admin", "admin-s3cret")


@pytest.fixture(scope="module")
def guarded():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN[1]):
            running = stack.enter_context(Cluster.running(groups=1, settings={"auth": "true"}))
        yield running


@pytest.fixture(scope="module")
def admin(guarded):
    with guarded.router(1, username=ADMIN[0], password=ADMIN[1]) as client:
        client.test.command("createUser", "clerk", pwd="clerk's", roles=["readWrite"])
        yield client


def test_only_a_current_password_with_the_right_role_gets_in(guarded, admin):
    router = guarded.process("router-0")

    def code(login, path="/api/overview", method="GET", **headers):
        headers["Authorization"] = "Basic " + base64.b64encode(login.encode()).decode()
        return get(router, path, headers=headers, method=method)[0]

    assert {get(router, path)[0] for path in ("/", "/console.js", "/api/overview", "/api/moves")} == {401}
    assert {get(router, path)[0] for path in ("/metrics", "/health", "/ready")} == {200}
    assert {code(login) for login in ("admin:wrong", "admin:", "nobody:x", "clerk:clerk's", "", ":", "/:\0")} == {401}
    assert (code(":".join(ADMIN)), code("test/clerk:clerk's")) == (200, 403)

    assert (code(":".join(ADMIN), "/api/moves"), code("test/clerk:clerk's", "/api/moves")) == (200, 403)

    admin.admin.command("createUser", "watcher", pwd="première:passe", roles=["clusterMonitor"])
    assert code("watcher:première:passe") == 200
    cluster = {"Waybill-Cluster": router_cluster(guarded)}
    anyones = "/api/transactions/@00000000-0000-4000-8000-000000000000:1"
    assert code("watcher:première:passe", anyones, "POST", **cluster) == 403
    assert code(":".join(ADMIN), anyones, "POST", **cluster) == 200

    admin.admin.command("updateUser", "watcher", pwd="second")
    eventually(lambda: code("watcher:première:passe") == 401, "the old password is refused")
    assert code("watcher:second") == 200
    admin.admin.command("dropUser", "watcher")
    eventually(lambda: code("watcher:second") == 401, "the user is refused")
    logs = "".join(log.read_text() for log in guarded.directory.glob("logs/*"))
    assert "passe" not in logs.replace("passed", "") and "s3cret" not in logs


@pytest.mark.parametrize("through", ["driver", "console"])
def test_guesses_are_slowed_and_logged_and_lock_nobody_out(guarded, admin, through):
    router = guarded.process("router-0")
    admin.admin.command("createUser", through, pwd="right", roles=["clusterMonitor"])

    def gets_in(password):
        if through == "console":
            login = base64.b64encode(f"{through}:{password}".encode()).decode()
            return get(router, "/", headers={"Authorization": f"Basic {login}"})[0] == 200
        with guarded.router(0, username=through, password=password) as client, contextlib.suppress(OperationFailure):
            return client.admin.command("ping")["ok"]

    began = time.monotonic()
    assert not any(gets_in("wrong") for _ in range(4))
    assert time.monotonic() - began >= 0.1 + 0.2 + 0.4 + 0.8
    with ThreadPoolExecutor(40) as threads:
        guesses = threads.map(gets_in, ["wrong"] * 40)
        assert get(router, "/health")[0] == 200 and gets_in("right")
        assert not any(guesses)
    lines = [line for line in Path(router["log_file"]).read_text().splitlines() if "a login failed" in line]
    assert any("127.0.0.1" in line and through in line for line in lines)


def router_cluster(cluster):
    return cluster.process("g0-a")["mark_file"].split(".")[1]


def test_an_administrator_can_look_up_another_users_transactions(guarded, admin):
    clerk = guarded.router(1, username="clerk", password="clerk's", authSource="test")
    with chromium() as page, clerk, clerk.start_session() as session, ThreadPoolExecutor() as pool:
        page.get(guarded.process("router-0")["http"].replace("://", f"://{':'.join(ADMIN)}@"))
        eventually(lambda: count(page, ".group.good") == 2, "the page has loaded")
        things = clerk.test.things
        session.with_transaction(lambda session: things.insert_one({"_id": 1}, session=session))
        page.find_element("id", "owner").send_keys("test/clerk")
        assert look_up(page, name_of(session)) == "committed"

        session.start_transaction()
        things.update_one({"_id": 1}, {"$set": {"by": "holder"}}, session=session)
        waiter = pool.submit(things.update_one, {"_id": 1}, {"$set": {"by": "waiter"}})
        eventually(lambda: "write" in text(page, "#hot td:nth-child(4)"), "the waiter is shown")
        page.find_element("css selector", "#hot td:nth-child(3) button").click()
        assert look_up(page, page.find_element("id", "transaction").get_attribute("value")).startswith("unsettled")
        assert not waiter.done()
        assert settle(page) == "aborted"
        assert waiter.result(timeout=30).modified_count == 1
