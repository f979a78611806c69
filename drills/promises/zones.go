package main

// An opt-in workload for key zones. Every group is in the zone but the last of those that the cluster began with.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

const zonedHomes = accounts / 2 // from 0

// Key is the document, and Value the number that a write and its repeat share.
func (r *Run) zonesWorkload() workload {
	const namespace = database + ".zones"
	secret, outsider := rand.Text(), ""
	if len(r.groups) > 0 {
		outsider = r.groups[len(r.groups)-1]
	}
	w := workload{name: "zones", optIn: true, shardKey: "home", ownRanges: true, workers: 16, pause: 10 * time.Millisecond,
		kinds: []string{"write", "repeat", "locate"}, check: func(ops []*Op, f *Findings) { checkZones(ops, outsider, f) }}
	admit := func(ctx context.Context, c *Client) error {
		var listed struct {
			Shards []struct {
				Name string `bson:"_id"`
				Tags []string
			}
		}
		err := c.admin(ctx, patience, &listed, bson.E{Key: "listShards", Value: 1})
		for _, group := range listed.Shards {
			if group.Name != outsider && group.Tags == nil {
				err = errors.Join(err, c.admin(ctx, patience, &bson.M{}, bson.E{Key: "addShardToZone", Value: group.Name}, bson.E{Key: "zone", Value: "eu"}))
			}
		}
		return err
	}
	w.setup = func(ctx context.Context, c *Client) error {
		err := errors.Join(admit(ctx, c),
			c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "updateZoneKeyRange", Value: namespace},
				bson.E{Key: "min", Value: w.key(0)}, bson.E{Key: "max", Value: w.key(zonedHomes)}, bson.E{Key: "zone", Value: "eu"}),
			c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "shardCollection", Value: namespace}, bson.E{Key: "key", Value: w.key(1)}),
			c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "moveChunk", Value: namespace}, bson.E{Key: "find", Value: w.key(zonedHomes)}, bson.E{Key: "to", Value: outsider}),
			c.coll.Database().RunCommand(ctx, bson.D{{Key: "createIndexes", Value: w.name},
				{Key: "indexes", Value: bson.A{bson.M{"name": "sender", "key": bson.M{"sender": 1}, "global": true}}}}).Err())
		var docs []bson.M
		for key := range int64(zonedHomes) {
			docs = append(docs, bson.M{"_id": key, "home": key, "sender": secret}, bson.M{"_id": zonedHomes + key, "home": zonedHomes + key})
		}
		_, insertErr := c.coll.InsertMany(ctx, docs)
		return errors.Join(err, insertErr)
	}
	w.step = func(ctx context.Context, c *Client) {
		if c.number == 0 {
			admit(ctx, c)
			c.do(ctx, "locate", patience, func(ctx context.Context, op *Op) (err error) {
				op.Groups, err = c.locate(ctx, w, zonedHomes)
				return err
			})
			return
		}
		key, number := c.rng.Int64N(accounts), r.unique()
		query, update := id(key), bson.M{"$inc": bson.M{"v": 1}}
		if key%2 == 0 && c.rng.IntN(2) == 0 {
			query["home"] = key
		} else if key%2 == 1 { // It moves about on its own side of the zone's bound.
			update["$set"] = bson.M{"home": key/zonedHomes*zonedHomes + c.rng.Int64N(zonedHomes)}
		}
		command := bson.D{{Key: "findAndModify", Value: w.name}, {Key: "query", Value: query}, {Key: "update", Value: update},
			{Key: "new", Value: true}, {Key: "txnNumber", Value: number}}
		send := func(ctx context.Context, op *Op) error {
			var reply struct{ Value Doc }
			err := c.coll.Database().RunCommand(mongo.NewSessionContext(ctx, c.session), command).Decode(&reply)
			op.Key, op.Value, op.Docs = key, number, []Doc{reply.Value}
			return err
		}
		c.do(ctx, "write", patience, send)
		sleep(ctx, between(c.rng, 0, 8*time.Second>>(c.number%8)))
		c.do(ctx, "repeat", patience, send)
	}
	w.settle = func(ctx context.Context) {
		status, _ := r.cluster.status(ctx)
		for _, p := range filter(status.Processes, func(p Process) bool { return p.Kind == "node" }) {
			filepath.WalkDir(p.DataDir, func(path string, _ fs.DirEntry, _ error) error {
				if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
					r.history.add(&Op{Workload: w.name, Kind: "on-disk", Outcome: OK, Groups: []string{p.Group}, Status: path})
					return fs.SkipAll
				}
				return nil
			})
		}
	}
	return w
}

func checkZones(ops []*Op, outsider string, f *Findings) {
	answers, tried, answered := map[int64]*Op{}, map[int64]int64{}, map[int64]int64{}
	for _, op := range ops {
		if op.Kind == "write" {
			tried[op.Key]++
		}
		switch first := answers[op.Value]; {
		case strings.Contains(op.Error, "(OutcomeUnknown)") || strings.Contains(op.Error, "(TransactionTooOld)"):
			f.violate("zones/unanswered", "op %d: %s", op.Index, op.Error)
		case op.Outcome != OK:
		case slices.Contains(op.Groups, outsider) || slices.Contains(op.Groups, "catalog"):
			f.violate("zones/outside", "op %d (%s) found the zone's data in %v %s", op.Index, op.Kind, op.Groups, op.Status)
		case op.Kind != "write" && op.Kind != "repeat":
		case first == nil:
			answers[op.Value] = op
			answered[op.Key]++
		case !reflect.DeepEqual(first.Docs, op.Docs):
			f.violate("zones/another-answer", "op %d got %v, and its repeat %v", first.Index, first.Docs, op.Docs)
		}
	}
	for _, final := range finals(ops) {
		for key, most := range tried {
			if v := byID(final.Docs)[key].V; v < answered[key] || v > most {
				f.violate("zones/miscounted", "document %d has %d of %d writes, of which %d were answered", key, v, most, answered[key])
			}
		}
	}
	if !slices.ContainsFunc(ops, func(op *Op) bool { return op.Kind == "on-disk" }) {
		f.untested("zones: the search of the disks did not find the zone's values even in its own groups")
	}
}
