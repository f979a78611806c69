package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// A fixed amount of work, in a database of its own. Its answer is all that the database then holds, so clients that
// run at once make only changes whose order does not matter.
type mix struct {
	name   string
	isRead bool
	// Loads what it needs, and returns what is timed.
	prepare func(db *mongo.Database) work
}

type work struct {
	clients int
	// Returns what it has read, which is part of the answer if nobody writes.
	client func(number int) []bson.Raw
}

const clients = 8

func (kind mix) measure(client *mongo.Client) result {
	db := client.Database("breadth_" + kind.name)
	work := kind.prepare(db)
	began, seen := time.Now(), make([][]bson.Raw, work.clients)
	together(work.clients, work.clients, func(number int) { seen[number] = work.client(number) })
	outcome := result{Name: kind.name, IsRead: kind.isRead, Ms: time.Since(began).Seconds() * 1000, Answers: []uint64{0}}
	for _, name := range must(db.ListCollectionNames(ctx, doc("name", doc("$not", bson.Regex{Pattern: `^(system|uncompared)\.`})))) {
		outcome.Answers[0] += digest(drain(db.Collection(name).Find(ctx, doc())), sameSet)
	}
	if kind.isRead {
		outcome.Answers = append(outcome.Answers, digest(slices.Concat(seen...), sameOrder))
	}
	check(db.Drop(ctx))
	return outcome
}

func few() int { return *documents / 10 }

// One client makes so many steps, on a tenth as many shipments as the reads have.
func onShipments(name string, steps int, step func(shipments *mongo.Collection, r *rand.Rand, number int)) mix {
	return mix{name, false, func(db *mongo.Database) work {
		shipments := db.Collection("shipments")
		shard(shipments, "_id")
		index(shipments, `{"customer": 1, "bookedAt": -1}`, `{"status": 1, "bookedAt": 1}`)
		fill(shipments, few(), shipment)
		return work{1, func(int) []bson.Raw {
			for number := range steps {
				step(shipments, dice(name, number), number)
			}
			return nil
		}}
	}}
}

var mixes = []mix{
	onShipments("insert_one", 100, func(c *mongo.Collection, r *rand.Rand, number int) {
		must(c.InsertOne(ctx, shipment(r, few()+number)))
	}),
	onShipments("insert_many", 5, func(c *mongo.Collection, r *rand.Rand, number int) {
		batch := make([]bson.D, 1000)
		for i := range batch {
			batch[i] = shipment(r, few()+number*len(batch)+i)
		}
		must(c.InsertMany(ctx, batch))
	}),
	onShipments("update_one", 100, func(c *mongo.Collection, r *rand.Rand, _ int) {
		must(c.UpdateByID(ctx, r.IntN(few()), doc("$set", doc("status", "held"), "$push", doc("tags", tag(r)))))
	}),
	onShipments("upsert", 100, func(c *mongo.Collection, r *rand.Rand, _ int) {
		must(c.UpdateByID(ctx, r.IntN(2*few()), doc("$inc", doc("weight", 1)), options.UpdateOne().SetUpsert(true)))
	}),
	onShipments("replace_one", 100, func(c *mongo.Collection, r *rand.Rand, number int) {
		must(c.ReplaceOne(ctx, doc("_id", number), shipment(r, number)))
	}),
	onShipments("take_from_queue", 50, func(c *mongo.Collection, _ *rand.Rand, _ int) {
		oldest := options.FindOneAndUpdate().SetSort(doc("bookedAt", 1))
		check(c.FindOneAndUpdate(ctx, doc("status", "booked"), doc("$set", doc("status", "held")), oldest).Err())
	}),
	onShipments("bulk_write", 3, func(c *mongo.Collection, r *rand.Rand, _ int) {
		models := make([]mongo.WriteModel, 500)
		for i := range models {
			models[i] = mongo.NewUpdateOneModel().SetFilter(doc("_id", r.IntN(few()))).SetUpdate(doc("$inc", doc("price", 1)))
		}
		must(c.BulkWrite(ctx, models, options.BulkWrite().SetOrdered(false)))
	}),
	onShipments("update_many", 1, func(c *mongo.Collection, _ *rand.Rand, _ int) {
		must(c.UpdateMany(ctx, doc("carrier", "carrier-00"), doc("$inc", doc("price", 5))))
	}),
	onShipments("delete_one", 100, func(c *mongo.Collection, _ *rand.Rand, number int) {
		must(c.DeleteOne(ctx, doc("_id", number)))
	}),
	onShipments("delete_many", 1, func(c *mongo.Collection, _ *rand.Rand, _ int) {
		must(c.DeleteMany(ctx, doc("status", "booked")))
	}),
	onShipments("build_index", 1, func(c *mongo.Collection, _ *rand.Rand, _ int) {
		index(c, `{"price": 1}`)
	}),
	onShipments("build_four_indexes", 1, func(c *mongo.Collection, _ *rand.Rand, _ int) {
		index(c, `{"price": 1}`, `{"tracking": 1}`, `{"to.country": 1, "weight": 1}`, `{"tags": 1}`)
	}),
	ycsb("ycsb_a", shares{read: 50, update: 50}),
	ycsb("ycsb_b", shares{read: 95, update: 5}),
	ycsb("ycsb_c", shares{read: 100}),
	ycsb("ycsb_d", shares{readLatest: 95, insert: 5}),
	ycsb("ycsb_e", shares{scan: 95, insert: 5}),
	ycsb("ycsb_f", shares{read: 50, readAndUpdate: 50}),
	tpcc("tpcc_new_order", false, warehouse.newOrder),
	tpcc("tpcc_payment", false, warehouse.payment),
	tpcc("tpcc_delivery", false, warehouse.delivery),
	tpcc("tpcc_order_status", true, warehouse.orderStatus),
	tpcc("tpcc_stock_level", true, warehouse.stockLevel),
}
