package main

// Opt-in workloads for awkward documents: ones that share an _id, and large ones with long keys.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const families, homesPerFamily, turnsPerFamily = 100, 12, 50

// A family is a few pairs of twins, told apart by their tags. They move among the family's homes, so a list of those
// homes always matches all of them. Key is the family.
func (r *Run) twinsWorkload() workload {
	var turns atomic.Int64
	w := workload{name: "twins", optIn: true, shardKey: "home", workers: 4, pause: 15 * time.Millisecond,
		kinds: []string{"many", "txn-many", "one", "rehome", "read"}, check: checkTwins}
	w.setup = func(ctx context.Context, c *Client) error {
		groups, err := c.locate(ctx, w, 1+families*homesPerFamily)
		if err != nil {
			return err
		}
		var docs []Doc
		for tag := range int64(families * familySize) {
			home := 1 + tag/familySize*homesPerFamily + tag%familySize
			doc := Doc{ID: tag, Tag: tag, Home: home}
			if tag%2 == 1 && groups[home] != groups[home-1] { // One group would refuse the second.
				doc.ID--
			}
			docs = append(docs, doc)
		}
		if len(byID(docs)) == len(docs) {
			return errors.New("no two neighbours live in different groups")
		}
		_, err = c.coll.InsertMany(ctx, docs)
		return err
	}
	w.step = func(ctx context.Context, c *Client) {
		kind, family := pick(c.rng, w.kinds), turns.Add(1)/turnsPerFamily%families
		var homes []int64
		for i := range int64(homesPerFamily) {
			homes = append(homes, 1+family*homesPerFamily+i)
		}
		query := bson.M{"home": bson.M{"$in": homes}}
		action := func(ctx context.Context, op *Op) error {
			op.Key, op.Value = family, r.unique()
			switch kind {
			case "one":
				return op.noteMatched(c.coll.UpdateOne(ctx, query, incOwnField(op)))
			case "rehome": // Twins never have the same home, which would make them one document.
				tag, update := family*familySize+1+c.rng.Int64N(familySize-1), incOwnField(op)
				query["tag"], update["$set"] = tag, bson.M{"home": homes[2*c.rng.Int64N(homesPerFamily/2)+tag%2]}
				return op.noteMatched(c.coll.UpdateOne(ctx, query, update))
			case "read":
				return c.scan(ctx, op, query, options.Find().SetBatchSize(2).SetProjection(bson.M{"incs": 0}))
			}
			return op.noteMatched(c.coll.UpdateMany(ctx, query, incOwnField(op)))
		}
		if kind == "txn-many" {
			c.transact(ctx, kind, action)
			return
		}
		c.breakNext.Store(c.rng.IntN(10) == 0)
		defer c.breakNext.Store(false)
		c.do(ctx, kind, patience, action)
	}
	return w
}

// The bank again, but each account has a long indexed key that keeps changing, some are large, and the totals are read
// through that index, a view and a join.
func (r *Run) bulkyWorkload() workload {
	const keyBytes, largeBytes, view = 20_000, 1 << 20, "bulky_view"
	byKey, lean := bson.D{{Key: "long", Value: 1}}, bson.M{"v": 1}
	longKey := func() string { return fmt.Sprint(strings.Repeat("k", keyBytes), r.unique()) }
	kinds := []string{"transfer", "total-index", "total-view", "total-join", "total-whole"}
	return workload{name: "bulky", optIn: true, workers: 4, pause: 40 * time.Millisecond, kinds: kinds,
		setup: func(ctx context.Context, c *Client) error {
			var docs []bson.M
			for key := range int64(accounts) {
				docs = append(docs, bson.M{"_id": key, "v": int64(openingBalance), "long": longKey(), "next": (key + 1) % accounts})
				if key%8 == 0 {
					docs[key]["bulk"] = make([]byte, largeBytes)
				}
			}
			_, indexErr := c.coll.Indexes().CreateOne(ctx, mongo.IndexModel{Keys: byKey})
			_, insertErr := c.coll.InsertMany(ctx, docs)
			return errors.Join(indexErr, insertErr, c.coll.Database().CreateView(ctx, view, "bulky", bson.A{bson.M{"$project": lean}}))
		},
		step: func(ctx context.Context, c *Client) {
			kind := pick(c.rng, slices.Concat(kinds, kinds[:1], kinds[:1]))
			action := func(ctx context.Context, op *Op) error {
				switch kind {
				case "transfer":
					if _, err := c.coll.UpdateOne(ctx, id(c.rng.Int64N(accounts)), bson.M{"$set": bson.M{"long": longKey()}}); err != nil {
						return err
					}
					return c.transfer(ctx, op)
				case "total-index":
					return c.scan(ctx, op, bson.M{"long": bson.M{"$gt": ""}}, options.Find().SetHint(byKey).SetBatchSize(5).SetProjection(lean))
				case "total-view":
					return (&Client{coll: c.coll.Database().Collection(view)}).scan(ctx, op, bson.M{}, options.Find().SetBatchSize(5))
				case "total-whole":
					return c.scan(ctx, op, bson.M{}, options.Find())
				}
				cursor, err := c.coll.Aggregate(ctx, bson.A{
					bson.M{"$lookup": bson.M{"from": "bulky", "localField": "next", "foreignField": "_id", "as": "found"}},
					bson.M{"$unwind": "$found"}, bson.M{"$replaceWith": "$found"}, bson.M{"$project": lean}}, options.Aggregate().SetBatchSize(5))
				if err != nil {
					return err
				}
				docs := []Doc{}
				if err = cursor.All(ctx, &docs); err == nil {
					op.Docs = docs
				}
				return err
			}
			if kind == "transfer" || c.rng.IntN(3) == 0 {
				c.transact(ctx, kind, action)
			} else {
				c.do(ctx, kind, patience, action)
			}
		},
		check: func(ops []*Op, f *Findings) { checkBank(ops, true, f) },
	}
}
