// The reads. Each must show every write that was acknowledged before it began.

package main

import (
	"context"
	"errors"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func (c *company) readByKey(ctx context.Context) error { return c.anyCabinet().findRecent(ctx, keyOf) }

func (c *company) track(ctx context.Context) error {
	return c.shipments.findRecent(ctx, func(id int) bson.D { return doc("tracking", trackingOf(id)) })
}

func (c *cabinet) findRecent(ctx context.Context, filterOf func(id int) bson.D) error {
	id := c.recent()
	acknowledged := c.revisions(id).acknowledged.Load()
	var paper Paper
	err := c.FindOne(ctx, filterOf(id)).Decode(&paper)
	if err != nil && !errors.Is(err, mongo.ErrNoDocuments) {
		return err
	}
	if err != nil || paper.ID != id {
		return wrong("%s %d was not found", c.Name(), id)
	}
	return c.check(paper, acknowledged)
}

func (c *company) latestScans(ctx context.Context) error {
	return c.scans.readPage(ctx, c.shipments, customerOf(c.shipments.recent()))
}

func (c *company) customerPage(ctx context.Context) error {
	return c.bookings.readPage(ctx, c.shipments, customerOf(c.shipments.recent()))
}

func (c *company) depotPage(ctx context.Context) error {
	return c.scans.readPage(ctx, c.shipments, drawDepot())
}

// A list is a shipment's invoices, or its customs documents.
type list struct {
	*cabinet
	shipment int
	// Each paper that may be on it, and how many of its writes had been acknowledged before the read began.
	acknowledged map[int]int32
}

func (c *cabinet) listOf(shipment int) list {
	l := list{c, shipment, map[int]int32{}}
	for _, id := range c.papersOf(shipment) {
		l.acknowledged[id] = c.revisions(id).acknowledged.Load()
	}
	return l
}

func (l list) read(ctx context.Context) error {
	found, err := findAll[Paper](ctx, l.Collection, doc("shipment", l.shipment))
	if err != nil {
		return err
	}
	unseen := maps.Clone(l.acknowledged)
	for _, paper := range found {
		acknowledged, belongs := unseen[paper.ID]
		if !belongs {
			return wrong("%s %d came twice, or is not of shipment %d", l.Name(), paper.ID, l.shipment)
		}
		if err := l.check(paper, acknowledged); err != nil {
			return err
		}
		delete(unseen, paper.ID)
	}
	for id, acknowledged := range unseen {
		if acknowledged > 0 {
			return wrong("the %s of shipment %d lack %d", l.Name(), l.shipment, id)
		}
	}
	return nil
}

func (c *company) readList(ctx context.Context) error {
	cabinet := c.invoices
	if oneIn(3) {
		cabinet = c.customs
	}
	return cabinet.listOf(cabinet.shipmentOf(cabinet.recent())).read(ctx)
}

func (c *company) readListsInTransaction(ctx context.Context) error {
	shipment := c.invoices.shipmentOf(c.invoices.recent())
	invoices, customs := c.invoices.listOf(shipment), c.customs.listOf(shipment)
	_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
		if err := invoices.read(ctx); err != nil {
			return nil, err
		}
		return nil, customs.read(ctx)
	}, snapshotIsolation)
	return err
}

func (c *company) stockSnapshot(ctx context.Context) error {
	session, err := c.db.Client().StartSession(options.Session().SetSnapshot(true))
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	item := c.yard.drawItem()
	filter := doc("item", item)
	if *wide || *readsByKey {
		filter = shelvesFilter(item, c.sites[item]...)
	}
	found, err := findAll[Stock](mongo.NewSessionContext(ctx, session), c.stock, filter)
	if err != nil {
		return err
	}
	units := 0
	for _, stock := range found {
		units += stock.Units
	}
	foreign := slices.ContainsFunc(found, func(stock Stock) bool { return stock.Item != item })
	return expect(units == c.unitsOfItem[item] && len(found) == len(c.sites[item]) && !foreign,
		"item %d should add up to %d, and is %v", item, c.unitsOfItem[item], found)
}

func findAll[T any](ctx context.Context, in *mongo.Collection, filter any, how ...options.Lister[options.FindOptions]) ([]T, error) {
	cursor, err := in.Find(ctx, filter, how...)
	if err != nil {
		return nil, err
	}
	var found []T
	err = cursor.All(ctx, &found)
	return found, err
}
