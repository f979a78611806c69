package main

// An opt-in workload for crowds: far more workers than their drivers have connections, nearly all on one document.
// It is judged as append is, with each write outside a transaction taken for a transaction of its own.

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	crowdPatience   = 20 * time.Second
	appendsPerCrowd = 150 // after which the crowd goes on to the next document
)

func (r *Run) poolsWorkload() workload {
	var appended atomic.Int64
	return workload{name: "pools", optIn: true, workers: 180, pools: []uint64{3, 8, 20}, pause: 20 * time.Millisecond,
		kinds: []string{"push", "read-set", "read-only", "plain", "plain-many"},
		step: func(ctx context.Context, c *Client) {
			ctx = context.WithValue(ctx, patienceKey{}, crowdPatience)
			busy := 2 * (appended.Load() / appendsPerCrowd)
			var op *Op
			switch dice := c.rng.IntN(100); {
			case dice < 30:
				op = c.transact(ctx, "push", c.appendInCrowd(busy, c.pushAndRead))
			case dice < 60:
				op = c.transact(ctx, "read-set", c.appendInCrowd(busy, c.readAndSet))
			case dice < 80:
				c.transact(ctx, "read-only", c.linger(busy))
				return
			case dice < 96:
				op = c.do(ctx, "plain", crowdPatience, func(ctx context.Context, op *Op) error { return c.pushAndRead(ctx, op, busy) })
			default: // A driver does not retry this one.
				op = c.do(ctx, "plain-many", crowdPatience, func(ctx context.Context, op *Op) error {
					_, err := c.coll.UpdateMany(ctx, id(busy), bson.M{"$push": bson.M{"list": c.noteAppend(op, busy)}}, options.UpdateMany().SetUpsert(true))
					return err
				})
			}
			if op.Outcome == OK {
				appended.Add(1)
			}
		},
		check: func(ops []*Op, f *Findings) { checkPools(ops, r.mongos, f) },
	}
}

func (c *Client) noteAppend(op *Op, key int64) int64 {
	value := c.run.unique()
	op.Steps = append(op.Steps, Step{Key: key, Append: value})
	return value
}

// appendInCrowd appends to the busy document, and sometimes to its neighbour, before or after.
func (c *Client) appendInCrowd(busy int64, add func(context.Context, *Op, int64) error) func(context.Context, *Op) error {
	return func(ctx context.Context, op *Op) error {
		for _, key := range pick(c.rng, [][]int64{{busy}, {busy}, {busy}, {busy, busy + 1}, {busy + 1, busy}}) {
			if err := add(ctx, op, key); err != nil {
				return err
			}
		}
		sleep(ctx, between(c.rng, 0, 4*time.Millisecond))
		return nil
	}
}

func (c *Client) pushAndRead(ctx context.Context, op *Op, key int64) error {
	var doc Doc
	err := c.coll.FindOneAndUpdate(ctx, id(key), bson.M{"$push": bson.M{"list": c.noteAppend(op, key)}},
		options.FindOneAndUpdate().SetUpsert(true).SetReturnDocument(options.After)).Decode(&doc)
	if err == nil {
		op.Steps = append(op.Steps, Step{Key: key, List: doc.List})
	}
	return err
}

func (c *Client) readList(ctx context.Context, op *Op, key int64) ([]int64, error) {
	doc, err := c.get(ctx, key)
	if err == nil {
		op.Steps = append(op.Steps, Step{Key: key, List: doc.List})
	}
	return doc.List, err
}

// readAndSet writes the whole list back, so only isolation keeps it from erasing another's append.
func (c *Client) readAndSet(ctx context.Context, op *Op, key int64) error {
	list, err := c.readList(ctx, op, key)
	if err != nil {
		return err
	}
	longer := append(list[:len(list):len(list)], c.noteAppend(op, key))
	_, err = c.coll.UpdateOne(ctx, id(key), bson.M{"$set": bson.M{"list": longer}}, options.UpdateOne().SetUpsert(true))
	return err
}

// linger only reads, with the writers' filter and sessions, and stays open long enough for the lists to change.
func (c *Client) linger(busy int64) func(context.Context, *Op) error {
	return func(ctx context.Context, op *Op) error {
		for _, key := range []int64{busy, busy + 1, busy} {
			if _, err := c.readList(ctx, op, key); err != nil {
				return err
			}
			sleep(ctx, between(c.rng, 0, 60*time.Millisecond))
		}
		return nil
	}
}

// checkPools adds to checkAppend that a write outside a transaction gets no write conflict.
func checkPools(ops []*Op, strict bool, f *Findings) {
	checkAppend(ops, strict, f)
	for _, op := range ops {
		if strings.HasPrefix(op.Kind, "plain") && strings.Contains(op.Error, "(WriteConflict)") {
			f.violate("pools/conflict", "op %d: %s", op.Index, op.Error)
		}
	}
}
