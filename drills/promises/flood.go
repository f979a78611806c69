package main

// An opt-in workload for overload. Thousands of clients come in waves, each of which tries to fill something else. They set
// time limits, hang up and resend. They use no driver, so that the labels of every copy of a command are seen.

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
)

const (
	waveLength    = 18 * time.Second // longer than a router lets a command wait
	floodPatience = 50 * time.Second // longer than a router waits for a primary
	bystanders    = 24
	spareKeys     = 400 // Only bystanders write these.
	primaryCost   = 4000
	routerCost    = 10_000
)

// What the crowd does in each kind of wave:
//
//	group    costly writes, all to one group
//	routers  cheap writes, and pipelines that are costly for routers, which therefore start more threads
//	rush     cheap writes to all groups, flat out
//	busy     writes to one document, which a transaction keeps holding
//	idle     transactions that stay open for seconds
//	steady   an easy load on all groups, so that the whole crowd comes to wait for one that is down
var waveKinds = []string{"group", "busy", "routers", "idle", "group", "steady", "rush"}

type wave struct {
	kind   string
	group  string             // the one that it fills, if any
	keys   []int64            // those that the crowd writes
	spare  map[string][]int64 // by group
	groups []string
	owners []string // by key
}

// flooder is one client.
type flooder struct {
	*Client
	links  []*bare
	lsid   bson.M
	number int64
}

func (r *Run) floodWorkload() workload {
	var present atomic.Pointer[wave]
	var waves int
	flooders := make([]*flooder, 1+bystanders+r.crowd)
	keys := len(flooders) + spareKeys
	return workload{name: "flood", optIn: true, workers: len(flooders), pools: []uint64{4}, pause: 50 * time.Millisecond, counter: "gate_held",
		kinds: []string{"one", "once", "many", "batch", "modify", "txn", "probe"},
		setup: func(ctx context.Context, c *Client) error {
			docs := make([]Doc, keys)
			for key := range docs {
				docs[key].ID = int64(key)
			}
			_, err := c.coll.InsertMany(ctx, docs)
			return err
		},
		step: func(ctx context.Context, c *Client) {
			if flooders[c.number] == nil {
				flooders[c.number] = &flooder{Client: c, links: r.bareLinks(), lsid: newLsid()}
			}
			switch f, w := flooders[c.number], present.Load(); {
			case c.number == 0:
				f.conduct(ctx, waveKinds[(int(r.seed)+waves)%len(waveKinds)], keys, &present)
				waves++
			case w == nil:
				sleep(ctx, 200*time.Millisecond)
			case c.number <= bystanders:
				f.standBy(ctx, w)
			default:
				f.join(ctx, w)
			}
		},
		check: func(ops []*Op, f *Findings) {
			checkFlood(ops, f)
			checkBystanders(ops, r.history.of("fault"), r.untouchedLimit, f)
			if f.Observed["flood/said-not-made"] == 0 {
				f.untested("flood: no reply said that a write had not been made")
			}
		},
	}
}

// conduct runs one wave, and the calm after it.
func (f *flooder) conduct(ctx context.Context, kind string, keys int, present *atomic.Pointer[wave]) {
	var placement []string
	if within(ctx, patience, func(ctx context.Context) (err error) {
		placement, err = f.locate(ctx, workload{name: "flood"}, keys)
		return err
	}) != nil {
		return
	}
	w := &wave{kind: kind, owners: placement, spare: map[string][]int64{}, groups: slices.Compact(slices.Sorted(slices.Values(placement[keys-spareKeys:])))}
	if kind == "group" {
		w.group = pick(f.rng, placement[:keys-spareKeys])
	}
	for key, group := range placement {
		if key >= keys-spareKeys {
			w.spare[group] = append(w.spare[group], int64(key))
		} else if w.group == "" || group == w.group {
			w.keys = append(w.keys, int64(key))
		}
	}
	_, op := f.begin(ctx, "wave")
	op.Outcome, op.Status = OK, kind
	switch kind {
	case "group":
		op.Groups = []string{w.group}
	case "routers", "rush":
		op.Groups = w.groups
	case "busy":
		w.keys = []int64{pick(f.rng, w.keys)}
	}
	log.Printf("%6.1fs a wave: %s %s", op.Start.Seconds(), kind, w.group)
	present.Store(w)
	for end := time.Now().Add(waveLength); time.Now().Before(end) && sleep(ctx, 10*time.Millisecond); {
		if kind == "busy" {
			f.transaction(ctx, w.keys, 0, between(f.rng, time.Second, 5*time.Second))
		}
	}
	present.Store(nil)
	f.run.history.add(op)
	sleep(ctx, 4*time.Second)
}

// standBy sends the crowd's own kind of command, from the crowd's address, for a document that nobody else wants.
func (f *flooder) standBy(ctx context.Context, w *wave) {
	group := w.groups[f.Client.number%len(w.groups)]
	op := f.write(ctx, "probe", []int64{pick(f.rng, w.spare[group])}, 0, patience, 0)
	op.Groups = []string{group}
	f.run.history.add(op)
	sleep(ctx, 200*time.Millisecond)
}

func (f *flooder) join(ctx context.Context, w *wave) {
	cost := 0
	switch w.kind {
	case "group":
		cost = primaryCost
	case "idle":
		f.transaction(ctx, []int64{int64(f.Client.number)}, 0, between(f.rng, 2*time.Second, 8*time.Second))
		return
	case "steady":
		sleep(ctx, between(f.rng, 0, 8*time.Second))
	case "routers":
		if f.rng.IntN(2) == 0 {
			f.report(ctx, pick(f.rng, w.keys))
			return
		}
	}
	kind, count := pick(f.rng, []string{"one", "one", "once", "many", "batch", "batch", "modify", "txn"}), 1
	if kind == "many" || kind == "batch" || kind == "txn" {
		count = 2 + f.rng.IntN(4)
	}
	var keys []int64
	for range count {
		if key := pick(f.rng, w.keys); kind == "batch" || !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	if kind == "txn" {
		f.transaction(ctx, keys, cost, 0)
		return
	}
	// A limit may end anywhere from the router's door to the primary's log.
	short := between(f.rng, time.Millisecond, time.Millisecond+12*time.Second>>f.rng.IntN(12))
	hangUpAfter, maxTime := floodPatience, time.Duration(0)
	switch f.rng.IntN(6) {
	case 0:
		hangUpAfter = short
	case 1, 2:
		maxTime = short
	}
	op := f.write(ctx, kind, keys, cost, hangUpAfter, maxTime)
	for _, key := range keys {
		op.Groups = append(op.Groups, w.owners[key])
	}
	f.run.history.add(op)
}

// busywork is an expression that takes this many steps.
func busywork(steps int) bson.M {
	return bson.M{"$reduce": bson.M{"input": bson.M{"$range": bson.A{0, steps}}, "initialValue": "$_id", "in": bson.M{"$max": bson.A{"$$value", "$$this"}}}}
}

func appending(value int64, cost int) any {
	if cost == 0 {
		return bson.M{"$push": bson.M{"list": value}}
	}
	longer := bson.M{"$concatArrays": bson.A{bson.M{"$ifNull": bson.A{"$list", bson.A{}}}, bson.A{value}}}
	return bson.A{bson.M{"$set": bson.M{"list": longer, "rank": busywork(cost)}}}
}

func (f *flooder) link(limit time.Duration) *bare {
	via := pick(f.rng, f.links)
	via.limit = limit
	return via
}

func (f *flooder) report(ctx context.Context, key int64) {
	f.do(ctx, "report", floodPatience, func(context.Context, *Op) error {
		_, err := f.link(floodPatience).call(database, bson.D{{Key: "aggregate", Value: "flood"}, {Key: "cursor", Value: bson.M{}},
			{Key: "pipeline", Value: bson.A{bson.M{"$match": id(key)}, bson.M{"$group": bson.M{"_id": "$_id"}}, bson.M{"$set": bson.M{"rank": busywork(routerCost)}}}}})
		return err
	})
}

// write appends to each key outside a transaction, and returns the record, which the caller adds to the history.
func (f *flooder) write(ctx context.Context, kind string, keys []int64, cost int, hangUpAfter, maxTime time.Duration) *Op {
	_, op := f.begin(ctx, kind)
	ordered, updates, shared := f.rng.IntN(2) == 0, bson.A{}, f.run.unique()
	for _, key := range keys {
		step := Step{Key: key, Append: shared}
		if kind == "batch" {
			step.Append = f.run.unique()
		}
		op.Steps, updates = append(op.Steps, step), append(updates, bson.M{"q": id(key), "u": appending(step.Append, cost)})
	}
	if kind == "many" {
		updates = bson.A{bson.M{"q": bson.M{"_id": bson.M{"$in": keys}}, "u": appending(shared, cost), "multi": true}}
	}
	command := bson.D{{Key: "update", Value: "flood"}, {Key: "updates", Value: updates}, {Key: "ordered", Value: ordered}}
	if kind == "modify" {
		command = bson.D{{Key: "findAndModify", Value: "flood"}, {Key: "query", Value: id(keys[0])}, {Key: "update", Value: appending(shared, cost)},
			{Key: "fields", Value: bson.M{"_id": 1}}}
	}
	isRetryable := kind != "once" && kind != "many" && (kind != "batch" || f.rng.IntN(2) == 0)
	if isRetryable {
		f.number++
		command = append(command, bson.E{Key: "lsid", Value: f.lsid}, bson.E{Key: "txnNumber", Value: f.number})
	}
	limited := command
	if op.Value = maxTime.Milliseconds(); maxTime != 0 {
		limited = append(slices.Clone(command), bson.E{Key: "maxTimeMS", Value: op.Value})
	}
	op.Outcome = Failed
	reply, err := f.link(hangUpAfter).call(database, limited)
	noteCopy(op, ordered, reply, err)
	if op.Resent = isRetryable && err != nil && kind != "probe" && f.rng.IntN(3) == 0; op.Resent {
		reply, err = f.link(floodPatience).call(database, command)
		noteCopy(op, ordered, reply, err)
	}
	return op
}

// noteCopy adds what one copy of a write was told. The write has failed only while every copy is labelled as not performed.
func noteCopy(op *Op, ordered bool, reply bareReply, err error) {
	if err != nil {
		op.Error += fmt.Sprintf("%.200v %v; ", err, reply.ErrorLabels)
	}
	has := func(label string) bool { return slices.Contains(reply.ErrorLabels, label) }
	switch {
	case reply.OK == 1 && (op.Kind != "many" || reply.WriteErrors == nil):
		op.Outcome, op.Count = OK, reply.N
		for _, failure := range reply.WriteErrors {
			for i, first := 0, int(failure.Lookup("index").AsInt64()); i < len(op.Steps); i++ {
				if value := op.Steps[i].Append; (i == first || i > first && ordered) && !slices.Contains(op.Unmade, value) {
					op.Unmade = append(op.Unmade, value)
				}
			}
		}
	// A driver resends even a write that has no number when it sees the last two.
	case has("NoWritesPerformed") || has("SystemOverloadedError") && has("RetryableError") && !has("RetryableWriteError"):
	case op.Outcome == Failed:
		op.Outcome = Unknown
	}
}

// transaction appends to each key, idles, and commits.
func (f *flooder) transaction(ctx context.Context, keys []int64, cost int, idle time.Duration) {
	_, op := f.begin(ctx, "txn")
	defer f.run.history.add(op)
	f.number++
	via, name := f.link(floodPatience), bson.D{{Key: "lsid", Value: f.lsid}, {Key: "txnNumber", Value: f.number}, {Key: "autocommit", Value: false}}
	op.Outcome = Failed
	for i, key := range keys {
		op.Steps = append(op.Steps, Step{Key: key, Append: f.run.unique()})
		update := bson.M{"q": id(key), "u": appending(op.Steps[i].Append, cost)}
		command := slices.Concat(bson.D{{Key: "update", Value: "flood"}, {Key: "updates", Value: bson.A{update}}}, name)
		if i == 0 {
			command = append(command, bson.E{Key: "startTransaction", Value: true})
		}
		if reply, err := via.call(database, command); err != nil {
			op.Error = fmt.Sprintf("%.200v %v", err, reply.ErrorLabels)
			via.limit = patience
			via.call("admin", slices.Concat(bson.D{{Key: "abortTransaction", Value: 1}}, name))
			return
		}
	}
	sleep(ctx, idle)
	if f.rng.IntN(10) == 0 {
		via.limit = between(f.rng, time.Millisecond/2, 20*time.Millisecond)
	}
	reply, err := via.call("admin", slices.Concat(bson.D{{Key: "commitTransaction", Value: 1}}, name))
	if op.Outcome = OK; err != nil {
		op.Outcome, op.Error = Unknown, fmt.Sprintf("%.200v %v", err, reply.ErrorLabels)
		if op.Transient = slices.Contains(reply.ErrorLabels, "TransientTransactionError"); op.Transient {
			op.Outcome = Failed
		} else { // As a driver would. If no commit arrived, the locks would stay for a minute.
			via.limit = patience
			via.call("admin", slices.Concat(bson.D{{Key: "commitTransaction", Value: 1}}, name))
		}
	}
}
