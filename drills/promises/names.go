package main

// An opt-in workload that renames, drops and replaces collections while letters are posted to them. Its time is divided
// into episodes, each a database of a few names, so that every episode can be judged whole and by itself.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	namesPerEpisode = 3
	turnsPerEpisode = 40 // a letter is the number of its turn, and a set of them must fit in 64 bits
	episodesKept    = 20 // they are read again, to see what a late copy of a command has done to them
)

// These say that a change to a collection has not taken effect, and never will.
var refusals = []int{26 /* NamespaceNotFound */, 48 /* NamespaceExists */, 117 /* ConflictingOperationInProgress */, 125 /* CommandFailed */}

// Key is the episode, Names the collections, and Value the letter.
func (r *Run) namesWorkload() workload {
	var turns atomic.Int64
	act := func(ctx context.Context, c *Client, kind string, episode, letter int64, from, to int) {
		db := c.driver.Database(fmt.Sprint("names", episode))
		source, target := db.Collection(strconv.Itoa(from)), db.Collection(strconv.Itoa(to))
		full := func(coll *mongo.Collection) string { return db.Name() + "." + coll.Name() }
		c.breakNext.Store(kind == "post" && c.rng.IntN(10) == 0)
		defer c.breakNext.Store(false)
		c.do(ctx, kind, patience, func(ctx context.Context, op *Op) (err error) {
			op.Key, op.Value, op.Names = episode, letter, []int{from, to}
			switch kind {
			case "post":
				_, err = source.InsertOne(ctx, Doc{ID: letter})
			case "read":
				reader := Client{coll: source}
				return reader.scan(ctx, op, bson.M{}, options.Find())
			case "rename", "rename-over":
				err = c.admin(ctx, patience, &bson.M{}, bson.E{Key: "renameCollection", Value: full(source)},
					bson.E{Key: "to", Value: full(target)}, bson.E{Key: "dropTarget", Value: kind == "rename-over"})
			case "out":
				err = db.RunCommand(ctx, bson.D{{Key: "aggregate", Value: source.Name()},
					{Key: "pipeline", Value: bson.A{bson.M{"$out": target.Name()}}}, {Key: "cursor", Value: bson.M{}}}).Err()
			case "drop":
				err = db.RunCommand(ctx, bson.M{"drop": source.Name()}).Err()
			case "drop-database":
				err = db.RunCommand(ctx, bson.M{"dropDatabase": 1}).Err()
			case "move":
				return c.admin(ctx, patience, &bson.M{}, bson.E{Key: "moveCollection", Value: full(source)},
					bson.E{Key: "toShard", Value: pick(c.rng, *r.targets.Load()).group})
			}
			if refusal, is := errors.AsType[mongo.ServerError](err); is && slices.ContainsFunc(refusals, refusal.HasErrorCode) {
				op.Status = "refused"
			}
			return err
		})
	}
	readAll := func(ctx context.Context, c *Client, episode int64) {
		for name := range namesPerEpisode {
			act(ctx, c, "read", episode, 0, name, name)
		}
	}
	return workload{name: "names", optIn: true, workers: 4, pause: 25 * time.Millisecond,
		kinds: []string{"post", "read", "rename", "rename-over", "out", "drop"},
		step: func(ctx context.Context, c *Client) {
			turn := turns.Add(1)
			episode, order := turn/turnsPerEpisode, c.rng.Perm(namesPerEpisode)
			kind := pick(c.rng, []string{"post", "post", "post", "post", "read", "read", "read", "read",
				"rename", "rename", "rename-over", "out", "drop", "move"})
			act(ctx, c, kind, episode, turn%turnsPerEpisode, order[0], order[1])
			if old := episode - episodesKept; turn%turnsPerEpisode == 0 && old >= 0 {
				readAll(ctx, c, old)
				act(ctx, c, "drop-database", old, 0, 0, 0)
				readAll(ctx, c, old)
			}
		},
		settle: func(ctx context.Context) {
			c, err := r.connect("names", 0, majority)
			if err != nil {
				r.report.untested("%v", err)
				return
			}
			defer c.driver.Disconnect(ctx)
			for episode := range turns.Load()/turnsPerEpisode + 1 {
				readAll(ctx, c, episode)
			}
		},
		check: checkNames,
	}
}
