package main

// Copies that are kept up from change streams, beside transfers that change shard keys and share increments.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	followers = 2
	firstSlip = 1000 // _ids from here on are slips: each write inserts one, by which it is known in a stream
)

// follower reads one stream. The first leaves resuming to its driver for as long as that can. The second is slow, and keeps
// changing routers, often within a transaction's events.
type follower struct {
	*Client
	stream *mongo.ChangeStream
	token  bson.Raw
	seen   map[int64]bool
}

func (r *Run) streamsWorkload() workload {
	var all [followers]follower
	return workload{name: "streams", optIn: true, shardKey: "home", workers: followers + 5, pause: 10 * time.Millisecond,
		kinds: []string{"transfer", "insert", "follow", "open"},
		setup: func(ctx context.Context, c *Client) (err error) {
			for i := range all {
				if all[i].Client, err = r.connect("streams", i, defaults); err != nil {
					return err
				}
				if err = all[i].open(ctx); err != nil {
					return err
				}
				all[i].seen = map[int64]bool{}
			}
			var docs []Doc
			for key := range int64(accounts) {
				docs = append(docs, Doc{ID: key, Home: 1 + key, V: openingBalance, Held: 1})
			}
			_, err = c.coll.InsertMany(ctx, docs)
			return err
		},
		step: func(ctx context.Context, c *Client) {
			switch {
			case c.number < followers:
				all[c.number].follow(ctx)
			case c.number == followers:
				c.openBetweenWrites(ctx)
			case c.rng.IntN(3) == 0:
				c.insertSlip(ctx, firstSlip+r.unique())
			default:
				c.transact(ctx, "transfer", c.countedTransfer)
			}
		},
		settle: func(ctx context.Context) {
			for i := range all {
				all[i].catchUp(ctx)
			}
		},
		check: checkStreams,
	}
}

// countedTransfer counts each account's changes in Held. Half of the accounts keep their shard keys.
func (c *Client) countedTransfer(ctx context.Context, op *Op) error {
	op.Key = firstSlip + c.run.unique()
	amount := 1 + c.rng.Int64N(9)
	for _, key := range c.rng.Perm(accounts)[:2] {
		query, update := id(int64(key)), bson.M{"$inc": bson.M{"v": amount, "held": int64(1)}}
		if amount = -amount; key%2 == 0 {
			query["home"] = int64(1 + key)
		} else if c.rng.IntN(2) == 0 {
			update["$set"] = bson.M{"home": 1 + c.rng.Int64N(accounts)}
		}
		if _, err := c.coll.UpdateOne(ctx, query, update); err != nil {
			return err
		}
	}
	if _, err := c.coll.InsertOne(ctx, Doc{ID: op.Key, Home: op.Key}); err != nil || c.rng.IntN(20) > 0 {
		return err
	}
	return errChangedMind
}

func (c *Client) insertSlip(ctx context.Context, key int64) *Op {
	return c.do(ctx, "insert", patience, func(ctx context.Context, op *Op) error {
		op.Key = key
		c.breakNext.Store(c.rng.IntN(50) == 0)
		_, err := c.coll.InsertOne(ctx, Doc{ID: key, Home: key})
		return err
	})
}

// openBetweenWrites records which of two slips a stream shows first, if it is opened after the one and before the other.
func (c *Client) openBetweenWrites(ctx context.Context) {
	before, after := firstSlip+c.run.unique(), firstSlip+c.run.unique()
	if c.insertSlip(ctx, before).Outcome != OK {
		return
	}
	c.do(ctx, "open", 3*patience, func(ctx context.Context, op *Op) error {
		// A transaction's snapshot covers the second slip, so a stream that misses that comes to this one.
		fence := firstSlip + c.run.unique()
		match := bson.M{"$match": bson.M{"documentKey._id": bson.M{"$in": bson.A{before, after, fence}}}}
		stream, err := c.throughAnyRouter().Watch(ctx, bson.A{match})
		if err != nil {
			return err
		}
		defer within(context.Background(), time.Second, stream.Close)
		if c.insertSlip(ctx, after).Outcome != OK || c.insertFence(ctx, fence).Outcome != OK {
			return errors.New("a slip may not have been written")
		}
		if !stream.Next(ctx) {
			return errors.Join(errors.New("no event came"), stream.Err())
		}
		op.Key, op.Value = after, stream.Current.Lookup("documentKey", "_id").Int64()
		return nil
	})
}

// insertFence commits a slip later than every write that has been acknowledged.
func (c *Client) insertFence(ctx context.Context, key int64) *Op {
	return c.transact(ctx, "fence", func(ctx context.Context, op *Op) error {
		op.Key = key
		if _, err := c.get(ctx, key); err != nil {
			return err
		}
		_, err := c.coll.InsertOne(ctx, Doc{ID: key, Home: key})
		return err
	})
}

// throughAnyRouter uses another driver, which has not heard this one's cluster time.
func (c *Client) throughAnyRouter() *mongo.Collection {
	return pick(c.rng, c.run.askers).driver.Database(database).Collection(c.workload)
}

func (f *follower) open(ctx context.Context) error {
	coll, o := f.coll, options.ChangeStream().SetMaxAwaitTime(200*time.Millisecond)
	if f.number > 0 {
		coll, o = f.throughAnyRouter(), o.SetBatchSize(1+f.rng.Int32N(200))
	}
	if f.token != nil {
		o.SetResumeAfter(f.token)
	}
	stream, err := coll.Watch(ctx, bson.A{}, o)
	if err == nil {
		f.stream, f.token = stream, stream.ResumeToken()
	}
	return err
}

// follow records some events. They count even if it then fails, since it resumes after them.
func (f *follower) follow(ctx context.Context) {
	op := f.do(ctx, "follow", 3*patience, func(ctx context.Context, op *Op) error {
		if op.Key = int64(f.number); f.stream == nil {
			if err := f.open(ctx); err != nil {
				return err
			}
		}
		defer func() { f.token = append(bson.Raw{}, f.stream.ResumeToken()...) }()
		for limit, began := 1+f.rng.IntN(1000), time.Now(); len(op.Events) < limit && time.Since(began) < time.Second/4 && f.stream.TryNext(ctx); {
			event := eventOf(f.stream.Current)
			op.Events, f.seen[event.Doc.ID] = append(op.Events, event), true
		}
		return f.stream.Err()
	})
	if f.stream != nil && (op.Outcome != OK || f.number > 0 && f.rng.IntN(3) == 0) {
		within(ctx, time.Second, f.stream.Close)
		f.stream = nil
	}
	if f.number > 0 && f.rng.IntN(60) == 0 {
		sleep(ctx, between(f.rng, 0, 12*time.Second))
	}
}

// catchUp leaves it to the check to say whether it got there.
func (f *follower) catchUp(ctx context.Context) {
	var fence *Op
	poll(ctx, f.run.recoveryLimit, time.Millisecond, func() bool {
		if fence == nil || fence.Outcome != OK {
			fence = f.insertFence(ctx, -f.run.unique())
		}
		f.follow(ctx)
		return f.seen[fence.Key]
	})
}

func eventOf(raw bson.Raw) Event {
	var e struct {
		OperationType     string `bson:"operationType"`
		Key               Doc    `bson:"documentKey"`
		Full              *Doc   `bson:"fullDocument"`
		UpdateDescription struct {
			Set map[string]int64 `bson:"updatedFields"`
		} `bson:"updateDescription"`
		Session bson.Raw `bson:"lsid"`
		Number  int64    `bson:"txnNumber"`
		Last    bool     `bson:"lastInTransaction"`
	}
	if err := bson.Unmarshal(raw, &e); err != nil {
		e.OperationType = err.Error()
	}
	event := Event{Token: raw.Lookup("_id", "_data").StringValue(), Kind: e.OperationType, Doc: e.Key, Set: e.UpdateDescription.Set, Last: e.Last}
	if e.Full != nil {
		event.Doc = *e.Full
	}
	if e.Session != nil {
		event.Txn = fmt.Sprintf("%x/%d", e.Session.Lookup("id").Value, e.Number)
	}
	return event
}
