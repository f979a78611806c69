package main

// An opt-in workload of leases that last an hour, and the fault that gives one process a clock that is a day out.

import (
	"context"
	"errors"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// Every lease is dated by the server. Litter, which has a negative ID, is years overdue, and shows that expiry is running.
func (r *Run) expiryWorkload() workload {
	return workload{name: "expiry", optIn: true, workers: 2, pause: 20 * time.Millisecond, kinds: []string{"lease", "litter", "audit"},
		setup: func(ctx context.Context, c *Client) error {
			_, err := c.coll.Indexes().CreateOne(ctx, mongo.IndexModel{Keys: bson.M{"at": 1}, Options: options.Index().SetExpireAfterSeconds(3600)})
			return err
		},
		step: func(ctx context.Context, c *Client) {
			kind := pick(c.rng, []string{"lease", "lease", "lease", "lease", "litter", "audit"})
			c.do(ctx, kind, patience, func(ctx context.Context, op *Op) (err error) {
				switch kind {
				case "lease":
					op.Key = c.rng.Int64N(300)
					stamp := pick(c.rng, []any{bson.M{"$currentDate": bson.M{"at": true}}, bson.A{bson.M{"$set": bson.M{"at": "$$NOW"}}}})
					_, err = c.coll.UpdateOne(ctx, id(op.Key), stamp, options.UpdateOne().SetUpsert(true))
				case "litter":
					op.Key = -r.unique()
					_, err = c.coll.InsertOne(ctx, bson.M{"_id": op.Key, "at": time.Now().AddDate(-10, 0, 0)})
				default:
					err = c.scan(ctx, op, bson.M{}, options.Find())
				}
				return err
			})
		},
		check: checkExpiry,
	}
}

// checkExpiry wants every read to have each lease that was taken before it began. No run lasts for a lease's hour.
func checkExpiry(ops []*Op, f *Findings) {
	taken := map[int64]*Op{}
	isSwept := false
	for _, op := range filter(ops, func(op *Op) bool { return op.Outcome == OK }) {
		if op.Kind == "lease" || op.Kind == "litter" {
			if taken[op.Key] == nil {
				taken[op.Key] = op
			}
			continue
		}
		docs := byID(op.Docs)
		for key, write := range taken {
			switch _, found := docs[key]; {
			case found || write.End > op.Start:
			case write.Kind == "litter":
				isSwept = true
				delete(taken, key)
			default:
				f.violate("expiry/early", "op %d lacks lease %d, which op %d took", op.Index, key, write.Index)
			}
		}
	}
	if !isSwept {
		f.untested("expiry: nothing overdue was deleted")
	}
}

// misleadClock gives a primary or a router the wrong time for longer than expiry takes, while all others have the right one.
func (s *scene) misleadClock(offset time.Duration) error {
	if s.faketime == "" || s.run.clockError != 0 {
		return errors.New("it needs --faketime and --clock-error 0")
	}
	victim := pick(s.rng, []Process{s.a, s.a, s.router(), s.status.members("catalog")[0]})
	s.op.Groups, s.op.Status = nil, victim.Name
	err := s.run.setClock(s.clockFile(victim), offset)
	sleep(s.ctx, 10*time.Second)
	return errors.Join(err, s.run.setClock(s.clockFile(victim), 0))
}
