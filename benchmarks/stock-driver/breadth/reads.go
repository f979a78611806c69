package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

// One client sends one command after another. Most draw new values each time, so that no kept answer serves them.
type read struct {
	name    string
	same    sameness
	command func(r *rand.Rand) bson.Raw
}

const repeatsMin, repeatsMax = 3, 300

func (kind read) measure(db *mongo.Database) result {
	var times []time.Duration
	var answers []uint64
	for began := time.Now(); len(times) < repeatsMin || len(times) < repeatsMax && time.Since(began) < *budget; {
		command := kind.command(dice(kind.name, len(times)))
		sent := time.Now()
		answer := ask(db, command)
		times = append(times, time.Since(sent))
		answers = append(answers, digest(answer, kind.same))
	}
	return result{kind.name, true, medianMs(times), answers}
}

func ask(db *mongo.Database, command bson.Raw) []bson.Raw {
	if field, ok := map[string]string{"count": "n", "distinct": "values"}[command.Index(0).Key()]; ok {
		return []bson.Raw{must(bson.Marshal(doc(field, run(db, command).Lookup(field))))}
	}
	return drain(db.RunCommandCursor(ctx, command))
}

// The text is a filter, and any options after it.
func find(collection, format string, arguments ...any) bson.Raw {
	return parse(`{"find": %q, "filter": %s}`, collection, fmt.Sprintf(format, arguments...))
}

func aggregate(collection, format string, arguments ...any) bson.Raw {
	return parse(`{"aggregate": %q, "pipeline": [%s], "cursor": {}}`, collection, fmt.Sprintf(format, arguments...))
}

func list(count int, item func() any) []byte {
	items := make([]any, count)
	for i := range items {
		items[i] = item()
	}
	return must(json.Marshal(items))
}

var reads = []read{
	// By key
	{"by_id", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"_id": %d}, "limit": 1`, r.IntN(*documents))
	}},
	{"by_id_projected", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"_id": %d}, "projection": {"status": 1, "scans": {"$slice": -1}}`, r.IntN(*documents))
	}},
	{"by_100_ids", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"_id": {"$in": %s}}`, list(100, func() any { return r.IntN(*documents) }))
	}},
	{"by_secondary_key", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"tracking": %q}, "limit": 1`, tracking(r.IntN(*documents)))
	}},
	{"by_customer", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"customer": %d}`, r.IntN(customers()))
	}},
	{"by_prefix", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"tracking": {"$regex": "^%s"}}`, tracking(r.IntN(*documents))[:4])
	}},

	// Pages
	{"page_by_id", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"_id": {"$gt": %d}}, "sort": {"_id": 1}, "limit": 100`, r.IntN(*documents))
	}},
	{"page_of_compound_index", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"origin": %q, "bookedAt": {"$lt": %s}}, "sort": {"bookedAt": -1}, "limit": 20`,
			depot(r), date(r.IntN(*documents)))
	}},
	{"page_common_filter", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"carrier": %q, "weight": {"$gt": %d}}, "sort": {"bookedAt": -1}, "limit": 20`,
			carrier(r), r.IntN(1000))
	}},
	{"page_rare_filter", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"tracking": {"$regex": "^%s"}}, "sort": {"bookedAt": -1}, "limit": 20`,
			tracking(r.IntN(*documents))[:4])
	}},
	{"page_of_array_value", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"tags": %q, "bookedAt": {"$lt": %s}}, "sort": {"bookedAt": -1}, "limit": 20`,
			tag(r), date(r.IntN(*documents)))
	}},
	{"page_of_in", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"origin": {"$in": %s}}, "sort": {"bookedAt": -1}, "limit": 20`,
			list(5, func() any { return depot(r) }))
	}},
	{"page_of_or", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"$or": [{"origin": %q}, {"customer": %d}]}, "sort": {"bookedAt": -1}, "limit": 20`,
			depot(r), r.IntN(customers()))
	}},
	{"page_deep_skip", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{}, "sort": {"bookedAt": 1}, "skip": %d, "limit": 20`, *documents/4+r.IntN(100))
	}},
	{"page_sorted_in_memory", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"origin": %q}, "sort": {"price": -1, "_id": 1}, "limit": 20`, depot(r))
	}},
	{"page_unindexed", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"weight": {"$gt": %d}}, "sort": {"price": -1, "_id": 1}, "limit": 20`, r.IntN(1000))
	}},

	// Filters
	{"range", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"bookedAt": %s}`, period(r, 1000))
	}},
	{"equality_and_short_range", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"carrier": %q, "bookedAt": %s}`, carrier(r), period(r, 500))
	}},
	{"equality_and_long_range", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"status": "booked", "bookedAt": %s}`, period(r, *documents/40))
	}},
	{"not_in", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"status": {"$nin": ["delivered", "booked", "in transit"]}, "weight": {"$lt": %d}}`,
			500+r.IntN(100))
	}},
	{"not_equal", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"status": {"$ne": "delivered"}, "weight": %d}`, r.IntN(5000))
	}},
	{"or", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"$or": [{"customer": %d}, {"tracking": %q}, {"bookedAt": %s}]}`,
			r.IntN(customers()), tracking(r.IntN(*documents)), period(r, 20))
	}},
	{"array_value_and_range", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"tags": %q, "bookedAt": %s}`, tag(r), period(r, 2000))
	}},
	{"array_all", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"tags": {"$all": ["tag-17", %q]}, "weight": {"$lt": 500}}`, tag(r))
	}},
	{"elem_match", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"scans": {"$elemMatch": {"depot": %q, "at": %s}}}`, depot(r), period(r, 4000))
	}},
	{"second_field_of_index", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"origin": {"$gte": %q}, "bookedAt": %s},
			"hint": {"origin": 1, "bookedAt": -1}`, "D150", period(r, 200))
	}},
	{"covered", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"bookedAt": %s}, "projection": {"_id": 0, "bookedAt": 1}`, period(r, *documents/20))
	}},
	{"covered_compound", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"origin": %q}, "sort": {"bookedAt": -1}, "projection": {"_id": 0, "bookedAt": 1}`,
			depot(r))
	}},

	// Scans
	{"scan_equality", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"weight": %d}`, r.IntN(5000))
	}},
	{"scan_regex", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"notes": {"$regex": %q}}, "projection": {"_id": 1}`, prose(r, 1))
	}},
	{"scan_expr", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{"$expr": {"$gt": ["$weight", {"$multiply": ["$price", %d]}]}}`, 20+r.IntN(5))
	}},
	{"scan_small_documents", sameSet, func(r *rand.Rand) bson.Raw {
		return find("invoices", `{"cents": {"$lt": %d}}`, 400+r.IntN(100))
	}},
	{"export", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{}`)
	}},
	{"export_projected", sameSet, func(r *rand.Rand) bson.Raw {
		return find("shipments", `{}, "projection": {"tracking": 1, "price": 1}`)
	}},

	// Counts and distinct values
	{"count_estimated", sameOrder, func(r *rand.Rand) bson.Raw {
		return parse(`{"count": "shipments"}`)
	}},
	{"count_all", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {}}, {"$group": {"_id": 1, "n": {"$sum": 1}}}`)
	}},
	{"count_equality", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"carrier": %q}}, {"$group": {"_id": 1, "n": {"$sum": 1}}}`, "carrier-01")
	}},
	{"count_range", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"bookedAt": %s}}, {"$group": {"_id": 1, "n": {"$sum": 1}}}`,
			period(r, *documents/10))
	}},
	{"count_few", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"customer": %d}}, {"$group": {"_id": 1, "n": {"$sum": 1}}}`,
			r.IntN(customers()))
	}},
	{"count_array_value", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"tags": "tag-08"}}, {"$group": {"_id": 1, "n": {"$sum": 1}}}`)
	}},
	{"count_unindexed", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"weight": {"$gt": %d}}}, {"$group": {"_id": 1, "n": {"$sum": 1}}}`,
			r.IntN(1000))
	}},
	{"distinct_indexed", sameSet, func(r *rand.Rand) bson.Raw {
		return parse(`{"distinct": "shipments", "key": "carrier"}`)
	}},
	{"distinct_many", sameSet, func(r *rand.Rand) bson.Raw {
		return parse(`{"distinct": "shipments", "key": "customer"}`)
	}},
	{"distinct_array", sameSet, func(r *rand.Rand) bson.Raw {
		return parse(`{"distinct": "shipments", "key": "tags"}`)
	}},
	{"distinct_filtered", sameSet, func(r *rand.Rand) bson.Raw {
		return parse(`{"distinct": "shipments", "key": "to.country", "query": {"origin": %q}}`, depot(r))
	}},
	{"distinct_unindexed", sameSet, func(r *rand.Rand) bson.Raw {
		return parse(`{"distinct": "shipments", "key": "to.country"}`)
	}},

	// Reports
	{"sum", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("invoices", `{"$group": {"_id": null, "cents": {"$sum": "$cents"}}}`)
	}},
	{"group_few", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$group": {"_id": "$carrier", "price": {"$sum": "$price"}, "most": {"$max": "$weight"}}}`)
	}},
	{"group_many_top", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$group": {"_id": "$customer", "price": {"$sum": "$price"}}},
			{"$sort": {"price": -1, "_id": 1}}, {"$limit": 10}`)
	}},
	{"group_by_day", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"bookedAt": %s}},
			{"$group": {"_id": {"$dateTrunc": {"date": "$bookedAt", "unit": "day"}}, "weight": {"$sum": "$weight"}}},
			{"$sort": {"_id": 1}}`, period(r, *documents/10))
	}},
	{"group_keys", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$group": {"_id": "$origin"}}`)
	}},
	{"count_by_value", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$sortByCount": "$status"}`)
	}},
	{"latest_of_each", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$sort": {"origin": 1, "bookedAt": -1}},
			{"$group": {"_id": "$origin", "tracking": {"$first": "$tracking"}}}`)
	}},
	{"unwind", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$unwind": "$scans"}, {"$group": {"_id": "$scans.depot", "n": {"$sum": 1}}}`)
	}},
	{"bucket", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$bucket": {"groupBy": "$weight", "boundaries": [0, 10, 100, 1000, 10000]}}`)
	}},
	{"facet", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"origin": %q}}, {"$facet": {"total": [{"$count": "n"}],
			"carriers": [{"$sortByCount": "$carrier"}], "page": [{"$sort": {"bookedAt": -1}}, {"$limit": 10}]}}`,
			depot(r))
	}},
	{"window", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("invoices", `{"$match": {"issuedAt": %s}}, {"$setWindowFields": {"sortBy": {"issuedAt": 1},
			"output": {"sum": {"$sum": "$cents", "window": {"documents": ["unbounded", "current"]}}}}}`,
			period(r, 4000))
	}},
	{"sample", sameCount, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$sample": {"size": 20}}`)
	}},
	{"sample_filtered", sameCount, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"status": "booked"}}, {"$sample": {"size": 20}}`)
	}},

	// Pipelines that are not written in their best order
	{"match_after_set", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$set": {"stops": {"$size": "$scans"}}}, {"$match": {"customer": %d, "stops": {"$gt": 1}}}`,
			r.IntN(customers()))
	}},
	{"match_after_unwind", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$unwind": "$scans"}, {"$match": {"customer": %d, "scans.code": {"$lt": 5}}}`,
			r.IntN(customers()))
	}},
	{"match_after_group", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$group": {"_id": "$customer", "price": {"$sum": "$price"}}}, {"$match": {"_id": %d}}`,
			r.IntN(customers()))
	}},
	{"sort_after_project", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$project": {"bookedAt": 1, "price": 1}}, {"$sort": {"bookedAt": -1}}, {"$limit": %d}`,
			10+r.IntN(20))
	}},
	{"view_by_id", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("summaries", `{"_id": %d}, "limit": 1`, r.IntN(*documents))
	}},
	{"view_by_renamed_field", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("summaries", `{"code": %q}`, tracking(r.IntN(*documents)))
	}},
	{"view_page", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("summaries", `{"customer": %d}, "sort": {"bookedAt": -1}, "limit": 20`, r.IntN(customers()))
	}},
	{"view_with_join", sameSet, func(r *rand.Rand) bson.Raw {
		return find("billed", `{"customer": %d}`, r.IntN(customers()))
	}},

	// Joins
	{"lookup_by_id", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"bookedAt": %s}},
			{"$lookup": {"from": "customers", "localField": "customer", "foreignField": "_id", "as": "payer"}}`,
			period(r, 500))
	}},
	{"lookup_many", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("customers", `{"$match": {"_id": {"$gte": %d}}}, {"$sort": {"_id": 1}}, {"$limit": 50},
			{"$lookup": {"from": "invoices", "localField": "_id", "foreignField": "customer", "as": "invoices"}}`,
			r.IntN(customers()-50))
	}},
	{"lookup_latest", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("customers", `{"$match": {"_id": {"$gte": %d}}}, {"$sort": {"_id": 1}}, {"$limit": 20},
			{"$lookup": {"from": "shipments", "localField": "depot", "foreignField": "origin", "as": "latest",
			"pipeline": [{"$sort": {"bookedAt": -1}}, {"$limit": 3}]}}`, r.IntN(customers()-20))
	}},
	{"lookup_then_page", sameOrder, func(r *rand.Rand) bson.Raw {
		return aggregate("invoices", `{"$match": {"issuedAt": %s}},
			{"$lookup": {"from": "shipments", "localField": "shipment", "foreignField": "_id", "as": "shipped"}},
			{"$sort": {"cents": -1, "_id": 1}}, {"$limit": 10}`, period(r, 2000))
	}},
	{"graph_up", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("staff", `{"$match": {"_id": {"$gte": %d}}}, {"$sort": {"_id": 1}}, {"$limit": 100}, {"$graphLookup":
			{"from": "staff", "startWith": "$boss", "connectFromField": "boss", "connectToField": "_id", "as": "above"}}`,
			r.IntN(employees-100))
	}},
	{"graph_down", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("staff", `{"$match": {"_id": %d}}, {"$graphLookup":
			{"from": "staff", "startWith": "$_id", "connectFromField": "_id", "connectToField": "boss", "as": "below"}}`,
			6+r.IntN(16))
	}},
	{"union", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"customer": %d}},
			{"$unionWith": {"coll": "invoices", "pipeline": [{"$match": {"customer": %[1]d}}]}}`,
			r.IntN(customers()))
	}},

	// The catalog
	{"list_collections", sameCount, func(r *rand.Rand) bson.Raw {
		return parse(`{"listCollections": 1, "nameOnly": true, "filter": {"name": {"$regex": "^tenant"}}}`)
	}},
	{"list_indexes", sameCount, func(r *rand.Rand) bson.Raw {
		return parse(`{"listIndexes": "staff"}`)
	}},
}
