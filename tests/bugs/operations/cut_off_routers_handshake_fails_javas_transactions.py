"""A pause of six seconds in the nodes makes Java's `withTransaction` give up many times, if its driver polls the routers.

Twenty workers run transactions in a loop, and all the nodes are paused. The workers get error 6 with no label, at once, until the driver next polls.

Promise broken: docs/reference/guarantees.md, by which a cut-off router "closes the statement's connection in place of giving an error, and a driver runs the work again under a new
number". And P36: it fails `hello` "so drivers leave it".

Cause, as far as it was traced: the error is that of a new connection's handshake, by the driver's stack. The router closes the statements' connections, and the reruns open
others. `await_change` in crates/wire/src/commands/handshake.rs fails their `hello` with `HostUnreachable` and no label, as it does a monitor's. For that code Java's driver neither
forgets the router nor labels the error. About every second pause shows it, so there are up to five. 0.3.0 has it too.

CONTROL=1 has the driver stream. It needs Java, and `mvn` in examples/java."""
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, paused, require, run

PROGRAM = """
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Updates;
import org.bson.Document;

public class Workers {
    public static void main(String[] args) {
        var client = MongoClients.create(args[0]);
        var stock = client.getDatabase("freight").getCollection("stock");
        for (int n = 0; n < 20; n++) {
            var own = new Document("_id", n);
            new Thread(() -> {
                while (true) {
                    try (var session = client.startSession()) {
                        Thread.sleep(20);
                        session.withTransaction(() -> stock.updateOne(session, own, Updates.inc("crates", 1)));
                    } catch (Exception error) {
                        System.out.println(error.getMessage());
                    }
                }
            }).start();
        }
    }
}
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        stock, nodes = cluster.client().freight.stock, [node["pid"] for node in cluster.processes(kind="node")]
        stock.insert_many({"_id": n} for n in range(20))
        source, output = Path(cluster.temp, "Workers.java"), Path(cluster.temp, "output")
        source.write_text(PROGRAM)
        command = ["java", "-cp", f"{EXAMPLES}/java/target/dependency/*", source, f"{cluster.uri}?serverMonitoringMode={'stream' if IS_CONTROL else 'poll'}"]
        with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=subprocess.DEVNULL) as application:
            try:
                require(lambda: stock.count_documents({"crates": {"$gt": 20}}) == 20, "the workers", 60)
                for _ in range(5):
                    with paused(nodes):
                        time.sleep(6)
                    time.sleep(3)
                    if output.read_text():
                        break
            finally:
                application.kill()
        errors = output.read_text().splitlines()
    return bool(errors), f"withTransaction gave up {len(errors)} times" + "".join(f": {it[:130]}" for it in errors[:1])


run(finding)
