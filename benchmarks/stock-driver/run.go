// The timed run. Latency counts from when an operation was due, and so includes retries and waiting for a clerk.

package main

import (
	"context"
	"errors"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

// The latency given to a move that failed, or had not started five seconds after the end.
const failedMs = 120_000

type report struct {
	Clients             int     `json:"clients"`
	WritesPerS          float64 `json:"writes_per_s"`
	WritesPerServerCPUS float64 `json:"writes_per_server_cpu_s"`
	TxnP50Ms            float64 `json:"txn_p50_ms"`
	TxnP99Ms            float64 `json:"txn_p99_ms"`
	TxnMaxMs            float64 `json:"txn_max_ms"`
	TxnRetries          int     `json:"txn_retries"`
	TxnAttemptsMax      int     `json:"txn_attempts_max"`
	Failures            int     `json:"failures"`
	WrongAnswers        int     `json:"wrong_answers"`
	Audit               struct {
		Error string `json:"error,omitempty"`
	} `json:"audit"`

	mutex  sync.Mutex
	writes int
	moveMs []float64
}

func run(ctx context.Context, c *company) *report {
	r := &report{Clients: *clients}
	cpuBefore := serverCPUSeconds()
	end := time.Now().Add(time.Duration(*seconds) * time.Second)
	next := func() (time.Time, bool) { return time.Now(), time.Now().Before(end) }
	if *rate > 0 {
		arrivals := arrive(end)
		next = func() (time.Time, bool) { due, more := <-arrivals; return due, more }
	}

	var clerks sync.WaitGroup
	for range *clients {
		clerks.Go(func() {
			session, err := c.db.Client().StartSession()
			must("start a session", err)
			defer session.EndSession(ctx)
			ctx := mongo.NewSessionContext(ctx, session)
			for due, more := next(); more; due, more = next() {
				r.work(ctx, c, due, end)
			}
		})
	}
	time.Sleep(time.Until(end))
	cpu := serverCPUSeconds() - cpuBefore
	clerks.Wait()

	r.WritesPerS = float64(r.writes) / float64(*seconds)
	if cpu > 0 {
		r.WritesPerServerCPUS = float64(r.writes) / cpu
	}
	slices.Sort(r.moveMs)
	r.TxnP50Ms, r.TxnP99Ms, r.TxnMaxMs = quantile(r.moveMs, 0.5), quantile(r.moveMs, 0.99), quantile(r.moveMs, 1)
	return r
}

// arrive yields the times at which writes fall due, whether or not earlier ones have ended.
func arrive(end time.Time) <-chan time.Time {
	arrivals := make(chan time.Time, 2**rate**seconds+100)
	go func() {
		defer close(arrivals)
		runtime.LockOSThread()
		for due := time.Now(); due.Before(end); due = due.Add(time.Duration(rand.ExpFloat64() * 1e9 / float64(*rate))) {
			// time.Sleep rounds up to a millisecond, which would be charged to the server.
			for wait := time.Until(due); wait > 0; wait = time.Until(due) {
				pause := syscall.NsecToTimespec(wait.Nanoseconds())
				syscall.Nanosleep(&pause, nil)
			}
			arrivals <- due
		}
	}()
	return arrivals
}

// work makes one write and, in the main job, the read that comes with it.
func (r *report) work(ctx context.Context, c *company, due, end time.Time) {
	share := rand.IntN(100)
	isMove := share < 15 || *workload != "peak"
	var attempts int
	var err error
	switch {
	case time.Since(end) > 5*time.Second:
		err = errors.New("never started")
	case isMove:
		attempts, err = c.movePallet(ctx)
	case share < 35:
		err = c.insert(ctx)
	default:
		err = c.update(ctx)
	}
	ended := time.Now()

	r.mutex.Lock()
	if err == nil && ended.Before(end) {
		r.writes++
	}
	if isMove && err == nil {
		r.moveMs = append(r.moveMs, ended.Sub(due).Seconds()*1000)
	} else if isMove {
		r.moveMs = append(r.moveMs, failedMs)
	}
	r.TxnRetries += max(attempts-1, 0)
	r.TxnAttemptsMax = max(r.TxnAttemptsMax, attempts)
	r.mutex.Unlock()

	if err == nil && *workload == "peak" {
		err = c.read(ctx)
	}
	if err != nil {
		r.count(err)
	}
}

func (r *report) count(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if errors.Is(err, errWrongAnswer) {
		r.WrongAnswers++
	} else {
		r.Failures++
	}
	if r.WrongAnswers+r.Failures <= 5 {
		log.Print(err)
	}
}

func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(math.Ceil(q*float64(len(sorted))))-1]
}

// serverCPUSeconds adds up user and system time, which /proc gives in hundredths of a second.
func serverCPUSeconds() (total float64) {
	for pid := range strings.FieldsFuncSeq(*pids, func(r rune) bool { return r == ',' }) {
		stat, err := os.ReadFile("/proc/" + pid + "/stat")
		must("read CPU time", err)
		afterName := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
		for _, field := range afterName[11:13] {
			ticks, err := strconv.ParseFloat(field, 64)
			must("read CPU time", err)
			total += ticks / 100
		}
	}
	return total
}
