"""A rolling restart gives network errors to Java applications that name both routers, with default settings, if they write just as a quiet router exits.

One router gets SIGTERM during a pause of a second in the traffic. It closes at once, though no driver has been steered away. The applications then send one `updateMany` each, a few
milliseconds apart. Those that reach the router are refused, and their drivers repeat them elsewhere. But one that is sent as it exits loses its connection, and no driver repeats that.
The window was from 4 to over 200 ms on a busy machine, so the script has many applications, and tries several restarts.

Promise broken: P125, "No error reaches an application whose connection string names two routers or more" (docs/operate/repair.md). None of that page's exceptions applies.

Cause: since 63e7987c, `Monitor::is_any_left_behind` (crates/wire/src/leaving.rs) does not wait for a driver that streams, as it "sees the exit". It sees it only afterwards,
and is told nothing before, since a closed router answers no `hello`.

With CONTROL=1 the drivers poll, so the router waits for them. Release 0.3.0 has it too, but exits at another moment: it shows there with a first `delay` of 1060 or 1250.
It needs Java, and `mvn` in examples/java."""
import subprocess
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, run

RESTARTS = 2 if IS_CONTROL else 5
PROGRAM = """
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Updates;
import java.util.concurrent.*;
import java.util.stream.Stream;
import org.bson.Document;

public class Quiet {
    public static void main(String[] args) throws Exception {
        var applications = Stream.generate(() -> MongoClients.create(args[0]).getDatabase("freight").getCollection("pallets")).limit(300).toList();
        for (int round = 0; round < 4; round++) applications.forEach(pallets -> pallets.updateMany(new Document(), Updates.inc("days", 1)));
        var router = ProcessHandle.of(Long.parseLong(args[1])).orElseThrow();
        var clock = Executors.newScheduledThreadPool(16);
        router.destroy();  // SIGTERM
        long delay = 1150;
        for (var pallets : applications) {
            clock.schedule(() -> {
                try {
                    pallets.updateMany(new Document(), Updates.inc("days", 1));
                } catch (com.mongodb.MongoException error) {
                    System.out.println(error);
                }
            }, delay += 4, TimeUnit.MILLISECONDS);
        }
        clock.shutdown();
        clock.awaitTermination(60, TimeUnit.SECONDS);
        router.onExit().get();
        System.exit(0);
    }
}
"""


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        source = Path(cluster.temp, "Quiet.java")
        source.write_text(PROGRAM)
        uri = f"{cluster.uri}?serverMonitoringMode={'poll' if IS_CONTROL else 'auto'}"
        for restart in range(1, RESTARTS + 1):
            router = cluster.routers()[0]
            command = ["java", "-cp", f"{EXAMPLES}/java/target/dependency/*", source, uri, str(router["pid"])]
            if errors := subprocess.run(command, capture_output=True, text=True, check=True, timeout=120).stdout.splitlines():
                return True, f"{len(errors)} writes failed in restart {restart}: {errors[0][:200]}"
            cluster.cli("start", router["name"])
    return False, f"no write failed in {RESTARTS} restarts"


run(finding)
