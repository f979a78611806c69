package main

// Ordered batches in transactions, whose statements keep changing which documents their neighbours would match.

import (
	"context"
	"math/rand/v2"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	batchHomes   = 6
	idsPerRound  = 1000
	crowdPerHome = 1500 // more than a group searches at one go
)

// In each round a worker starts afresh, with a tag and a range of _ids of its own. The round ends if it loses track.
func (r *Run) batchesWorkload() workload {
	return workload{name: "batches", optIn: true, shardKey: "home", workers: 4, pause: 5 * time.Millisecond, kinds: []string{"batch", "audit"},
		setup: func(ctx context.Context, c *Client) error {
			var crowd []Doc
			for i := range int64(2 * crowdPerHome) {
				crowd = append(crowd, Doc{ID: -1 - i, Home: 1 + i%2})
			}
			_, err := c.coll.InsertMany(ctx, crowd)
			return err
		},
		step: func(ctx context.Context, c *Client) {
			tag := r.unique()
			var state []Doc
			for nextID, n := tag*idsPerRound, 0; n < 12; n++ {
				after := state
				txn := c.transact(ctx, "batch", func(ctx context.Context, op *Op) (err error) {
					op.Key = tag
					for range 1 + c.rng.IntN(2) {
						var batch Batch
						batch, after = drawBatch(c.rng, after, &nextID, r.unique)
						if batch.Counts, err = c.sendBatch(ctx, tag, batch.Writes); err != nil {
							return err
						}
						op.Batches = append(op.Batches, batch)
					}
					if c.rng.IntN(3) == 0 {
						return c.scan(ctx, op, ofRound(tag), options.Find())
					}
					return nil
				})
				if txn.Outcome == Unknown {
					return
				}
				if txn.Outcome == OK {
					state = after
				}
				c.do(ctx, "audit", patience, func(ctx context.Context, op *Op) error {
					op.Key = tag
					return c.scan(ctx, op, ofRound(tag), options.Find())
				})
				if txn.Outcome == Failed && txn.End-txn.Start > time.Second { // The load may be waiting to stop.
					return
				}
			}
		},
		check: checkBatches,
	}
}

func ofRound(tag int64) bson.M {
	return bson.M{"_id": bson.M{"$gte": tag * idsPerRound, "$lt": (tag + 1) * idsPerRound}}
}

// drawBatch returns writes that have only one right result, and that result. A driver sends each run of writes of one
// kind as one command, so they come in runs.
func drawBatch(rng *rand.Rand, state []Doc, nextID *int64, unique func() int64) (batch Batch, after []Doc) {
	after = state
	verb := "update"
	for size := 2 + rng.IntN(6); len(batch.Writes) < size; {
		if rng.IntN(4) == 0 {
			verb = pick(rng, []string{"update", "update", "update", "delete", "insert"})
		}
		w := Write{Verb: verb, Mark: unique(), Many: rng.IntN(4) == 0}
		if len(after) < 3 || verb == "insert" && len(after) < 8 {
			*nextID++
			w = Write{Verb: "insert", ID: *nextID, To: 1 + rng.Int64N(batchHomes)}
		} else if verb == "insert" {
			continue
		} else {
			if rng.IntN(3) == 0 {
				w.ID = pick(rng, after).ID
			}
			if w.ID == 0 || rng.IntN(2) == 0 {
				w.Home = pick(rng, []int64{pick(rng, after).Home, 1 + rng.Int64N(2), 1 + rng.Int64N(batchHomes)})
			}
			if w.Many = w.Many || len(filter(after, w.matches)) > 1; verb == "update" && !w.Many && rng.IntN(2) == 0 {
				w.To = pick(rng, []int64{1 + rng.Int64N(2), 1 + rng.Int64N(batchHomes)})
			}
		}
		batch.Writes = append(batch.Writes, w)
		after, _ = applyWrites(after, []Write{w})
	}
	return batch, after
}

// sendBatch uses the collection's bulk write or the client's, which sends all kinds of write in one command.
func (c *Client) sendBatch(ctx context.Context, tag int64, writes []Write) (Counts, error) {
	var models []mongo.WriteModel
	var clientModels []mongo.ClientBulkWrite
	add := func(model mongo.WriteModel, clientModel mongo.ClientWriteModel) {
		models = append(models, model)
		clientModels = append(clientModels, mongo.ClientBulkWrite{Database: database, Collection: c.workload, Model: clientModel})
	}
	for _, w := range writes {
		query, update := bson.M{"tag": tag}, bson.M{"$push": bson.M{"list": w.Mark}}
		if w.ID != 0 {
			query["_id"] = w.ID
		}
		if w.Home != 0 {
			query["home"] = w.Home
		}
		if w.To != 0 {
			update["$set"] = bson.M{"home": w.To}
		}
		switch doc := (Doc{ID: w.ID, Tag: tag, Home: w.To}); {
		case w.Verb == "insert":
			add(&mongo.InsertOneModel{Document: doc}, &mongo.ClientInsertOneModel{Document: doc})
		case w.Verb == "delete" && w.Many:
			add(&mongo.DeleteManyModel{Filter: query}, &mongo.ClientDeleteManyModel{Filter: query})
		case w.Verb == "delete":
			add(&mongo.DeleteOneModel{Filter: query}, &mongo.ClientDeleteOneModel{Filter: query})
		case w.Many:
			add(&mongo.UpdateManyModel{Filter: query, Update: update}, &mongo.ClientUpdateManyModel{Filter: query, Update: update})
		default:
			add(&mongo.UpdateOneModel{Filter: query, Update: update}, &mongo.ClientUpdateOneModel{Filter: query, Update: update})
		}
	}
	if c.rng.IntN(2) == 0 {
		reply, err := c.driver.BulkWrite(ctx, clientModels)
		if err != nil {
			return Counts{}, err
		}
		return Counts{reply.InsertedCount, reply.MatchedCount, reply.DeletedCount}, nil
	}
	reply, err := c.coll.BulkWrite(ctx, models)
	if err != nil {
		return Counts{}, err
	}
	return Counts{reply.InsertedCount, reply.MatchedCount, reply.DeletedCount}, nil
}
