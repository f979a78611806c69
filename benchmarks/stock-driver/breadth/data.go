package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"
)

const (
	carriers    = 12
	depots      = 200
	tags        = 20
	employees   = 2000
	collections = 300
	// A shipment is booked every so many seconds, so no two tie in a sort.
	bookingGap = 10
)

var epoch = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

func customers() int { return *documents / 20 }

// A few are far more common than the rest.
func skewed(r *rand.Rand, count int) int { return int(float64(count) * r.Float64() * r.Float64()) }

func carrier(r *rand.Rand) string { return fmt.Sprintf("carrier-%02d", skewed(r, carriers)) }
func depot(r *rand.Rand) string   { return fmt.Sprintf("D%03d", r.IntN(depots)) }
func tag(r *rand.Rand) string     { return fmt.Sprintf("tag-%02d", skewed(r, tags)) }

// Unique, and in no relation to the order of the `_id`s.
func tracking(id int) string { return fmt.Sprintf("T%08X", uint32(id)*2654435761) }

func booking(number int) time.Time { return epoch.Add(time.Duration(number*bookingGap) * time.Second) }

// As extended JSON.
func date(number int) string {
	return fmt.Sprintf(`{"$date": %q}`, booking(number).Format(time.RFC3339))
}

// A test of `bookedAt` that so many shipments pass.
func period(r *rand.Rand, shipments int) string {
	first := r.IntN(*documents - shipments)
	return fmt.Sprintf(`{"$gte": %s, "$lt": %s}`, date(first), date(first+shipments))
}

// Words from a vocabulary of some thousands, which compress about as prose does.
func prose(r *rand.Rand, bytes int) string {
	var text strings.Builder
	for text.Len() < bytes {
		for word := uint32(skewed(r, 5000)+1) * 2654435761; word > 30; word /= 26 {
			text.WriteByte('a' + byte(word%26))
		}
		text.WriteByte(' ')
	}
	return text.String()
}

// From names and values in turn.
func doc(pairs ...any) bson.D {
	document := make(bson.D, 0, len(pairs)/2)
	for i := 0; i < len(pairs); i += 2 {
		document = append(document, bson.E{Key: pairs[i].(string), Value: pairs[i+1]})
	}
	return document
}

// From extended JSON.
func parse(format string, arguments ...any) (document bson.Raw) {
	check(bson.UnmarshalExtJSON(fmt.Appendf(nil, format, arguments...), false, &document))
	return document
}

func shipment(r *rand.Rand, id int) bson.D {
	// A prime stride, so that the order of bookings is not that of the `_id`s.
	booked := id * 1_000_003 % *documents
	status := "delivered"
	if draw := r.IntN(200); draw < 2 {
		status = []string{"lost", "held"}[draw]
	} else if draw < 40 {
		status = []string{"booked", "in transit"}[draw%2]
	}
	scans := bson.A{}
	for step := range 1 + r.IntN(5) {
		scans = append(scans, doc("depot", depot(r), "at", booking(booked+100*step), "code", r.IntN(9)))
	}
	return doc("_id", id, "tracking", tracking(id), "customer", r.IntN(customers()), "carrier", carrier(r),
		"status", status, "bookedAt", booking(booked), "origin", depot(r),
		"to", doc("country", fmt.Sprintf("C%02d", skewed(r, 40)), "street", prose(r, 30)),
		"weight", 1+r.IntN(5000), "price", 100+r.IntN(100_000), "tags", bson.A{tag(r), tag(r), tag(r)}[:1+r.IntN(3)],
		"scans", scans, "notes", prose(r, 300+r.IntN(600)))
}

func invoice(r *rand.Rand, id int) bson.D {
	return doc("_id", id, "customer", r.IntN(customers()), "shipment", r.IntN(*documents), "cents", r.IntN(500_000),
		"issuedAt", booking(2*id), "paid", r.IntN(10) > 0)
}

func loadAll(db *mongo.Database) {
	shard(db.Collection("shipments"), "_id")
	shard(db.Collection("invoices"), "_id")
	index(db.Collection("shipments"), `{"tracking": 1}`, `{"customer": 1, "bookedAt": -1}`, `{"carrier": 1}`,
		`{"bookedAt": 1}`, `{"status": 1}`, `{"origin": 1, "bookedAt": -1}`, `{"tags": 1, "bookedAt": -1}`,
		`{"scans.depot": 1, "scans.at": 1}`)
	index(db.Collection("invoices"), `{"customer": 1}`, `{"issuedAt": 1}`)
	index(db.Collection("staff"), `{"boss": 1}`)
	fill(db.Collection("shipments"), *documents, shipment)
	fill(db.Collection("invoices"), *documents/2, invoice)
	fill(db.Collection("customers"), customers(), func(r *rand.Rand, id int) bson.D {
		return doc("_id", id, "name", prose(r, 20), "tier", r.IntN(4), "depot", depot(r))
	})
	fill(db.Collection("staff"), employees, func(r *rand.Rand, id int) bson.D {
		return doc("_id", id+1, "name", prose(r, 20), "boss", (id+3)/4)
	})
	run(db, parse(`{"create": "summaries", "viewOn": "shipments", "pipeline": [{"$project":
		{"customer": 1, "status": 1, "bookedAt": 1, "code": "$tracking", "stops": {"$size": "$scans"}}}]}`))
	run(db, parse(`{"create": "billed", "viewOn": "invoices", "pipeline": [{"$match": {"paid": true}},
		{"$lookup": {"from": "customers", "localField": "customer", "foreignField": "_id", "as": "payer"}},
		{"$unwind": "$payer"}]}`))
	loadFeatures(db)
	together(8, collections, func(number int) {
		check(db.CreateCollection(ctx, fmt.Sprintf("tenant_%d", number)))
	})
}

func shard(collection *mongo.Collection, field string) {
	if *sharded {
		db := collection.Database()
		namespace := db.Name() + "." + collection.Name()
		run(db.Client().Database("admin"), parse(`{"shardCollection": %q, "key": {%q: "hashed"}}`, namespace, field))
	}
}

func index(collection *mongo.Collection, patterns ...string) {
	var models []mongo.IndexModel
	for _, pattern := range patterns {
		models = append(models, mongo.IndexModel{Keys: parse("%s", pattern)})
	}
	must(collection.Indexes().CreateMany(ctx, models))
}

func fill(collection *mongo.Collection, count int, document func(*rand.Rand, int) bson.D) {
	const batchSize = 500
	together(8, (count+batchSize-1)/batchSize, func(number int) {
		r, batch := dice(collection.Name(), number), []bson.D{}
		for id := number * batchSize; id < min(count, (number+1)*batchSize); id++ {
			batch = append(batch, document(r, id))
		}
		must(collection.InsertMany(ctx, batch))
	})
}

// Runs the numbered tasks, so many at a time.
func together(clients, tasks int, task func(int)) {
	var group errgroup.Group
	group.SetLimit(clients)
	for number := range tasks {
		group.Go(func() error { task(number); return nil })
	}
	check(group.Wait())
}

func run(db *mongo.Database, command bson.Raw) bson.Raw {
	return must(db.RunCommand(ctx, command).Raw())
}

func drain(cursor *mongo.Cursor, err error) (answer []bson.Raw) {
	check(err)
	for cursor.Next(ctx) {
		answer = append(answer, append(bson.Raw{}, cursor.Current...))
	}
	check(cursor.Err())
	return answer
}
