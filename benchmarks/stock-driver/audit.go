// The audit reads everything once the load has stopped.

package main

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"
)

// audit checks this generator's documents: that each acknowledged write is there once, that stock matches the pallets,
// and that invoices and movements match the moves.
func (c *company) audit(ctx context.Context) error {
	lines, recordedLines, movements := map[int]int{}, map[int]int{}, map[int]int{}
	var auditors errgroup.Group
	auditors.Go(func() error { return c.shipments.audit(ctx, func(Line) {}) })
	auditors.Go(func() error { return c.customs.audit(ctx, func(Line) {}) })
	auditors.Go(func() error {
		return c.invoices.audit(ctx, func(line Line) {
			lines[line.Pallet]++
			if line.Recorded {
				recordedLines[line.Pallet]++
			}
		})
	})
	auditors.Go(func() error {
		return forEach(ctx, c.movements, generator.ownIDs(), func(found Movement) error { movements[found.Pallet]++; return nil })
	})
	if err := auditors.Wait(); err != nil {
		return err
	}

	unseen, units := map[int]*knownPallet{}, map[shelf]int{}
	for _, known := range c.yard.all {
		unseen[known.ID] = known
	}
	err := forEach(ctx, c.pallets, generator.ownItems(), func(found Pallet) error {
		id, known := found.ID, unseen[found.ID]
		delete(unseen, id)
		units[shelf{found.Warehouse, found.Item}] += found.Units
		return expect(known != nil && (found == known.Pallet || known.claimed) && found.Moves == lines[id] && movements[id] == recordedLines[id],
			"pallet %+v should be %+v; it is on %d invoice lines, %d of them recorded, and has %d movements",
			found, known, lines[id], recordedLines[id], movements[id])
	})
	if err != nil {
		return err
	}
	shelves := 0
	err = forEach(ctx, c.stock, generator.ownItems(), func(found Stock) error {
		at := shelf{found.Warehouse, found.Item}
		counts := c.stockCounts[at]
		shelves++
		return expect(counts != nil && found.Units == units[at] && counts.allows(found.Counts, counts.acknowledged.Load()),
			"stock is %+v, and its pallets hold %d", found, units[at])
	})
	if err != nil {
		return err
	}
	return expect(len(unseen) == 0 && shelves == len(c.shelves), "%d pallets are lost, and there are %d of stock", len(unseen), shelves)
}

func (c *cabinet) audit(ctx context.Context, countLine func(Line)) error {
	first, seen := generator.firstID(), make([]bool, c.count.Load())
	err := forEach(ctx, c.Collection, generator.ownIDs(), func(paper Paper) error {
		if !c.wasAllocated(paper.ID) || seen[paper.ID-first] {
			return wrong("%s %d is there twice, or was never sent", c.Name(), paper.ID)
		}
		seen[paper.ID-first] = true
		for _, line := range paper.Lines {
			countLine(line)
		}
		return c.check(paper, c.revisions(paper.ID).acknowledged.Load())
	})
	if err != nil {
		return err
	}
	for i, there := range seen {
		if !there && c.revisions(first+i).acknowledged.Load() > 0 {
			return wrong("%s %d is lost", c.Name(), first+i)
		}
	}
	return nil
}

func forEach[T any](ctx context.Context, in *mongo.Collection, filter bson.M, visit func(T) error) error {
	cursor, err := in.Find(ctx, filter)
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	for cursor.Next(ctx) {
		var found T
		if err := cursor.Decode(&found); err != nil {
			return err
		}
		if err := visit(found); err != nil {
			return err
		}
	}
	return cursor.Err()
}
