"""Records format_2.tar.xz or format_20.tar.xz, which test_old_formats.py migrates, with the release that wrote it (c70145b or 59a52e3).

    WAYBILL=PATH_TO_THAT_RELEASE .venv/bin/python tests/record_old_format.py 20

Both have a backup. Format 20 also has its stopped nodes, with some statuses in their stores and some only in their logs.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import bson
from harness import WAYBILL, Cluster, free_ports, ids_by_group, locate, shard, status, transaction_id
from record_format import ADMIN, contents, flush, without_diagnostics

USERS = ["clerk", "leaver"]


def login(user):
    return {"username": user, "password": f"{user}'s", "authSource": "freight"}


def fill(db):
    db.client.admin.command("shardCollection", "freight.shipments", key={"_id": "hashed"})
    db.shipments.create_index([("tags", 1), ("weight", -1)])
    db.shipments.insert_many({"_id": key, "tags": ["cold", key % 3], "weight": bson.Decimal128(f"{key}.50")} for key in range(200))
    db.invoices.create_index("number", unique=True)
    db.invoices.insert_many({"number": f"I-{key}", "scan": bytes(key)} for key in range(20))


def transact(client, user, count):
    """Most are across all groups, and every seventh is aborted. Returns the session, which stays out of the pool, and their fates."""
    accounts, session, outcomes = client.freight.accounts, client.start_session(), []
    keys = list(ids_by_group(accounts).values())
    for number in range(count):
        session.start_transaction()
        for key in keys if number % 2 else [keys[number % len(keys)]]:
            accounts.update_one({"_id": key}, {"$inc": {"cents": 1}}, upsert=True, session=session)
        outcomes.append({"id": transaction_id(session), "user": user, "status": "aborted" if number % 7 == 3 else "committed"})
        session.abort_transaction() if number % 7 == 3 else session.commit_transaction()
    assert all(status(client, outcome["id"]) == outcome["status"] for outcome in outcomes[:20])
    return session, outcomes


def record_20(cluster, stack, expected):
    def connect(**options):
        return stack.enter_context(cluster.router(0, **options))

    anyone = connect()
    assert len(set(locate(shard(anyone.freight.accounts), [{"_id": key} for key in range(100)]))) == 3
    held = [transact(anyone, None, 10)]
    cluster.run("down")
    # So that the first sessions fall idle, which changes their rows.
    cluster.run("up", "--detach", "--set=auth=true", "--set=test_commands=true", "--set=test_expiry_speedup=1000")
    time.sleep(8)
    cluster.run("down")
    cluster.run("up", "--detach", "--set=test_expiry_speedup=1")
    admin = connect(**ADMIN)
    for user in USERS:
        admin.freight.command("createUser", user, pwd=login(user)["password"], roles=["readWrite"])
    held += [transact(connect(**login("clerk")), "clerk", 530), transact(connect(**login("leaver")), "leaver", 10)]
    admin.freight.command("dropUser", "leaver")
    cluster.run("remove-group", "g2")
    for member in cluster.directory.glob("g2-*"):
        shutil.rmtree(member)
    flush(cluster)
    held.append(transact(connect(**login("clerk")), "clerk", 10))
    # Receipts of each kind share their sessions' rows.
    connect(**ADMIN).freight.shipments.find_one_and_update({"_id": 500}, {"$set": {"weight": 1}}, upsert=True, return_document=True)
    connect(**ADMIN).freight.command("insert", "invoices", documents=[{"number": "I-1"}], txnNumber=bson.Int64(1))
    expected |= {"collections": contents(admin.freight), "outcomes": [it for _, outcomes in held for it in outcomes]}
    back_up(cluster, cluster.uri.replace("//", f"//admin:{ADMIN['password']}@"))
    [expected["after_the_backup"]] = transact(connect(**login("clerk")), "clerk", 1)[1]
    time.sleep(2)


def back_up(cluster, uri):
    subprocess.run([WAYBILL, "backup", "--uri", uri, "--out", cluster.directory / "backup"], check=True)


def main(version):
    os.environ["WAYBILL_ADMIN_PASSWORD"] = ADMIN["password"]
    with tempfile.TemporaryDirectory() as directory, free_ports() as port:
        cluster = Cluster(Path(directory), port)
        with contextlib.ExitStack() as stack:
            stack.callback(cluster.run, "down")
            cluster.run("up", "--detach", "--groups", 3, "--port", port, "--set=cache_mib=64", "--set=log_retention_mib=1")
            with cluster.router(0) as client:
                fill(client.freight)
                expected = {"collections": contents(client.freight)}
            record_20(cluster, stack, expected) if version == "20" else back_up(cluster, cluster.uri)
        (cluster.directory / "expected.bson").write_bytes(bson.encode(expected))
        nodes = [f"{group}-{letter}" for group in ("catalog", "g0", "g1") for letter in "ab" if version == "20"]
        with tarfile.open(Path(__file__).parent / f"format_{version}.tar.xz", "w:xz") as archive:
            for name in ["expected.bson", "backup", *nodes]:
                archive.add(cluster.directory / name, name, filter=without_diagnostics)


if __name__ == "__main__":
    main(sys.argv[1])
