import static com.mongodb.client.model.Filters.eq;
import static com.mongodb.client.model.Sorts.ascending;
import static com.mongodb.client.model.Updates.inc;
import static com.mongodb.client.model.Updates.set;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;

/**
 * Moves a pallet between warehouses in one transaction, then asks the cluster what became of that transaction.
 *
 * <p>Usage: {@code mvn && java -cp 'target/dependency/*' MovePallet.java [URI]}
 */
public class MovePallet {
    /** A transaction's ID is its session's ID and a number. */
    record TransactionId(BsonDocument session, long number) {}

    public static void main(String[] args) {
        var uri = args.length > 0 ? args[0] : "mongodb://127.0.0.1:27017,127.0.0.1:27018/";
        try (var client = MongoClients.create(uri); var session = client.startSession()) {
            var db = client.getDatabase("pallet_example");
            var admin = client.getDatabase("admin");
            setUp(db, admin);

            var moved = session.withTransaction(() -> move(db, session));
            session.startTransaction();
            var givenUp = move(db, session);
            session.abortTransaction();

            // Any router can answer, at any later time. Asking about a transaction that is still open aborts it.
            for (var id : List.of(moved, givenUp)) {
                var question = new Document("transactionStatus", 1)
                        .append("sessionId", id.session())
                        .append("transactionNumber", id.number());
                System.out.println("status: " + admin.runCommand(question).getString("status"));
            }
            for (var stock : db.getCollection("stock").find().sort(ascending("_id"))) {
                System.out.println(stock.get("_id") + ": " + stock.get("crates") + " crates");
            }
        }
    }

    static void setUp(MongoDatabase db, MongoDatabase admin) {
        db.drop();
        for (var name : List.of("pallets", "stock", "invoices")) {
            var key = new Document("_id", "hashed");
            admin.runCommand(new Document("shardCollection", db.getName() + "." + name).append("key", key));
        }
        db.getCollection("pallets").insertOne(new Document("_id", "P-7").append("warehouse", "oslo").append("crates", 40));
        db.getCollection("stock").insertMany(List.of(
                new Document("_id", "oslo").append("crates", 40), new Document("_id", "riga").append("crates", 0)));
        db.getCollection("invoices").insertOne(new Document("_id", "INV-1").append("cents", 0));
    }

    static TransactionId move(MongoDatabase db, ClientSession session) {
        // An application that must learn the outcome after a crash saves the ID, before the commit is sent.
        var server = session.getServerSession();
        var id = new TransactionId(server.getIdentifier(), server.getTransactionNumber());
        var pallet = db.getCollection("pallets").findOneAndUpdate(session, eq("P-7"), set("warehouse", "riga"));
        int crates = pallet.getInteger("crates");
        db.getCollection("stock").updateOne(session, eq(pallet.get("warehouse")), inc("crates", -crates));
        db.getCollection("stock").updateOne(session, eq("riga"), inc("crates", crates));
        db.getCollection("invoices").updateOne(session, eq("INV-1"), inc("cents", 12_500));
        return id;
    }
}
