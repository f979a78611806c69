package main

import "testing"

func TestZones(t *testing.T) {
	got := func(kind string, v int64) *Op { return &Op{Kind: kind, Outcome: OK, Value: 1, Docs: []Doc{{V: v}}} }
	in := func(kind, group string) *Op { return &Op{Kind: kind, Outcome: OK, Groups: []string{group}} }
	verify(t, func(ops []*Op, f *Findings) { checkZones(ops, "g2", f) }, []example{
		{"right", "", history(got("write", 1), got("repeat", 1), in("locate", "g1"), in("on-disk", "g0"), final(Doc{V: 1}))},
		{"a range outside", "outside", history(in("locate", "g2"), in("on-disk", "g0"))},
		{"a value in the catalog", "outside", history(in("on-disk", "catalog"))},
		{"another answer", "another-answer", history(got("write", 1), got("repeat", 2), in("on-disk", "g0"))},
		{"no answer", "unanswered", history(&Op{Kind: "repeat", Outcome: Unknown, Error: "(OutcomeUnknown) "}, in("on-disk", "g0"))},
		{"twice", "miscounted", history(got("write", 1), got("repeat", 1), in("on-disk", "g0"), final(Doc{V: 2}))},
	})
}
