package main

// The checkers for births.go and twins.go. Each is a pure function of the history.

import "slices"

const tallyKey, familySize = -1, 6

func opsByKey(ops []*Op) map[int64][]*Op {
	grouped := map[int64][]*Op{}
	for _, op := range filter(ops, func(op *Op) bool { return op.Kind != "final" }) {
		grouped[op.Key] = append(grouped[op.Key], op)
	}
	return grouped
}

// checkBirths wants a name to exist just when a write to it has taken effect, each transaction to be seen under both names
// or neither, and a write that found nothing to have done nothing, however late its copy came.
func checkBirths(ops []*Op, f *Findings) {
	for episode, ops := range opsByKey(ops) {
		if !slices.ContainsFunc(ops, func(op *Op) bool { return op.Kind == "last-read" && op.Outcome == OK }) {
			f.untested("births: episode %d has no last read", episode)
		}
		for _, look := range filter(ops, func(op *Op) bool { return op.Outcome == OK || op.Docs != nil }) {
			switch look.Kind {
			case "list":
				checkListing(look, ops, f)
			case "read", "last-read":
				checkMakes(look, ops, f)
			case "indexes":
				checkDefinitions(look, ops, f)
			}
			if look.Kind == "last-read" {
				checkTouches(look, ops, f)
			}
		}
	}
}

func checkListing(list *Op, ops []*Op, f *Findings) {
	var least, most int64
	for _, op := range ops {
		made := map[string]int64{"post": 1, "make": 2, "define": 2}[op.Kind]
		if op.Outcome == OK && op.End < list.Start {
			least = max(least, made)
		}
		if op.Outcome != Failed && op.Start < list.End {
			most = max(most, made)
		}
	}
	if list.Count < least || list.Count > most {
		f.violate("births/listing", "op %d found %d names of episode %d; want %d to %d", list.Index, list.Count, list.Key, least, most)
	}
}

func checkMakes(read *Op, ops []*Op, f *Findings) {
	for _, op := range filter(ops, func(op *Op) bool { return op.Kind == "make" || op.Kind == "define" }) {
		switch seen := len(filter(read.Docs, func(doc Doc) bool { return doc.ID == op.Value })); {
		case seen != 0 && op.Outcome == Failed:
			f.violate("births/aborted-visible", "op %d saw op %d", read.Index, op.Index)
		case seen != 0 && seen != 2:
			f.violate("births/half-applied", "op %d saw %d documents of op %d", read.Index, seen, op.Index)
		case seen == 0 && op.Outcome == OK && op.End < read.Start:
			f.violate("births/lost", "op %d missed op %d", read.Index, op.Index)
		}
	}
}

func checkDefinitions(list *Op, ops []*Op, f *Findings) {
	for _, op := range filter(ops, func(op *Op) bool { return op.Kind == "define" }) {
		isOwn := func(doc Doc) bool { return doc.ID == op.Value }
		hadCommitted := slices.ContainsFunc(ops, func(witness *Op) bool {
			return witness.End < list.Start && (witness == op && op.Outcome == OK || slices.ContainsFunc(witness.Docs, isOwn))
		})
		if seen := len(filter(list.Docs, isOwn)); seen != 0 && op.Outcome == Failed || seen != 2 && hadCommitted && list.Outcome == OK {
			f.violate("births/indexes", "op %d found %d indexes of op %d (%s)", list.Index, seen, op.Index, op.Outcome)
		}
	}
}

func checkTouches(read *Op, ops []*Op, f *Findings) {
	tally, isThere := byID(read.Docs)[tallyKey]
	for _, op := range ops {
		if n := tally.Incs[incField(op.Value)]; op.Kind == "touch" && (n > 1 || op.Outcome == OK && n != op.Count) {
			f.violate("births/miscounted", "op %d (resent: %t) matched %d, and was applied %d times", op.Index, op.Resent, op.Count, n)
		} else if op.Kind == "post" && op.Outcome == OK && !isThere {
			f.violate("births/lost", "op %d missed op %d", read.Index, op.Index)
		}
	}
}

// checkTwins wants every read to find each of a family once, and each write to reach as many as it should, once each.
func checkTwins(ops []*Op, f *Findings) {
	checkFamily := func(read *Op, docs []Doc) {
		tags := map[int64]bool{}
		for _, doc := range docs {
			tags[doc.Tag] = true
		}
		if len(docs) != familySize || len(tags) != familySize {
			f.violate("twins/rows", "op %d (%s) saw %d rows of %d documents in one family", read.Index, read.Kind, len(docs), len(tags))
		}
	}
	for _, read := range filter(ops, func(op *Op) bool { return op.Kind == "read" && op.Outcome == OK }) {
		checkFamily(read, read.Docs)
	}
	for _, final := range finals(ops) {
		for family, ops := range opsByKey(ops) {
			docs := filter(final.Docs, func(doc Doc) bool { return doc.Tag/familySize == family })
			checkFamily(final, docs)
			for _, op := range filter(ops, func(op *Op) bool { return op.Kind != "read" }) {
				checkReach(op, docs, f)
			}
		}
	}
}

func checkReach(op *Op, family []Doc, f *Findings) {
	var reached, most int64
	for _, doc := range family {
		n := doc.Incs[incField(op.Value)]
		reached, most = reached+n, max(most, n)
	}
	want := int64(familySize)
	if op.Kind == "one" || op.Kind == "rehome" {
		want = 1
	}
	switch {
	case most > 1 || reached > want:
		f.violate("twins/repeated", "op %d (%s, resent: %t) wrote %d times, and %d to one document", op.Index, op.Kind, op.Resent, reached, most)
	case op.Outcome == OK && (reached != want || op.Count != want):
		f.violate("twins/missed", "op %d (%s) matched %d and wrote %d; want %d", op.Index, op.Kind, op.Count, reached, want)
	case op.Outcome == Failed && reached != 0, op.Kind == "txn-many" && reached%want != 0:
		f.violate("twins/half-applied", "op %d (%s) ended %s, and wrote %d", op.Index, op.Kind, op.Outcome, reached)
	}
}
