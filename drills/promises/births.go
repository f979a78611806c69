package main

// An opt-in workload for collections that do not exist yet. Each episode has two new names, which transactions and plain
// writes race to make, and which other writes meet while they are missing.

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const turnsPerBirth = 16

// Key is the episode. A "make" inserts its Value under both names, and a "post" upserts the tally under the first.
// A "touch" increments a field of the tally, if there is one. A "list" counts the names that exist.
// A "define" is a "make" that first creates both, each with an index named after its Value. "indexes" lists those as Docs.
func (r *Run) birthsWorkload(name string, moreKinds ...string) workload {
	var turns atomic.Int64
	act := func(ctx context.Context, c *Client, kind string, episode int64) {
		db := c.driver.Database(fmt.Sprint(name, episode/8))
		names := []string{fmt.Sprint("first", episode), fmt.Sprint("second", episode)}
		first := &Client{coll: db.Collection(names[0])}
		action := func(ctx context.Context, op *Op) error {
			op.Key, op.Value = episode, r.unique()
			switch kind {
			case "make", "define":
				for _, i := range c.rng.Perm(len(names)) {
					if kind == "define" {
						if err := define(ctx, db, names[i], op.Value); err != nil {
							return err
						}
					}
					if _, err := db.Collection(names[i]).InsertOne(ctx, Doc{ID: op.Value}); err != nil {
						return err
					}
				}
				if aborts := map[string]int{"make": 2, "define": 1}[kind]; c.rng.IntN(3) >= 3-aborts {
					return errChangedMind
				}
			case "post":
				return first.upsert(ctx, tallyKey, "$set", "v", op.Value)
			case "touch":
				return op.noteMatched(first.coll.UpdateOne(ctx, id(tallyKey), incOwnField(op)))
			case "list":
				listed, err := db.ListCollectionNames(ctx, bson.M{"name": bson.M{"$in": names}})
				op.Count = int64(len(listed))
				return err
			case "indexes":
				for _, name := range names {
					indexes, err := db.Collection(name).Indexes().ListSpecifications(ctx)
					if err != nil {
						return err
					}
					for _, index := range indexes {
						if value, err := strconv.ParseInt(index.Name, 10, 64); err == nil {
							op.Docs = append(op.Docs, Doc{ID: value})
						}
					}
				}
			case "read", "last-read":
				var docs []Doc
				for _, name := range names {
					var part Op
					if err := (&Client{coll: db.Collection(name)}).scan(ctx, &part, bson.M{}, options.Find()); err != nil {
						return err
					}
					docs = append(docs, part.Docs...)
				}
				op.Docs = docs
			}
			return nil
		}
		if kind == "make" || kind == "define" || kind == "read" {
			c.transact(ctx, kind, action)
			return
		}
		c.breakNext.Store(c.rng.IntN(5) == 0)
		defer c.breakNext.Store(false)
		c.do(ctx, kind, patience, action)
	}
	return workload{name: name, optIn: true, workers: 4, pause: 25 * time.Millisecond,
		kinds: append([]string{"make", "post", "touch", "list", "read", "last-read"}, moreKinds...),
		step: func(ctx context.Context, c *Client) {
			kinds := []string{"make", "make", "make", "post", "touch", "touch", "touch", "list", "list", "read", "read"}
			kind, turn := pick(c.rng, append(kinds, moreKinds...)), turns.Add(1)
			if moreKinds != nil && turn%turnsPerBirth == 0 { // Later in an episode its names are mostly taken.
				kind = moreKinds[0]
			}
			act(ctx, c, kind, turn/turnsPerBirth)
		},
		settle: func(ctx context.Context) {
			c, err := r.connect(name, 0, majority)
			if err != nil {
				r.report.untested("%v", err)
				return
			}
			defer c.driver.Disconnect(ctx)
			for episode := range turns.Load()/turnsPerBirth + 1 {
				act(ctx, c, "last-read", episode)
				act(ctx, c, "list", episode)
				if moreKinds != nil {
					act(ctx, c, "indexes", episode)
				}
			}
		},
		check: checkBirths,
	}
}

func define(ctx context.Context, db *mongo.Database, name string, value int64) error {
	if err := db.CreateCollection(ctx, name); err != nil {
		return err
	}
	_, err := db.Collection(name).Indexes().CreateOne(ctx, mongo.IndexModel{Keys: bson.M{incField(value): 1}, Options: options.Index().SetName(fmt.Sprint(value))})
	return err
}

// incOwnField adds one to a field that no other operation writes.
func incOwnField(op *Op) bson.M {
	return bson.M{"$inc": bson.M{"incs." + incField(op.Value): int64(1)}}
}

func (op *Op) noteMatched(result *mongo.UpdateResult, err error) error {
	if err == nil {
		op.Count = result.MatchedCount
	}
	return err
}
