package main

// What must hold although groups are lost for good. A loss excuses one thing: that a write which its group may have had
// is missing from a later read.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	never         = time.Duration(math.MaxInt64)
	lateMoveLimit = time.Minute // how long after its client gave up a move may still begin
)

// losses says which homes each loss may have taken.
type losses struct {
	ops     []*Op
	exposed []map[int64]bool
	moves   map[int64][]*Op // by home, in order; the first gives it its first owner
}

func lossesOf(ops []*Op) losses {
	l := losses{ops: ofKind(ops, "loss"), moves: map[int64][]*Op{}}
	for _, move := range ofKind(ops, "move") {
		l.moves[move.Key] = append(l.moves[move.Key], move)
	}
	for _, loss := range l.ops {
		exposed := map[int64]bool{}
		for home := range l.moves {
			exposed[home] = slices.Contains(l.owners(home, loss.Start, loss.Killed), loss.Groups[0])
		}
		l.exposed = append(l.exposed, exposed)
	}
	return l
}

// owners returns every group that may have owned a home between two times.
func (l losses) owners(home int64, from, to time.Duration) (groups []string) {
	var settled time.Duration // when the last move began that is known to have ended by then
	for _, move := range l.moves[home] {
		if move.Outcome == OK && move.End < from {
			settled = move.Start
		}
	}
	for _, move := range l.moves[home] {
		if move.Start <= to && (move.Start >= settled || move.Outcome != OK && move.End+lateMoveLimit > settled) {
			groups = append(groups, move.Groups[0])
		}
	}
	return groups
}

// mayHaveTaken reports whether a write to a home that began at one time may be missing from a snapshot taken by another.
func (l losses) mayHaveTaken(home int64, written, read time.Duration) bool {
	for i, loss := range l.ops {
		if l.exposed[i][home] && written < loss.Killed && loss.Start < read {
			return true
		}
	}
	return false
}

// between returns the losses that were accepted after one time, and began before another.
func (l losses) between(from, to time.Duration) []*Op {
	return filter(l.ops, func(loss *Op) bool { return from < loss.End && loss.Start < to })
}

// hasWitness reports whether some group that a transaction wrote to has certainly not been lost by the given time.
func (l losses) hasWitness(txn *Op, at time.Duration) bool {
	return slices.ContainsFunc(txn.Docs, func(doc Doc) bool {
		owners := l.owners(doc.Home, txn.Start, at)
		return !slices.ContainsFunc(l.between(txn.Start, at), func(loss *Op) bool { return slices.Contains(owners, loss.Groups[0]) })
	})
}

func ofKind(ops []*Op, kinds ...string) []*Op {
	return filter(ops, func(op *Op) bool { return slices.Contains(kinds, op.Kind) })
}

func saidUnknown(op *Op) bool { return strings.Contains(op.Error, "(OutcomeUnknown)") }

// answerOf returns committed, aborted or unknown; or nothing, if the question has to be asked again.
func answerOf(ask *Op) string {
	switch {
	case saidUnknown(ask):
		return "unknown"
	case ask.Outcome == OK && ask.Status != "pending":
		return ask.Status
	}
	return ""
}

// answeredReads returns the reads that were shown anything. What a read was shown counts even if it then failed.
func answeredReads(ops []*Op) []*Op {
	return filter(ofKind(ops, "scan", "final", "txn-read", "snapshot"), func(op *Op) bool { return op.Outcome == OK || len(op.Shown) > 0 })
}

// shownAt returns a time by which the snapshot had been taken in which a read was shown a home.
func shownAt(read *Op, home int64) (at time.Duration, shown bool) {
	if read.Shown == nil {
		return read.End, true
	}
	at, shown = read.Shown[home]
	return at, shown
}

// fate is all that any client learned of one transaction.
type fate struct {
	txn       *Op
	told      time.Duration // when a reply or a status first said that it had committed
	seen      time.Duration // when a read that showed it first ended
	committed *Op           // some evidence that it committed
	aborted   *Op           // the first that it did not
}

func checkSurvival(ops []*Op, f *Findings) {
	l, reads := lossesOf(ops), answeredReads(ops)
	fates := gatherFates(ops, reads)
	for _, fate := range fates {
		if fate.committed != nil && fate.aborted != nil {
			f.violate("survive/two-fates", "transaction %d is aborted by op %d (%s) and committed by op %d (%s)",
				fate.txn.Key, fate.aborted.Index, fate.aborted.Kind, fate.committed.Index, fate.committed.Kind)
		}
	}
	checkWhole(reads, fates, l, f)
	checkUnknowns(ops, fates, l, f)
	checkTokens(ops, reads, l, f)
}

func gatherFates(ops, reads []*Op) map[int64]*fate {
	fates := map[int64]*fate{}
	for _, txn := range filter(ofKind(ops, "txn"), func(op *Op) bool { return op.Key != 0 }) {
		fates[txn.Key] = &fate{txn: txn, told: never, seen: never}
	}
	for _, op := range ofKind(ops, "txn", "ask") {
		switch fate := fates[op.Key]; {
		case fate == nil:
		case op.Kind == "txn" && op.Outcome == OK || answerOf(op) == "committed":
			fate.told, fate.committed = min(fate.told, op.End), cmp.Or(fate.committed, op)
		case op.Kind == "txn" && op.Outcome == Failed || answerOf(op) == "aborted":
			fate.aborted = cmp.Or(fate.aborted, op)
		}
	}
	for _, read := range reads {
		for _, doc := range read.Docs {
			if fate := fates[doc.ID/idsPerStep]; fate != nil {
				fate.seen, fate.committed = min(fate.seen, read.End), cmp.Or(fate.committed, read)
			}
		}
	}
	return fates
}

// checkWhole wants each read to show all that is left of every transaction that it shows any of, or that was known to
// have committed before it began.
func checkWhole(reads []*Op, fates map[int64]*fate, l losses, f *Findings) {
	steps := slices.Sorted(maps.Keys(fates))
	for _, read := range reads {
		docs := byID(read.Docs)
		first, _ := slices.BinarySearch(steps, read.Key)
		for _, step := range steps[first:] {
			fate := fates[step]
			if fate.txn.Start > read.End { // Later steps were numbered later still.
				break
			}
			isShown := slices.ContainsFunc(fate.txn.Docs, func(doc Doc) bool { return docs[doc.ID].ID != 0 })
			// Only a snapshot session's first read is promised to be fresh.
			isDue := read.Kind != "snapshot" && fate.told < read.Start || read.Shown == nil && fate.seen < read.Start
			for _, doc := range fate.txn.Docs {
				at, wasRead := shownAt(read, doc.Home)
				switch {
				case !wasRead || docs[doc.ID].ID != 0 || !isShown && !isDue:
				case l.mayHaveTaken(doc.Home, fate.txn.Start, at):
					f.observe("survive/read-lacks-a-lost-write")
				case isDue:
					f.violate("survive/lost", "op %d (%s) lacks the document in home %d of op %d, which ended %s", read.Index, read.Kind, doc.Home, fate.txn.Index, fate.txn.Outcome)
				default:
					f.violate("survive/half", "op %d (%s) shows op %d, which ended %s, but not in home %d", read.Index, read.Kind, fate.txn.Index, fate.txn.Outcome, doc.Home)
				}
			}
		}
	}
}

// checkUnknowns allows OutcomeUnknown only of what began before a loss was accepted, and only if no evidence is left.
func checkUnknowns(ops []*Op, fates map[int64]*fate, l losses, f *Findings) {
	calledAborted, firstSent := map[int64]time.Duration{}, map[int64]time.Duration{}
	for _, op := range ops {
		began := op.Start
		switch fate := fates[op.Key]; {
		case op.Kind == "unsettled":
			f.violate("survive/unsettled", "transaction %d, after 30 s: %s%s", op.Key, op.Status, op.Error)
		case op.Kind == "inc":
			firstSent[op.Value] = op.Start
		case op.Kind == "retry":
			began = firstSent[op.Value]
		case op.Kind == "ask" && fate != nil:
			began = fate.txn.Start
			at, was := calledAborted[op.Key]
			switch answer := answerOf(op); {
			case answer == "aborted" && !was:
				calledAborted[op.Key] = op.End
			case answer == "unknown" && was && at < op.Start:
				f.violate("survive/abort-forgotten", "op %d: transaction %d had been called aborted", op.Index, op.Key)
			case answer == "unknown" && fate.committed != nil && l.hasWitness(fate.txn, op.End):
				f.violate("survive/commit-forgotten", "op %d: transaction %d committed in a group that is left", op.Index, op.Key)
			case !slices.Contains([]string{"", "committed", "aborted", "unknown"}, answer):
				f.violate("survive/malformed", "op %d was answered %q", op.Index, answer)
			}
		}
		if saidUnknown(op) {
			if f.observe("survive/unknown-" + op.Kind); l.between(began, op.End) == nil {
				f.violate("survive/unknown-without-a-loss", "op %d (%s): %s", op.Index, op.Kind, op.Error)
			}
		}
	}
}

// checkTokens wants a token once at most, with each increment once at most. It may be missing only if it may have been
// in a lost home. Wherever it is found, it has every increment that was acknowledged.
func checkTokens(ops, reads []*Op, l losses, f *Findings) {
	trips, incs := map[int64][]*Op{}, map[int64][]*Op{}
	for _, op := range filter(ofKind(ops, "mint", "carry", "rekey"), func(op *Op) bool { return op.Outcome != Failed }) {
		trips[op.Key] = append(trips[op.Key], op)
	}
	counts := map[int64]*Op{}
	for _, op := range filter(ofKind(ops, "inc", "retry"), func(op *Op) bool { return op.Outcome == OK }) {
		if first := counts[op.Value]; first != nil && first.Count != op.Count {
			f.violate("survive/retry-differs", "op %d matched %d documents, and its retry, op %d, matched %d", first.Index, first.Count, op.Index, op.Count)
		}
		if counts[op.Value] = op; op.Count > 0 {
			incs[op.Key] = append(incs[op.Key], op)
		}
	}
	mints := filter(ofKind(ops, "mint"), func(op *Op) bool { return op.Outcome == OK })
	for _, read := range reads {
		present := map[int64]bool{}
		for _, doc := range read.Docs {
			if present[doc.ID] {
				f.violate("survive/two-copies", "op %d (%s) shows _id %d twice", read.Index, read.Kind, doc.ID)
			}
			present[doc.ID] = true
			for field, n := range doc.Incs {
				if n != 1 {
					f.violate("survive/repeated", "op %d shows %s of token %d at %d", read.Index, field, doc.ID, n)
				}
			}
			for _, inc := range incs[doc.ID] {
				if read.Kind != "snapshot" && inc.End < read.Start && doc.Incs[incField(inc.Value)] == 0 {
					f.violate("survive/increment-lost", "op %d shows token %d without op %d", read.Index, doc.ID, inc.Index)
				}
			}
		}
		if read.Shown != nil {
			continue
		}
		for _, mint := range mints {
			if mint.Key < read.Key*idsPerStep || mint.End > read.Start || present[mint.Key] {
				continue
			}
			if !slices.ContainsFunc(trips[mint.Key], func(trip *Op) bool { return l.mayHaveTaken(trip.Value, trip.Start, read.End) }) {
				f.violate("survive/token-lost", "op %d (%s) lacks token %d, which was never sent to a group that was then lost", read.Index, read.Kind, mint.Key)
			}
		}
	}
}

// checkLossesBit refuses a pass to a run whose losses took nothing, or met no commit across groups.
func checkLossesBit(ops []*Op, f *Findings) {
	l := lossesOf(ops)
	for i, loss := range l.ops {
		isExposed := func(doc Doc) bool { return l.exposed[i][doc.Home] }
		for _, txn := range ofKind(ops, "txn") {
			exposed := len(filter(txn.Docs, isExposed))
			if txn.Start < loss.Start && loss.Start < txn.End && txn.lastNumber != 0 && 0 < exposed && exposed < len(txn.Docs) {
				f.observe("survive/commit-met-a-loss")
			}
		}
	}
	for _, name := range []string{"survive/commit-met-a-loss", "survive/read-lacks-a-lost-write"} {
		if l.ops != nil && f.Observed[name] == 0 {
			f.untested("%s was never observed", name)
		}
	}
}
