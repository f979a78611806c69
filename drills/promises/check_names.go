package main

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// letters is a set, with one bit more to tell an empty collection from none.
type letters uint64

const exists letters = 1 << 63

// shelves is the state of one episode.
type shelves struct {
	names  [namesPerEpisode]letters
	copies [turnsPerEpisode]letters // what each $out has read and not yet written
}

// change is one atomic part of an operation.
type change struct {
	*Op
	kind     string
	from, to int
	// A post makes its collection in a step of its own, so a rename may have found the source there, and empty.
	mayBeNew bool
}

// apply says whether the change can happen next. One of unknown outcome always can, since it may do nothing.
func (c change) apply(s shelves) (bool, shelves) {
	source, target := &s.names[c.from], &s.names[c.to]
	switch c.kind {
	case "post":
		*source |= exists | 1<<c.Value
	case "read":
		var seen letters
		for _, doc := range c.Docs {
			seen |= 1 << doc.ID
		}
		return seen == *source&^exists, s
	case "rename", "rename-over":
		if *source == 0 && !c.mayBeNew || *target != 0 && c.kind == "rename" {
			return c.Outcome == Unknown, s
		}
		*source, *target = 0, *source|exists
	case "out-read":
		s.copies[c.Value] = *source | exists
	case "out-write":
		if s.copies[c.Value] == 0 {
			return c.Outcome == Unknown, s
		}
		*target, s.copies[c.Value] = s.copies[c.Value], 0
	case "drop":
		*source = 0
	}
	return true, s
}

// changesOf leaves out what had no effect and showed nothing.
func changesOf(op *Op, episode []*Op, copiesCreate bool) (changes []change) {
	whole := change{Op: op, kind: op.Kind, from: op.Names[0], to: op.Names[1]}
	switch {
	case op.Status == "refused" || op.Kind == "move" || op.Kind == "read" && op.Outcome != OK:
		return nil
	case op.Kind == "out":
		return []change{{op, "out-read", whole.from, whole.to, false}, {op, "out-write", whole.from, whole.to, false}}
	case op.Kind == "drop-database":
		for name := range namesPerEpisode {
			changes = append(changes, change{Op: op, kind: "drop", from: name})
		}
		return changes
	}
	whole.mayBeNew = slices.ContainsFunc(episode, func(post *Op) bool {
		isUnderWay := post.End > op.Start || post.Outcome != OK || copiesCreate && post.Resent
		return post.Kind == "post" && post.Names[0] == whole.from && post.Start < op.End && isUnderWay
	})
	return []change{whole}
}

// orderEpisode looks for an order of one episode's operations. With copiesCreate, it allows a late copy of a post to make
// its collection again, which is wrong, but is better told apart from other wrongs.
func orderEpisode(episode []*Op, copiesCreate bool) porcupine.CheckResult {
	model := porcupine.Model{
		Init: func() any { return shelves{} },
		Step: func(state, input, _ any) (bool, any) { return input.(change).apply(state.(shelves)) },
	}
	var steps []porcupine.Operation
	for _, op := range episode {
		end := int64(op.End)
		if op.Outcome == Unknown {
			end = math.MaxInt64
		}
		for _, c := range changesOf(op, episode, copiesCreate) {
			steps = append(steps, porcupine.Operation{Input: c, Call: int64(op.Start), Return: end})
		}
	}
	return porcupine.CheckOperationsTimeout(model, steps, 20*time.Second)
}

// checkNames wants one order of each episode's operations to explain every read: each change took effect once if it
// was acknowledged, never if it was refused, and at most once otherwise.
func checkNames(ops []*Op, f *Findings) {
	episodes := map[int64][]*Op{}
	for _, op := range filter(ops, func(op *Op) bool { return op.Kind != "final" }) {
		episodes[op.Key] = append(episodes[op.Key], op)
		if len(byID(op.Docs)) != len(op.Docs) {
			f.violate("names/rows", "op %d read a letter twice: %v", op.Index, op.Docs)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(episodes)) {
		switch result := orderEpisode(episodes[key], false); {
		case result == porcupine.Unknown:
			f.untested("names: the search timed out on episode %d", key)
		case result == porcupine.Ok:
		case orderEpisode(episodes[key], true) == porcupine.Ok:
			f.violate("names/made-again", "in episode %d, a repeated post made its collection again", key)
		default:
			f.violate("names/not-linearizable", "no order explains episode %d, from op %d", key, episodes[key][0].Index)
		}
	}
}
