package main

// An opt-in workload that deals the commands of one transaction to any routers, two at a time, as a driver that sends
// parallel statements through a load balancer does. It commits whatever the statements were told.

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// Key is the ID, and a statement's Value the document that it inserts. Failed means that the ID can never commit.
func (r *Run) splitWorkload() workload {
	const workers = 4
	type client struct {
		links   [2][]*bare // one to each router, for each of two commands
		session bson.M
		number  int64
	}
	var clients [workers]client
	return workload{name: "split", optIn: true, workers: workers, pause: 10 * time.Millisecond, kinds: []string{"statement", "commit", "ask"},
		step: func(ctx context.Context, c *Client) {
			it, hosts := &clients[c.number], options.Client().ApplyURI(r.uri).Hosts
			for lane := range it.links {
				for _, host := range hosts[len(it.links[lane]):] {
					it.links[lane] = append(it.links[lane], &bare{host: host})
				}
			}
			if it.number++; it.session == nil || c.rng.IntN(20) == 0 {
				uuid := make([]byte, 16)
				rand.Read(uuid)
				it.session = bson.M{"id": bson.Binary{Subtype: bson.TypeBinaryUUID, Data: uuid}}
			}
			key, usual := r.unique(), c.rng.IntN(len(hosts))
			name := bson.D{{Key: "lsid", Value: it.session}, {Key: "txnNumber", Value: it.number}, {Key: "autocommit", Value: false}}
			var tokens [2]bson.Raw
			var both sync.WaitGroup
			send := func(lane int, kind, db string, command bson.D) {
				via := it.links[lane][pick(c.rng, []int{usual, usual, c.rng.IntN(len(hosts))})]
				delay := between(c.rng, 0, time.Millisecond<<c.rng.IntN(4))
				both.Go(func() {
					sleep(ctx, delay)
					_, op := c.begin(ctx, kind)
					defer r.history.add(op)
					reply, err := via.call(db, command)
					op.Key, op.Value, op.Server, op.Status, op.Outcome = key, 2*key+int64(lane), via.host, reply.Status, OK
					if reply.RecoveryToken != nil {
						tokens[lane] = reply.RecoveryToken
					}
					if err != nil {
						op.Outcome, op.Error = Unknown, err.Error()
					}
					if op.Transient = slices.Contains(reply.ErrorLabels, "TransientTransactionError"); op.Transient {
						op.Outcome = Failed
					}
				})
			}

			for lane := range 2 {
				command := slices.Concat(bson.D{{Key: "insert", Value: "split"}, {Key: "documents", Value: []Doc{{ID: 2*key + int64(lane)}}}}, name)
				if lane == 0 || c.rng.IntN(4) > 0 {
					command = append(command, bson.E{Key: "startTransaction", Value: true})
				}
				send(lane, "statement", database, command)
			}
			both.Wait()
			commit := slices.Concat(bson.D{{Key: "commitTransaction", Value: 1}}, name)
			if token := tokens[c.rng.IntN(2)]; token != nil {
				commit = append(commit, bson.E{Key: "recoveryToken", Value: token})
			}
			commands := map[string]bson.D{"commit": commit,
				"abort": slices.Concat(bson.D{{Key: "abortTransaction", Value: 1}}, name),
				"stray": slices.Concat(bson.D{{Key: "find", Value: "split"}, {Key: "filter", Value: id(2 * key)}}, name),
				"ask":   {{Key: "transactionStatus", Value: 1}, {Key: "sessionId", Value: it.session}, {Key: "transactionNumber", Value: it.number}}}
			send(0, "commit", "admin", commit)
			if rival := pick(c.rng, []string{"", "", "commit", "abort", "ask", "stray"}); rival == "stray" {
				send(1, rival, database, commands[rival])
			} else if rival != "" {
				send(1, rival, "admin", commands[rival])
			}
			both.Wait()
			send(0, "ask", "admin", commands["ask"])
			both.Wait()
		},
		check: checkSplits,
	}
}

// checkSplits wants all that was said of an ID to agree with the data, and no acknowledged statement left out of a commit.
func checkSplits(ops []*Op, f *Findings) {
	for _, final := range finals(ops) {
		docs := byID(final.Docs)
		has := func(key int64) bool { _, found := docs[key]; return found }
		for _, op := range filter(ops, func(op *Op) bool { return op.Kind != "final" && op.Outcome != Unknown }) {
			name := ""
			switch committed := has(2*op.Key) || has(2*op.Key+1); {
			case committed && (op.Outcome == Failed || op.Kind == "abort"):
				name = "aborted-visible"
			case op.Outcome == Failed:
			case committed && op.Kind == "statement" && !has(op.Value):
				name = "half-applied"
			case !committed && op.Kind == "commit":
				name = "lost"
			case op.Kind == "ask" && op.Status != "pending" && committed != (op.Status == "committed"):
				name = "contradicts-data"
			}
			if name != "" {
				f.violate("split/"+name, "op %d (%s of ID %d) ended %s %s%s; final op %d has the ID's first document: %t, and its second: %t",
					op.Index, op.Kind, op.Key, op.Outcome, op.Status, op.Error, final.Index, has(2*op.Key), has(2*op.Key+1))
			}
		}
	}
}
