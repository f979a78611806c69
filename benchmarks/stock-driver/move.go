// A move: one transaction that takes a pallet to another warehouse, and updates both inventories and an invoice.

package main

import (
	"context"
	"math/rand/v2"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
)

type move struct {
	*company
	pallet            Pallet
	to                int
	invoice, shipment int
	// From three to seven, in the proportions that `waybill bench` uses.
	statements int
}

var snapshotIsolation = options.Transaction().SetReadConcern(readconcern.Snapshot())

// movePallet also says how many times the transaction's body ran.
func (c *company) movePallet(ctx context.Context) (attempts int, err error) {
	known, err := c.claimPallet()
	if err != nil {
		return 0, err
	}
	m := move{c, known.Pallet, c.destination(known.Pallet), c.invoices.recent(), c.shipments.recent(), drawStatements()}
	commit := func() error {
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
			attempts++
			return nil, m.run(ctx)
		}, snapshotIsolation)
		return err
	}
	err = c.invoices.revisions[m.invoice].write(func() error {
		if m.statements == 7 {
			return c.shipments.revisions[m.shipment].write(commit)
		}
		return commit()
	})
	if err == nil {
		known.Warehouse = m.to
		known.Moves++
		known.claimed.Store(false)
	}
	return attempts, err
}

func (c *company) destination(pallet Pallet) int {
	if *workload != "peak" && pallet.Warehouse != hub {
		return hub
	}
	for {
		if to := pick(c.sites[pallet.Item]); to != pallet.Warehouse {
			return to
		}
	}
}

func drawStatements() int {
	switch share := rand.IntN(100); {
	case *workload == "contended":
		return 6
	case share < 15:
		return 3
	case share < 40:
		return 4
	case share < 65 || *workload == "hot":
		return 5
	case share < 85:
		return 6
	default:
		return 7
	}
}

func (m move) run(ctx context.Context) error {
	if m.statements >= 5 {
		var found Pallet
		if err := m.pallets.FindOne(ctx, bson.M{"_id": m.pallet.ID}).Decode(&found); err != nil {
			return err
		}
		if found != m.pallet {
			return expect(false, "pallet is %+v, not %+v", found, m.pallet)
		}
	}
	relocate := bson.M{"$set": bson.M{"warehouse": m.to}, "$inc": bson.M{"moves": 1}}
	if err := updateOne(ctx, m.pallets, bson.M{"_id": m.pallet.ID, "warehouse": m.pallet.Warehouse}, relocate); err != nil {
		return err
	}
	if err := m.transferStock(ctx); err != nil {
		return err
	}
	line := Line{Pallet: m.pallet.ID, FeeCents: 500 + 25*m.pallet.Units}
	charge := bson.M{"$inc": bson.M{"totalCents": line.FeeCents, "revision": 1}, "$push": bson.M{"lines": line}}
	if err := updateOne(ctx, m.invoices.Collection, keyOf(m.invoice), charge); err != nil {
		return err
	}
	if m.statements == 7 {
		return updateOne(ctx, m.shipments.Collection, keyOf(m.shipment), scan())
	}
	return nil
}

func (m move) transferStock(ctx context.Context) error {
	from, to, units := shelf{m.pallet.Warehouse, m.pallet.Item}, shelf{m.to, m.pallet.Item}, m.pallet.Units
	enough := bson.M{"warehouse": from.warehouse, "item": from.item, "units": bson.M{"$gte": units}}
	take, put := bson.M{"$inc": bson.M{"units": -units}}, bson.M{"$inc": bson.M{"units": units}}

	if m.statements == 3 {
		result, err := m.stock.BulkWrite(ctx, []mongo.WriteModel{
			mongo.NewUpdateOneModel().SetFilter(enough).SetUpdate(take),
			mongo.NewUpdateOneModel().SetFilter(to.filter()).SetUpdate(put),
		})
		if err != nil {
			return err
		}
		return expect(result.ModifiedCount == 2, "a transfer changed %d stock documents", result.ModifiedCount)
	}
	if m.statements >= 6 {
		// The application works out the new level itself, so only isolation keeps stock from being lost.
		read, update, change := from, &take, -units
		if *workload == "contended" && m.to == hub {
			read, update, change = to, &put, units
		}
		var stock Stock
		if err := m.stock.FindOne(ctx, read.filter()).Decode(&stock); err != nil {
			return err
		}
		*update = bson.M{"$set": bson.M{"units": stock.Units + change}}
	}
	if err := updateOne(ctx, m.stock, enough, take); err != nil {
		return err
	}
	return updateOne(ctx, m.stock, to.filter(), put)
}
