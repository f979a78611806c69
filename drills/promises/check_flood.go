package main

import (
	"slices"
	"strings"
	"time"
)

// checkFlood wants each append made once if a reply said so, never if one said that it was not, and otherwise at most once.
func checkFlood(ops []*Op, f *Findings) {
	for _, op := range ops {
		if op.Outcome == Failed && op.Kind != "txn" || op.Unmade != nil {
			f.observe("flood/said-not-made")
		}
		if strings.Contains(op.Error, "error 462") {
			f.observe("flood/refused-" + op.Kind)
		}
		isCounted := op.Outcome == OK && slices.Contains([]string{"one", "once", "many", "batch"}, op.Kind)
		if made := len(op.Steps) - len(op.Unmade); isCounted && op.Count != int64(made) {
			f.violate("flood/miscounted", "op %d was told of %d writes, and of errors that leave %d: %s", op.Index, op.Count, made, op.Error)
		}
	}
	for _, final := range finals(ops) {
		copies := map[element]int{}
		for _, doc := range final.Docs {
			for _, value := range doc.List {
				copies[element{doc.ID, value}]++
			}
		}
		for _, op := range ops {
			present := 0
			for _, step := range op.Steps {
				n, isDenied := copies[element{step.Key, step.Append}], op.Outcome == Failed || slices.Contains(op.Unmade, step.Append)
				report := func(name string) {
					f.violate(name, "op %d (%s, %s): final op %d has %d of %v: %s", op.Index, op.Kind, op.Outcome, final.Index, n, step, op.Error)
				}
				switch present += min(n, 1); {
				case n > 1:
					report("flood/repeated")
				case n == 1 && isDenied:
					report("flood/refused-but-made")
				case n == 0 && !isDenied && op.Outcome == OK:
					report("flood/lost")
				}
			}
			if op.Kind == "txn" && present != 0 && present != len(op.Steps) {
				f.violate("flood/half-applied", "op %d: final op %d has %d of its %d appends", op.Index, final.Index, present, len(op.Steps))
			}
		}
	}
}

// checkBystanders limits the gaps in a group's writes during each wave, unless that wave filled it, or a fault touched it or a router.
func checkBystanders(ops, faults []*Op, limit time.Duration, f *Findings) {
	acks := map[string][]time.Duration{}
	probes := filter(ops, func(op *Op) bool { return op.Kind == "probe" })
	for _, op := range filter(probes, func(op *Op) bool { return op.Outcome == OK }) {
		acks[op.Groups[0]] = append(acks[op.Groups[0]], op.End)
	}
	for _, wave := range filter(ops, func(op *Op) bool { return op.Kind == "wave" }) {
		during := func(op *Op) bool { return op.Start < wave.End && op.End > wave.Start }
		// Bystanders stop with the load, and do not wait for the last wave to end.
		end, groups := wave.Start, []string(nil)
		for _, op := range filter(probes, during) {
			end, groups = max(end, min(op.End, wave.End)), append(groups, op.Groups[0])
		}
		for _, group := range slices.Compact(slices.Sorted(slices.Values(groups))) {
			touches := func(fault *Op) bool {
				return during(fault) && (fault.Groups == nil || slices.Contains(fault.Groups, group) || strings.Contains(fault.Kind, "router"))
			}
			if slices.Contains(wave.Groups, group) || slices.ContainsFunc(faults, touches) {
				continue
			}
			f.observe("flood/bystanders-judged")
			taken := slices.Sorted(slices.Values(acks[group]))
			if gap := longestGap(taken, wave.Start, end); gap > limit {
				f.violate("flood/bystander-stalled", "op %d, %s %v: %s took no write for %.1f s", wave.Index, wave.Status, wave.Groups, group, gap.Seconds())
			}
		}
	}
}
