package main

import "testing"

func TestNames(t *testing.T) {
	const a, b, c = 0, 1, 2
	do := func(kind string, o Outcome, from, to int) *Op {
		return &Op{Kind: kind, Outcome: o, Names: []int{from, to}}
	}
	post := func(name int, letter int64) *Op {
		return &Op{Kind: "post", Outcome: OK, Names: []int{name, name}, Value: letter}
	}
	read := func(name int, letters ...int64) *Op {
		op := do("read", OK, name, name)
		for _, letter := range letters {
			op.Docs = append(op.Docs, Doc{ID: letter})
		}
		return op
	}
	const wrong = "not-linearizable"
	verify(t, checkNames, []example{
		{"right", "", history(post(a, 1), do("rename", OK, a, b), read(a), post(a, 2), do("out", OK, b, c), do("rename-over", OK, a, b),
			read(b, 2), read(c, 1), do("drop-database", OK, a, a), read(c))},
		{"late, but once", "", history(post(a, 1), do("rename", Unknown, a, b), read(a, 1), read(b, 1), read(a))},
		{"never", "", history(post(a, 1), do("drop", Unknown, a, a), do("out", Unknown, b, a), read(a, 1))},
		{"renamed between its making and its first letter", "", history(during(1, 9, post(a, 1)), during(2, 8, do("rename", OK, a, b)), read(a, 1), read(b))},
		{"lost in a rename", wrong, history(post(a, 1), do("rename", Unknown, a, b), read(a), read(b))},
		{"under two names", wrong, history(post(a, 1), do("rename", Unknown, a, b), read(b, 1), read(a, 1))},
		{"renamed twice", wrong, history(post(a, 1), do("rename-over", Unknown, a, b), read(b, 1), do("rename", OK, b, a), post(b, 2), read(b, 1))},
		{"two renames of one", wrong, history(post(a, 1), do("rename", OK, a, b), do("rename", OK, a, c))},
		{"a target dropped unasked", wrong, history(post(a, 1), post(b, 2), do("rename", OK, a, b))},
		{"refused, and done", wrong, history(post(a, 1), told("refused", do("rename", Unknown, a, b)), read(b, 1))},
		{"a late copy of a drop", wrong, history(post(a, 1), do("drop", OK, a, a), post(a, 2), read(a))},
		{"back after a drop", wrong, history(post(a, 1), do("drop", OK, a, a), read(a, 1))},
		{"half an $out", wrong, history(post(a, 1), post(a, 2), do("out", Unknown, a, b), read(b, 1))},
		{"an $out that keeps the old", wrong, history(post(a, 1), post(b, 2), do("out", OK, a, b), read(b, 1, 2))},
		{"made again by a copy", "made-again", history(&Op{Kind: "post", Outcome: OK, Names: []int{a, a}, Resent: true}, do("drop", OK, a, a), do("rename", OK, a, b))},
		{"a letter twice", "rows", history(post(a, 1), read(a, 1, 1))},
	})
}

func TestCursors(t *testing.T) {
	write := func(o Outcome, old, value int64) *Op {
		return &Op{Kind: "txn", Outcome: o, Value: value, Docs: []Doc{{V: old}}}
	}
	verify(t, checkCursors, []example{
		{"right", "", history(write(OK, 1, 2), write(Failed, 1, 3), write(Unknown, 1, 4), write(Unknown, 2, 5), final(Doc{V: 5}))},
		{"overwritten", "lost-update", history(write(OK, 1, 2), write(OK, 1, 3), final(Doc{V: 3}))},
		{"overwritten by one of unknown outcome", "lost-update", history(write(OK, 1, 2), write(Unknown, 1, 3), final(Doc{V: 3}))},
		{"aborted", "aborted-visible", history(write(Failed, 1, 2), final(Doc{V: 2}))},
		{"lost", "lost", history(write(OK, 1, 2), final(Doc{V: 1}))},
		{"short", "rows", history(&Op{Kind: "txn", Outcome: OK, Count: 1})},
	})
}

func TestExpiry(t *testing.T) {
	verify(t, checkExpiry, []example{
		{"right", "", history(access("litter", OK, -1, 0), access("lease", Unknown, 2, 0), access("lease", OK, 1, 0), final(Doc{ID: 1}))},
		{"early", "early", history(access("litter", OK, -1, 0), access("lease", OK, 1, 0), audit(), access("lease", OK, 1, 0), final(Doc{ID: 1}))},
	})
}

func TestRestores(t *testing.T) {
	// holding is an audit that finds so many of the backup's documents and unique indexes, and some others.
	holding := func(saved, indexes int64, others ...Doc) *Op {
		for key := range saved {
			others = append(others, Doc{ID: -1 - key})
		}
		return &Op{Kind: "audit", Outcome: OK, Count: indexes, Docs: others}
	}
	restore := func() *Op { return access("restore", OK, 0, 0) }
	verify(t, checkRestores, []example{
		{"right", "", history(restore(), access("add", OK, 0, 7), access("add", Unknown, 0, 8), holding(docsPerArchive, 1, Doc{ID: 7}),
			restore(), holding(docsPerArchive, 1, Doc{ID: 8}))},
		{"a document short", "not-whole", history(restore(), holding(docsPerArchive-1, 1))},
		{"without its index", "not-whole", history(restore(), holding(docsPerArchive, 0))},
		{"skipped", "not-replaced", history(restore(), access("add", OK, 0, 7), restore(), holding(docsPerArchive, 1, Doc{ID: 7}))},
		{"replaced again, late", "lost", history(restore(), access("add", OK, 0, 7), holding(docsPerArchive, 1))},
		{"given up", "failed", history(access("restore", Unknown, 0, 0), holding(0, 0))},
	})
}

func TestSplits(t *testing.T) {
	of := func(kind string, o Outcome) *Op { return access(kind, o, 1, 3) }
	first, second := Doc{ID: 2}, Doc{ID: 3}
	verify(t, checkSplits, []example{
		{"committed", "", history(of("statement", OK), of("commit", OK), told("committed", of("ask", OK)), final(first, second))},
		{"aborted", "", history(of("statement", OK), of("commit", Failed), told("aborted", of("ask", OK)), final())},
		{"a statement that was never answered", "", history(of("statement", Unknown), of("commit", OK), final(first))},
		{"half", "half-applied", history(of("statement", OK), of("commit", Unknown), final(first))},
		{"told to run again", "aborted-visible", history(of("statement", Failed), final(first))},
		{"told that it had aborted", "aborted-visible", history(of("abort", OK), final(first, second))},
		{"lost", "lost", history(of("commit", OK), final())},
		{"a wrong status", "contradicts-data", history(told("aborted", of("ask", OK)), final(first, second))},
	})
}
