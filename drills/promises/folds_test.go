package main

import "testing"

func TestFolds(t *testing.T) {
	read := func(step int64, first ...Doc) *Op {
		for key := int64(len(first)); key < foldFamilySize; key++ {
			first = append(first, foldedDoc(key, step))
		}
		return &Op{Kind: "read", Outcome: OK, Docs: first}
	}
	step := func(o Outcome, to int64) *Op { return counted("step", o, to, 0) }
	verify(t, checkFolds, []example{
		{"right", "", history(read(0), step(OK, 1), step(Unknown, 2), read(1), read(2))},
		{"stale", "wrong-step", history(step(OK, 1), read(0))},
		{"aborted", "wrong-step", history(step(Failed, 1), read(1))},
		{"a step twice", "lost", history(step(OK, 1), step(OK, 1))},
		{"part of a delta", "differs", history(step(OK, 1), read(1, Doc{V: 1}))},
		{"one twice", "rows", history(read(0, foldedDoc(1, 0)))},
	})
}
