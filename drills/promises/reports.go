package main

// An opt-in workload with the model of steps.go, whose reads are long and prefer backups. Thousands of documents that
// match no query lie before the writers' own, by _id and at both ends of the index. So it is a backup that finds the answer.

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"
)

func (r *Run) reportsWorkload() workload {
	const padding, ranks = 12_000, 30
	w := r.stepsWorkload(workload{name: "reports", shardKey: r.keyBySeed(0), workers: 8, counter: "backup_pages"},
		plot{writers: 4, docsEach: 8, writerPause: 20 * time.Millisecond,
			place: func(rng *rand.Rand) (int64, int64) { return 1, 2 + rng.Int64N(ranks) },
			queries: func(rng *rand.Rand) (queries []Query) {
				for range 2 {
					query := randomQuery(rng, 1)
					if query.Held = true; rng.IntN(2) == 0 {
						query.Limit = 0
					}
					if rng.IntN(2) == 0 {
						query.Tags = nil
					}
					queries = append(queries, query)
				}
				return queries
			}})
	setup, step := w.setup, w.step
	w.setup = func(ctx context.Context, c *Client) error {
		var docs []Doc
		for n := range int64(padding) {
			docs = append(docs, Doc{ID: -1 - n, Home: 1 + n%1000, Tag: 1, Rank: 1 + n%2*(ranks+1)})
		}
		// The plot has no index, or its writers would search the padding too, and write little.
		_, indexErr := c.coll.Indexes().CreateOne(ctx, mongo.IndexModel{Keys: bson.D{{Key: "tag", Value: 1}, {Key: "rank", Value: 1}}})
		_, insertErr := c.coll.InsertMany(ctx, docs)
		return errors.Join(indexErr, insertErr, setup(ctx, c))
	}
	w.step = func(ctx context.Context, c *Client) {
		c.coll = c.coll.Clone(options.Collection().SetReadPreference(readpref.Secondary()))
		step(ctx, c)
	}
	w.settle = func(ctx context.Context) {
		poll(ctx, r.recoveryLimit, 500*time.Millisecond, func() bool {
			_, err := r.askers[0].driver.Database(database).Collection(w.name).DeleteMany(ctx, bson.M{"_id": bson.M{"$lt": 0}})
			return err == nil
		})
	}
	return w
}
