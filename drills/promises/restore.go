package main

// An opt-in workload that keeps spoiling some collections and restoring them from one backup.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const archives, docsPerArchive = 3, 200

func (c *Client) archive(number int64) *mongo.Collection {
	return c.driver.Database("archives").Collection(strconv.FormatInt(number, 10))
}

// tool runs one of the binary's tools against the cluster.
func (r *Run) tool(ctx context.Context, name string, args ...string) error {
	command := exec.CommandContext(ctx, r.command, append([]string{name, "--uri", r.uri}, args...)...)
	command.SysProcAttr = ownProcessGroup()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output[max(0, len(output)-300):])
	}
	return nil
}

// Key is the archive. An audit's Count is its unique indexes. Each Value is a document added after a restore.
func (r *Run) restoreWorkload() workload {
	dir := filepath.Join(r.dir, "archives")
	audit := func(ctx context.Context, c *Client) {
		for key := range int64(archives) {
			c.do(ctx, "audit", patience, func(ctx context.Context, op *Op) error {
				indexes, err := c.archive(key).Indexes().ListSpecifications(ctx)
				op.Key, op.Count = key, int64(len(filter(indexes, func(index mongo.IndexSpecification) bool { return index.Name == "slot" && index.Unique != nil })))
				reader := Client{coll: c.archive(key)}
				return errors.Join(err, reader.scan(ctx, op, bson.M{}, options.Find()))
			})
		}
	}
	return workload{name: "restore", optIn: true, workers: 1, pause: 50 * time.Millisecond, kinds: []string{"restore", "add", "audit"},
		first: func(ctx context.Context, c *Client) error {
			err := c.admin(ctx, time.Minute, &bson.M{}, bson.E{Key: "shardCollection", Value: "archives.0"}, bson.E{Key: "key", Value: bson.M{"tag": "hashed"}})
			var docs []Doc
			for key := range int64(docsPerArchive) {
				docs = append(docs, Doc{ID: -1 - key, Tag: 1 + key})
			}
			for key := range int64(archives) {
				slot := mongo.IndexModel{Keys: bson.D{{Key: "tag", Value: 1}, {Key: "rank", Value: 1}}, Options: options.Index().SetName("slot").SetUnique(true)}
				_, indexErr := c.archive(key).Indexes().CreateOne(ctx, slot)
				_, insertErr := c.archive(key).InsertMany(ctx, docs)
				err = errors.Join(err, indexErr, insertErr)
			}
			return errors.Join(err, r.tool(ctx, "backup", "--out", dir))
		},
		step: func(ctx context.Context, c *Client) {
			c.do(ctx, "restore", reshapeLimit, func(ctx context.Context, _ *Op) error { return r.tool(ctx, "restore", "--from", dir, "--drop") })
			for range 2 {
				for key := range int64(archives) {
					c.do(ctx, "add", patience, func(ctx context.Context, op *Op) error {
						op.Key, op.Value = key, r.unique()
						_, err := c.archive(key).InsertOne(ctx, Doc{ID: op.Value, Tag: -op.Value})
						return err
					})
				}
				sleep(ctx, between(c.rng, 0, 200*time.Millisecond))
				audit(ctx, c)
			}
		},
		check: checkRestores,
	}
}

// checkRestores wants every restore to succeed, and to leave just the backup and what has been added since.
func checkRestores(ops []*Op, f *Findings) {
	var last *Op
	added := map[int64]*Op{}
	for _, op := range ops {
		switch {
		case op.Kind == "restore":
			if last = op; op.Outcome != OK {
				f.violate("restore/failed", "op %d: %s", op.Index, op.Error)
			}
			// One of unknown outcome may yet arrive.
			maps.DeleteFunc(added, func(_ int64, add *Op) bool { return add.Outcome == OK })
		case op.Kind == "add":
			added[op.Value] = op
		case op.Kind == "audit" && op.Outcome == OK && last.Outcome == OK:
			docs := byID(op.Docs)
			if saved := len(filter(op.Docs, func(doc Doc) bool { return doc.ID < 0 })); saved != docsPerArchive || len(docs) != len(op.Docs) || op.Count != 1 {
				f.violate("restore/not-whole", "after op %d, op %d has %d of the backup's documents and %d unique indexes", last.Index, op.Index, saved, op.Count)
			}
			for key := range docs {
				if key > 0 && added[key] == nil {
					f.violate("restore/not-replaced", "after op %d, op %d still has %d", last.Index, op.Index, key)
				}
			}
			for key, add := range added {
				if _, found := docs[key]; !found && add.Outcome == OK && add.Key == op.Key {
					f.violate("restore/lost", "op %d lacks what op %d added after the restore", op.Index, add.Index)
				}
			}
		}
	}
}
