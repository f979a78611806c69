"""A busy Java application that names both routers gets errors if one of them is restarted twice within twenty seconds.

The cluster has no logins, and the driver has its default settings. One router is restarted, and about fifteen seconds later gets SIGTERM, as when an operator corrects a
setting. The driver goes on choosing it for the whole drain. Then `createIndex` and `runCommand` fail with 91, "this router is stopping".

Promise broken: P125, "No error reaches an application whose connection string names two routers or more" (docs/operate/repair.md). None of that page's exceptions applies.

Cause: the restart closed the connection by which the driver times the router. It finds that out at its next `hello`, and connects again ten seconds later. That handshake is
the only timing that it takes within the drain. `first_hello_delay` in crates/wire/src/leaving.rs delays it by `SLOW_DOUBTFUL_HELLO`, 50 ms, as if it counted in full. But the
driver already has an average from its monitor, to which this adds a fifth: 10 ms, where it takes 15 to avoid a router. Release 0.3.0 delayed it by 250 ms, and says OK.

CONTROL=1 leaves out the first restart. It needs Java, and `mvn` in examples/java."""
import os
import signal
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, require, run

PROGRAM = """
import com.mongodb.client.MongoClients;
import org.bson.Document;

public class Busy {
    public static void main(String[] args) throws Exception {
        // So that loading classes adds nothing to the timings of the clients that count.
        try (var warm = MongoClients.create(args[0])) { warm.getDatabase("freight").getCollection("pallets").insertOne(new Document()); }
        for (int n = 0; n < 4; n++) {
            var freight = MongoClients.create(args[0]).getDatabase("freight");
            new Thread(() -> {
                while (true) {
                    try {
                        freight.runCommand(new Document("count", "pallets"));
                        freight.getCollection("pallets").createIndex(new Document("days", 1));
                        Thread.sleep(20);
                    } catch (Exception error) {
                        System.out.println(System.currentTimeMillis() / 1000.0 + " " + error.getMessage());
                    }
                }
            }).start();
        }
        System.out.println("running");
    }
}
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        source, output = Path(cluster.temp, "Busy.java"), Path(cluster.temp, "output")
        source.write_text(PROGRAM)
        command = ["java", "-cp", f"{EXAMPLES}/java/target/dependency/*", source, cluster.uri]
        with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=subprocess.DEVNULL) as application:
            try:
                require(lambda: "running" in output.read_text(), "the application", 60)
                began, has_exited = time.time(), lambda: not cluster.routers()[0].get("pid")
                time.sleep(1)
                if not IS_CONTROL:
                    os.kill(cluster.routers()[0]["pid"], signal.SIGINT)
                    require(has_exited, "the router to exit")
                    cluster.cli("start", "router-0")
                time.sleep(max(0, began + 14 - time.time()))
                asked = time.time()
                os.kill(cluster.routers()[0]["pid"], signal.SIGTERM)
                require(has_exited, "the router to exit")
                took = time.time() - asked
                time.sleep(1)
            finally:
                application.kill()
        errors = [line.split(" ", 1) for line in output.read_text().splitlines() if line[:1].isdigit()]
        errors = [message for at, message in errors if float(at) > asked]
    return bool(errors), f"{len(errors)} commands failed as one router of two drained for {took:.0f} s" + "".join(f": {it[:150]}" for it in errors[:1])


run(finding)
