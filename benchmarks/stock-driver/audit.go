// The audit reads everything once the load has stopped.

package main

import (
	"context"
	"errors"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// audit checks that each acknowledged write is there once, that stock matches the pallets, and invoices the moves.
func (c *company) audit(ctx context.Context) error {
	linesOfPallet := map[int]int{}
	for _, cabinet := range []*cabinet{c.shipments, c.invoices, c.customs} {
		if err := cabinet.audit(ctx, linesOfPallet); err != nil {
			return err
		}
	}
	yard, yardErr := findAll[Pallet](ctx, c.pallets, bson.M{}, options.Find())
	stock, stockErr := findAll[Stock](ctx, c.stock, bson.M{}, options.Find())
	if err := errors.Join(yardErr, stockErr); err != nil {
		return err
	}
	units := map[shelf]int{}
	for _, pallet := range yard {
		units[shelf{pallet.Warehouse, pallet.Item}] += pallet.Units
		known, lines := &c.yard[pallet.ID], linesOfPallet[pallet.ID]
		if pallet.Moves != lines || pallet != known.Pallet && !known.claimed.Load() {
			return expect(false, "pallet %+v is on %d invoice lines, and should be %+v", pallet, lines, known.Pallet)
		}
	}
	for _, found := range stock {
		at := shelf{found.Warehouse, found.Item}
		counts := c.stockCounts[at]
		if counts == nil || found.Units != units[at] || !counts.allows(found.Counts, counts.acknowledged.Load()) {
			return expect(false, "stock is %+v, and its pallets hold %d", found, units[at])
		}
	}
	return expect(len(yard) == pallets && len(stock) == len(c.stockCounts), "%d pallets, %d of stock", len(yard), len(stock))
}

func (c *cabinet) audit(ctx context.Context, linesOfPallet map[int]int) error {
	cursor, err := c.Find(ctx, bson.M{})
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	seen := make([]bool, c.count.Load())
	for cursor.Next(ctx) {
		var paper Paper
		if err := cursor.Decode(&paper); err != nil {
			return err
		}
		if paper.ID >= len(seen) || seen[paper.ID] {
			return expect(false, "%s %d is there twice, or was never sent", c.Name(), paper.ID)
		}
		seen[paper.ID] = true
		if err := c.check(paper, c.revisions[paper.ID].acknowledged.Load()); err != nil {
			return err
		}
		for _, line := range paper.Lines {
			linesOfPallet[line.Pallet]++
		}
	}
	if err := cursor.Err(); err != nil {
		return err
	}
	for id, there := range seen {
		if !there && c.revisions[id].acknowledged.Load() > 0 {
			return expect(false, "%s %d is lost", c.Name(), id)
		}
	}
	return nil
}
