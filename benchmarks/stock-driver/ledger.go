// What the clerks know of the database, so that every answer can be checked.

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

var errWrongAnswer = errors.New("wrong answer")

func expect(holds bool, format string, arguments ...any) error {
	if holds {
		return nil
	}
	return wrong(format, arguments...)
}

func wrong(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errWrongAnswer, fmt.Sprintf(format, arguments...))
}

// A tally counts one document's writes. A read must show those acknowledged before it began, and no more than were sent.
type tally struct{ sent, acknowledged atomic.Int32 }

func (t *tally) write(send func() error) error {
	t.sent.Add(1)
	err := send()
	if err == nil {
		t.acknowledged.Add(1)
	}
	return err
}

func (t *tally) allows(found, acknowledgedBefore int32) bool {
	return acknowledgedBefore <= found && found <= t.sent.Load()
}

// Over half an hour of the full peak. Memory is touched only as it is used.
const papersMax = 16 << 20

// A cabinet is this generator's papers in one collection, numbered from the start of its span.
type cabinet struct {
	*mongo.Collection
	inBatch int
	count   atomic.Int64
	tallies *[papersMax]tally
	// With --hub, whether each customer's papers are in the hub's group.
	isAtHub []bool
}

func newCabinet(collection *mongo.Collection, inBatch int) *cabinet {
	return &cabinet{Collection: collection, inBatch: inBatch, tallies: new([papersMax]tally)}
}

func (c *company) cabinets() []*cabinet { return []*cabinet{c.shipments, c.invoices, c.customs} }

func (c *cabinet) revisions(id int) *tally { return &c.tallies[id-generator.firstID()] }

func (c *cabinet) wasAllocated(id int) bool {
	return generator.firstID() <= id && id < generator.firstID()+int(c.count.Load())
}

// allocate returns the first of some new papers' numbers, and counts their inserts as sent.
func (c *cabinet) allocate(papers int) int {
	first := generator.firstID() + int(c.count.Add(int64(papers))) - papers
	for id := first; id < first+papers; id++ {
		c.revisions(id).sent.Add(1)
	}
	return first
}

// recent picks a paper that exists, with a chance of one over (1,000 + the number of newer ones of all generators).
// With --hub, it picks one in the hub's group.
func (c *cabinet) recent() int { return c.recentWhere(true) }

// recentForMove differs only with --hub, where the moves' pallets alone give that group its share of other moves.
func (c *cabinet) recentForMove() int { return c.recentWhere(false) }

func (c *cabinet) recentWhere(atHub bool) int {
	for {
		count := int(c.count.Load())
		age := zipf(rand.Float64(), count, 1000/float64(generator.count))
		id := generator.firstID() + count - 1 - age
		if age < count && c.revisions(id).acknowledged.Load() > 0 && (c.isAtHub == nil || c.isAtHub[customerOf(id)] == atHub) {
			return id
		}
	}
}

// check takes a whole paper, and how many of its writes had been acknowledged before the read began.
func (c *cabinet) check(paper Paper, acknowledged int32) error {
	fees := 0
	for _, line := range paper.Lines {
		fees += line.FeeCents
	}
	whole := len(paper.Attachment) == attachmentBytes(paper.ID) && fees == paper.TotalCents
	if whole && c.revisions(paper.ID).allows(paper.Revision, acknowledged) {
		return nil
	}
	return wrong("%s %d: revision %d after %d were acknowledged; whole: %t", c.Name(), paper.ID, paper.Revision, acknowledged, whole)
}

// A knownPallet is in one move at a time. If that move fails it stays claimed, since nobody knows where it is.
type knownPallet struct {
	Pallet
	claimed bool
}

// A yard holds this generator's pallets.
type yard struct {
	all  []*knownPallet
	free [items]chan *knownPallet
}

func newYard(pallets []Pallet) *yard {
	y, counts := &yard{}, map[int]int{}
	for _, pallet := range pallets {
		y.all = append(y.all, &knownPallet{Pallet: pallet})
		counts[pallet.Item]++
	}
	for item, count := range counts {
		y.free[item] = make(chan *knownPallet, count)
	}
	for _, i := range rand.Perm(len(y.all)) {
		y.release(y.all[i])
	}
	return y
}

// drawItem picks an item as often as it has pallets.
func (y *yard) drawItem() int { return pick(y.all).Item }

// claim waits for a pallet of this very item. To take another's would spare an item that had fallen behind.
func (y *yard) claim(item int) (*knownPallet, error) {
	select {
	case pallet := <-y.free[item]:
		pallet.claimed = true
		return pallet, nil
	case <-time.After(failedLatency):
		return nil, fmt.Errorf("no pallet of item %d came free", item)
	}
}

func (y *yard) release(pallet *knownPallet) {
	pallet.claimed = false
	y.free[pallet.Item] <- pallet
}
