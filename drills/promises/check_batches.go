package main

// The model of an ordered batch: its writes, one by one.

import (
	"cmp"
	"slices"
)

// Write is one statement. Its filter is ID and Home, where those are set. An update appends Mark to the list, and
// changes the shard key if To is set. An insert makes ID in To.
type Write struct {
	Verb string `json:"verb"`
	Many bool   `json:"many,omitempty"`
	ID   int64  `json:"id,omitempty"`
	Home int64  `json:"home,omitempty"`
	To   int64  `json:"to,omitempty"`
	Mark int64  `json:"mark,omitempty"`
}

type Counts struct{ Inserted, Matched, Deleted int64 }

// Batch is one bulk write that succeeded, and its reply.
type Batch struct {
	Writes []Write `json:"writes"`
	Counts Counts  `json:"counts"`
}

func (w Write) matches(doc Doc) bool {
	return (w.ID == 0 || w.ID == doc.ID) && (w.Home == 0 || w.Home == doc.Home)
}

// applyWrites leaves its arguments unchanged. A write to one document must match no more than one.
func applyWrites(state []Doc, writes []Write) (after []Doc, counts Counts) {
	after = slices.Clone(state)
	for _, w := range writes {
		switch w.Verb {
		case "insert":
			after = append(after, Doc{ID: w.ID, Home: w.To})
			counts.Inserted++
		case "delete":
			counts.Deleted += int64(len(filter(after, w.matches)))
			after = slices.DeleteFunc(after, w.matches)
		default:
			for i, doc := range after {
				if w.matches(doc) {
					after[i].Home, after[i].List = cmp.Or(w.To, doc.Home), append(slices.Clone(doc.List), w.Mark)
					counts.Matched++
				}
			}
		}
	}
	return after, counts
}

// isState compares documents that were read, in any order, with the model's, which are in the order of their _ids.
func isState(docs, state []Doc) bool {
	docs = slices.SortedFunc(slices.Values(docs), func(a, b Doc) int { return cmp.Compare(a.ID, b.ID) })
	return slices.EqualFunc(docs, state, func(a, b Doc) bool { return a.ID == b.ID && a.Home == b.Home && slices.Equal(a.List, b.List) })
}

// checkBatches replays each round. Replies and reads count even in a transaction that then aborts. A round's last
// transaction may have an unknown outcome, and then either state will do.
func checkBatches(ops []*Op, f *Findings) {
	states, alternatives, diverged := map[int64][]Doc{}, map[int64][]Doc{}, map[int64]bool{}
	report := func(name string, op *Op, tag int64, got, want any) {
		if !diverged[tag] { // What follows the first difference says nothing new.
			f.violate(name, "op %d (%s), round %d: %v, where the model has %v", op.Index, op.Kind, tag, got, want)
		}
		diverged[tag] = true
	}
	for _, op := range ops {
		state := states[op.Key]
		switch {
		case op.Kind == "audit" && op.Outcome == OK && !isState(op.Docs, state):
			report("batches/wrong-state", op, op.Key, op.Docs, state)
		case op.Kind == "batch":
			for _, batch := range op.Batches {
				var counts Counts
				if state, counts = applyWrites(state, batch.Writes); counts != batch.Counts {
					report("batches/wrong-reply", op, op.Key, batch.Counts, counts)
				}
			}
			if op.Docs != nil && !isState(op.Docs, state) {
				report("batches/wrong-read", op, op.Key, op.Docs, state)
			}
			if op.Outcome == Unknown {
				alternatives[op.Key] = state
			}
			if op.Outcome != OK {
				state = states[op.Key]
			}
			states[op.Key] = state
		}
	}
	for _, final := range finals(ops) {
		byTag := map[int64][]Doc{}
		for _, doc := range final.Docs {
			byTag[doc.Tag] = append(byTag[doc.Tag], doc)
		}
		for tag, state := range states {
			alternative, inDoubt := alternatives[tag]
			if tag != 0 && !isState(byTag[tag], state) && !(inDoubt && isState(byTag[tag], alternative)) {
				report("batches/wrong-state", final, tag, byTag[tag], state)
			}
		}
	}
}
