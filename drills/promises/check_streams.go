package main

// Replaying what each follower of a change stream was sent.

import (
	"cmp"
	"strings"
)

// Event is one change. Doc is the whole of an inserted or replacing document, and otherwise only its key.
type Event struct {
	Token string           `json:"token"`
	Kind  string           `json:"kind"`
	Doc   Doc              `json:"doc"`
	Set   map[string]int64 `json:"set,omitempty"`
	Txn   string           `json:"txn,omitempty"`
	Last  bool             `json:"last,omitempty"`
}

// replay is one follower's copy.
type replay struct {
	docs    map[int64]Doc
	changes map[int64]int64 // each account's last Held, which outlasts the deletion in a change of shard key
	tokens  []string
	openTxn string
}

// apply gives the name of the promise that the event breaks, if any.
func (r *replay) apply(e Event) (broken string) {
	doc, exists := r.docs[e.Doc.ID]
	switch {
	case len(r.tokens) > 0 && e.Token <= r.tokens[len(r.tokens)-1]:
		return "out-of-order"
	case r.openTxn != "" && e.Txn != r.openTxn:
		return "half"
	case exists == (e.Kind == "insert"):
		return "not-once"
	}
	r.tokens, r.openTxn = append(r.tokens, e.Token), e.Txn
	switch e.Kind {
	case "insert", "replace":
		r.docs[e.Doc.ID] = e.Doc
	case "delete":
		delete(r.docs, doc.ID)
	case "update":
		if v, isSet := e.Set["v"]; isSet {
			doc.V = v
		}
		doc.Held, doc.Home = cmp.Or(e.Set["held"], doc.Held), cmp.Or(e.Set["home"], doc.Home)
		r.docs[doc.ID] = doc
	default:
		return "strange-event"
	}
	if doc = r.docs[e.Doc.ID]; doc.Held != 0 {
		if r.changes[doc.ID]++; r.changes[doc.ID] != doc.Held {
			return "not-once"
		}
	}
	if e.Last {
		r.openTxn = ""
	}
	var surplus int64
	for key := range r.changes {
		surplus += r.docs[key].V - openingBalance
	}
	if r.openTxn == "" && surplus != 0 {
		return "half"
	}
	return ""
}

// checkStreams wants every follower to have been sent the same events, and each one's copy to equal every final read.
func checkStreams(ops []*Op, f *Findings) {
	copies, diverged := map[int64]*replay{}, map[int64]bool{}
	for _, op := range ops {
		if strings.Contains(op.Error, "(ChangeStreamHistoryLost)") {
			f.violate("streams/history-lost", "op %d: %s", op.Index, op.Error)
		}
		switch {
		case op.Kind == "open" && op.Outcome == OK && op.Value != op.Key:
			f.violate("streams/wrong-start", "op %d was first shown slip %d, and not %d", op.Index, op.Value, op.Key)
		case op.Kind == "follow":
			if copies[op.Key] == nil {
				copies[op.Key] = &replay{docs: map[int64]Doc{}, changes: map[int64]int64{}}
			}
			for i := 0; i < len(op.Events) && !diverged[op.Key]; i++ { // What follows the first difference says nothing new.
				if broken := copies[op.Key].apply(op.Events[i]); broken != "" {
					f.violate("streams/"+broken, "op %d, event %d: %+v", op.Index, i, op.Events[i])
					diverged[op.Key] = true
				}
			}
		case op.Kind == "final" && op.Outcome == OK:
			for number, r := range copies {
				if !diverged[number] {
					r.compare(op, ops, f)
				}
			}
		}
	}
	if one, other := copies[0], copies[1]; one != nil && other != nil && len(diverged) == 0 {
		for i := range min(len(one.tokens), len(other.tokens)) {
			if one.tokens[i] != other.tokens[i] {
				f.violate("streams/two-orders", "event %d is %s for one follower, and %s for the other", i, one.tokens[i], other.tokens[i])
				break
			}
		}
	}
}

// compare leaves out negative _ids: those are the fences that the followers catch up to, one after the other.
func (r *replay) compare(final *Op, ops []*Op, f *Findings) {
	stored := byID(final.Docs)
	for _, side := range []map[int64]Doc{stored, r.docs} {
		for key := range side {
			if a, b := stored[key], r.docs[key]; key >= 0 && (a.V != b.V || a.Held != b.Held || a.Home != b.Home) {
				f.violate("streams/copy-differs", "final op %d has %+v, and the copy %+v", final.Index, a, b)
			}
		}
	}
	for _, op := range filter(ops, func(op *Op) bool { return op.Kind == "transfer" || op.Kind == "insert" }) {
		if _, isShown := r.docs[op.Key]; isShown && op.Outcome == Failed && op.Key >= firstSlip {
			f.violate("streams/uncommitted", "op %d failed, and a stream showed it", op.Index)
		} else if !isShown && op.Outcome == OK {
			f.violate("streams/lost", "op %d was acknowledged, and no event showed it", op.Index)
		}
	}
}
