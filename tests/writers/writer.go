// Makes every kind of write, in turn, with Go's driver. See test_drivers_writes.py. Usage: writer URI WORKERS NAME
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

type kind struct {
	name  string
	write func(context.Context) (any, error)
}

func kinds(client *mongo.Client, call string) []kind {
	calls := client.Database("freight").Collection("calls")
	document, which := bson.M{"_id": call + "+", "call": call, "n": 1}, bson.M{"_id": call}
	change := bson.M{"$set": bson.M{"call": call}, "$inc": bson.M{"n": 10}}
	bulk := func(ctx context.Context) (any, error) {
		update := mongo.NewUpdateOneModel().SetFilter(which).SetUpdate(change).SetUpsert(true)
		return calls.BulkWrite(ctx, []mongo.WriteModel{mongo.NewInsertOneModel().SetDocument(document), update})
	}
	clientBulk := func(update mongo.ClientWriteModel) func(context.Context) (any, error) {
		insert := mongo.NewClientInsertOneModel().SetDocument(document)
		return func(ctx context.Context) (any, error) {
			return client.BulkWrite(ctx, []mongo.ClientBulkWrite{
				{Database: "freight", Collection: "calls", Model: insert},
				{Database: "freight", Collection: "calls", Model: update},
			})
		}
	}
	return []kind{
		{"insert", func(ctx context.Context) (any, error) { return calls.InsertOne(ctx, document) }},
		{"update", func(ctx context.Context) (any, error) {
			return calls.UpdateOne(ctx, which, change, options.UpdateOne().SetUpsert(true))
		}},
		{"findAndModify", func(ctx context.Context) (any, error) {
			return calls.FindOneAndUpdate(ctx, which, change, options.FindOneAndUpdate().SetUpsert(true).SetReturnDocument(options.After)).Raw()
		}},
		{"updateMany", func(ctx context.Context) (any, error) {
			return calls.UpdateMany(ctx, which, change, options.UpdateMany().SetUpsert(true))
		}},
		{"bulk", bulk},
		{"clientBulk", clientBulk(mongo.NewClientUpdateOneModel().SetFilter(which).SetUpdate(change).SetUpsert(true))},
		{"clientBulkMany", clientBulk(mongo.NewClientUpdateManyModel().SetFilter(which).SetUpdate(change).SetUpsert(true))},
		{"transaction", func(ctx context.Context) (any, error) {
			session, err := client.StartSession()
			if err != nil {
				return nil, err
			}
			defer session.EndSession(ctx)
			return session.WithTransaction(ctx, bulk)
		}},
	}
}

func work(client *mongo.Client, name string, worker int) {
	for serial := worker; ; serial++ {
		call := fmt.Sprint(name, "-", worker, "-", serial)
		kind, outcome := kinds(client, call)[serial%8], "ok"
		if _, err := kind.write(context.Background()); err != nil {
			outcome = strings.ReplaceAll(err.Error(), "\n", " ")
		}
		fmt.Println(call, kind.name, outcome)
		time.Sleep(50 * time.Millisecond)
	}
}

func main() {
	client, err := mongo.Connect(options.Client().ApplyURI(os.Args[1]))
	if err != nil {
		log.Fatal(err)
	}
	workers, _ := strconv.Atoi(os.Args[2])
	for worker := range workers {
		go work(client, os.Args[3], worker)
	}
	select {}
}
