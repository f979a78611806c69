package main

import "testing"

func counted(kind string, o Outcome, value, count int64) *Op {
	return &Op{Kind: kind, Outcome: o, Value: value, Count: count}
}

func TestBirths(t *testing.T) {
	last := func(docs ...Doc) *Op { return &Op{Kind: "last-read", Outcome: OK, Docs: docs} }
	listed := func(names int64) *Op { return counted("list", OK, 0, names) }
	made := func(o Outcome) *Op { return counted("make", o, 1, 0) }
	one, touched := Doc{ID: 1}, func(times int64) Doc { return Doc{ID: tallyKey, Incs: map[string]int64{"n2": times}} }
	verify(t, checkBirths, []example{
		{"right", "", history(listed(0), counted("touch", OK, 3, 0), counted("post", OK, 4, 0), listed(1), made(OK), listed(2),
			counted("touch", OK, 2, 1), last(one, one, touched(1)))},
		{"of unknown outcome", "", history(made(Unknown), listed(0), listed(2), last(one, one))},
		{"left by an abort", "listing", history(made(Failed), listed(1), last())},
		{"made by a write that matches nothing", "listing", history(counted("touch", OK, 2, 0), listed(1), last())},
		{"not listed", "listing", history(made(OK), listed(1), last(one, one))},
		{"under one name", "half-applied", history(made(Unknown), last(one))},
		{"aborted", "aborted-visible", history(made(Failed), last(one, one))},
		{"lost", "lost", history(made(OK), last())},
		{"a late copy finds the collection", "miscounted", history(counted("touch", OK, 2, 0), last(touched(1)))},
		{"defined", "", history(counted("define", OK, 1, 0), last(one, one), &Op{Kind: "indexes", Outcome: OK, Docs: []Doc{one, one}})},
		{"documents without their index", "indexes", history(counted("define", Unknown, 1, 0), last(one, one), &Op{Kind: "indexes", Outcome: OK, Docs: []Doc{one}})},
		{"an index left by an abort", "indexes", history(counted("define", Failed, 1, 0), last(), &Op{Kind: "indexes", Outcome: OK, Docs: []Doc{one}})},
		{"twice", "miscounted", history(counted("touch", Unknown, 2, 0), last(touched(2)))},
	})
}

func TestTwins(t *testing.T) {
	family := func(times ...int64) *Op {
		op := final()
		for tag, n := range times {
			op.Docs = append(op.Docs, Doc{Tag: int64(tag), Incs: map[string]int64{"n1": n}})
		}
		return op
	}
	verify(t, checkTwins, []example{
		{"right", "", history(counted("many", OK, 1, 6), family(1, 1, 1, 1, 1, 1))},
		{"stopped half way", "", history(counted("many", Unknown, 1, 0), family(1, 1, 1, 0, 0, 0))},
		{"a twin passed over", "missed", history(counted("many", OK, 1, 6), family(1, 0, 1, 1, 1, 1))},
		{"a twin written twice", "repeated", history(counted("many", OK, 1, 6), family(2, 0, 1, 1, 1, 1))},
		{"a retry finds another", "repeated", history(counted("one", OK, 1, 1), family(1, 0, 1, 0, 0, 0))},
		{"half a transaction", "half-applied", history(counted("txn-many", Unknown, 1, 0), family(1, 1, 1, 0, 0, 0))},
		{"a twin lost", "rows", history(counted("one", OK, 1, 1), family(1, 0, 0, 0, 0))},
	})
}
