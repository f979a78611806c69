package main

// An opt-in workload whose documents are stored as deltas, and then lie idle for long enough to be folded.
// The documents of a family take each step together, and what they hold follows from the number of that step.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"
)

const foldFamilies, foldFamilySize, foldListLength = 60, 80, 6

func foldedDoc(key, step int64) Doc {
	doc := Doc{ID: key, V: step, Incs: map[string]int64{incField(step): step}}
	for n := max(1, step-foldListLength+1); n <= step; n++ {
		doc.List = append(doc.List, n)
	}
	return doc
}

func foldedPadding(key int64) string { return strings.Repeat("x", 300<<(key%4)) }

// keepWrongPadding leaves a padding only in the documents that had the wrong one, or none.
func keepWrongPadding(docs []Doc) []Doc {
	for place, doc := range docs {
		if docs[place].Padding = ""; doc.Padding != foldedPadding(doc.ID) {
			docs[place].Padding = strconv.Quote(doc.Padding)
		}
	}
	return docs
}

// Key is the family, and a "step" takes it to Value. A "report" reads every family, on backups, which have no cache.
func (r *Run) foldsWorkload() workload {
	members := func(family int64) bson.M {
		return bson.M{"_id": bson.M{"$gte": family * foldFamilySize, "$lt": (family + 1) * foldFamilySize}}
	}
	w := workload{name: "folds", optIn: true, workers: 5, pause: 50 * time.Millisecond, kinds: []string{"step", "read", "report"}}
	w.setup = func(ctx context.Context, c *Client) error {
		var docs []bson.M
		for key := range int64(foldFamilies * foldFamilySize) { // Small ones are folded whole, and large ones' deltas are merged.
			docs = append(docs, bson.M{"_id": key, "v": int64(0), "incs": foldedDoc(key, 0).Incs, "padding": foldedPadding(key)})
		}
		_, err := c.coll.InsertMany(ctx, docs)
		return err
	}
	w.step = func(ctx context.Context, c *Client) {
		switch c.number {
		case 0:
			reporter := Client{coll: c.coll.Clone(options.Collection().SetReadPreference(readpref.Secondary()))}
			c.do(ctx, "report", 3*patience, func(ctx context.Context, op *Op) error {
				return reporter.scan(ctx, op, bson.M{}, options.Find().SetProjection(bson.M{"padding": 0}))
			})
			sleep(ctx, 2*time.Second)
		case 1:
			c.do(ctx, "read", patience, func(ctx context.Context, op *Op) error {
				op.Key = c.rng.Int64N(foldFamilies)
				err := c.scan(ctx, op, members(op.Key), options.Find())
				op.Docs = keepWrongPadding(op.Docs)
				return err
			})
		default:
			c.transact(ctx, "step", func(ctx context.Context, op *Op) error {
				op.Key = (int64(op.Start/time.Second) + int64(c.number)) % foldFamilies
				before, err := c.get(ctx, op.Key*foldFamilySize)
				if op.Value = before.V + 1; err == nil {
					_, err = c.coll.UpdateMany(ctx, members(op.Key), bson.M{"$inc": bson.M{"v": int64(1)},
						"$set": bson.M{"incs." + incField(op.Value): op.Value}, "$unset": bson.M{"incs." + incField(before.V): 1},
						"$push": bson.M{"list": bson.D{{Key: "$each", Value: bson.A{op.Value}}, {Key: "$slice", Value: -foldListLength}}}})
				}
				return err
			})
		}
	}
	w.check = func(ops []*Op, f *Findings) {
		checkFolds(ops, f)
		if r.report.Counters["documents_folded"] = r.documentsFolded(); r.report.Counters["documents_folded"] == 0 {
			f.untested("folds: no member folded anything; set history_s to 30 or less")
		}
	}
	return w
}

var foldLine = regexp.MustCompile(`deltas have been folded.*documents\W+(\d+)`)

func (r *Run) documentsFolded() (sum float64) {
	logs, _ := filepath.Glob(filepath.Join(r.cluster.dir, "logs", "*"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		for _, line := range foldLine.FindAllSubmatch(text, -1) {
			count, _ := strconv.ParseFloat(string(line[1]), 64)
			sum += count
		}
	}
	return sum
}

func checkFolds(ops []*Op, f *Findings) {
	steps := opsByKey(filter(ops, func(op *Op) bool { return op.Kind == "step" }))
	taken := map[[2]int64]bool{}
	for _, op := range filter(ops, func(op *Op) bool { return op.Outcome == OK }) {
		if step := [2]int64{op.Key, op.Value}; op.Kind == "step" {
			if taken[step] {
				f.violate("folds/lost", "op %d took family %d to step %d again", op.Index, op.Key, op.Value)
			}
			taken[step] = true
			continue
		}
		families := map[int64][]Doc{}
		for _, doc := range op.Docs {
			families[doc.ID/foldFamilySize] = append(families[doc.ID/foldFamilySize], doc)
		}
		for family := range int64(foldFamilies) {
			if op.Kind != "read" || op.Key == family {
				checkFoldedFamily(op, families[family], steps[family], f)
			}
		}
	}
}

func checkFoldedFamily(read *Op, docs []Doc, steps []*Op, f *Findings) {
	if len(docs) != foldFamilySize || len(byID(docs)) != foldFamilySize {
		f.violate("folds/rows", "op %d (%s) saw %d rows of %d documents in one family", read.Index, read.Kind, len(docs), len(byID(docs)))
		return
	}
	seen := fmt.Sprintf("op %d (%s) saw document %d at step %d", read.Index, read.Kind, docs[0].ID, docs[0].V)
	for _, doc := range filter(docs, func(doc Doc) bool { return !reflect.DeepEqual(doc, foldedDoc(doc.ID, docs[0].V)) }) {
		f.violate("folds/differs", "%s, and also %+v", seen, doc)
	}
	var least, most int64
	for _, op := range steps {
		if op.Outcome == OK && op.End < read.Start {
			least = max(least, op.Value)
		}
		if op.Outcome != Failed && op.Start < read.End {
			most = max(most, op.Value)
		}
	}
	if docs[0].V < least || docs[0].V > most {
		f.violate("folds/wrong-step", "%s; want %d to %d", seen, least, most)
	}
}
