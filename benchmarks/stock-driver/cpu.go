// Processes' CPU time.

package main

import (
	"os"
	"strconv"
	"strings"
)

// A cpuMeter keeps each process's last reading, so that one that is killed counts until then.
type cpuMeter struct{ first, last map[string]float64 }

func newCPUMeter(pids string) cpuMeter {
	m := cpuMeter{map[string]float64{}, map[string]float64{}}
	for pid := range strings.FieldsFuncSeq(pids, func(r rune) bool { return r == ',' }) {
		used, err := cpuSeconds(pid)
		must("read CPU time", err)
		m.first[pid], m.last[pid] = used, used
	}
	return m
}

func (m cpuMeter) sample() {
	for pid := range m.last {
		if used, err := cpuSeconds(pid); err == nil {
			m.last[pid] = used
		}
	}
}

func (m cpuMeter) seconds() (total float64) {
	for pid, used := range m.last {
		total += used - m.first[pid]
	}
	return total
}

func (m cpuMeter) exited() (pids []string) {
	for pid := range m.last {
		if _, err := cpuSeconds(pid); err != nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

// cpuSeconds adds up user and system time, which /proc gives in hundredths of a second.
func cpuSeconds(pid string) (total float64, err error) {
	stat, err := os.ReadFile("/proc/" + pid + "/stat")
	if err != nil {
		return 0, err
	}
	afterName := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	for _, field := range afterName[11:13] {
		ticks, err := strconv.ParseFloat(field, 64)
		if err != nil {
			return 0, err
		}
		total += ticks / 100
	}
	return total, nil
}
