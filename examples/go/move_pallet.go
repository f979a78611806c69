// Moves a pallet between warehouses in one transaction, then asks the cluster what became of that transaction.
//
// Usage: go run . [URI]
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/event"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

type pallet struct {
	ID        string `bson:"_id"`
	Warehouse string
	Crates    int
}

type stock struct {
	Warehouse string `bson:"_id"`
	Crates    int
}

// A transaction's ID is its session's ID and a number.
type transactionID struct {
	session bson.Raw
	number  int64
}

type idKey struct{}

// The driver keeps the number to itself, but a monitor sees it in each command. This one copies it to the
// transactionID in the command's context, if there is one.
var noteNumber = &event.CommandMonitor{Started: func(ctx context.Context, started *event.CommandStartedEvent) {
	if id, ok := ctx.Value(idKey{}).(*transactionID); ok {
		id.number, _ = started.Command.Lookup("txnNumber").Int64OK()
	}
}}

func main() {
	uri := "mongodb://127.0.0.1:27017,127.0.0.1:27018/"
	if len(os.Args) > 1 {
		uri = os.Args[1]
	}
	ctx := context.Background()
	client := must(mongo.Connect(options.Client().ApplyURI(uri).SetMonitor(noteNumber)))
	defer client.Disconnect(ctx)
	db := client.Database("pallet_example")
	setUp(ctx, db)

	session := must(client.StartSession())
	defer session.EndSession(ctx)
	moveWithID := func(ctx context.Context) (transactionID, error) {
		id := transactionID{session: session.ID()}
		err := move(context.WithValue(ctx, idKey{}, &id), db)
		// An application that must learn the outcome after a crash saves the ID here, before the commit is sent.
		return id, err
	}
	var moved transactionID
	must(session.WithTransaction(ctx, func(inTransaction context.Context) (any, error) {
		// When routers die together, the driver can run this again although the last run has committed.
		if moved.number != 0 {
			if last, err := status(ctx, client, moved); err != nil || last == "committed" {
				return nil, err
			}
		}
		var err error
		moved, err = moveWithID(inTransaction)
		return nil, err
	}))
	check(session.StartTransaction())
	givenUp := must(moveWithID(mongo.NewSessionContext(ctx, session)))
	check(session.AbortTransaction(ctx))

	for _, id := range []transactionID{moved, givenUp} {
		fmt.Println("status:", must(status(ctx, client, id)))
	}

	var stocks []stock
	cursor := must(db.Collection("stock").Find(ctx, bson.M{}, options.Find().SetSort(bson.M{"_id": 1})))
	check(cursor.All(ctx, &stocks))
	for _, it := range stocks {
		fmt.Printf("%s: %d crates\n", it.Warehouse, it.Crates)
	}
}

// Any router can answer, at any later time. Asking about a transaction that is still open aborts it.
func status(ctx context.Context, client *mongo.Client, id transactionID) (string, error) {
	question := bson.D{
		{Key: "transactionStatus", Value: 1},
		{Key: "sessionId", Value: id.session},
		{Key: "transactionNumber", Value: id.number},
	}
	var answer struct{ Status string }
	err := client.Database("admin").RunCommand(ctx, question).Decode(&answer)
	return answer.Status, err
}

func setUp(ctx context.Context, db *mongo.Database) {
	check(db.Drop(ctx))
	for _, name := range []string{"pallets", "stock", "invoices"} {
		shard := bson.D{{Key: "shardCollection", Value: db.Name() + "." + name}, {Key: "key", Value: bson.M{"_id": "hashed"}}}
		check(db.Client().Database("admin").RunCommand(ctx, shard).Err())
	}
	must(db.Collection("pallets").InsertOne(ctx, pallet{"P-7", "oslo", 40}))
	must(db.Collection("stock").InsertMany(ctx, []stock{{"oslo", 40}, {"riga", 0}}))
	must(db.Collection("invoices").InsertOne(ctx, bson.M{"_id": "INV-1", "cents": 0}))
}

// Errors must go back to WithTransaction, which runs the move again if one is transient.
func move(ctx context.Context, db *mongo.Database) error {
	var before pallet
	toRiga := bson.M{"$set": bson.M{"warehouse": "riga"}}
	if err := db.Collection("pallets").FindOneAndUpdate(ctx, bson.M{"_id": "P-7"}, toRiga).Decode(&before); err != nil {
		return err
	}
	add := func(collection, id, field string, amount int) error {
		_, err := db.Collection(collection).UpdateByID(ctx, id, bson.M{"$inc": bson.M{field: amount}})
		return err
	}
	if err := add("stock", before.Warehouse, "crates", -before.Crates); err != nil {
		return err
	}
	if err := add("stock", "riga", "crates", before.Crates); err != nil {
		return err
	}
	return add("invoices", "INV-1", "cents", 12_500)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
