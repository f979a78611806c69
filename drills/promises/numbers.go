package main

// An opt-in workload that uses one number of a session for both a retryable write and a transaction, as Java's driver can.
// Only the claim replicas can refuse that, if the two go through different routers to different groups.

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// After this long, a write may have gone ahead without its claim replicas.
const claimPatience = 500 * time.Millisecond

// Pair n inserts the document 2n by a write, and 2n+1 in a transaction. Sessions live long, so that their claims move when groups come and go.
func (r *Run) numbersWorkload() workload {
	const workers = 6
	type state struct {
		forWrites, forTxns []*bare
		sessions           [20]bson.M
		numbers            [20]int64
	}
	var states [workers]*state
	return workload{name: "numbers", optIn: true, workers: workers, pause: 10 * time.Millisecond, kinds: []string{"write", "txn"},
		step: func(ctx context.Context, c *Client) {
			if states[c.number] == nil {
				states[c.number] = &state{forWrites: r.bareLinks(), forTxns: r.bareLinks()}
			}
			s := states[c.number]
			slot, pair := c.rng.IntN(len(s.sessions)), r.unique()
			if s.sessions[slot] == nil || c.rng.IntN(100) == 0 {
				s.sessions[slot] = newLsid()
			}
			s.numbers[slot] += 2
			session, number, writeVia, txnVia := s.sessions[slot], s.numbers[slot], pick(c.rng, s.forWrites), pick(c.rng, s.forTxns)
			insert := func(key int64) bson.D {
				return bson.D{{Key: "insert", Value: "numbers"}, {Key: "documents", Value: bson.A{Doc{ID: key}}}}
			}
			send := func(kind string, via *bare, action func() error) {
				c.do(ctx, kind, patience, func(_ context.Context, op *Op) error {
					op.Key, op.Server = pair, via.host
					return action()
				})
			}
			write := func() {
				send("write", writeVia, func() error {
					_, err := writeVia.call(database, append(insert(2*pair), bson.D{{Key: "lsid", Value: session}, {Key: "txnNumber", Value: number}}...))
					return err
				})
			}
			txn := func(number int64) {
				send("txn", txnVia, func() error {
					name := bson.D{{Key: "lsid", Value: session}, {Key: "txnNumber", Value: number}, {Key: "autocommit", Value: false}}
					_, err := txnVia.call(database, slices.Concat(insert(2*pair+1), name, bson.D{{Key: "startTransaction", Value: true}}))
					if err == nil {
						_, err = txnVia.call("admin", slices.Concat(bson.D{{Key: "commitTransaction", Value: 1}}, name))
					}
					return err
				})
			}
			switch delay := between(c.rng, 0, 2*time.Millisecond); c.rng.IntN(5) {
			case 0:
				write()
				txn(number)
			case 1: // A lower number is refused too.
				write()
				txn(number - 1)
			case 2:
				txn(number)
				write()
			default:
				var both sync.WaitGroup
				both.Go(func() { sleep(ctx, delay); write() })
				txn(number)
				both.Wait()
			}
		},
		check: func(ops []*Op, f *Findings) { checkNumbers(ops, r.history.of("fault"), f) },
	}
}

// Each of these faults can take three of a session's claim replicas from every router.
var wideFaults = []string{"kill-all", "reboot-all", "storm", "storm-cuts", "swap-group-kills"}

// excuse says why the write may have gone ahead without its claim replicas, and is empty if it may not.
// Being slow is no excuse by itself. A router does not wait for groups that it has already missed for half a second.
func excuse(write *Op, faults []*Op) string {
	for _, fault := range faults {
		hidesGroups := slices.Contains(wideFaults, fault.Kind) || fault.Kind == "cut-router" && fault.Server == write.Server
		if hidesGroups && fault.Start+claimPatience <= write.End && fault.End > write.Start {
			return fault.Kind
		}
	}
	return ""
}

// checkNumbers wants no transaction to take effect beside an acknowledged write that has no excuse, and nothing acknowledged to be missing.
func checkNumbers(ops, faults []*Op, f *Findings) {
	for _, final := range finals(ops) {
		docs := byID(final.Docs)
		for _, op := range filter(ops, func(op *Op) bool { return op.Kind != "final" && op.Outcome == OK }) {
			_, hasWrite := docs[2*op.Key]
			_, hasTxn := docs[2*op.Key+1]
			switch {
			case op.Kind == "write" && !hasWrite || op.Kind == "txn" && !hasTxn:
				f.violate("numbers/lost", "op %d, a %s, was acknowledged; final op %d lacks it", op.Index, op.Kind, final.Index)
			case op.Kind == "write" && hasTxn && excuse(op, faults) == "":
				f.violate("numbers/used-twice", "op %d took %v, and the transaction of pair %d took effect too", op.Index, op.End-op.Start, op.Key)
			case op.Kind == "write" && hasTxn:
				f.observe("numbers/used-twice-excused-as-" + excuse(op, faults))
			}
		}
	}
}
