// Steps of load. Each has its own rate and its own figures, so that a warm-up or a burst is reported apart.

package main

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// A step offers a multiple of --rate for some seconds.
type step struct {
	Multiple float64 `json:"multiple"`
	Seconds  int     `json:"seconds"`
}

// A schedule is the value of --steps.
type schedule []step

func (s *schedule) String() string { return fmt.Sprint([]step(*s)) }

func (s *schedule) Set(text string) error {
	for word := range strings.SplitSeq(text, ",") {
		var next step
		_, err := fmt.Sscanf(strings.Replace(word, "x", " ", 1)+"\n", "%g %d\n", &next.Multiple, &next.Seconds)
		if err != nil || !(next.Multiple > 0) || math.IsInf(next.Multiple, 0) || next.Seconds < 1 {
			return fmt.Errorf("write each step as MULTIPLExSECONDS, such as 2x10, and not as %q", word)
		}
		*s = append(*s, next)
	}
	return nil
}

func (s schedule) seconds() (total int) {
	for _, step := range s {
		total += step.Seconds
	}
	return total
}

// at is the index of the step that is under way so long after the start.
func (s schedule) at(elapsed time.Duration) int {
	for i, step := range s {
		if elapsed -= time.Duration(step.Seconds) * time.Second; elapsed < 0 {
			return i
		}
	}
	return len(s) - 1
}

// A stepReport covers the operations that were due in one step.
type stepReport struct {
	step
	// The percentiles of a move if the busiest item had its share at full size, which a smaller job overstates.
	TxnP50Ms   float64    `json:"txn_p50_ms"`
	TxnP99Ms   float64    `json:"txn_p99_ms"`
	TxnRetries int        `json:"txn_retries"`
	Operations operations `json:"operations"`
	Busiest    *breakdown `json:"busiest_item"`
	Others     *breakdown `json:"other_items"`
}

func newStepReport(s step) *stepReport {
	return &stepReport{step: s, Operations: operations{}, Busiest: newBreakdown(), Others: newBreakdown()}
}

func (s *stepReport) note(done outcome, latency time.Duration) {
	s.Operations.named(done.name).Latencies.add(latency)
	if !done.isMove() {
		return
	}
	s.TxnRetries += max(done.attempts-1, 0)
	if done.isBusiestItem {
		s.Busiest.add(latency, done.phases)
	} else {
		s.Others.add(latency, done.phases)
	}
}

func (s *stepReport) merge(other *stepReport) {
	s.TxnRetries += other.TxnRetries
	s.Operations.merge(other.Operations)
	s.Busiest.merge(other.Busiest)
	s.Others.merge(other.Others)
}

func (s *stepReport) summarise() {
	s.Operations.summarise()
	s.Busiest.summarise()
	s.Others.summarise()
	// Whole weights keep the counts whole.
	const whole = 1000
	busiest, others := s.Busiest.Latencies, s.Others.Latencies
	weighted := histogram{}
	weighted.addTimes(busiest, max(others.count(), 1)*(busiestShareAtPeak*whole))
	weighted.addTimes(others, max(busiest.count(), 1)*((1-busiestShareAtPeak)*whole))
	s.TxnP50Ms, s.TxnP99Ms = weighted.quantileMs(0.5), weighted.quantileMs(0.99)
}
