"""Metrics, alerts, health, logs and the status table."""

import json
import re
import shutil
import subprocess
import urllib.error
import urllib.request

import pytest
import yaml
from harness import ROOT, TRANSIENT, WAYBILL, Cluster, eventually, fails
from prometheus_client.openmetrics.parser import text_string_to_metric_families

pytestmark = pytest.mark.waybill_only

RULES = yaml.safe_load((ROOT / "deploy/alerts.yml").read_text())["groups"][0]["rules"]
RUNBOOK = (ROOT / "docs/operate/monitoring.md").read_text() + (ROOT / "docs/operate/runbooks.md").read_text()


@pytest.fixture(scope="module")
def watched():
    with Cluster.running(groups=1, settings={"log_format": "json", "slow_command_ms": 0}) as running:
        yield running


def get(process, path, **options):
    try:
        with urllib.request.urlopen(urllib.request.Request(process["http"] + path, **options), timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def families(process):
    """By Prometheus's own parser, which is strict."""
    return list(text_string_to_metric_families(get(process, "/metrics")[1]))


def value(process, name, **labels):
    samples = (sample for family in families(process) for sample in family.samples)
    return sum(sample.value for sample in samples if sample.name == name and labels.items() <= sample.labels.items())


def remote_status(cluster, *flags):
    command = [WAYBILL, "cluster", "status", "--uri", cluster.uri, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=True).stdout


def test_the_alerts_and_the_runbook_name_only_real_metrics(watched):
    with watched.router(0) as client:
        client.test.things.insert_one({})
    served = [family for process in watched.processes() for family in families(process)]
    series = {sample.name for family in served for sample in family.samples}
    named = re.compile(r"\b(?:waybill|process)_\w+")
    for rule in RULES:
        assert set(named.findall(rule["expr"])) <= series, rule["alert"]
    assert set(named.findall(RUNBOOK)) <= series | {family.name for family in served}
    assert re.findall(r"^### (Waybill\w+)", RUNBOOK, re.MULTILINE) == [rule["alert"] for rule in RULES]


def test_the_dashboard_names_only_real_metrics_and_labels(watched):
    with watched.router(0) as client:
        client.test.things.insert_one({})
    eventually(lambda: value(watched.process("router-0"), "waybill_command_seconds_count"), "commands are timed")
    samples = [sample for process in watched.processes() for family in families(process) for sample in family.samples]
    panels = json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]
    for target in (target for panel in panels for target in panel["targets"]):
        named = set(re.findall(r"\b(?:waybill|process)_\w+", target["expr"]))
        assert named and named <= {sample.name for sample in samples}, target
        labels = {"instance"}.union(*(sample.labels for sample in samples if sample.name in named))
        used = re.findall(r"(?:by|group_left) \((.*?)\)", target["expr"]) + re.findall(r"{{(\w+)}}", target.get("legendFormat", ""))
        assert set(re.findall(r"\w+", " ".join(used))) <= labels, target


def test_every_released_metric_keeps_its_name(watched):
    """Many are named after the fields of counters, which a rename would change."""
    with watched.router(0) as client:
        client.test.things.insert_one({})
    released = set((ROOT / "tests/released_metrics.txt").read_text().splitlines())

    def served():
        return {f"{process['kind']} {family.name}" for process in watched.processes() for family in families(process)}

    eventually(lambda: "router waybill_command_seconds" in served(), "commands are timed")
    assert released - served() == set()


def test_commands_are_counted_and_timed(watched):
    router = watched.process("router-1")
    with watched.router(1) as client:
        for _ in range(7):
            client.test.things.distinct("a")
        with fails(2):
            client.test.things.distinct("a", {"a": {"$nonsense": 1}})
        with fails(59):
            client.test.command("invented")
    eventually(lambda: value(router, "waybill_command_failures_total", command="unknown") == 1, "all are counted")
    assert value(router, "waybill_command_seconds_count", command="distinct") == 8
    assert value(router, "waybill_command_seconds_bucket", command="distinct", le="+Inf") == 8
    assert value(router, "waybill_command_seconds_sum", command="distinct") > 0
    assert value(router, "waybill_command_failures_total", command="distinct") == 1
    assert "invented" not in get(router, "/metrics")[1]


def test_server_status_has_what_mongostat_needs(watched):
    with watched.router(0) as client:
        before = client.admin.command("serverStatus")
        client.test.large.insert_one({"text": "x" * 100_000})
        for _ in range(3):
            client.test.large.find_one()
        after = client.admin.command("serverStatus")
    grown = {name: count - before["network"][name] for name, count in after["network"].items()}
    assert 100_000 < grown["bytesIn"] < 300_000 < grown["bytesOut"] and grown["numRequests"] >= 5
    assert after["uptime"].is_integer()


def test_refused_features_are_counted_by_name_and_logged_sparingly(watched):
    with watched.router(1, appname="shop") as client:
        users = client.test.users
        users.insert_one({"born": "hush 5 March 2024"})
        for _ in range(3):
            with fails(238):
                users.create_index("login", bucketSize=1)
        with fails(238):
            users.update_one({"$where": "hush"}, {"$set": {"n": 1}})
        with fails(238):
            users.aggregate([{"$set": {"born": {"$toDate": "$born"}}}])
        with fails(59):
            client.test.command("mapReduce", "users")
        client.admin.command("shardCollection", "test.bookings", key={"customer": "hashed"})
        with fails(67):
            client.test.bookings.create_index("tracking", prepareUnique=True)
        with fails(238):
            client.test.command("createIndexes", "bookings", indexes=[{"key": {"_id": 1}, "name": "_id_", "global": True}])
        client.test.bookings.drop()
        counts = {it["feature"]: it["count"] for it in client.admin.command("serverStatus")["refusedFeatures"]}
    once = ["$where", "dates in free form", "the command mapReduce", "prepareUnique or a conversion across shards", "a global index on _id"]
    assert counts == {"the index option bucketSize": 3, **dict.fromkeys(once, 1)}
    for feature, count in counts.items():
        assert value(watched.process("router-1"), "waybill_refused_features_total", feature=feature) == count

    def warnings():
        lines = map(json.loads, (watched.directory / "logs/router-1.log").read_text().splitlines())
        found = [(line["feature"], line["database"], line["application"]) for line in lines if "feature" in line]
        return len(found) >= len(counts) and found

    assert sorted(eventually(warnings, "each is logged")) == sorted((feature, "test", "shop") for feature in counts)


def test_logs_are_json_and_slow_commands_show_no_values(watched):
    def slow_finds():
        lines = [json.loads(line) for log in watched.directory.glob("logs/*") for line in log.read_text().splitlines()]
        assert all({"timestamp", "level", "message"} <= line.keys() for line in lines)
        return [line for line in lines if line.get("namespace") == "test.papers" and line["command"] == "find"]

    def find_is_logged():
        papers.find_one({"owner": "hush", "fee": {"$gt": 987654321}, "address": {"hush": "hush"}})
        return slow_finds()

    with watched.router(0) as client:
        papers = client.test.papers
        papers.insert_one({"_id": "hush", "hush": "hush"})
        with fails(11000):
            papers.insert_one({"_id": "hush"})
        papers.update_one({"_id": "hush"}, {"$set": {"hush": 987654321}})
        list(papers.aggregate([{"$match": {"_id": "hush"}}, {"$addFields": {"hush": "hush"}}]))
        with pytest.raises(Exception, match="."):
            client.admin.command("createUser", "clerk", pwd="hush", roles=["no such role"])
        line = eventually(find_is_logged, "the find is logged")[0]
    assert line["shape"] == "{owner: ?, fee: {$gt: ?}, address: ?}"
    assert line["outcome"] == "ok" and line["duration_ms"] >= 0
    text = "".join(log.read_text() for log in watched.directory.glob("logs/*"))
    assert '"command":"update"' in text and '"code":' in text
    assert "hush" not in text and "987654321" not in text


def test_health_readiness_and_status_through_an_outage(watched):
    router, survivor = watched.process("router-0"), watched.process("catalog-c")
    for process in watched.processes():
        assert (get(process, "/health")[0], get(process, "/ready")[0]) == (200, 200), process["name"]
    for table in (watched.run("status"), remote_status(watched)):
        assert table.count(" primary  ") == 2 and table.count(" backup  ") == 4 and "Every group has a primary" in table

    with watched.killed("g0-a"):
        eventually(lambda: "short of a member: g0." in watched.verdict(watched.uri), "one member is missed")
        with watched.killed("g0-b"), watched.killed("catalog-a"), watched.killed("catalog-b"):
            # With no primary anywhere, not even in the catalog, each member still answers for itself.
            eventually(lambda: "NO PRIMARY: g0, catalog." in watched.verdict(watched.uri), "no group has a primary")
            assert "NO PRIMARY: g0, catalog." in watched.verdict()
            groups = json.loads(remote_status(watched, "--json"))["groups"]
            silent = [[member["state"] == "unreachable" for member in group["members"]] for group in groups]
            assert silent == [[True, True, False]] * 2
            eventually(lambda: value(router, "waybill_groups_without_primary") == 2, "the router notices")
            assert (get(router, "/health")[0], get(router, "/ready")[0]) == (200, 503)

            # Nor is a member ready that caught up once, and has had no primary since.
            eventually(lambda: get(survivor, "/ready")[0] == 503, "the survivor is not ready")

            # One that starts now cannot catch up, so it is alive and not ready.
            watched.restart("catalog-c")
            eventually(lambda: watched.process("catalog-c")["state"] == "recovering", "it has started")
            assert (get(survivor, "/health")[0], get(survivor, "/ready")[0]) == (200, 503)
    eventually(lambda: all(get(process, "/ready")[0] == 200 for process in watched.processes()), "all are ready")


def test_another_sites_page_can_neither_read_the_console_nor_settle_a_transaction(watched):
    router = watched.process("router-0")
    assert get(router, "/api/overview")[0] == 200
    assert get(router, "/api/overview", headers={"Host": "attacker.example:7401"})[0] == 403
    path = "/api/transactions/00000000-0000-4000-8000-000000000000:1"
    assert get(router, path)[0] == 404
    assert get(router, path, method="POST")[0] == 403


def test_looking_at_a_transaction_leaves_it_open_and_settling_does_not(watched):
    router = watched.process("router-1")
    named = {"Waybill-Cluster": json.loads(get(router, "/api/overview")[1])["cluster"]}
    with watched.router(0) as client, client.start_session() as session:
        notes = client.looking.create_collection("notes")

        def ask(action):
            path = f"/api/transactions/{session.session_id['id'].as_uuid()}:{session._transaction_id}{action}"
            return json.loads(get(router, path, method="POST", headers=named)[1])["status"]

        with session.start_transaction():
            assert ask("/look") == "unsettled"
            notes.insert_one({}, session=session)
            assert ask("/look") == "unsettled"
        eventually(lambda: ask("/look") == "committed", "the groups have heard of the commit")
        with fails(251, TRANSIENT), session.start_transaction():
            notes.insert_one({}, session=session)
            assert (ask(""), ask("/look")) == ("aborted", "aborted")
        assert notes.count_documents({}) == 1


@pytest.mark.parametrize(("alive", "pages"), [([], True), (["east"], True), (["east", "west"], False)])
def test_a_cluster_with_no_living_router_pages(tmp_path, alive, pages):
    series = [{"series": f'waybill_router_info{{cluster="{it}"}}', "values": "1x9" if it in alive else "1 stale"} for it in ("east", "west")]
    firing = {"expr": 'group(ALERTS{alertstate="firing", severity="page"})', "eval_time": "3m"}
    firing["exp_samples"] = [{"labels": "{}", "value": 1}] * pages
    tests = [{"interval": "1m", "input_series": series, "promql_expr_test": [firing]}]
    (tmp_path / "tests.json").write_text(json.dumps({"rule_files": [str(ROOT / "deploy/alerts.yml")], "tests": tests}))
    promtool = shutil.which("promtool") or ROOT / "target/prometheus/bin/promtool"
    subprocess.run([promtool, "test", "rules", tmp_path / "tests.json"], check=True)
