// Makes every kind of write, in turn, with Java's driver. See test_drivers_writes.py. Usage: Writer.java URI WORKERS NAME
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.*;
import com.mongodb.client.model.bulk.*;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.bson.Document;

public class Writer {
    record Kind(String name, Runnable write) {}

    static List<Kind> kinds(MongoClient client, String call) {
        var calls = client.getDatabase("freight").getCollection("calls");
        var document = new Document("_id", call + "+").append("call", call).append("n", 1);
        var which = new Document("_id", call);
        var change = Updates.combine(Updates.set("call", call), Updates.inc("n", 10));
        var upsert = new UpdateOptions().upsert(true);
        List<WriteModel<Document>> both = List.of(new InsertOneModel<>(document), new UpdateOneModel<>(which, change, upsert));
        var insert = ClientNamespacedWriteModel.insertOne(calls.getNamespace(), document);
        var one = ClientNamespacedWriteModel.updateOne(calls.getNamespace(), which, change, ClientUpdateOneOptions.clientUpdateOneOptions().upsert(true));
        var many = ClientNamespacedWriteModel.updateMany(calls.getNamespace(), which, change, ClientUpdateManyOptions.clientUpdateManyOptions().upsert(true));
        return List.of(
            new Kind("insert", () -> calls.insertOne(document)),
            new Kind("update", () -> calls.updateOne(which, change, upsert)),
            new Kind("findAndModify", () -> calls.findOneAndUpdate(which, change, new FindOneAndUpdateOptions().upsert(true))),
            new Kind("updateMany", () -> calls.updateMany(which, change, upsert)),
            new Kind("bulk", () -> calls.bulkWrite(both)),
            new Kind("clientBulk", () -> client.bulkWrite(List.of(insert, one))),
            new Kind("clientBulkMany", () -> client.bulkWrite(List.of(insert, many))),
            new Kind("transaction", () -> {
                try (var session = client.startSession()) {
                    session.withTransaction(() -> calls.bulkWrite(session, both));
                }
            }));
    }

    static void work(MongoClient client, String name, int worker) {
        for (int serial = worker; ; serial++) {
            var call = name + "-" + worker + "-" + serial;
            var kind = kinds(client, call).get(serial % 8);
            var outcome = "ok";
            try {
                kind.write.run();
            } catch (RuntimeException error) {
                outcome = error.toString().replace('\n', ' ');
            }
            System.out.println(call + " " + kind.name + " " + outcome);
            LockSupport.parkNanos(50_000_000);
        }
    }

    public static void main(String[] arguments) {
        var client = MongoClients.create(arguments[0]);
        for (int n = 0; n < Integer.parseInt(arguments[1]); n++) {
            var worker = n;
            new Thread(() -> work(client, arguments[2], worker)).start();
        }
    }
}
