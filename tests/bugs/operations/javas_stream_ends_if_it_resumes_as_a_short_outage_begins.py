"""A Java application's change stream ends for good if it has to resume in the first two seconds of a pause of the nodes. Here one of two routers is killed just then.

The application has the stock driver with default settings. Each client follows one collection, and is nearly idle. Either fault alone is harmless. It was also seen with a slow consumer, probably still working
through its last batch from before a router's orderly restart.

Promise broken: P51, "a short outage of every node ends no driver's change stream", and P154, by which streams return empty batches and then go on.

Cause, from reading: `await_groups_to_resume` (crates/router/src/read/watch/mod.rs) waits only if the router already knows that it is cut off. An `aggregate` that comes before that passes it, and fails with
error 6 once the router does know. Java sends the retry of that read to the same router, whose pool the failed `hello` has paused by then. That differs from
`short_outage_ends_the_stream_of_a_busy_client`, whose `aggregate` is never sent.

CONTROL=1 leaves out the pause. It needs Java."""
import os
import signal
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, paused, require, run

CLIENTS = 20
PROGRAM = """
import com.mongodb.client.MongoClients;
import java.util.Arrays;
import org.bson.Document;

public class Followers {
    public static void main(String[] args) {
        for (int n = 0; n < Integer.parseInt(args[1]); n++) {
            var scans = MongoClients.create(args[0]).getDatabase("freight").getCollection("scans");
            var events = scans.watch().cursor();
            for (int worker = 0; worker < 2; worker++) new Thread(() -> {
                while (true) try {
                    Thread.sleep((long) (2000 * Math.random()));
                    scans.find(new Document("_id", 0)).first();
                } catch (Exception error) {}
            }).start();
            new Thread(() -> {
                try {
                    while (true) events.next();
                } catch (Exception error) {
                    var isResuming = Arrays.stream(error.getStackTrace()).anyMatch(it -> it.getMethodName().equals("resumeChangeStream"));
                    System.out.println("ended " + error.getClass().getSimpleName() + (isResuming ? " in its resumption" : ""));
                }
            }).start();
        }
        System.out.println("ready");
    }
}
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        cluster.client().freight.create_collection("scans")
        nodes = [node["pid"] for node in cluster.processes(kind="node")]
        source, output = Path(cluster.temp, "Followers.java"), Path(cluster.temp, "output")
        source.write_text(PROGRAM)
        command = ["java", "-Xmx400m", "-cp", f"{EXAMPLES}/java/target/dependency/*", source, cluster.uri, str(CLIENTS)]
        with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=subprocess.DEVNULL) as application:
            try:
                require(lambda: "ready" in output.read_text(), "the application", 60)
                router = cluster.routers()[0]
                time.sleep(3)
                with paused([] if IS_CONTROL else nodes):
                    time.sleep(0.5)
                    os.kill(router["pid"], signal.SIGKILL)
                    time.sleep(3.5)
                time.sleep(5)
                ended = [line.removeprefix("ended ") for line in output.read_text().splitlines() if line.startswith("ended")]
            finally:
                application.kill()
    return bool(ended), f"{len(ended)} of {CLIENTS} streams have ended: {sorted(set(ended))}"


run(finding)
