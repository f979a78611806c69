package main

import "testing"

func TestStreams(t *testing.T) {
	account := func(key, change, held int64) Doc {
		return Doc{ID: key, Home: 1, V: openingBalance + change, Held: held}
	}
	insert := func(token string, doc Doc) Event { return Event{Token: token, Kind: "insert", Doc: doc} }
	update := func(token string, key, change, held int64, last bool) Event {
		return Event{Token: token, Kind: "update", Doc: Doc{ID: key}, Txn: "t", Last: last, Set: map[string]int64{"v": openingBalance + change, "held": held}}
	}
	follow := func(number int64, events ...Event) *Op {
		opening := []Event{insert("1", account(x, 0, 1)), insert("2", account(y, 0, 1))}
		return &Op{Kind: "follow", Outcome: OK, Key: number, Events: append(opening, events...)}
	}
	debit, credit, slip := update("3", x, -5, 2, false), update("5", y, 5, 2, true), Doc{ID: firstSlip, Home: 1}
	untouched := func(more ...Doc) *Op { return final(append(more, account(x, 0, 1), account(y, 0, 1))...) }
	verify(t, checkStreams, []example{
		{"right", "", history(follow(0, debit, credit), follow(1, debit, credit), final(account(x, -5, 2), account(y, 5, 2)))},
		{"repeated", "out-of-order", history(follow(0, debit, debit))},
		{"repeated under a new token", "not-once", history(follow(0, debit, update("4", x, -5, 2, false)))},
		{"a gap", "not-once", history(follow(0, update("3", x, 0, 3, true)))},
		{"marked too soon", "half", history(follow(0, update("3", x, -5, 2, true)))},
		{"interleaved", "half", history(follow(0, debit, insert("4", slip), credit))},
		{"a drop", "strange-event", history(follow(0, Event{Token: "3", Kind: "drop", Doc: Doc{ID: x}}))},
		{"falls short", "copy-differs", history(follow(0), untouched(slip))},
		{"rolled back", "copy-differs", history(follow(0, insert("4", slip)), untouched())},
		{"aborted", "uncommitted", history(access("transfer", Failed, slip.ID, 0), follow(0, insert("4", slip)), untouched(slip))},
		{"acknowledged", "lost", history(access("insert", OK, slip.ID, 0), follow(0), untouched())},
		{"two orders", "two-orders", history(follow(0, insert("4", slip)), follow(1, insert("5", slip)))},
		{"begins early", "wrong-start", history(access("open", OK, 8, 7))},
		{"expired", "history-lost", history(&Op{Kind: "follow", Outcome: Unknown, Error: "(ChangeStreamHistoryLost) gone"})},
	})
}
