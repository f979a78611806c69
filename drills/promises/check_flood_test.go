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
	check := func(ops []*Op, f *Findings) {
		checkBystanders(ops, filter(ops, func(op *Op) bool { return op.Kind == "kill" }), 3*time.Second, f)
	}
	verify(t, check, []example{
		{"served", "", history(during("wave", 0, 5), during("probe", 0, 2, "g0"), during("probe", 2, 4, "g0"))},
		{"held up", "bystander-stalled", history(during("wave", 0, 5, "g1"), during("kill", 1, 2, "g1"), during("probe", 0, 4, "g0"))},
		{"its own group is full", "", history(during("wave", 0, 5, "g0"), during("probe", 0, 4, "g0"))},
		{"its own group is down", "", history(during("wave", 0, 5), during("kill", 1, 2, "g0"), during("probe", 0, 4, "g0"))},
	})
}

func TestNumbers(t *testing.T) {
	pair := func(kind string, o Outcome, took time.Duration) *Op {
		return &Op{Kind: kind, Outcome: o, Key: 1, End: took}
	}
	fault := func(kind string) *Op { return &Op{Kind: kind, Groups: []string{"g0"}, End: 2} }
	check := func(ops []*Op, f *Findings) {
		checkNumbers(ops, filter(ops, func(op *Op) bool { return op.Groups != nil }), f)
	}
	verify(t, check, []example{
		{"its router was cut off", "", history(fault("cut-router"), pair("write", OK, 1), final(Doc{ID: 2}, Doc{ID: 3}))},
		{"one group was down", "used-twice", history(fault("kill-group"), pair("write", OK, 1), final(Doc{ID: 2}, Doc{ID: 3}))},
		{"the write wins", "", history(pair("write", OK, 1), pair("txn", Unknown, 1), final(Doc{ID: 2}))},
		{"both win", "used-twice", history(pair("write", OK, 1), pair("txn", Unknown, 1), final(Doc{ID: 2}, Doc{ID: 3}))},
		{"the claim replicas were silent", "", history(pair("write", OK, time.Second), pair("txn", OK, 1), final(Doc{ID: 2}, Doc{ID: 3}))},
		{"a commit is acknowledged for the write", "lost", history(pair("write", OK, 1), pair("txn", OK, 1), final(Doc{ID: 2}))},
	})
}
