package main

// An opt-in workload that keeps an archive, with an archiver that keeps being killed. It reads other workloads'
// collections at a snapshot, restores them to the snapshot's time beside the live ones, and compares the two.

import (
	"context"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

var archived = []string{"bank", "escrow", "unique", "pages", "order", "advance", "lookup", "twins", "folds", "zones"}

// A "compare" has the collection and the time in Status, and in Count the documents that only one side had.
func (r *Run) archiveWorkload() workload {
	dir := filepath.Join(r.dir, "archive")
	supervising, stopSupervising := context.WithCancel(context.Background())
	awaitTime := func(ctx context.Context, args ...string) (err error) {
		poll(ctx, reshapeLimit, time.Second, func() bool {
			err = r.tool(ctx, "restore", append([]string{"--check", "--from", dir}, args...)...)
			return err == nil
		})
		return err
	}
	return workload{name: "archive", optIn: true, workers: 1, pause: 500 * time.Millisecond, kinds: []string{"compare"}, check: checkArchive,
		setup: func(ctx context.Context, _ *Client) error {
			c, err := r.connect("archive", 0, defaults)
			if err != nil {
				return err
			}
			go c.superviseArchiver(supervising, dir)
			return awaitTime(ctx, "--to-time", "latest")
		},
		settle: func(context.Context) { stopSupervising() },
		step: func(ctx context.Context, c *Client) {
			var at bson.Timestamp
			var chosen, renames []string
			live, beside := map[string]map[string]int{}, c.driver.Database(fmt.Sprint("restored", r.unique()))
			for _, name := range filter(archived, func(name string) bool {
				return slices.ContainsFunc(r.movable, func(w workload) bool { return w.name == name })
			}) {
				var err error
				if live[name], err = snapshot(ctx, c.coll.Database(), name, &at); err != nil {
					return
				}
				chosen = append(chosen, "--collection", database+"."+name)
				renames = append(renames, "--rename", database+"."+name+"="+beside.Name()+"."+name)
			}
			chosen = append(chosen, "--to-time", fmt.Sprint(at.T, ",", at.I))
			if c.do(ctx, "restore", 2*reshapeLimit, func(ctx context.Context, _ *Op) error {
				if err := awaitTime(ctx, chosen...); err != nil {
					return err
				}
				return r.tool(ctx, "restore", slices.Concat(chosen, renames, []string{"--from", dir})...)
			}).Outcome != OK {
				return
			}
			for name, docs := range live {
				c.do(ctx, "compare", time.Minute, func(ctx context.Context, op *Op) error {
					restored, err := snapshot(ctx, beside, name, &bson.Timestamp{})
					for doc, times := range restored {
						docs[doc] -= times
					}
					maps.DeleteFunc(docs, func(_ string, times int) bool { return times == 0 })
					op.Count, op.Status = int64(len(docs)), fmt.Sprint(name, " at ", at)
					return err
				})
			}
			within(ctx, time.Minute, beside.Drop)
		},
	}
}

func (c *Client) superviseArchiver(ctx context.Context, dir string) {
	for sleep(ctx, time.Second) {
		c.do(ctx, "follow", between(c.rng, 20*time.Second, time.Minute), func(ctx context.Context, op *Op) error {
			command := exec.CommandContext(ctx, c.run.command, "backup", "--uri", c.run.uri, "--follow", "--every-s", "1", "--out", dir)
			command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
			output, err := command.CombinedOutput()
			if op.Status = string(output); ctx.Err() == nil {
				return fmt.Errorf("it ended by itself (%v): %s", err, output)
			}
			return nil
		})
	}
}

// snapshot counts a collection's documents by their bytes. They must fit in one batch. It sets the time, if that is zero.
func snapshot(ctx context.Context, db *mongo.Database, name string, at *bson.Timestamp) (map[string]int, error) {
	concern := bson.M{"level": "snapshot"}
	if !at.IsZero() {
		concern["atClusterTime"] = *at
	}
	var reply struct {
		Cursor struct {
			ID   int64
			Docs []bson.Raw     `bson:"firstBatch"`
			At   bson.Timestamp `bson:"atClusterTime"`
		}
	}
	err := within(ctx, 5*patience, func(ctx context.Context) error {
		return db.RunCommand(ctx, bson.D{{Key: "find", Value: name}, {Key: "batchSize", Value: 1_000_000},
			{Key: "readConcern", Value: concern}}).Decode(&reply)
	})
	if err == nil && reply.Cursor.ID != 0 {
		err = fmt.Errorf("%s takes more than one batch", name)
	}
	docs := map[string]int{}
	for _, doc := range reply.Cursor.Docs {
		docs[string(doc)]++
	}
	*at = reply.Cursor.At
	return docs, err
}

func checkArchive(ops []*Op, f *Findings) {
	for _, op := range ops {
		switch {
		case (op.Kind == "follow" || op.Kind == "restore") && op.Outcome != OK:
			f.violate("archive/failed", "op %d (%s): %s", op.Index, op.Kind, op.Error)
		case op.Kind == "follow" && strings.Contains(op.Status, "GAP"):
			f.violate("archive/gap", "op %d: %s", op.Index, op.Status)
		case op.Kind == "compare" && op.Outcome == OK && op.Count != 0:
			f.violate("archive/differs", "op %d: %d documents are not in both the snapshot and the restore of %s", op.Index, op.Count, op.Status)
		}
	}
}
