// The documents, where they are kept, and loading them.

package main

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	warehouses = 200
	items      = 2000
	pallets    = 20_000
	customers  = 5000
	// In `hot` and `contended`, every move is of item 0, into or out of this warehouse.
	hub = 0

	commandNotFound = 59
)

// A Paper is a shipment, an invoice or a customs document. Every write adds 1 to its Revision.
type Paper struct {
	ID         int       `bson:"_id"`
	Customer   int       `bson:"customer"`
	Revision   int32     `bson:"revision"`
	Tracking   string    `bson:"tracking,omitempty"`
	ScannedAt  time.Time `bson:"scannedAt,omitempty"`
	TotalCents int       `bson:"totalCents,omitempty"`
	Lines      []Line    `bson:"lines,omitempty"`
	Attachment []byte    `bson:"attachment,omitempty"`
}

// A Line is what one move adds to an invoice.
type Line struct {
	Pallet   int `bson:"pallet"`
	FeeCents int `bson:"feeCents"`
}

type Pallet struct {
	ID        int `bson:"_id"`
	Item      int `bson:"item"`
	Units     int `bson:"units"`
	Warehouse int `bson:"warehouse"`
	Moves     int `bson:"moves"`
}

// Stock is found by warehouse and item, under a unique index. The driver makes up its _id.
type Stock struct {
	Warehouse int   `bson:"warehouse"`
	Item      int   `bson:"item"`
	Units     int   `bson:"units"`
	Counts    int32 `bson:"counts"`
}

type shelf struct{ warehouse, item int }

func (s shelf) filter() bson.M { return bson.M{"warehouse": s.warehouse, "item": s.item} }

// A company is the database, and what its clerks know that it must hold.
type company struct {
	db                           *mongo.Database
	stock, pallets               *mongo.Collection
	shipments, invoices, customs *cabinet

	sites       [items][]int
	unitsOfItem [items]int
	stockCounts map[shelf]*tally
	yard        [pallets]knownPallet
}

func newCompany(db *mongo.Database) *company {
	c := &company{
		db: db, stock: db.Collection("stock"), pallets: db.Collection("pallets"),
		shipments:   newCabinet(db.Collection("shipments")),
		invoices:    newCabinet(db.Collection("invoices")),
		customs:     newCabinet(db.Collection("customs")),
		stockCounts: map[shelf]*tally{},
	}
	// Two of each item's five sites are among three busy warehouses, which so receive 40% of moves.
	for item := range items {
		c.sites[item] = []int{item % 3, (item + 1) % 3}
		for _, other := range rand.Perm(warehouses - 3)[:3] {
			c.sites[item] = append(c.sites[item], 3+other)
		}
	}
	if *workload != "peak" {
		c.sites[0] = rand.Perm(warehouses)
	}
	for id := range pallets {
		item := id % items
		// One pallet in 57 puts each stock document of item 0 in 0.7% of moves.
		if *workload != "peak" || id%57 == 0 {
			item = 0
		}
		pallet := Pallet{ID: id, Item: item, Units: 1 + rand.IntN(50), Warehouse: pick(c.sites[item])}
		if *workload != "peak" && id%2 == 0 {
			pallet.Warehouse = hub
		}
		c.yard[id].Pallet = pallet
		c.unitsOfItem[item] += pallet.Units
	}
	return c
}

func (c *company) load(ctx context.Context) error {
	if err := c.createCollections(ctx); err != nil {
		return err
	}
	var yard []Pallet
	units := map[shelf]int{}
	for id := range c.yard {
		pallet := c.yard[id].Pallet
		yard = append(yard, pallet)
		units[shelf{pallet.Warehouse, pallet.Item}] += pallet.Units
	}
	var stock []Stock
	for item, sites := range c.sites {
		for _, warehouse := range sites {
			c.stockCounts[shelf{warehouse, item}] = &tally{}
			stock = append(stock, Stock{Warehouse: warehouse, Item: item, Units: units[shelf{warehouse, item}]})
		}
	}
	err := errors.Join(insertAll(ctx, c.pallets, yard), insertAll(ctx, c.stock, stock))
	for cabinet, percent := range map[*cabinet]int{c.shipments: 50, c.invoices: 35, c.customs: 15} {
		papers := make([]Paper, *docs*percent/100)
		for i := range papers {
			papers[i] = c.newPaper(cabinet)
			cabinet.revisions[i].acknowledged.Add(1)
		}
		err = errors.Join(err, insertAll(ctx, cabinet.Collection, papers))
	}
	return err
}

func (c *company) createCollections(ctx context.Context) error {
	shardKeys := map[string]string{
		"shipments": "customer", "invoices": "customer", "customs": "customer", "pallets": "_id", "stock": "warehouse",
	}
	for name, field := range shardKeys {
		command := bson.D{{Key: "shardCollection", Value: c.db.Name() + "." + name}, {Key: "key", Value: bson.M{field: "hashed"}}}
		err := c.db.Client().Database("admin").RunCommand(ctx, command).Err()
		// A replica set does not know the command.
		if refusal := (mongo.CommandError{}); err != nil && !(errors.As(err, &refusal) && refusal.Code == commandNotFound) {
			return err
		}
	}
	_, stockErr := c.stock.Indexes().CreateMany(ctx, []mongo.IndexModel{
		{Keys: bson.D{{Key: "warehouse", Value: 1}, {Key: "item", Value: 1}}, Options: options.Index().SetUnique(true)},
		{Keys: bson.M{"item": 1}},
	})
	_, shipmentsErr := c.shipments.Indexes().CreateMany(ctx, []mongo.IndexModel{
		{Keys: bson.M{"tracking": 1}},
		{Keys: bson.D{{Key: "customer", Value: 1}, {Key: "scannedAt", Value: -1}}},
	})
	return errors.Join(stockErr, shipmentsErr)
}

// newPaper averages 3.3 KB, nearly all of it random bytes.
func (c *company) newPaper(cabinet *cabinet) Paper {
	id := cabinet.allocate()
	paper := Paper{ID: id, Customer: customerOf(id), Revision: 1, Attachment: make([]byte, attachmentBytes(id))}
	crand.Read(paper.Attachment)
	if cabinet == c.shipments {
		paper.Tracking, paper.ScannedAt = trackingOf(id), time.Now()
	}
	return paper
}

func customerOf(id int) int      { return id % customers }
func trackingOf(id int) string   { return fmt.Sprintf("LF%010d", id) }
func attachmentBytes(id int) int { return 400 + id*7919%5600 }
func keyOf(id int) bson.M        { return bson.M{"_id": id, "customer": customerOf(id)} }
func pick[T any](from []T) T     { return from[rand.IntN(len(from))] }

func insertAll[T any](ctx context.Context, into *mongo.Collection, documents []T) error {
	for batch := range slices.Chunk(documents, 2000) {
		if _, err := into.InsertMany(ctx, batch, options.InsertMany().SetOrdered(false)); err != nil {
			return err
		}
	}
	return nil
}
