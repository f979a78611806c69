package main

import (
	"math/rand/v2"
	"testing"
)

func TestBatches(t *testing.T) {
	batch := func(o Outcome, counts Counts, writes ...Write) *Op {
		return &Op{Kind: "batch", Outcome: o, Key: 1, Batches: []Batch{{writes, counts}}}
	}
	fill := func() *Op { return batch(OK, Counts{Inserted: 1}, Write{Verb: "insert", ID: 1, To: 2}) }
	// The delete comes first, so it must miss the document that then arrives.
	clearThenMove := func(o Outcome, deleted int64) *Op {
		return batch(o, Counts{Matched: 1, Deleted: deleted}, Write{Verb: "delete", Home: 1}, Write{Verb: "update", ID: 1, To: 1, Mark: 9})
	}
	reading := func(op *Op, docs ...Doc) *Op { op.Docs = docs; return op }
	before, after := Doc{ID: 1, Tag: 1, Home: 2}, Doc{ID: 1, Tag: 1, Home: 1, List: []int64{9}}
	verify(t, checkBatches, []example{
		{"right", "", history(fill(), reading(clearThenMove(OK, 0), after), audit(after), final(after))},
		{"aborted", "", history(fill(), reading(clearThenMove(Failed, 0), after), audit(before))},
		{"in doubt", "", history(fill(), clearThenMove(Unknown, 0), final(before), final(after))},
		{"in doubt, and neither", "wrong-state", history(fill(), clearThenMove(Unknown, 0), final())},
		{"out of order, and says so", "wrong-reply", history(fill(), clearThenMove(Failed, 1))},
		{"out of order", "wrong-state", history(fill(), clearThenMove(OK, 0), audit())},
		{"misses its own writes", "wrong-read", history(fill(), reading(clearThenMove(OK, 0), before))},
		{"two copies", "wrong-state", history(fill(), clearThenMove(OK, 0), audit(before, after))},
		{"aborted, and applied", "wrong-state", history(fill(), clearThenMove(Failed, 0), final(after))},
	})
}

func TestDrawnBatchesHaveOneResult(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	var state []Doc
	var nextID, mark int64
	for range 1000 {
		batch, after := drawBatch(rng, state, &nextID, func() int64 { mark++; return mark })
		for _, w := range batch.Writes {
			if w.Verb != "insert" && !w.Many && len(filter(state, w.matches)) > 1 {
				t.Fatalf("%+v may choose among %v", w, state)
			}
			state, _ = applyWrites(state, []Write{w})
		}
		if !isState(after, state) {
			t.Fatalf("%v is not %v", after, state)
		}
	}
}
