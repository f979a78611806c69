package main

import (
	"context"
	"math/rand/v2"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	districts        = 10
	buyers           = 30
	ordersLoaded     = 30
	tpccTransactions = 10
)

func items() int { return *documents / 100 }

// One try at a transaction, by the one client that this warehouse has.
type warehouse struct {
	ctx context.Context
	db  *mongo.Database
	r   *rand.Rand
	id  int
}

// The shape of one of TPC-C's transactions, on a far smaller scale, with each order's lines inside it.
func tpcc(name string, isRead bool, transaction func(warehouse) bson.Raw) mix {
	return mix{name, isRead, func(db *mongo.Database) work {
		loadWarehouses(db)
		return work{clients, func(id int) (seen []bson.Raw) {
			session := must(db.Client().StartSession())
			defer session.EndSession(ctx)
			for number := range tpccTransactions {
				answer := must(session.WithTransaction(ctx, func(ctx context.Context) (answer any, err error) {
					defer func() {
						if failure := recover(); failure != nil {
							err = failure.(error)
						}
					}()
					return transaction(warehouse{ctx, db, dice(name, id*tpccTransactions+number), id}), nil
				}))
				seen = append(seen, answer.(bson.Raw))
			}
			return seen
		}}
	}}
}

// Ends the try on an error, which the driver may then retry.
func try[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func loadWarehouses(db *mongo.Database) {
	table := func(name string, each int, fields func(r *rand.Rand, number int) bson.D, indexes ...string) {
		shard(db.Collection(name), "w")
		index(db.Collection(name), indexes...)
		fill(db.Collection(name), clients*each, func(r *rand.Rand, id int) bson.D {
			return append(doc("_id", id, "w", id/each), fields(r, id%each)...)
		})
	}
	table("districts", districts, func(_ *rand.Rand, n int) bson.D {
		return doc("d", n, "takings", 0, "nextOrder", ordersLoaded)
	}, `{"w": 1, "d": 1}`)
	table("buyers", districts*buyers, func(r *rand.Rand, n int) bson.D {
		return doc("d", n/buyers, "c", n%buyers, "balance", 0, "data", prose(r, 400))
	}, `{"w": 1, "d": 1, "c": 1}`)
	table("stock", items(), func(r *rand.Rand, n int) bson.D {
		return doc("item", n, "quantity", 10+r.IntN(90), "price", r.IntN(10_000), "data", prose(r, 250))
	}, `{"w": 1, "item": 1}`)
	table("orders", districts*ordersLoaded, func(r *rand.Rand, n int) bson.D {
		return doc("d", n/ordersLoaded, "o", n%ordersLoaded, "c", n%buyers, "delivered", false, "items", basket(r))
	}, `{"w": 1, "d": 1, "o": 1}`, `{"w": 1, "d": 1, "c": 1, "o": 1}`, `{"w": 1, "d": 1, "delivered": 1, "o": 1}`)
}

func basket(r *rand.Rand) []int {
	basket := make([]int, 5+r.IntN(11))
	for i := range basket {
		basket[i] = r.IntN(items())
	}
	return basket
}

func (w warehouse) where(pairs ...any) bson.D { return append(doc("w", w.id), doc(pairs...)...) }

func (w warehouse) add(table string, filter bson.D, field string, amount int) bson.Raw {
	return try(w.db.Collection(table).FindOneAndUpdate(w.ctx, filter, doc("$inc", doc(field, amount))).Raw())
}

func (w warehouse) all(table string, filter bson.D, with *options.FindOptionsBuilder) (found []bson.Raw) {
	try(0, try(w.db.Collection(table).Find(w.ctx, filter, with)).All(w.ctx, &found))
	return found
}

func (w warehouse) newOrder() bson.Raw {
	d, c, basket := w.r.IntN(districts), w.r.IntN(buyers), basket(w.r)
	o := w.add("districts", w.where("d", d), "nextOrder", 1).Lookup("nextOrder").AsInt64()
	buyer := w.all("buyers", w.where("d", d, "c", c), options.Find())[0]
	w.all("stock", w.where("item", doc("$in", basket)), options.Find())
	var takings []mongo.WriteModel
	for _, item := range basket {
		take := mongo.NewUpdateOneModel().SetFilter(w.where("item", item)).SetUpdate(doc("$inc", doc("quantity", -1)))
		takings = append(takings, take)
	}
	try(w.db.Collection("stock").BulkWrite(w.ctx, takings))
	order := append(doc("_id", w.where("d", d, "o", o)), w.where("d", d, "o", o, "c", c, "delivered", false, "items", basket)...)
	try(w.db.Collection("orders").InsertOne(w.ctx, order))
	return buyer
}

func (w warehouse) payment() bson.Raw {
	d, cents := w.r.IntN(districts), w.r.IntN(500_000)
	w.add("districts", w.where("d", d), "takings", cents)
	return w.add("buyers", w.where("d", d, "c", w.r.IntN(buyers)), "balance", -cents)
}

func (w warehouse) delivery() (buyer bson.Raw) {
	oldest, deliver := options.FindOneAndUpdate().SetSort(doc("o", 1)), doc("$set", doc("delivered", true))
	for d := range districts {
		waiting := w.where("d", d, "delivered", false)
		order := try(w.db.Collection("orders").FindOneAndUpdate(w.ctx, waiting, deliver, oldest).Raw())
		buyer = w.add("buyers", w.where("d", d, "c", order.Lookup("c")), "balance", 100)
	}
	return buyer
}

func (w warehouse) orderStatus() bson.Raw {
	buyer := w.where("d", w.r.IntN(districts), "c", w.r.IntN(buyers))
	w.all("buyers", buyer, options.Find())
	return w.all("orders", buyer, options.Find().SetSort(doc("o", -1)).SetLimit(1))[0]
}

func (w warehouse) stockLevel() bson.Raw {
	var sold []bson.RawValue
	latest := options.Find().SetSort(doc("o", -1)).SetLimit(20)
	for _, order := range w.all("orders", w.where("d", w.r.IntN(districts)), latest) {
		sold = append(sold, try(order.Lookup("items").Array().Values())...)
	}
	low := w.where("item", doc("$in", sold), "quantity", doc("$lt", 10+w.r.IntN(11)))
	return try(bson.Marshal(doc("low", try(w.db.Collection("stock").CountDocuments(w.ctx, low)))))
}
