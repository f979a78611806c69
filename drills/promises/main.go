// Command promises starts a cluster, breaks it under load, and checks what clients saw against PROMISES.md.
// The last line of its output is JSON. It exits 0 if the promises held, 1 if one did not, and 2 if it cannot say.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	failoverLimit    = 10 * time.Second
	hotDocumentLimit = failoverLimit + 5*time.Second // our reading of the brief's "within seconds"
)

type Config struct {
	command, dir, faultList, workloadList, faketime, password string
	port, groupCount, routers, seconds, floor, crowd          int
	seed                                                      uint64
	settings                                                  []string
	weak, sabotage, strict, ranged, late, refine, five, keep  bool
	recoveryLimit, untouchedLimit, clockError                 time.Duration
}

type Run struct {
	Config
	cluster *Cluster
	history *History
	uri     string
	mongos  bool
	groups  []string
	served  []atomic.Int64 // by group: when an acknowledged probe last began
	targets atomic.Pointer[[]target]
	movable []workload // those whose ranges the move workload moves
	askers  []*Client  // one for each router
	sweeper *Client    // nil without the bank workload
	counter atomic.Int64
	report  Report

	survival *survival
	hushed   atomic.Bool // no probes are sent
}

type Report struct {
	Verdict string `json:"verdict"`
	Seed    uint64 `json:"seed"`
	Mongos  bool   `json:"mongos"`
	Findings
	Skipped       []string                   `json:"skipped,omitempty"` // parts of "all" that this cluster cannot support
	Faults        map[string]int             `json:"faults,omitempty"`
	Ops           map[string]map[Outcome]int `json:"ops,omitempty"`
	Resent        int                        `json:"resent"`
	Transient     int                        `json:"transient_commits"`
	LongestOutage map[string]float64         `json:"longest_single_fault_outage_s,omitempty"`
	Outages       []Outage                   `json:"outages,omitempty"`
	Errors        map[string]int             `json:"errors,omitempty"` // by the server's name for each
	Exits         map[string]int             `json:"unprompted_exits,omitempty"`
	Counters      map[string]float64         `json:"counters,omitempty"` // the highest sums seen; a restart resets a process's part
	History       string                     `json:"history,omitempty"`
}

func (r *Run) unique() int64 { return r.counter.Add(1) }

func parseFlags(args []string) (c Config, err error) {
	var faultNames []string
	for _, f := range faults {
		faultNames = append(faultNames, f.name)
	}
	flags := flag.NewFlagSet("promises", flag.ContinueOnError)
	flags.StringVar(&c.command, "cluster-cmd", "", "the waybill binary, or anything with its `cluster` commands")
	flags.StringVar(&c.dir, "dir", "", "a new or empty directory; deleted after a pass")
	flags.IntVar(&c.port, "port", 28200, "the first port")
	flags.IntVar(&c.groupCount, "groups", 3, "data groups")
	flags.IntVar(&c.routers, "routers", 2, "routers")
	flags.IntVar(&c.seconds, "seconds", 0, "start no fault after this long; 0 runs each fault once")
	flags.Uint64Var(&c.seed, "seed", 1, "decides the faults' order, victims and lengths")
	flags.StringVar(&c.faultList, "faults", "all", "all, none, or some of "+strings.Join(faultNames, ","))
	flags.StringVar(&c.workloadList, "workloads", "all", "all, or some of "+strings.Join(workloadNames, ","))
	flags.Func("set", "KEY=VALUE for cluster up; may be repeated", func(s string) error {
		c.settings = append(c.settings, "--set", s)
		return nil
	})
	flags.BoolVar(&c.weak, "weak", false, "w:1, local and secondary reads for all workers: MongoDB should fail, Waybill must not")
	flags.BoolVar(&c.sabotage, "sabotage", false, "no transactions or causal sessions, and repeated increments: any server should fail")
	flags.BoolVar(&c.strict, "strict", false, "expect plain reads to be atomic and fresh even if the server is no mongos")
	flags.BoolVar(&c.ranged, "ranged", false, "shard the workloads' collections by ranges of their keys, not by hashes")
	flags.BoolFunc("logins", "run with auth=true, and so with TLS between processes; not for rerun, split, backup or restore", func(string) error {
		c.password, c.settings = rand.Text(), append(c.settings, "--set", "auth=true")
		return os.Setenv("WAYBILL_ADMIN_PASSWORD", c.password)
	})
	flags.BoolVar(&c.late, "shard-late", false, "begin with unsharded collections; move them about, and shard them, under load")
	flags.BoolVar(&c.refine, "refine", false, "add fields, under load, to each shard key that is not _id; not with --shard-late")
	flags.BoolVar(&c.five, "five", false, "grow every group to five members first; not for nasty-*, replace-*, rolling-restart, swap-group* or lose-group*")
	flags.BoolVar(&c.keep, "keep", false, "keep the directory and the history after a pass too")
	flags.StringVar(&c.faketime, "faketime", "", "the path of libfaketimeMT.so.1: every clock is then wrong, and keeps jumping")
	flags.DurationVar(&c.clockError, "clock-error", slices.Max(clockErrors), "with --faketime, the largest jump past the fastest clock; 0 leaves clocks to the faults")
	flags.IntVar(&c.crowd, "crowd", 2400, "clients of the flood workload")
	flags.IntVar(&c.floor, "min-ops", 50, "successes needed of each kind of operation")
	flags.DurationVar(&c.recoveryLimit, "recovery-limit", 2*time.Minute, "time allowed to regain full health after a fault")
	flags.DurationVar(&c.untouchedLimit, "untouched-limit", 3*time.Second, "longest gap in writes allowed to a group that a fault did not touch")
	if err := flags.Parse(args); err != nil {
		return c, err
	}
	if c.command == "" || c.dir == "" || c.floor < 1 || flags.NArg() > 0 {
		return c, errors.New("want --cluster-cmd, --dir, a positive --min-ops and no other arguments")
	}
	return c, errors.Join(known(c.faultList, append(faultNames, "none")), known(c.workloadList, workloadNames))
}

func known(list string, names []string) error {
	for name := range strings.SplitSeq(list, ",") {
		if name != "all" && !slices.Contains(names, name) {
			return fmt.Errorf("%q is not one of %v", name, names)
		}
	}
	return nil
}

func main() {
	log.SetFlags(0)
	// These stay caught to the end, so that a second signal or a closed pipe cannot cut cleanup short.
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	r := &Run{history: &History{began: time.Now()}}
	var err error
	if r.Config, err = parseFlags(os.Args[1:]); err == nil {
		err = r.claimDirectory()
	}
	if err == nil {
		err = r.test(ctx)
	}
	if err != nil {
		r.report.untested("%v", err)
	}
	code := 0
	if r.report.Violations != nil {
		code = 1
	} else if r.report.Untested != nil {
		code = 2
	}
	if r.cluster != nil && (code == 0 && !r.keep || code == 2 && ctx.Err() != nil) {
		os.RemoveAll(r.dir)
	} else if r.cluster != nil {
		r.report.History = filepath.Join(r.dir, "history.jsonl")
		if err := r.history.save(r.report.History); err != nil {
			r.report.History = err.Error()
		}
	}
	r.report.Verdict, r.report.Seed, r.report.Mongos = []string{"holds", "violation", "inconclusive"}[code], r.seed, r.mongos
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	encoder.Encode(r.report)
	os.Exit(code)
}

// claimDirectory insists on an empty directory, so that the checker never kills or deletes what is not its own.
func (r *Run) claimDirectory() (err error) {
	if entries, _ := os.ReadDir(r.dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty", r.dir)
	}
	if err = os.MkdirAll(r.dir, 0o755); err != nil {
		return err
	}
	if r.dir, err = filepath.Abs(r.dir); err != nil {
		return err
	}
	if r.dir, err = filepath.EvalSymlinks(r.dir); err != nil {
		return err
	}
	r.cluster = &Cluster{command: r.command, dir: filepath.Join(r.dir, "cluster"), scratch: r.dir, faketime: r.faketime,
		wall:   Firewall{table: "promises_" + strconv.Itoa(r.port)},
		killed: map[string]bool{}, marks: map[string]bool{}, exits: map[string]int{}}
	return nil
}

// test returns an error only if it could not do its job. What it learns of the database goes in the report.
func (r *Run) test(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, r.cluster.down()) }()
	status, err := r.bringUp(ctx)
	if err != nil {
		return err
	}
	chosenFaults, workloads := r.choose(status)
	if r.report.Untested != nil {
		return nil
	}
	if err := checkLossIsJudged(chosenFaults, workloads); err != nil {
		return err
	}
	if err := r.applyLoad(ctx, chosenFaults, workloads); errors.Is(err, errNoRecovery) && ctx.Err() == nil {
		r.report.violate("recovery/stuck", "%v", err)
	} else if err != nil {
		r.report.untested("%v", errors.Join(err, context.Cause(ctx)))
	}
	loadEnd := r.history.now()
	sleep(ctx, 2*maxDelay)

	// Read everything twice, the second time without the primaries, to see what the backups hold.
	if ctx.Err() == nil && r.readFinal(ctx, workloads) && chosenFaults != nil && r.report.Violations == nil {
		if status, err = r.cluster.heal(ctx, r.recoveryLimit); err == nil {
			log.Printf("%6.1fs reading again without the primaries", r.history.now().Seconds())
			for _, group := range status.dataGroups() {
				err = errors.Join(err, r.cluster.kill(status.members(group)[0]))
			}
			r.readFinal(ctx, workloads)
		}
	}
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	r.judge(chosenFaults, workloads, loadEnd)
	return err
}

func (r *Run) bringUp(ctx context.Context) (status Status, err error) {
	args := []string{"--groups", strconv.Itoa(r.groupCount), "--routers", strconv.Itoa(r.routers), "--port", strconv.Itoa(r.port), "--detach"}
	if _, err = r.cluster.call(ctx, 5*time.Minute, "up", append(args, r.settings...)...); err != nil {
		return status, err
	}
	if status, err = r.cluster.heal(ctx, r.recoveryLimit); err != nil {
		return status, err
	}
	for _, group := range filter(append(status.dataGroups(), "catalog"), func(string) bool { return r.five }) {
		if _, err = r.cluster.call(ctx, time.Minute, "grow", group); err != nil {
			return status, err
		}
	}
	if r.faketime != "" { // `cluster up` has one environment for all, so start each process again with its own.
		if err = r.cluster.kill(status.Processes...); err != nil {
			return status, err
		}
		if status, err = r.cluster.heal(ctx, r.recoveryLimit); err != nil {
			return status, err
		}
	}
	r.uri, r.groups = status.URI, status.dataGroups()
	r.served = make([]atomic.Int64, len(r.groups))
	c, err := r.connect("hello", 0, defaults)
	if err != nil {
		return status, err
	}
	var hello struct{ Msg string }
	if err = within(ctx, time.Minute, func(ctx context.Context) error {
		return c.driver.Database("admin").RunCommand(ctx, bson.M{"hello": 1}).Decode(&hello)
	}); err != nil {
		return status, err
	}
	r.mongos = hello.Msg == "isdbgrid"
	r.strict = r.strict || r.mongos
	if r.mongos != (status.routers() != nil) || r.mongos && len(r.groups) != r.groupCount {
		return status, fmt.Errorf("status has %d routers and %d groups, and hello.msg is %q", len(status.routers()), len(r.groups), hello.Msg)
	}
	for i, host := range options.Client().ApplyURI(r.uri).Hosts {
		if r.mongos {
			if c, err = r.connect("status", i, defaults, host); err != nil {
				return status, err
			}
			r.askers = append(r.askers, c)
		}
	}
	return status, nil
}

// selected decides on one fault or workload. "all" skips what the cluster cannot support, unless it is a mongos,
// which must support everything.
func (r *Run) selected(list, name string, inAll, supported bool) bool {
	names := strings.Split(list, ",")
	named := slices.Contains(names, name)
	switch {
	case !named && !(inAll && slices.Contains(names, "all")):
		return false
	case !supported && (named || r.mongos):
		r.report.untested("%s cannot run on this cluster", name)
	case !supported:
		r.report.Skipped = append(r.report.Skipped, name)
	}
	return supported
}

func (r *Run) choose(status Status) ([]fault, []workload) {
	all := []workload{r.appendWorkload(), r.bankWorkload(), r.sessionWorkload(), r.registerWorkload(), r.incWorkload(), r.statusWorkload(),
		r.escrowWorkload(), r.skewWorkload(), r.lookupWorkload(), r.moveWorkload(),
		r.pagesWorkload(), r.indexedWorkload(), r.orderWorkload(), r.advanceWorkload(), r.uniqueWorkload(), r.manyWorkload(), r.queueWorkload(),
		r.rerunWorkload(), r.buildWorkload(), r.backupWorkload(), r.namesWorkload(), r.cursorsWorkload(), r.expiryWorkload(), r.restoreWorkload(), r.splitWorkload(),
		r.birthsWorkload("births"), r.twinsWorkload(), r.bulkyWorkload(), r.surviveWorkload(), r.batchesWorkload(), r.streamsWorkload(), r.reportsWorkload(), r.zonesWorkload(),
		r.birthsWorkload("creates", "define", "indexes"), r.foldsWorkload(), r.archiveWorkload(), r.poolsWorkload(), r.floodWorkload(), r.numbersWorkload()}
	return filter(faults, func(f fault) bool {
			return r.selected(r.faultList, f.name, !f.optIn, f.needs == nil || f.needs(status))
		}),
		filter(all, func(w workload) bool {
			return r.selected(r.workloadList, w.name, !w.optIn, r.mongos || !w.optIn && (r.strict || w.name != "register"))
		})
}

// prepare makes a workload's collection, and returns the group of each of its first n keys.
func (r *Run) prepare(ctx context.Context, w workload, n int) (placement []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	c, err := r.connect(w.name, 0, majority)
	if err != nil {
		return nil, err
	}
	defer c.driver.Disconnect(ctx)
	isLate := r.late && w.name != "availability"
	if isLate || w.ownRanges {
		err = c.coll.Database().CreateCollection(ctx, w.name)
	} else if r.mongos && r.ranged && w.name != "availability" {
		err = c.shardByRanges(ctx, w)
	} else if r.mongos {
		err = c.driver.Database("admin").RunCommand(ctx, bson.D{
			{Key: "shardCollection", Value: database + "." + w.name}, {Key: "key", Value: w.key("hashed")}}).Err()
	} else {
		err = c.coll.Database().CreateCollection(ctx, w.name)
	}
	if err == nil && w.setup != nil {
		err = w.setup(ctx, c)
	}
	if err == nil {
		placement, err = c.locate(ctx, w, n)
	}
	if err == nil && !isLate && len(r.groups) > 1 && len(slices.Compact(slices.Clone(placement))) < 2 {
		err = errors.New("its keys all live in one group")
	}
	if err != nil {
		return nil, fmt.Errorf("preparing %s: %w", w.name, err)
	}
	return placement, nil
}

// applyLoad runs the workloads and the faults, and returns when every operation has ended.
func (r *Run) applyLoad(ctx context.Context, chosen []fault, workloads []workload) error {
	for _, w := range filter(workloads, func(w workload) bool { return w.first != nil }) {
		c, err := r.connect(w.name, 0, majority)
		if err != nil {
			return err
		}
		if err := w.first(ctx, c); err != nil {
			return fmt.Errorf("preparing %s: %w", w.name, err)
		}
	}
	placement, err := r.prepare(ctx, workload{name: "availability"}, 50*len(r.groups))
	if err != nil {
		return err
	}
	for _, w := range workloads {
		if _, err := r.prepare(ctx, w, accounts); err != nil {
			return err
		}
	}
	if r.movable = filter(workloads, func(w workload) bool { return w.check != nil }); r.movable == nil {
		r.movable = workloads
	}
	sleep(ctx, time.Second) // Even a lagging secondary should have the opening balances.

	var load sync.WaitGroup
	defer load.Wait()
	stop, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	if err := r.startProbes(ctx, stop, placement, &load); err != nil {
		return err
	}
	if slices.ContainsFunc(workloads, func(w workload) bool { return w.name == "bank" }) {
		if r.sweeper, err = r.connect("bank", 0, majority); err != nil {
			return err
		}
		r.sweeper.workload = "availability"
	}
	routers := options.Client().ApplyURI(r.uri).Hosts
	for _, w := range workloads {
		var clients []*Client
		for i := range w.workers {
			level, hosts := majority, []string(nil)
			if r.weak {
				level = weak
			} else if r.mongos { // No concern may trade a promise away.
				level = concerns(i % 3)
			}
			if r.mongos && w.pinned {
				hosts = []string{routers[i%len(routers)]}
			}
			var c *Client
			switch {
			case w.pools == nil:
				c, err = r.connect(w.name, i, level, hosts...)
			case i < len(w.pools):
				c, err = r.connectWith(options.Client().SetMaxPoolSize(w.pools[i]), w.name, i, level, hosts...)
			default:
				c, err = clients[i%len(w.pools)].share(i)
			}
			if err != nil {
				return err
			}
			clients = append(clients, c)
			load.Go(func() {
				for sleep(stop, between(c.rng, 0, 2*w.pause)) {
					w.step(ctx, c)
				}
			})
		}
	}
	if !r.awaitWrites(ctx, 30*time.Second) {
		return errors.New("a group took no writes even before the first fault")
	}
	for _, w := range filter(r.movable, func(workload) bool { return r.late }) {
		c, err := r.connect("shard", 0, defaults)
		if err != nil {
			return err
		}
		load.Go(func() { c.shardLate(stop, w) })
	}
	for i, w := range filter(workloads, func(w workload) bool { return r.addedFields(w) != nil }) {
		c, err := r.connect("refine", i, defaults)
		if err != nil {
			return err
		}
		load.Go(func() { c.refineKey(stop, w) })
	}
	if r.faketime != "" && r.clockError != 0 {
		load.Go(func() { r.jumpClocks(stop) })
	}
	if err := r.injectFaults(ctx, chosen); err != nil {
		return err
	}
	sleep(ctx, 5*time.Second)
	_, err = r.recover(ctx)
	return err
}

// recover heals the cluster, and waits until it both reports health and takes writes.
func (r *Run) recover(ctx context.Context) (Status, error) {
	status, err := r.cluster.heal(ctx, r.recoveryLimit)
	r.noteCounters(status)
	if err == nil && !r.awaitWrites(ctx, r.recoveryLimit) {
		err = fmt.Errorf("%w: status shows health, but a group takes no writes", errNoRecovery)
	}
	return status, err
}

var counterLine = regexp.MustCompile(`(?m)^waybill_(backup_pages|kept_pages_served|reads_narrowed|snapshots_advanced|gate_held|gate_refused|gate_dropped|connections_moved)_total\S* (\S+)$`)

func (r *Run) noteCounters(status Status) {
	sums, web := map[string]float64{}, http.Client{Timeout: time.Second}
	for _, p := range filter(status.Processes, func(p Process) bool { return p.State != "backup" }) {
		if reply, err := web.Get(p.HTTP + "/metrics"); err == nil {
			page, _ := io.ReadAll(reply.Body)
			reply.Body.Close()
			for _, line := range counterLine.FindAllStringSubmatch(string(page), -1) {
				value, _ := strconv.ParseFloat(line[2], 64)
				sums[line[1]] += value
			}
		}
	}
	for name, sum := range r.report.Counters {
		sums[name] = max(sums[name], sum)
	}
	r.report.Counters = sums
}

// readFinal reads each collection whole, with strong concerns whatever the workers used.
func (r *Run) readFinal(ctx context.Context, workloads []workload) bool {
	for _, w := range workloads {
		if len(r.history.of(w.name)) == 0 {
			return false
		}
		c, err := r.connect(w.name, 0, majority)
		if err != nil {
			r.report.untested("%v", err)
			return false
		}
		if w.settle != nil {
			w.settle(ctx)
		}
		var last *Op
		if !poll(ctx, r.recoveryLimit, 500*time.Millisecond, func() bool {
			last = c.do(ctx, "final", 30*time.Second, func(ctx context.Context, op *Op) error {
				// A new MongoDB primary's majority reads are stale until it has committed something.
				if !r.mongos {
					if _, err := c.coll.Database().Collection("availability").InsertOne(ctx, Doc{ID: -r.unique()}); err != nil {
						return err
					}
				}
				return c.scan(ctx, op, bson.M{}, options.Find())
			})
			return last.Outcome == OK
		}) {
			if ctx.Err() == nil {
				r.report.violate("recovery/unreadable", "%s: %s", w.name, last.Error)
			}
			return false
		}
	}
	return true
}

var errorName, panicLine = regexp.MustCompile(`\(([A-Z][A-Za-z]+)\) `), regexp.MustCompile(`.*(panicked|met a bug in Waybill).*`)

// judge runs the checkers, and refuses a pass to a run that did too little.
func (r *Run) judge(chosen []fault, workloads []workload, loadEnd time.Duration) {
	report := &r.report
	report.Faults, report.Ops, report.LongestOutage = map[string]int{}, map[string]map[Outcome]int{}, map[string]float64{}
	report.Exits, report.Errors = r.cluster.exits, map[string]int{}
	logs, _ := filepath.Glob(filepath.Join(r.cluster.dir, "logs", "*"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		for _, line := range panicLine.FindAll(text, 10) {
			report.violate("server/panic", "%s: %s", filepath.Base(path), line)
		}
	}
	for _, op := range r.history.of(append(workloadNames, "refine")...) {
		name := op.Workload + "/" + op.Kind
		if report.Ops[name] == nil {
			report.Ops[name] = map[Outcome]int{}
		}
		report.Ops[name][op.Outcome]++
		if match := errorName.FindStringSubmatch(op.Error); match != nil {
			if report.Errors[match[1]]++; match[1] == "InternalError" {
				report.violate("server/internal-error", "op %d (%s): %s", op.Index, name, op.Error)
			}
		}
		if op.Resent {
			report.Resent++
		}
		if op.Transient {
			report.Transient++
		}
	}
	for _, op := range r.history.of("fault") {
		if op.Outcome == OK {
			report.Faults[op.Kind]++
		}
	}
	for _, f := range chosen {
		if report.Faults[f.name] == 0 {
			report.untested("fault %s was never injected", f.name)
		}
	}

	if sharded := filter(r.history.of("shard"), func(op *Op) bool { return op.Outcome == OK }); r.late && len(sharded) < len(r.movable) {
		report.untested("only %d of %d collections were sharded", len(sharded), len(r.movable))
	}

	r.judgeRefinements(workloads)

	availability := &Findings{}
	if r.selected(r.workloadList, "availability", true, true) {
		availability = &report.Findings
		workloads = append(workloads, workload{name: "availability", kinds: []string{"probe", "txn-probe"}})
	}
	report.Outages = checkAvailability(r.history.of("availability", "fault"), failoverLimit, r.untouchedLimit, availability)
	for _, outage := range filter(report.Outages, func(o Outage) bool { return o.Single }) {
		for group, seconds := range outage.Touched {
			report.LongestOutage[group] = max(report.LongestOutage[group], seconds)
		}
	}

	for _, w := range workloads {
		ops := r.history.of(w.name)
		for _, kind := range w.kinds {
			done := filter(ops, func(op *Op) bool { return op.Kind == kind && op.Outcome == OK })
			if len(done) < r.floor {
				report.untested("%s/%s succeeded %d times; want %d", w.name, kind, len(done), r.floor)
			} else if done[len(done)-1].End < loadEnd*3/4 {
				report.untested("%s/%s never succeeded in the last quarter of the load", w.name, kind)
			}
		}
		if w.counter != "" && report.Counters[w.counter] == 0 {
			report.untested("%s: no process counted any %s", w.name, w.counter)
		}
		if w.check != nil {
			w.check(ops, &report.Findings)
			if finals(ops) == nil {
				report.untested("%s has no final read", w.name)
			}
		}
	}
}
