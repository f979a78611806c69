"""Each language's pallet move, and what mongosh's helpers make of the cluster. `make test-tools` installs the drivers."""

import os
import re
import subprocess
import sys

import pytest
from harness import ROOT, shard

EXAMPLES = ROOT / "examples"
MONGOSH = [EXAMPLES / "node/node_modules/.bin/mongosh", "--quiet", "--norc"]
MOVES = {
    "python": lambda uri: (".", [sys.executable, "move_pallet.py", uri]),
    "node": lambda uri: ("node", ["node", "move_pallet.js", uri]),
    "mongoose": lambda uri: ("node", ["node", "move_pallet_mongoose.js", uri]),
    "mongosh": lambda uri: ("node", [*MONGOSH, uri, "move_pallet_mongosh.js"]),
    "go": lambda uri: ("go", ["go", "run", ".", uri]),
    "java": lambda uri: ("java", ["java", "-cp", "target/dependency/*", "MovePallet.java", uri]),
}


def run(directory, command, home):
    # The shell must keep its logs out of the real home directory, and send no telemetry.
    (home / "mongosh.conf").write_text("mongosh:\n  forceDisableTelemetry: true\n")
    private = {"HOME": str(home), "MONGOSH_GLOBAL_CONFIG_FILE_FOR_TESTING": str(home / "mongosh.conf")}
    environment = {**os.environ, **(private if command[0] == MONGOSH[0] else {})}
    done = subprocess.run(command, cwd=EXAMPLES / directory, env=environment, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.parametrize("language", MOVES)
def test_a_pallet_moves_and_each_transaction_has_its_own_status(cluster, client, language, tmp_path):
    output = run(*MOVES[language](cluster.uri), tmp_path)
    assert output.splitlines() == ["status: committed", "status: aborted", "oslo: 0 crates", "riga: 40 crates"]
    example = client.pallet_example
    assert (example.pallets.find_one()["warehouse"], example.invoices.find_one()["cents"]) == ("riga", 12_500)
    client.drop_database(example)


def test_a_follower_sees_each_move_whole(cluster, client, tmp_path):
    output = run(".", [sys.executable, "follow_pallets.py", cluster.uri], tmp_path)
    stops = enumerate(["riga", "gdansk", "oslo"], 1)
    assert output.splitlines() == [f"P-7 is in {stop}, and {12_500 * moves} cents are owed" for moves, stop in stops]
    client.drop_database("follow_example")


def test_the_shells_helpers_work(cluster, db, tmp_path):
    shard(db.parcels).insert_many({"_id": key, "depot": key % 10} for key in range(200))
    helpers = {
        "sh.status()": f"'{db.name}.parcels'",
        "sh.getShardedDataDistribution().toArray()": "numOwnedDocuments",
        "db.adminCommand({listDatabases: 1})": db.name,
        "db.getCollectionInfos()": "name: 'parcels'",
        "db.stats().objects": "200",
        "db.parcels.stats().count": "200",
        "db.parcels.getShardDistribution()": "docs: 200",
        "db.parcels.createIndex({depot: 1})": "depot_1",
        "db.parcels.find({depot: 1}).explain('executionStats')": "indexName: 'depot_1'",
        "db.parcels.aggregate([{$indexStats: {}}]).toArray()": "name: 'depot_1'",
        "db.parcels.hideIndex('depot_1')": "hidden_new: true",
        "db.parcels.validate().valid": "true",
        "db.currentOp()": "$currentOp",
        "db.serverStatus().opcounters": "insert:",
        "db.parcels.renameCollection('sent').ok": "1",
    }
    script = "config.set('inspectDepth', 20);" + "".join(f"print({helper}); print('=====');" for helper in helpers)
    outputs = run("node", [*MONGOSH, cluster.uri + db.name, "--eval", script], tmp_path).split("=====")
    for (helper, expected), output in zip(helpers.items(), outputs[:-1], strict=True):
        assert expected in output, f"{helper} gave {output}"


UNSENT_IN_NODE = """
const client = new (require("mongodb").MongoClient)(process.argv[1]);
const save = async (session) => console.log(session.id.id.toString("hex"), String(RECIPE));
const twice = async () => { for (const _ of [1, 2]) await client.withSession((session) => session.withTransaction(save)); };
client.connect().then(twice).then(() => client.close());
"""
UNSENT_IN_PYTHON = """
import sys, pymongo
client = pymongo.MongoClient(sys.argv[1])
client.admin.command("ping")
for _ in range(2):
    with client.start_session() as session:
        session.with_transaction(lambda session: print(session.session_id["id"].hex(), RECIPE))
"""
UNSENT_IN_JAVA = """
class Unsent {
    public static void main(String[] arguments) {
        try (var client = com.mongodb.client.MongoClients.create(arguments[0])) {
            for (int run = 0; run < 2; run++) {
                try (var session = client.startSession()) {
                    System.out.println(session.withTransaction(() -> session.getServerSession().getIdentifier() + " " + RECIPE));
                }
            }
        }
    }
}
"""


@pytest.mark.parametrize("language", ["Node", "Python", "Java"])
def test_a_transaction_that_sends_nothing_does_not_share_its_id_with_the_next(cluster, language, tmp_path):
    recipe = re.search(rf"^\| \[{language}\].*`([^`]+)` \|$", (EXAMPLES / "README.md").read_text(), re.MULTILINE)[1]
    (tmp_path / "Unsent.java").write_text(UNSENT_IN_JAVA.replace("RECIPE", recipe))
    directory, command = {
        "Node": ("node", ["node", "-e", UNSENT_IN_NODE.replace("RECIPE", recipe)]),
        "Python": (".", [sys.executable, "-c", UNSENT_IN_PYTHON.replace("RECIPE", recipe)]),
        "Java": ("java", ["java", "-cp", "target/dependency/*", tmp_path / "Unsent.java"]),
    }[language]
    first, second = run(directory, [*command, cluster.uri], tmp_path).splitlines()
    assert first != second
