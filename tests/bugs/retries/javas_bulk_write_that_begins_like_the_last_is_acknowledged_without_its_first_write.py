"""Java's `MongoClient.bulkWrite` returns success, and its first write is never made, after a router hangs for a second and is killed.

The application has the stock driver with default settings, and more threads than connections. Each call adds one to the day's count of shipments, and inserts the shipment's one to three pallets,
which are sharded by a hash. Afterwards there are more shipments, all acknowledged, than the count says. No two calls are alike.

Promise broken: P10, and docs/reference/guarantees.md: "Other statements under a used number fail with `OutcomeUnknown`, and are never answered from the first ones' receipts. Only a write that is
the same, but for the order of its fields, is taken for a retry."

Cause: the driver sends a new call under its session's last number, as in `java_bulk_write_is_acknowledged_and_lost_after_a_short_outage`. If the two differ in length, the claim compares only their first
statements (`may_be_copy_of` in crates/protocol/src/digest.rs), and leaves the rest to the receipts. But a receipt is in its own statement's group. So the old receipt answers the increment, and
the new pallets run in groups that have no receipt at their places.

CONTROL=1 leaves the routers alone. It needs Java, and `mvn` in examples/java."""
import os
import signal
import subprocess
import time
from pathlib import Path

from _clients import EXAMPLES, IS_CONTROL
from _cluster import Cluster, require, run

ROUNDS = 3
PROGRAM = """
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.*;
import com.mongodb.client.model.bulk.ClientNamespacedWriteModel;
import java.nio.file.*;
import java.util.*;
import org.bson.Document;

public class Shipper {
    public static void main(String[] args) throws Exception {
        var client = MongoClients.create(args[0]);
        MongoNamespace totals = new MongoNamespace("freight.totals"), pallets = new MongoNamespace("freight.pallets");
        var threads = new ArrayList<Thread>();
        for (int n = 0; n < 400; n++) {
            var worker = n;
            threads.add(new Thread(() -> {
                for (int serial = 0; !Files.exists(Path.of(args[1])); serial++) {
                    var shipment = worker + "-" + serial;
                    var writes = new ArrayList<ClientNamespacedWriteModel>();
                    writes.add(ClientNamespacedWriteModel.updateOne(totals, Filters.eq("_id", "today"), Updates.inc("shipments", 1)));
                    for (int left = 1 + new Random().nextInt(3); left > 0; left--)
                        writes.add(ClientNamespacedWriteModel.insertOne(pallets, new Document("_id", shipment + "-" + left).append("shipment", shipment)));
                    try {
                        Thread.sleep((long) (1200 * Math.random()));
                        var result = client.bulkWrite(writes);
                        if (result.getModifiedCount() == 1 && result.getInsertedCount() == writes.size() - 1) System.out.println("acknowledged " + shipment);
                    } catch (Exception error) {
                        System.out.println("failed " + shipment);
                    }
                }
            }));
        }
        threads.forEach(Thread::start);
        for (var thread : threads) thread.join();
        client.close();
    }
}
"""


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster:
        client = cluster.client()
        client.admin.command("shardCollection", "freight.pallets", key={"_id": "hashed"})
        client.freight.totals.insert_one({"_id": "today", "shipments": 0})
        source, output, stop = (Path(cluster.temp, name) for name in ("Shipper.java", "output", "stop"))
        source.write_text(PROGRAM)

        def calls(word):
            return sum(line.startswith(word) for line in output.read_text().splitlines())

        command = ["java", "-Xmx400m", "-Xss256k", "-cp", f"{EXAMPLES}/java/target/dependency/*", source, cluster.uri, stop]
        with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=subprocess.DEVNULL) as application:
            try:
                require(lambda: calls("acknowledged") > 1500, "the application", 60)
                for done in range(0 if IS_CONTROL else ROUNDS):
                    router = cluster.routers()[done % 2]
                    os.kill(router["pid"], signal.SIGSTOP)
                    time.sleep(2)
                    os.kill(router["pid"], signal.SIGKILL)
                    time.sleep(1)
                    cluster.cli("start", router["name"])
                    time.sleep(3)
                time.sleep(2)
                stop.touch()
                application.wait(60)
            finally:
                application.kill()
        acknowledged, failed, counted = calls("acknowledged"), calls("failed"), cluster.client().freight.totals.find_one()["shipments"]
    return counted < acknowledged, f"{acknowledged} calls were acknowledged, each with one increment, and {failed} failed; the count is {counted}"


run(finding)
