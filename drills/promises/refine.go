package main

// With --refine, shard keys gain fields under the load and the faults.

import (
	"context"
	"errors"
	"log"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// addedFields are the fields that a workload's key gains, one at a time. The clients change the first two, or leave them out.
func (r *Run) addedFields(w workload) []string {
	switch {
	case !r.refine || w.shardKey == "" || w.shardKey == "_id" || w.ownRanges:
		return nil
	case w.name == "unique": // Its unique index must go on beginning with the key.
		return []string{"rank"}
	}
	return []string{"rank", "v", "_id"}
}

// refineKey repeats each refinement until it succeeds. In between, it splits and moves ranges by whole keys.
func (c *Client) refineKey(stop context.Context, w workload) {
	namespace, coll := database+"."+w.name, c.coll.Database().Collection(w.name)
	key := bson.D{{Key: w.shardKey, Value: "hashed"}}
	if c.run.ranged {
		key[0].Value = 1
	}
	for _, field := range c.run.addedFields(w) {
		sleep(stop, between(c.rng, time.Second, 20*time.Second))
		key = append(key, bson.E{Key: field, Value: 1})
		poll(stop, reshapeLimit, 500*time.Millisecond, func() bool {
			op := c.do(stop, w.name, time.Minute, func(ctx context.Context, _ *Op) error {
				_, err := coll.Indexes().CreateOne(ctx, mongo.IndexModel{Keys: key, Options: options.Index().SetUnique(w.name == "unique" && c.run.ranged)})
				if err != nil {
					return err
				}
				return c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "refineCollectionShardKey", Value: namespace}, bson.E{Key: "key", Value: key})
			})
			log.Printf("%6.1fs   %s gains %s: %v %s", op.End.Seconds(), w.name, field, op.Outcome, op.Error)
			return op.Outcome == OK
		})
		for range 3 {
			c.do(stop, "divide", 20*time.Second, func(ctx context.Context, _ *Op) error { return c.divide(ctx, coll, key) })
		}
	}
}

// divide splits a range at some document's whole key, and moves that document's part.
func (c *Client) divide(ctx context.Context, coll *mongo.Collection, key bson.D) error {
	var docs []bson.M
	cursor, err := coll.Aggregate(ctx, bson.A{bson.M{"$sample": bson.M{"size": 1}}})
	if err == nil {
		err = cursor.All(ctx, &docs)
	}
	if err != nil || len(docs) == 0 {
		return errors.Join(errors.New("no document to split at"), err)
	}
	at := bson.D{}
	for _, field := range key {
		at = append(at, bson.E{Key: field.Key, Value: docs[0][field.Key]})
	}
	namespace, way := database+"."+coll.Name(), "find"
	if c.run.ranged {
		way = "middle"
	}
	return errors.Join(
		c.admin(ctx, patience, &bson.M{}, bson.E{Key: "split", Value: namespace}, bson.E{Key: way, Value: at}),
		c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "moveChunk", Value: namespace}, bson.E{Key: "find", Value: at},
			bson.E{Key: "to", Value: pick(c.rng, *c.run.targets.Load()).group}))
}

// judgeRefinements refuses a pass to a run in which some key was never refined.
func (r *Run) judgeRefinements(workloads []workload) {
	for _, w := range workloads {
		done := filter(r.history.of("refine"), func(op *Op) bool { return op.Kind == w.name && op.Outcome == OK })
		if r.addedFields(w) != nil && len(done) == 0 {
			r.report.untested("the key of %s was never refined", w.name)
		}
	}
}
