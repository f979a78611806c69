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
	padded := func(padding string) []Doc {
		doc := foldedDoc(0, 0)
		doc.Padding = padding
		return keepWrongPadding([]Doc{doc})
	}
	verify(t, checkFolds, []example{
		{"its padding", "", history(read(0, padded(foldedPadding(0))...))},
		{"another's padding", "differs", history(read(0, padded(foldedPadding(1))...))},
		{"no padding", "differs", history(read(0, padded("")...))},
		{"right", "", history(read(0), step(OK, 1), step(Unknown, 2), read(1), read(2))},
		{"stale", "wrong-step", history(step(OK, 1), read(0))},
		{"aborted", "wrong-step", history(step(Failed, 1), read(1))},
		{"a step twice", "lost", history(step(OK, 1), step(OK, 1))},
		{"part of a delta", "differs", history(step(OK, 1), read(1, Doc{V: 1}))},
		{"one twice", "rows", history(read(0, foldedDoc(1, 0)))},
	})
}
