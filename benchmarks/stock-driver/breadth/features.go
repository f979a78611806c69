package main

// Collations, places, text, wildcard indexes, reports, capped collections and time series.

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	caseless = `"collation": {"locale": "en", "strength": 2}`
	capped   = `"capped": true, "size": 100000000, "max": 2000`
	series   = `"timeseries": {"timeField": "at", "metaField": "truck", "granularity": "hours"}`
	trucks   = 100
)

var siteIndexes = map[string]string{
	"collated": `"key": {"login": 1}, ` + caseless,
	"geo":      `"key": {"at": "2dsphere"}`,
	"text":     `"key": {"note": "text"}`,
	"wildcard": `"key": {"of.$**": 1}`,
}

func sites() int { return *documents / 2 }

func place(r *rand.Rand) (east, north float64) { return 10 + 3*r.NormFloat64(), 55 + 2*r.NormFloat64() }

func point(r *rand.Rand) string {
	east, north := place(r)
	return fmt.Sprintf(`{"type": "Point", "coordinates": [%f, %f]}`, east, north)
}

func zone(r *rand.Rand) string {
	x, y := place(r)
	return fmt.Sprintf(`{"$geometry": {"type": "Polygon", "coordinates": [[[%f, %f], [%f, %[2]f], [%[1]f, %[4]f], [%[1]f, %[2]f]]]}}`,
		x, y, x+1, y+0.6)
}

func word(r *rand.Rand) string { return strings.TrimSpace(prose(r, 1)) }

func site(r *rand.Rand, id int) bson.D {
	of := doc()
	for _, field := range r.Perm(50)[:5] {
		of = append(of, bson.E{Key: fmt.Sprint("f", field), Value: r.IntN(1000)})
	}
	return doc("_id", id, "login", "Åse "+tracking(id), "at", parse("%s", point(r)), "note", prose(r, 150), "of", of)
}

func reading(r *rand.Rand, id int) bson.D {
	return doc("at", booking(id), "truck", id%trucks, "_id", id, "degrees", r.IntN(30))
}

func indexSites(db *mongo.Database, kind string) {
	run(db, parse(`{"createIndexes": "sites", "indexes": [{"name": %q, %s}]}`, kind, siteIndexes[kind]))
}

func loadFeatures(db *mongo.Database) {
	shard(db.Collection("sites"), "_id")
	for kind := range siteIndexes {
		indexSites(db, kind)
	}
	fill(db.Collection("sites"), sites(), site)
	run(db, parse(`{"create": "readings", %s}`, series))
	run(db, parse(`{"create": "events", %s}`, capped))
	fillInOrder(db.Collection("readings"), *documents)
	fillInOrder(db.Collection("events"), 5000)
}

func fillInOrder(collection *mongo.Collection, count int) {
	r, batch := dice("readings", 0), []bson.D{}
	for id := range count {
		if batch = append(batch, reading(r, id)); len(batch) == 1000 || id == count-1 {
			must(collection.InsertMany(ctx, batch))
			batch = nil
		}
	}
}

func report(name, stages string) read {
	return read{"report_" + name, sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("shipments", `{"$match": {"bookedAt": %s}}, %s`, period(r, 5000), stages)
	}}
}

var featureReads = []read{
	{"collated_key", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"login": "ÅSE %s"}, %s`, tracking(r.IntN(sites())), caseless)
	}},
	{"collated_page", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"login": {"$gt": "åse %s"}}, "sort": {"login": 1}, "limit": 50, %s`, tracking(r.Int()), caseless)
	}},
	{"collated_sort", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"login": {"$gt": "åse %s"}}, "sort": {"login": 1}, "limit": 10, "collation": {"locale": "nb"}`, tracking(r.Int()))
	}},
	{"geo_nearest", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"at": {"$near": {"$geometry": %s}}}, "limit": 10`, point(r))
	}},
	{"geo_nearest_1000", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("sites", `{"$geoNear": {"near": %s, "distanceField": "d"}}, {"$limit": 1000}, {"$project": {"login": 1}}`, point(r))
	}},
	{"geo_within", sameSet, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"at": {"$geoWithin": %s}}, "projection": {"login": 1}`, zone(r))
	}},
	{"geo_intersects", sameSet, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"at": {"$geoIntersects": %s}}, "projection": {"login": 1}`, zone(r))
	}},
	{"text_word", sameSet, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"$text": {"$search": %q}}`, word(r))
	}},
	{"text_count", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("sites", `{"$match": {"$text": {"$search": %q}}}, {"$count": "n"}`, prose(r, 20))
	}},
	{"text_best", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"$text": {"$search": %q}}, "sort": {"s": {"$meta": "textScore"}, "_id": 1}, "limit": 10`, prose(r, 20))
	}},
	{"text_phrase", sameSet, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"$text": {"$search": "\"%s\" -%s"}}`, word(r), word(r))
	}},
	{"wildcard_equality", sameSet, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"of.f%d": %d}`, r.IntN(50), r.IntN(1000))
	}},
	{"wildcard_page", sameCount, func(r *rand.Rand) bson.Raw {
		return find("sites", `{"of.f%d": {"$gt": %d}}, "sort": {"of.f%[1]d": 1}, "limit": 20`, r.IntN(50), r.IntN(900))
	}},
	report("percentile", `{"$group": {"_id": "$origin", "p": {"$median": {"input": "$price", "method": "approximate"}}}},
		{"$match": {"p": {"$gt": 0}}}, {"$count": "n"}`),
	report("bucket_auto", `{"$bucketAuto": {"groupBy": "$price", "buckets": 10}}`),
	report("rank", `{"$setWindowFields": {"partitionBy": "$carrier", "sortBy": {"price": -1}, "output": {"rank": {"$rank": {}}}}},
		{"$match": {"rank": 1}}, {"$project": {"price": 1}}`),
	report("moving_sum", `{"$setWindowFields": {"sortBy": {"bookedAt": 1},
		"output": {"load": {"$sum": "$weight", "window": {"range": [-1, 0], "unit": "hour"}}}}}, {"$group": {"_id": 0, "peak": {"$max": "$load"}}}`),
	report("densify_fill", `{"$group": {"_id": "$weight", "n": {"$sum": 1}}}, {"$densify": {"field": "_id", "range": {"step": 1, "bounds": "full"}}},
		{"$fill": {"sortBy": {"_id": 1}, "output": {"n": {"method": "locf"}}}}, {"$group": {"_id": 0, "n": {"$sum": "$n"}}}`),
	report("redact", `{"$redact": {"$cond": [{"$eq": ["$code", 3]}, "$$PRUNE", "$$DESCEND"]}}, {"$group": {"_id": {"$size": "$scans"}, "n": {"$sum": 1}}}`),
	{"capped_newest", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("events", `{"degrees": {"$ne": %d}}, "sort": {"$natural": -1}, "limit": 50`, r.IntN(1000))
	}},
	{"capped_scan", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("events", `{"truck": %d, "degrees": {"$gt": %d}}`, r.IntN(trucks), r.IntN(30))
	}},
	{"series_of_one", sameOrder, func(r *rand.Rand) bson.Raw {
		return find("readings", `{"truck": %d, "at": %s}, "sort": {"at": 1}, "projection": {"_id": 0, "degrees": 1}`, r.IntN(trucks), period(r, 8640))
	}},
	{"series_by_hour", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("readings", `{"$match": {"at": %s}},
			{"$group": {"_id": {"$dateTrunc": {"date": "$at", "unit": "hour"}}, "most": {"$max": "$degrees"}}}`, period(r, 8640))
	}},
	{"series_latest_of_each", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("readings", `{"$sort": {"truck": -1, "at": -1}}, {"$group": {"_id": "$truck", "now": {"$first": "$degrees"}}}`)
	}},
	{"series_scan", sameSet, func(r *rand.Rand) bson.Raw {
		return aggregate("readings", `{"$match": {"degrees": {"$gt": %d}}}, {"$group": {"_id": "$truck", "n": {"$sum": 1}}}`, r.IntN(30))
	}},
}

// Fills a collection that has the index, or else builds the index afterwards.
func indexing(kind string, isBuild bool) mix {
	name := kind + map[bool]string{false: "_insert", true: "_build"}[isBuild]
	return mix{name, false, func(db *mongo.Database) work {
		shard(db.Collection("sites"), "_id")
		untimed, timed := func() { indexSites(db, kind) }, func() { fill(db.Collection("sites"), few(), site) }
		if isBuild {
			untimed, timed = timed, untimed
		}
		untimed()
		return work{1, func(int) []bson.Raw { timed(); return nil }}
	}}
}

var featureMixes = []mix{
	indexing("collated", false), indexing("geo", false), indexing("text", false), indexing("wildcard", false),
	indexing("collated", true), indexing("geo", true), indexing("text", true), indexing("wildcard", true),
	{"capped_insert", false, func(db *mongo.Database) work {
		run(db, parse(`{"create": "events", %s}`, capped))
		return work{1, func(int) []bson.Raw { fillInOrder(db.Collection("events"), 10_000); return nil }}
	}},
	// Two clients answer each other through tailable cursors.
	{"capped_tail", false, func(db *mongo.Database) work {
		const turns = 100
		run(db, parse(`{"create": "events", %s}`, capped))
		events := db.Collection("events")
		must(events.InsertOne(ctx, doc("_id", 0)))
		return work{2, func(number int) []bson.Raw {
			cursor := must(events.Find(ctx, doc(), options.Find().SetCursorType(options.TailableAwait)))
			for turn := 0; turn < turns && cursor.Next(ctx); turn++ {
				if turn%2 == number {
					must(events.InsertOne(ctx, doc("_id", turn+1)))
				}
			}
			check(cursor.Err())
			check(cursor.Close(ctx))
			return nil
		}}
	}},
	// MongoDB does not keep the order of a measurement's fields, so the answer comes from a view.
	{"series_insert", false, func(db *mongo.Database) work {
		run(db, parse(`{"create": "uncompared.readings", %s}`, series))
		run(db, parse(`{"create": "rows", "viewOn": "uncompared.readings", "pipeline": [{"$project": {"row": ["$at", "$truck", "$degrees"]}}]}`))
		return work{1, func(int) []bson.Raw {
			fillInOrder(db.Collection("uncompared.readings"), 20_000)
			return nil
		}}
	}},
}
