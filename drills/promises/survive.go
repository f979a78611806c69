package main

// The workload that goes on while groups are lost for good. Its shard key is a home, each home is a range, and it makes
// every move itself, so the history says which documents a loss may have taken.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	homes      = 18
	fixedHomes = 12 // These never move.
	idsPerStep = 8  // Step n makes a transaction's documents, or one token, with _ids from n*idsPerStep.
)

// survival is what the workload's clients share with each other, and with the fault.
type survival struct {
	run    *Run
	groups []string // the first owner of home h is groups[h%len(groups)]
	steps  atomic.Int64
	tokens [3]atomic.Int64 // the _ids that are being fought over
	coming atomic.Pointer[comingLoss]
	strays sync.WaitGroup // readers that a fault has started

	mu      sync.Mutex
	txns    []*Op
	audited [2]int64 // the steps that the last two audits had reached
}

type comingLoss struct {
	group    string
	repaired chan struct{}
}

func (r *Run) surviveWorkload() workload {
	v := &survival{run: r}
	r.survival = v
	roles := slices.Concat(
		slices.Repeat([]func(context.Context, *Client){v.write}, 12),
		slices.Repeat([]func(context.Context, *Client){v.moveToken}, 4),
		slices.Repeat([]func(context.Context, *Client){v.read}, 6),
		[]func(context.Context, *Client){v.retrier(), v.retrier(), v.retrier(), v.moveRange})
	return workload{name: "survive", optIn: true, shardKey: "home", ownRanges: true, workers: len(roles), pause: 15 * time.Millisecond, pinned: true,
		kinds:  []string{"txn", "ask", "scan", "txn-read", "snapshot", "mint", "carry", "rekey", "inc", "retry"},
		setup:  v.setup,
		step:   func(ctx context.Context, c *Client) { roles[c.number](ctx, c) },
		settle: func(ctx context.Context) { v.settle(ctx, 0, r.history.now()) },
		check: func(ops []*Op, f *Findings) {
			checkSurvival(ops, f)
			checkLossesBit(ops, f)
		},
	}
}

func (v *survival) setup(ctx context.Context, c *Client) error {
	if v.groups = v.run.groups; len(v.groups) > fixedHomes {
		return fmt.Errorf("it wants %d groups at most", fixedHomes)
	}
	namespace := database + ".survive"
	err := errors.Join(c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "balancerStop", Value: 1}),
		c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "shardCollection", Value: namespace}, bson.E{Key: "key", Value: bson.M{"home": 1}}))
	for home := int64(2); err == nil && home <= homes; home++ {
		err = c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "split", Value: namespace}, bson.E{Key: "middle", Value: bson.M{"home": home}})
	}
	for home := int64(1); err == nil && home <= homes; home++ {
		if op := v.move(ctx, c, home, v.firstOwner(home)); op.Outcome != OK {
			err = errors.New(op.Error)
		}
	}
	return err
}

func (v *survival) firstOwner(home int64) string { return v.groups[int(home)%len(v.groups)] }

func (v *survival) fixedHomeIn(group string) int64 {
	return int64(cmp.Or(slices.Index(v.groups, group), len(v.groups)))
}

func (v *survival) move(ctx context.Context, c *Client, home int64, to string) *Op {
	return c.do(ctx, "move", 20*time.Second, func(ctx context.Context, op *Op) error {
		op.Key, op.Groups = home, []string{to}
		return c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "moveChunk", Value: database + ".survive"},
			bson.E{Key: "find", Value: bson.M{"home": home}}, bson.E{Key: "to", Value: to})
	})
}

func (v *survival) moveRange(ctx context.Context, c *Client) {
	v.move(ctx, c, fixedHomes+1+c.rng.Int64N(homes-fixedHomes), pick(c.rng, v.groups))
	sleep(ctx, between(c.rng, 0, 600*time.Millisecond))
}

// write inserts a document in each of a few homes. Some also write one hot document, so that groups refuse them.
func (v *survival) write(ctx context.Context, c *Client) {
	txn := c.transact(ctx, "txn", func(ctx context.Context, op *Op) error {
		op.Key = v.steps.Add(1)
		for i, home := range c.rng.Perm(homes)[:1+c.rng.IntN(4)] {
			op.Docs = append(op.Docs, Doc{ID: op.Key*idsPerStep + int64(i), Home: int64(home) + 1})
		}
		if _, err := c.coll.InsertMany(ctx, op.Docs); err != nil {
			return err
		}
		if home := op.Docs[0].Home; c.rng.IntN(3) == 0 {
			hot := bson.M{"_id": -home, "home": home}
			if _, err := c.coll.UpdateOne(ctx, hot, bson.M{"$set": bson.M{"v": op.Key}}, options.UpdateOne().SetUpsert(true)); err != nil {
				return err
			}
		}
		if c.rng.IntN(20) == 0 {
			return errChangedMind
		}
		return nil
	})
	if txn.Txn == nil {
		return
	}
	v.mu.Lock()
	v.txns = append(v.txns, txn)
	older := pick(c.rng, v.txns)
	v.mu.Unlock()
	// Asking settles a transaction, so most are left for the repair to decide.
	if c.rng.IntN(10) == 0 {
		v.ask(ctx, pick(c.rng, v.run.askers), pick(c.rng, []*Op{txn, older}))
	}
}

// token returns a recent token's _id. A loss takes some away, so they are replaced all the time.
func (v *survival) token(ctx context.Context, c *Client) int64 {
	slot := &v.tokens[c.rng.IntN(len(v.tokens))]
	if slot.Load() == 0 || c.rng.IntN(8) == 0 {
		slot.Store(v.mint(ctx, c, 1+c.rng.Int64N(homes)))
	}
	return slot.Load()
}

func (v *survival) mint(ctx context.Context, c *Client, home int64) int64 {
	return c.do(ctx, "mint", patience, func(ctx context.Context, op *Op) error {
		op.Key, op.Value = v.steps.Add(1)*idsPerStep, home
		_, err := c.coll.InsertOne(ctx, Doc{ID: op.Key, Home: home, Held: 1})
		return err
	}).Key
}

// moveToken takes a token to another home, by a new shard key or by a delete and an insert.
func (v *survival) moveToken(ctx context.Context, c *Client) {
	token, to := v.token(ctx, c), 1+c.rng.Int64N(homes)
	if c.rng.IntN(3) == 0 {
		c.do(ctx, "rekey", patience, func(ctx context.Context, op *Op) error {
			op.Key, op.Value = token, to
			_, err := c.coll.UpdateOne(ctx, id(token), bson.M{"$set": bson.M{"home": to}})
			return err
		})
		return
	}
	v.carry(ctx, c, id(token), to, func() {})
}

func (v *survival) carry(ctx context.Context, c *Client, token bson.M, to int64, beforeCommit func()) *Op {
	return c.transact(ctx, "carry", func(ctx context.Context, op *Op) error {
		op.Key, op.Value = token["_id"].(int64), to
		var doc Doc
		if err := c.coll.FindOneAndDelete(ctx, token).Decode(&doc); err != nil {
			return err
		}
		doc.Home = to
		_, err := c.coll.InsertOne(ctx, doc)
		beforeCommit()
		return err
	})
}

// retrier returns one worker's step. It increments tokens without their shard key, in many sessions by turns, and sends
// each write again just before its session's next. So some retries come after a loss, and their originals before it.
func (v *survival) retrier() func(context.Context, *Client) {
	var slots [24]struct {
		session *mongo.Session
		last    *Op
	}
	return func(ctx context.Context, c *Client) {
		slot := &slots[c.rng.IntN(len(slots))]
		if slot.session == nil {
			var err error
			if slot.session, err = c.driver.StartSession(); err != nil {
				return
			}
		}
		send := func(kind string, token, n int64) *Op {
			return c.do(mongo.NewSessionContext(ctx, slot.session), kind, patience, func(ctx context.Context, op *Op) error {
				op.Key, op.Value = token, n
				var reply struct{ N int64 }
				update := bson.M{"q": id(token), "u": bson.M{"$inc": bson.M{"incs." + incField(n): int64(1)}}}
				// The number is above any that the driver has used in this session.
				err := c.coll.Database().RunCommand(ctx, bson.D{{Key: "update", Value: "survive"},
					{Key: "updates", Value: bson.A{update}}, {Key: "txnNumber", Value: 1<<32 + n}}).Decode(&reply)
				op.Count = reply.N
				return err
			})
		}
		if slot.last != nil {
			send("retry", slot.last.Key, slot.last.Value)
		}
		slot.last = send("inc", v.token(ctx, c), v.run.unique())
	}
}

func since(step int64) bson.M { return bson.M{"$gte": step * idsPerStep} }

func (v *survival) recent() int64 { return max(0, v.steps.Load()-60) }

// read reads all recent documents at one time.
func (v *survival) read(ctx context.Context, c *Client) {
	switch from := v.recent(); c.rng.IntN(3) {
	case 0:
		v.scan(ctx, c, from, patience)
	case 1:
		c.transact(context.WithValue(ctx, patienceKey{}, time.Minute), "txn-read", func(ctx context.Context, op *Op) error {
			return v.readByHomes(ctx, c, op, from, false)
		})
	default:
		v.snapshot(ctx, c, from)
	}
	sleep(ctx, between(c.rng, 0, 100*time.Millisecond))
}

func (v *survival) snapshot(ctx context.Context, c *Client, from int64) {
	session, err := c.driver.StartSession(options.Session().SetSnapshot(true))
	if err != nil {
		return
	}
	defer session.EndSession(ctx)
	c.do(mongo.NewSessionContext(ctx, session), "snapshot", v.run.recoveryLimit, func(ctx context.Context, op *Op) error {
		return v.readByHomes(ctx, c, op, from, true)
	})
}

func (v *survival) scan(ctx context.Context, c *Client, from int64, limit time.Duration) *Op {
	return c.do(ctx, "scan", limit, func(ctx context.Context, op *Op) error {
		op.Key = from
		return c.scan(ctx, op, bson.M{"_id": since(from)}, options.Find())
	})
}

// readByHomes reads one home at a time. If a group is about to be lost it reads some homes, often that group's, waits for
// the repair, and then reads the rest. With fixed, the first answer fixes the time, and one failure does not end the read.
func (v *survival) readByHomes(ctx context.Context, c *Client, op *Op, from int64, fixed bool) (trouble error) {
	op.Key, op.Shown = from, map[int64]time.Duration{}
	var early, late []int64
	coming, byGroup := v.coming.Load(), c.rng.IntN(3) > 0
	for _, i := range c.rng.Perm(homes) {
		if home := int64(i) + 1; coming != nil && (byGroup && home <= fixedHomes && v.firstOwner(home) == coming.group || !byGroup && c.rng.IntN(2) == 0) {
			early = append(early, home)
		} else {
			late = append(late, home)
		}
	}
	var answered time.Duration
	for i, home := range append(early, late...) {
		if coming != nil && i == len(early) {
			select {
			case <-coming.repaired:
			case <-ctx.Done():
			}
		}
		var part Op
		if err := within(ctx, patience, func(ctx context.Context) error {
			return c.scan(ctx, &part, bson.M{"home": home, "_id": since(from)}, options.Find())
		}); err != nil {
			if trouble = err; fixed && answered != 0 && ctx.Err() == nil {
				continue
			}
			break
		}
		if !fixed || answered == 0 {
			answered = v.run.history.now()
		}
		op.Docs, op.Shown[home] = append(op.Docs, part.Docs...), answered
	}
	return trouble
}

// announceLoss has readers stretch their snapshots over the loss, until the function that it returns is called.
func (v *survival) announceLoss(group string) (repaired func()) {
	coming := &comingLoss{group, make(chan struct{})}
	v.coming.Store(coming)
	return sync.OnceFunc(func() {
		v.coming.Store(nil)
		close(coming.repaired)
	})
}

// audit reads what a loss has left, and asks about the transactions around it, before the next loss takes that evidence.
func (v *survival) audit(ctx context.Context, loss *Op) error {
	c, err := v.run.connect("survive", 0, majority)
	if err != nil {
		return err
	}
	defer c.disconnect()
	v.strays.Wait()
	v.settle(ctx, loss.Start-time.Second, loss.End)
	from := v.audited[0]
	v.audited = [2]int64{v.audited[1], v.steps.Load()}
	var last *Op
	if !poll(ctx, v.run.recoveryLimit, 500*time.Millisecond, func() bool {
		last = v.scan(ctx, c, from, 30*time.Second)
		return last.Outcome == OK
	}) {
		return fmt.Errorf("the collection cannot be read after the loss: %s", last.Error)
	}
	return nil
}

// settle asks a healthy cluster about the transactions that ran between two times: every one whose outcome is unknown,
// and an even sample of the rest.
func (v *survival) settle(ctx context.Context, from, to time.Duration) {
	v.mu.Lock()
	txns := filter(v.txns, func(txn *Op) bool { return txn.End >= from && txn.Start <= to })
	v.mu.Unlock()
	stride := 1 + len(txns)/400
	var askers sync.WaitGroup
	for _, asker := range v.run.askers {
		askers.Go(func() {
			for i, txn := range txns {
				if txn.Outcome != Unknown && i%stride != 0 {
					continue
				}
				var last *Op
				if !poll(ctx, 30*time.Second, 100*time.Millisecond, func() bool {
					last = v.ask(ctx, asker, txn)
					return answerOf(last) != ""
				}) {
					v.run.history.add(&Op{Workload: "survive", Kind: "unsettled", Key: txn.Key, Start: last.Start, Status: last.Status, Error: last.Error})
					return // One is a violation already.
				}
			}
		})
	}
	askers.Wait()
}

// ask records a question under this workload, though the askers are the status workload's.
func (v *survival) ask(ctx context.Context, asker *Client, txn *Op) *Op {
	return asker.do(ctx, "ask", patience, func(ctx context.Context, op *Op) error {
		op.Workload = "survive"
		return asker.askStatus(ctx, txn, op)
	})
}
