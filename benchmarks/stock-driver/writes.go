// The small writes and the reads.

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func (c *company) update(ctx context.Context) error {
	switch share := rand.IntN(100); {
	case share < 70:
		return c.shipments.amend(ctx, scan())
	case share < 90:
		return c.invoices.amend(ctx, bson.M{"$inc": bson.M{"paidCents": 1 + rand.IntN(5000), "revision": 1}})
	default:
		item := rand.IntN(items)
		counted := shelf{pick(c.sites[item]), item}
		count := bson.M{"$set": bson.M{"countedAt": time.Now()}, "$inc": bson.M{"counts": 1}}
		return c.stockCounts[counted].write(func() error { return updateOne(ctx, c.stock, counted.filter(), count) })
	}
}

func scan() bson.M {
	return bson.M{"$set": bson.M{"scannedAt": time.Now(), "depot": rand.IntN(warehouses)}, "$inc": bson.M{"revision": 1}}
}

func (c *cabinet) amend(ctx context.Context, update bson.M) error {
	id := c.recent()
	return c.revisions[id].write(func() error { return updateOne(ctx, c.Collection, keyOf(id), update) })
}

func updateOne(ctx context.Context, collection *mongo.Collection, filter, update bson.M) error {
	result, err := collection.UpdateOne(ctx, filter, update)
	if err != nil {
		return err
	}
	return expect(result.ModifiedCount == 1, "%v changed %d of %s", filter, result.ModifiedCount, collection.Name())
}

func (c *company) insert(ctx context.Context) error {
	cabinet := c.anyCabinet()
	paper := c.newPaper(cabinet)
	_, err := cabinet.InsertOne(ctx, paper)
	if err == nil {
		cabinet.revisions[paper.ID].acknowledged.Add(1)
	}
	return err
}

func (c *company) anyCabinet() *cabinet {
	switch share := rand.IntN(100); {
	case share < 50:
		return c.shipments
	case share < 85:
		return c.invoices
	default:
		return c.customs
	}
}

func (c *company) read(ctx context.Context) error {
	switch share := rand.IntN(100); {
	case share < 80:
		return c.anyCabinet().findRecent(ctx, keyOf)
	case share < 90:
		return c.latestScans(ctx)
	case share < 95:
		return c.shipments.findRecent(ctx, func(id int) bson.M { return bson.M{"tracking": trackingOf(id)} })
	default:
		return c.stockSnapshot(ctx)
	}
}

func (c *cabinet) findRecent(ctx context.Context, filterOf func(id int) bson.M) error {
	id := c.recent()
	acknowledged := c.revisions[id].acknowledged.Load()
	var paper Paper
	err := c.FindOne(ctx, filterOf(id)).Decode(&paper)
	if err != nil && !errors.Is(err, mongo.ErrNoDocuments) {
		return err
	}
	if err != nil || paper.ID != id {
		return expect(false, "%s %d was not found", c.Name(), id)
	}
	return c.check(paper, acknowledged)
}

func (c *cabinet) check(paper Paper, acknowledged int32) error {
	fees := 0
	for _, line := range paper.Lines {
		fees += line.FeeCents
	}
	whole := len(paper.Attachment) == attachmentBytes(paper.ID) && fees == paper.TotalCents
	return expect(whole && c.revisions[paper.ID].allows(paper.Revision, acknowledged),
		"%s %d: revision %d after %d were acknowledged; whole: %t", c.Name(), paper.ID, paper.Revision, acknowledged, whole)
}

func (c *company) latestScans(ctx context.Context) error {
	customer := customerOf(c.shipments.recent())
	latest := options.Find().SetSort(bson.M{"scannedAt": -1}).SetLimit(5).SetProjection(bson.M{"attachment": 0})
	found, err := findAll[Paper](ctx, c.shipments.Collection, bson.M{"customer": customer}, latest)
	if err != nil {
		return err
	}
	sorted := slices.IsSortedFunc(found, func(a, b Paper) int { return b.ScannedAt.Compare(a.ScannedAt) })
	foreign := slices.ContainsFunc(found, func(paper Paper) bool { return paper.Customer != customer })
	return expect(len(found) > 0 && sorted && !foreign, "customer %d's latest scans are %v", customer, found)
}

func (c *company) stockSnapshot(ctx context.Context) error {
	session, err := c.db.Client().StartSession(options.Session().SetSnapshot(true))
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	item := c.yard[rand.IntN(pallets)].Item
	found, err := findAll[Stock](mongo.NewSessionContext(ctx, session), c.stock, bson.M{"item": item}, options.Find())
	if err != nil {
		return err
	}
	units := 0
	for _, stock := range found {
		units += stock.Units
	}
	return expect(units == c.unitsOfItem[item], "item %d adds up to %d, not %d", item, units, c.unitsOfItem[item])
}

func findAll[T any](ctx context.Context, in *mongo.Collection, filter bson.M, how *options.FindOptionsBuilder) ([]T, error) {
	cursor, err := in.Find(ctx, filter, how)
	if err != nil {
		return nil, err
	}
	var found []T
	err = cursor.All(ctx, &found)
	return found, err
}
