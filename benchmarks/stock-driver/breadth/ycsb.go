package main

import (
	"fmt"
	"math/rand/v2"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// Of a hundred operations.
type shares struct{ read, readLatest, scan, update, readAndUpdate, insert int }

const ycsbOperations = 200

// The shape of one of YCSB's workloads: records of ten fields of 100 bytes, chosen by Zipf's law.
func ycsb(name string, of shares) mix {
	key := func(number int) string { return "user" + tracking(number) }
	record := func(r *rand.Rand, number int) bson.D {
		record := doc("_id", key(number))
		for field := range 10 {
			record = append(record, doc(fmt.Sprint("field", field), prose(r, 100))...)
		}
		return record
	}
	client := func(records *mongo.Collection, number int) (seen []bson.Raw) {
		r, latest, inserted := dice(name, number), few()-1, 0
		popular := rand.NewZipf(r, 1.01, 1, uint64(few()-1))
		read := func(id string) { seen = append(seen, must(records.FindOne(ctx, doc("_id", id)).Raw())) }
		// Each client has a field of its own, so the outcome is the same in any order.
		update := func(id string) {
			must(records.UpdateByID(ctx, id, doc("$set", doc(fmt.Sprint("field", number), prose(r, 100)))))
		}
		for range ycsbOperations {
			id, draw := key(int(popular.Uint64())), r.IntN(100)
			is := func(share int) bool { draw -= share; return draw < 0 }
			switch {
			case is(of.read):
				read(id)
			case is(of.readLatest):
				read(key(latest))
			case is(of.scan):
				page := options.Find().SetSort(doc("_id", 1)).SetLimit(1 + r.Int64N(100))
				drain(records.Find(ctx, doc("_id", doc("$gte", id)), page))
			case is(of.update):
				update(id)
			case is(of.readAndUpdate):
				read(id)
				update(id)
			case is(of.insert):
				latest, inserted = few()+inserted*clients+number, inserted+1
				must(records.InsertOne(ctx, record(r, latest)))
			}
		}
		return seen
	}
	return mix{name, of.read == 100, func(db *mongo.Database) work {
		records := db.Collection("records")
		shard(records, "_id")
		fill(records, few(), record)
		return work{clients, func(number int) []bson.Raw { return client(records, number) }}
	}}
}
