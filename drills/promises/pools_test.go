package main

import "testing"

func TestPools(t *testing.T) {
	plain := func(o Outcome, failure string, steps ...Step) *Op {
		return &Op{Kind: "plain", Outcome: o, Error: failure, Steps: steps}
	}
	verify(t, func(ops []*Op, f *Findings) { checkPools(ops, true, f) }, []example{
		{"right", "", history(plain(OK, "", put(x, 1), saw(x, 1)), txn(OK, saw(x, 1), put(x, 2)), final(list(x, 1, 2)))},
		{"applied twice", "duplicate", history(plain(OK, "", put(x, 1)), final(list(x, 1, 1)))},
		{"written over", "lost", history(plain(OK, "", put(x, 1)), txn(OK, saw(x), put(x, 2)), final(list(x, 2)))},
		{"a conflict", "conflict", history(plain(Unknown, "(WriteConflict) ", put(x, 1)), final())},
	})
}
