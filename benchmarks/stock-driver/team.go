// Sharing one job among many generators.
//
// Each document belongs to one generator, which alone loads, writes and audits it, so every check stays exact. They meet
// through a collection on the server under test, and start when all are ready, so their clocks need not agree.

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

// A part is the K/N of --generator. Its index counts from 0.
type part struct{ index, count int }

// Each generator numbers its documents in a span of its own, so that its audit reads one range of _id.
const spanBits = 40

func (p *part) String() string { return fmt.Sprintf("%d/%d", p.index+1, p.count) }

func (p *part) Set(text string) error {
	var number int
	if _, err := fmt.Sscanf(text, "%d/%d", &number, &p.count); err != nil || number < 1 || number > p.count {
		return errors.New("write it as K/N, with K from 1 to N")
	}
	p.index = number - 1
	return nil
}

func (p *part) isFirst() bool          { return p.index == 0 }
func (p *part) firstID() int           { return p.index << spanBits }
func (p *part) ownsItem(item int) bool { return item%p.count == p.index }

// ownsID gives a stray number to the first or the last generator, so that somebody notices it.
func (p *part) ownsID(id int) bool { return min(max(id>>spanBits, 0), p.count-1) == p.index }

// of is this generator's share of a total. The shares add up to it.
func (p *part) of(total int) int { return (total + p.count - 1 - p.index) / p.count }

// ownIDs and ownItems are filters that agree with ownsID and ownsItem.
func (p *part) ownIDs() bson.M {
	span := bson.M{}
	if !p.isFirst() {
		span["$gte"] = p.firstID()
	}
	if p.index+1 < p.count {
		span["$lt"] = (p.index + 1) << spanBits
	}
	if p.count == 1 {
		return bson.M{}
	}
	return bson.M{"_id": span}
}

func (p *part) ownItems() bson.M {
	return bson.M{"item": bson.M{"$mod": bson.A{p.count, p.index}}}
}

type team struct{ notices *mongo.Collection }

type notice struct {
	ID   string `bson:"_id"`
	Step string `bson:"step"`
	Text string `bson:"text"`
}

const (
	// Also how far apart the generators may start.
	pollEvery = 20 * time.Millisecond
	// How long to wait for a generator that may have been killed.
	patience = 30 * time.Minute
)

func newTeam(db *mongo.Database) team { return team{db.Collection("generators")} }

// agree returns once the first generator has made the collections.
func (t team) agree(ctx context.Context, job string) error {
	if generator.isFirst() {
		return t.post(ctx, "planned", job)
	}
	planned, err := t.waitFor(ctx, "planned", 1)
	if err == nil && planned[0].Text != job {
		return fmt.Errorf("generator 1 was given another job (%s) than this one (%s)", planned[0].Text, job)
	}
	return err
}

func (t team) meet(ctx context.Context, step, text string) ([]notice, error) {
	if err := t.post(ctx, step, text); err != nil {
		return nil, err
	}
	return t.waitFor(ctx, step, generator.count)
}

// leave has the first generator drop the database once all have finished, if all agree that it may.
func (t team) leave(ctx context.Context, mayDrop bool) error {
	if !generator.isFirst() {
		return t.post(ctx, "done", fmt.Sprint(mayDrop))
	}
	notices, err := t.meet(ctx, "done", fmt.Sprint(mayDrop))
	if err != nil || slices.ContainsFunc(notices, func(n notice) bool { return n.Text != "true" }) {
		return err
	}
	return t.notices.Database().Drop(ctx)
}

// must tells the others of an error, so that they stop waiting, and then exits.
func (t team) must(ctx context.Context, doing string, err error) {
	if err != nil {
		must(doing, errors.Join(err, t.post(ctx, "failed", fmt.Sprintf("%s: %s: %v", &generator, doing, err))))
	}
}

func (t team) post(ctx context.Context, step, text string) error {
	_, err := t.notices.InsertOne(ctx, notice{fmt.Sprintf("%s %d", step, generator.index), step, text})
	return err
}

// take removes a notice, and says whether it was there.
func (t team) take(ctx context.Context, step, text string) bool {
	result, err := t.notices.DeleteOne(ctx, bson.M{"step": step, "text": text})
	must("look for a notice", err)
	return result.DeletedCount == 1
}

func (t team) waitFor(ctx context.Context, step string, count int) ([]notice, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; ; time.Sleep(pollEvery) {
		notices, err := findAll[notice](ctx, t.notices, bson.M{"step": bson.M{"$in": bson.A{step, "failed"}}})
		if err != nil {
			return nil, err
		}
		if failed := slices.IndexFunc(notices, func(n notice) bool { return n.Step == "failed" }); failed >= 0 {
			return nil, fmt.Errorf("generator %s", notices[failed].Text)
		}
		if len(notices) == count {
			return notices, nil
		}
	}
}
