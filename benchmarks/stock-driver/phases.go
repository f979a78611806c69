// Where a move's time goes.

package main

import "time"

type phase int

const (
	// Waiting for a clerk or a pallet.
	queued phase = iota
	// Every attempt but the last.
	reruns
	// The statements on the pallet, the first of which also claims the transaction's ID.
	onPallet
	onStock
	// The invoice, and any last statement.
	onRest
	committing
	phaseCount
)

var phaseNames = [phaseCount]string{"queued", "reruns", "pallet", "stock", "rest", "commit"}

type phases [phaseCount]time.Duration

func (p *phases) add(other phases) {
	for i := range p {
		p[i] += other[i]
	}
}

// A stopwatch times one move. Its phases always add up to the time from when the move was due to the last lap.
type stopwatch struct {
	phases
	lastLap time.Time
}

func (s *stopwatch) lap(ended phase) {
	now := time.Now()
	s.phases[ended] += now.Sub(s.lastLap)
	s.lastLap = now
}

// rerun counts all that the move has done so far as wasted.
func (s *stopwatch) rerun() {
	s.lap(reruns)
	for p := onPallet; p < phaseCount; p++ {
		s.phases[reruns], s.phases[p] = s.phases[reruns]+s.phases[p], 0
	}
}

// A breakdown keeps the sum of the phases of the moves in each bucket of their histogram.
type breakdown struct {
	operationReport
	Sums map[int64]phases `json:"phase_sums_ns"`
	// The mean phases, in ms, of the moves from the 45th to the 55th percentile, and from the 98.5th to the 99.5th.
	Median map[string]float64 `json:"median_phases_ms"`
	Tail   map[string]float64 `json:"p99_phases_ms"`
	// Each phase's own percentiles, over all the moves.
	Phases operations `json:"phases"`
}

func newBreakdown() *breakdown {
	return &breakdown{operationReport: operationReport{Latencies: histogram{}}, Sums: map[int64]phases{}, Phases: operations{}}
}

func (b *breakdown) add(latency time.Duration, spent phases) {
	b.Latencies.add(latency)
	b.addSum(bucketOf(latency), spent)
	for p, name := range phaseNames {
		b.Phases.named(name).Latencies.add(spent[p])
	}
}

func (b *breakdown) addSum(bucket int64, spent phases) {
	spent.add(b.Sums[bucket])
	b.Sums[bucket] = spent
}

func (b *breakdown) merge(other *breakdown) {
	b.Latencies.merge(other.Latencies)
	b.Phases.merge(other.Phases)
	for bucket, spent := range other.Sums {
		b.addSum(bucket, spent)
	}
}

func (b *breakdown) summarise() {
	b.operationReport.summarise()
	b.Phases.summarise()
	b.Median, b.Tail = b.meanBetween(0.45, 0.55), b.meanBetween(0.985, 0.995)
}

func (b *breakdown) meanBetween(low, high float64) map[string]float64 {
	lowMs, highMs := b.Latencies.quantileMs(low), b.Latencies.quantileMs(high)
	total, moves := phases{}, 0
	for bucket, spent := range b.Sums {
		if ms := float64(bucket) / 1000; lowMs <= ms && ms <= highMs {
			total.add(spent)
			moves += b.Latencies[bucket]
		}
	}
	mean := map[string]float64{}
	for p, name := range phaseNames {
		mean[name] = total[p].Seconds() * 1000 / float64(max(moves, 1))
	}
	return mean
}
