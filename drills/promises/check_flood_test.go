package main

import (
	"errors"
	"testing"
	"time"
)

func TestFlood(t *testing.T) {
	write := func(kind string, o Outcome, count int64, unmade []int64, steps ...Step) *Op {
		return &Op{Kind: kind, Outcome: o, Count: count, Unmade: unmade, Steps: steps}
	}
	stopped := func(count int64) *Op { return write("batch", OK, count, []int64{2}, put(x, 1), put(y, 2)) }
	verify(t, checkFlood, []example{
		{"right", "", history(stopped(1), write("many", Unknown, 0, nil, put(x, 3), put(y, 3)), final(list(x, 1, 3)))},
		{"labelled as not performed", "refused-but-made", history(write("once", Failed, 0, nil, put(x, 1)), final(list(x, 1)))},
		{"made after its write error", "refused-but-made", history(stopped(1), final(list(x, 1), list(y, 2)))},
		{"counted though it failed", "miscounted", history(stopped(2), final(list(x, 1)))},
		{"acknowledged", "lost", history(stopped(1), final())},
		{"made by two copies", "repeated", history(write("one", Unknown, 0, nil, put(x, 1)), final(list(x, 1, 1)))},
		{"half of a transaction", "half-applied", history(write("txn", Unknown, 0, nil, put(x, 1), put(y, 2)), final(list(x, 1)))},
	})
}

func TestALaterRefusalSaysNothingOfAnEarlierCopy(t *testing.T) {
	op, refusal, err := &Op{Outcome: Failed}, bareReply{ErrorLabels: []string{"NoWritesPerformed"}}, errors.New("failed")
	for i, copy := range []struct {
		reply bareReply
		want  Outcome
	}{{refusal, Failed}, {bareReply{}, Unknown}, {refusal, Unknown}, {bareReply{OK: 1}, OK}} {
		if noteCopy(op, true, copy.reply, err); op.Outcome != copy.want {
			t.Errorf("after copy %d: want %s, got %s", i, copy.want, op.Outcome)
		}
	}
}

func TestBystanders(t *testing.T) {
	during := func(kind string, start, end time.Duration, groups ...string) *Op {
		return &Op{Kind: kind, Outcome: OK, Start: start * time.Second, End: end * time.Second, Groups: groups}
	}
	// One wave fills a group, and the next finds what it left. A probe of g0 is answered at `answered`.
	after := func(filled string, answered time.Duration, left ...*Op) []*Op {
		return history(append(left, during("wave", 0, 5, filled), during("wave", 9, 20), during("probe", 9, answered, "g0"))...)
	}
	check := func(ops []*Op, f *Findings) {
		checkBystanders(ops, filter(ops, func(op *Op) bool { return op.Kind == "kill" }), 3*time.Second, f)
	}
	verify(t, check, []example{
		{"served", "", history(during("wave", 0, 5), during("probe", 0, 2, "g0"), during("probe", 2, 4, "g0"))},
		{"held up", "bystander-stalled", history(during("wave", 0, 5, "g1"), during("kill", 1, 2, "g1"), during("probe", 0, 4, "g0"))},
		{"its own group is full", "", history(during("wave", 0, 5, "g0"), during("probe", 0, 4, "g0"))},
		{"its line is moving", "", after("g0", 14, during("one", 4, 11, "g0"), during("one", 4, 13, "g0"))},
		{"its line stands still", "bystander-stalled", after("g0", 14, during("one", 4, 13, "g0"))},
		{"only another's line is moving", "bystander-stalled", after("g0", 14, during("one", 4, 11, "g1"), during("one", 4, 13, "g1"))},
		{"it has drained", "bystander-stalled", after("g0", 14, during("one", 4, 10, "g0"))},
		{"it drains too slowly", "bystander-stalled", after("g0", 19, during("one", 4, 11, "g0"), during("one", 4, 14, "g0"), during("one", 4, 17, "g0"))},
		{"another was filled", "bystander-stalled", after("g1", 14, during("one", 4, 11, "g0"), during("one", 4, 13, "g0"))},
		{"its own group is down", "", history(during("wave", 0, 5), during("kill", 1, 2, "g0"), during("probe", 0, 4, "g0"))},
	})
}

func TestNumbers(t *testing.T) {
	pair := func(kind string, o Outcome, took time.Duration) *Op {
		return &Op{Kind: kind, Outcome: o, Key: 1, Server: "near", Start: time.Second, End: time.Second + took}
	}
	struck := func(kind, router string, began time.Duration) []*Op {
		fault := &Op{Kind: kind, Server: router, Groups: []string{"g0", "g1"}, Start: began, End: 2 * time.Second}
		return history(fault, pair("write", OK, 1), final(Doc{ID: 2}, Doc{ID: 3}))
	}
	check := func(ops []*Op, f *Findings) {
		checkNumbers(ops, filter(ops, func(op *Op) bool { return op.Groups != nil }), f)
	}
	verify(t, check, []example{
		{"its router was cut off", "", struck("cut-router", "near", 1)},
		{"its router had only just been cut off", "used-twice", struck("cut-router", "near", 700*time.Millisecond)},
		{"another router was cut off", "used-twice", struck("cut-router", "far", 1)},
		{"several groups were down", "", struck("storm", "", 1)},
		{"routers were late", "used-twice", struck("late-router", "", 1)},
		{"one group was down", "used-twice", struck("kill-group", "", 1)},
		{"the write wins", "", history(pair("write", OK, 1), pair("txn", Unknown, 1), final(Doc{ID: 2}))},
		{"both win", "used-twice", history(pair("write", OK, 1), pair("txn", Unknown, 1), final(Doc{ID: 2}, Doc{ID: 3}))},
		{"the write was only slow", "used-twice", history(pair("write", OK, time.Second), pair("txn", OK, 1), final(Doc{ID: 2}, Doc{ID: 3}))},
		{"a commit is acknowledged for the write", "lost", history(pair("write", OK, 1), pair("txn", OK, 1), final(Doc{ID: 2}))},
	})
}
