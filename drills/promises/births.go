package main

// An opt-in workload for collections that do not exist yet. Each episode has two new names, which transactions and plain
// writes race to make, and which other writes meet while they are missing.

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const turnsPerBirth = 16

// Key is the episode. A "make" inserts its Value under both names, and a "post" upserts the tally under the first.
// A "touch" increments a field of the tally, if there is one. A "list" counts the names that exist.
func (r *Run) birthsWorkload() workload {
	var turns atomic.Int64
	act := func(ctx context.Context, c *Client, kind string, episode int64) {
		db := c.driver.Database(fmt.Sprint("births", episode/8))
		names := []string{fmt.Sprint("first", episode), fmt.Sprint("second", episode)}
		first := &Client{coll: db.Collection(names[0])}
		action := func(ctx context.Context, op *Op) error {
			op.Key, op.Value = episode, r.unique()
			switch kind {
			case "make":
				for _, i := range c.rng.Perm(len(names)) {
					if _, err := db.Collection(names[i]).InsertOne(ctx, Doc{ID: op.Value}); err != nil {
						return err
					}
				}
				if c.rng.IntN(3) > 0 {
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
		if kind == "make" || kind == "read" {
			c.transact(ctx, kind, action)
			return
		}
		c.breakNext.Store(c.rng.IntN(5) == 0)
		defer c.breakNext.Store(false)
		c.do(ctx, kind, patience, action)
	}
	return workload{name: "births", optIn: true, workers: 4, pause: 25 * time.Millisecond, kinds: []string{"make", "post", "touch", "list", "read", "last-read"},
		step: func(ctx context.Context, c *Client) {
			kinds := []string{"make", "make", "make", "post", "touch", "touch", "touch", "list", "list", "read", "read"}
			act(ctx, c, pick(c.rng, kinds), turns.Add(1)/turnsPerBirth)
		},
		settle: func(ctx context.Context) {
			c, err := r.connect("births", 0, majority)
			if err != nil {
				r.report.untested("%v", err)
				return
			}
			defer c.driver.Disconnect(ctx)
			for episode := range turns.Load()/turnsPerBirth + 1 {
				act(ctx, c, "last-read", episode)
				act(ctx, c, "list", episode)
			}
		},
		check: checkBirths,
	}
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
