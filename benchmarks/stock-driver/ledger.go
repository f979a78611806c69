// What the clerks know of the database, so that every answer can be checked.

package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/mongo"
)

var errWrongAnswer = errors.New("wrong answer")

func expect(holds bool, format string, arguments ...any) error {
	if holds {
		return nil
	}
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

// A cabinet is a collection of papers, numbered from 0.
type cabinet struct {
	*mongo.Collection
	count     atomic.Int64
	revisions *[papersMax]tally
}

func newCabinet(collection *mongo.Collection) *cabinet {
	return &cabinet{Collection: collection, revisions: new([papersMax]tally)}
}

func (c *cabinet) allocate() int {
	id := int(c.count.Add(1) - 1)
	c.revisions[id].sent.Add(1)
	return id
}

// recent picks a paper that exists, with a chance of one over (1,000 + the number of newer ones).
func (c *cabinet) recent() int {
	for {
		count := int(c.count.Load())
		age := int(1000 * (math.Pow(1+float64(count)/1000, rand.Float64()) - 1))
		if id := count - 1 - age; id >= 0 && c.revisions[id].acknowledged.Load() > 0 {
			return id
		}
	}
}

// A knownPallet is in one move at a time. If that move fails it stays claimed, since nobody knows where it is.
type knownPallet struct {
	Pallet
	claimed atomic.Bool
}

func (c *company) claimPallet() (*knownPallet, error) {
	for range pallets {
		if pallet := &c.yard[rand.IntN(pallets)]; pallet.claimed.CompareAndSwap(false, true) {
			return pallet, nil
		}
	}
	return nil, errors.New("every pallet is in a move that failed")
}
