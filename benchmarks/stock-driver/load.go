// Creating the collections, and filling them with this generator's documents.

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"
)

const (
	commandNotFound = 59
	batchesAtOnce   = 12
	papersInBatch   = 500
)

// createCollections refuses a database that is in use, since it is dropped after the run.
func (c *company) createCollections(ctx context.Context) error {
	if names, err := c.db.ListCollectionNames(ctx, bson.M{}); err != nil || len(names) > 0 {
		return errors.Join(err, fmt.Errorf("cannot use the database %s, which has %v", c.db.Name(), names))
	}
	shardKeys := map[string]string{
		"shipments": "customer", "invoices": "customer", "customs": "customer",
		"pallets": "_id", "movements": "_id", "stock": "warehouse",
	}
	for name, field := range shardKeys {
		if *wide {
			field = "_id"
		}
		err := c.db.Client().Database("admin").RunCommand(ctx, doc("shardCollection", c.db.Name()+"."+name, "key", doc(field, "hashed"))).Err()
		// A replica set does not know the command.
		if refusal := (mongo.CommandError{}); errors.As(err, &refusal) && refusal.Code == commandNotFound {
			err = c.db.CreateCollection(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	create := func(in *mongo.Collection, key bson.D, how *options.IndexOptionsBuilder) error {
		_, err := in.Indexes().CreateOne(ctx, mongo.IndexModel{Keys: key, Options: how})
		return err
	}
	if *wide {
		return errors.Join(
			create(c.shipments.Collection, c.bookings.key(), nil),
			create(c.shipments.Collection, c.scans.key(), nil),
			create(c.invoices.Collection, doc("shipment", 1), nil),
			create(c.customs.Collection, doc("shipment", 1), nil))
	}
	return errors.Join(
		create(c.stock, doc("warehouse", 1, "item", 1), options.Index().SetUnique(true)),
		create(c.stock, doc("item", 1), nil),
		create(c.shipments.Collection, doc("tracking", 1), nil),
		create(c.shipments.Collection, c.scans.key(), nil))
}

func (c *company) load(ctx context.Context) error {
	loaders, ctx := errgroup.WithContext(ctx)
	loaders.SetLimit(batchesAtOnce)

	var pallets []Pallet
	units := map[shelf]int{}
	for _, known := range c.yard.all {
		pallets = append(pallets, known.Pallet)
		units[shelf{known.Warehouse, known.Item}] += known.Units
	}
	for batch := range slices.Chunk(pallets, 2000) {
		loaders.Go(func() error { return insertAll(ctx, c.pallets, batch) })
	}
	stock := make([]Stock, len(c.shelves))
	for i, at := range c.shelves {
		stock[i] = Stock{Warehouse: at.warehouse, Item: at.item, Units: units[at]}
		if *wide {
			stock[i].ID = at.id()
		}
	}
	for batch := range slices.Chunk(stock, 2000) {
		loaders.Go(func() error { return insertAll(ctx, c.stock, batch) })
	}

	began := time.Now()
	for _, cabinet := range c.cabinets() {
		count := generator.of(*docs) * cabinet.inBatch / (shipmentsInBatch + invoicesInBatch + customsInBatch)
		for left := count; left > 0 && ctx.Err() == nil; left -= papersInBatch {
			size := min(left, papersInBatch)
			first := cabinet.allocate(size)
			loaders.Go(func() error {
				papers := make([]Paper, size)
				for i := range papers {
					// A millisecond apart, so that their order can be checked.
					papers[i] = c.newPaper(cabinet, first+i, began.Add(time.Duration(i-left)*time.Millisecond))
				}
				err := insertAll(ctx, cabinet.Collection, papers)
				for i := 0; i < size && err == nil; i++ {
					c.noteInsert(cabinet, papers[i])
				}
				return err
			})
		}
	}
	return loaders.Wait()
}

func insertAll[T any](ctx context.Context, into *mongo.Collection, documents []T) error {
	_, err := into.InsertMany(ctx, documents, options.InsertMany().SetOrdered(false))
	return err
}
