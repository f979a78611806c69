package main

import (
	"slices"
	"testing"
	"time"
)

func TestSurvival(t *testing.T) {
	// Home 1 is in g1, which the losses take. Homes 2 and 3 are in g2.
	move := func(o Outcome, home int64, to string) *Op {
		return &Op{Kind: "move", Outcome: o, Key: home, Groups: []string{to}}
	}
	// story times its operations one after another, as verify would, so that a loss can be given the time of its kill.
	story := func(ops ...*Op) []*Op {
		ops = slices.Concat(history(move(OK, 1, "g1"), move(OK, 2, "g2"), move(OK, 3, "g2")), ops)
		for i, op := range ops {
			if op.End == 0 {
				op.Start, op.End = time.Duration(10*i+1), time.Duration(10*i+9)
			}
			op.Killed = op.Start + 1
		}
		return ops
	}
	loss := func() *Op { return &Op{Kind: "loss", Outcome: OK, Groups: []string{"g1"}} }
	part := func(home int64) Doc { return Doc{ID: idsPerStep + home, Home: home} }
	wrote := func(o Outcome, homes ...int64) *Op {
		op := &Op{Kind: "txn", Outcome: o, Key: 1}
		for _, home := range homes {
			op.Docs = append(op.Docs, part(home))
		}
		return op
	}
	scan := func(docs ...Doc) *Op { return &Op{Kind: "scan", Outcome: OK, Docs: docs} }
	// snapshot begins with the story, is fixed at the given time, and ends after everything, with an error.
	snapshot := func(fixed time.Duration, homes []int64, docs ...Doc) *Op {
		op := &Op{Kind: "snapshot", Outcome: Unknown, Start: 30, End: 1000, Docs: docs, Shown: map[int64]time.Duration{}}
		for _, home := range homes {
			op.Shown[home] = fixed
		}
		return op
	}
	const unknown = "(OutcomeUnknown) a group was lost"
	said := func(status string) *Op { return &Op{Kind: "ask", Outcome: OK, Key: 1, Status: status} }
	saidUnknown := func() *Op { return &Op{Kind: "ask", Outcome: Unknown, Key: 1, Error: unknown} }

	const tokenID = 2 * idsPerStep
	sent := func(kind string, o Outcome, home int64) *Op {
		return &Op{Kind: kind, Outcome: o, Key: tokenID, Value: home}
	}
	token := func(home, increments int64) Doc {
		doc := Doc{ID: tokenID, Home: home}
		if increments > 0 {
			doc.Incs = map[string]int64{incField(7): increments}
		}
		return doc
	}
	inc := func(kind string, count int64) *Op {
		return &Op{Kind: kind, Outcome: OK, Key: tokenID, Value: 7, Count: count}
	}
	refusedRetry := func() *Op { return &Op{Kind: "retry", Outcome: Unknown, Key: tokenID, Value: 7, Error: unknown} }
	refused := func(op *Op) *Op {
		op.Error = unknown
		return op
	}

	verify(t, checkSurvival, []example{
		{"the lost part is gone", "", story(wrote(OK, 1, 2, 3), loss(), scan(part(2), part(3)), said("committed"))},
		{"an acknowledged one is aborted", "lost", story(wrote(OK, 1, 2), loss(), scan())},
		{"gone before the loss", "lost", story(wrote(OK, 1, 2), scan(part(2)), loss())},
		{"written after the loss", "lost", story(loss(), wrote(OK, 1, 2), final(part(2)))},
		{"seen, and then gone", "lost", story(wrote(Unknown, 1, 2), scan(part(1), part(2)), loss(), scan())},
		{"called committed, and gone", "lost", story(wrote(Unknown, 1, 2), loss(), said("committed"), scan())},
		{"moved to the lost group", "", story(wrote(OK, 2), move(OK, 2, "g1"), loss(), scan())},
		{"perhaps moved there", "", story(wrote(OK, 2), move(Unknown, 2, "g1"), loss(), scan())},
		{"perhaps moved away", "", story(wrote(OK, 1), move(Unknown, 1, "g2"), loss(), scan())},
		{"moved away in time", "lost", story(wrote(OK, 1), move(OK, 1, "g2"), loss(), scan())},
		{"moved there afterwards", "lost", story(wrote(OK, 2), loss(), move(OK, 2, "g1"), scan())},

		{"in doubt, and absent", "", story(wrote(Unknown, 1, 2, 3), loss(), scan(), said("aborted"))},
		{"in doubt, and half there", "half", story(wrote(Unknown, 1, 2, 3), loss(), scan(part(2)))},
		{"refused, and there", "two-fates", story(wrote(Failed, 1, 2), loss(), scan(part(2)))},
		{"a snapshot from before sees a later one", "half", story(loss(), wrote(OK, 1, 2), snapshot(30, []int64{1, 2}, part(2)))},
		{"a snapshot from before is shown the emptied range", "half", story(wrote(OK, 1, 2), loss(), snapshot(40, []int64{1, 2}, part(2)))},
		{"a snapshot from before is refused that range", "", story(wrote(OK, 1, 2), loss(), snapshot(40, []int64{2}, part(2)))},
		{"a snapshot from after", "", story(wrote(OK, 1, 2), loss(), snapshot(60, []int64{1, 2}, part(2)))},

		{"a status flips", "two-fates", story(wrote(Unknown, 1), said("committed"), loss(), said("aborted"))},
		{"a false abort", "two-fates", story(wrote(OK, 1), loss(), said("aborted"))},
		{"the evidence is gone", "", story(wrote(OK, 1), said("committed"), loss(), saidUnknown())},
		{"the evidence was left behind by a move", "", story(wrote(OK, 1), move(OK, 1, "g2"), loss(), saidUnknown())},
		{"the evidence is left", "commit-forgotten", story(wrote(OK, 1, 2), loss(), saidUnknown())},
		{"an abort becomes unknown", "abort-forgotten", story(wrote(Unknown, 1), said("aborted"), loss(), saidUnknown())},
		{"unknown, though it began afterwards", "unknown-without-a-loss", story(loss(), wrote(Unknown, 1), saidUnknown())},
		{"pending for good", "unsettled", story(wrote(Unknown, 1), loss(), &Op{Kind: "unsettled", Key: 1})},

		{"a token goes with its group", "", story(sent("mint", OK, 2), sent("carry", Unknown, 1), loss(), scan())},
		{"a token that was never there", "token-lost", story(sent("mint", OK, 2), sent("carry", Failed, 1), loss(), scan())},
		{"a token twice", "two-copies", story(sent("mint", OK, 1), loss(), scan(token(2, 0), token(3, 0)))},
		{"a retry is refused", "", story(inc("inc", 1), loss(), refusedRetry(), scan(token(2, 1)))},
		{"a new write's retry is refused", "unknown-without-a-loss", story(loss(), inc("inc", 1), refusedRetry())},
		{"a new write is refused", "unknown-without-a-loss", story(loss(), refused(sent("mint", Unknown, 2)))},
		{"no group was lost", "unknown-without-a-loss", story(refused(sent("mint", Unknown, 2)), loss())},
		{"a new transaction is refused", "unknown-without-a-loss", story(loss(), refused(wrote(Unknown, 2)))},
		{"its status", "unknown-without-a-loss", story(loss(), wrote(Unknown, 1), saidUnknown())},
		{"a retry applies again", "repeated", story(inc("inc", 1), loss(), inc("retry", 1), scan(token(2, 2)))},
		{"a retry runs again, and misses", "retry-differs", story(inc("inc", 1), loss(), inc("retry", 0))},
		{"an increment is gone", "increment-lost", story(inc("inc", 1), loss(), scan(token(2, 0)))},
	})
}

func TestALossMustBite(t *testing.T) {
	var f Findings
	if checkLossesBit(history(&Op{Kind: "loss", Groups: []string{"g1"}}), &f); len(f.Untested) != 2 {
		t.Errorf("a loss that met nothing counted: %v", f.Untested)
	}
}

func TestALossIsRefusedBesideOtherChecks(t *testing.T) {
	lose, survive := fault{name: "lose-group"}, workload{name: "survive"}
	if checkLossIsJudged([]fault{lose}, []workload{survive}) != nil ||
		checkLossIsJudged([]fault{lose}, []workload{survive, {name: "bank"}}) == nil ||
		checkLossIsJudged([]fault{lose, {name: "swap-group"}}, []workload{survive}) == nil {
		t.Error("only survive, without swaps, can be judged across a loss")
	}
}
