// An audit that cannot fail proves nothing. Needs a server: go test . -args -uri mongodb://...

package main

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func TestTheAuditFindsDamage(t *testing.T) {
	ctx := t.Context()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	client, err := mongo.Connect(options.Client().ApplyURI(*uri))
	check(nil, err)
	*docs = 100
	c := newCompany(client.Database(fmt.Sprintf("audited_%d", time.Now().UnixNano())))
	c.dealOutStock()
	defer c.db.Drop(ctx)
	check(nil, c.createCollections(ctx))
	check(nil, c.load(ctx))
	session, err := client.StartSession()
	check(nil, err)
	for range 100 {
		check(c.movePallet(mongo.NewSessionContext(ctx, session), 0, &stopwatch{}))
	}

	add := func(field string, amount int) bson.M { return bson.M{"$inc": bson.M{field: amount}} }
	for _, damage := range []struct {
		name       string
		collection *mongo.Collection
		// Nil deletes the document.
		update bson.M
	}{
		{"a lost insert", c.customs.Collection, nil},
		{"a lost update", c.shipments.Collection, add("revision", -1)},
		{"an update made twice", c.shipments.Collection, add("revision", 1)},
		{"stock that is not conserved", c.stock, add("units", 1)},
		{"a move with no invoice line", c.pallets, add("moves", 1)},
		{"a lost record of a move", c.movements, nil},
		{"an invoice line with no move", c.invoices.Collection, bson.M{"$push": bson.M{"lines": Line{Pallet: 1}}}},
	} {
		whole, err := damage.collection.FindOne(ctx, bson.M{}).Raw()
		check(nil, err)
		key := bson.M{"_id": whole.Lookup("_id")}
		if damage.update == nil {
			check(damage.collection.DeleteOne(ctx, key))
		} else {
			check(damage.collection.UpdateOne(ctx, key, damage.update))
		}
		if err := c.audit(ctx); !errors.Is(err, errWrongAnswer) {
			t.Errorf("after %s, the audit said: %v", damage.name, err)
		}

		check(damage.collection.DeleteOne(ctx, key))
		check(damage.collection.InsertOne(ctx, whole))
		check(nil, c.audit(ctx))
	}
}
