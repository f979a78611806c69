package main

// An opt-in workload whose transactions write between the batches of a cursor that has a limit, and then overwrite the
// last document that it gave them. Every write gives its document a new V, and records the document that it replaced.

import (
	"context"
	"errors"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func (r *Run) cursorsWorkload() workload {
	const tags, docsPerTag, shortest, spread = 4, 160, 130, 4 // a limit is longer than a group's first page
	return workload{name: "cursors", optIn: true, shardKey: "tag", workers: 5, pause: 10 * time.Millisecond, kinds: []string{"txn", "swap"},
		setup: func(ctx context.Context, c *Client) error {
			var docs []Doc
			for key := range int64(tags * docsPerTag) {
				docs = append(docs, Doc{ID: key, V: r.unique(), Tag: 1 + key/docsPerTag, Held: 1})
			}
			_, err := c.coll.InsertMany(ctx, docs)
			return err
		},
		step: func(ctx context.Context, c *Client) {
			tag, limit, value := 1+c.rng.Int64N(tags), shortest+c.rng.Int64N(spread), r.unique()
			nth := func(n int64) bson.M { return bson.M{"tag": tag, "_id": (tag-1)*docsPerTag + n} }
			set := func(ctx context.Context, n int64, field string, value int64) error {
				_, err := c.coll.UpdateOne(ctx, nth(n), bson.M{"$set": bson.M{field: value}})
				return err
			}
			if c.number < 2 {
				c.do(ctx, "swap", patience, func(ctx context.Context, op *Op) error {
					var old Doc
					err := c.coll.FindOneAndUpdate(ctx, nth(limit), bson.M{"$set": bson.M{"v": value}}).Decode(&old)
					if op.Value = value; err == nil {
						op.Docs = []Doc{old}
					}
					return err
				})
				return
			}
			c.transact(ctx, "txn", func(ctx context.Context, op *Op) error {
				o := options.Find().SetSort(bson.M{"_id": 1}).SetLimit(limit)
				if c.rng.IntN(2) == 0 {
					o.SetBatchSize(20 + c.rng.Int32N(80))
				}
				cursor, err := c.coll.Find(ctx, bson.M{"tag": tag, "held": 1}, o)
				if err != nil {
					return err
				}
				var docs []Doc
				ahead := shortest - 1 - c.rng.Int64N(20)
				if err = errors.Join(set(ctx, ahead, "held", 0), cursor.All(ctx, &docs)); err != nil {
					return err
				}
				if op.Value, op.Count = value, limit-int64(len(docs)); len(docs) == 0 {
					return errChangedMind
				}
				op.Docs = docs[len(docs)-1:]
				sleep(ctx, between(c.rng, 0, 10*time.Millisecond))
				if err = set(ctx, op.Docs[0].ID%docsPerTag, "v", value); err != nil {
					return err
				}
				return set(ctx, ahead, "held", 1)
			})
		},
		check: checkCursors,
	}
}

// checkCursors wants no version replaced twice, and none that was replaced to be there at the end.
// A transaction's Count is how far its cursor fell short of its limit.
func checkCursors(ops []*Op, f *Findings) {
	seen := map[int64]bool{}
	for _, op := range ops {
		for _, doc := range op.Docs {
			seen[doc.V] = true
		}
	}
	replacedBy := map[int64]*Op{}
	for _, op := range filter(ops, func(op *Op) bool { return op.Kind != "final" }) {
		switch {
		case op.Count != 0:
			f.violate("cursors/rows", "op %d was given %d documents too few", op.Index, op.Count)
		case op.Docs == nil || op.Outcome != OK && !seen[op.Value]:
		case op.Outcome == Failed:
			f.violate("cursors/aborted-visible", "op %d failed, and its %d was read", op.Index, op.Value)
		case replacedBy[op.Docs[0].V] != nil:
			f.violate("cursors/lost-update", "ops %d and %d both replaced %+v", replacedBy[op.Docs[0].V].Index, op.Index, op.Docs[0])
		default:
			replacedBy[op.Docs[0].V] = op
		}
	}
	for _, final := range finals(ops) {
		for _, doc := range filter(final.Docs, func(doc Doc) bool { return replacedBy[doc.V] != nil }) {
			f.violate("cursors/lost", "op %d replaced %+v; final op %d has it", replacedBy[doc.V].Index, doc, final.Index)
		}
	}
}
