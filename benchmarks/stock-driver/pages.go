// Newest-first pages of shipments, and how we know that one is complete.
//
// All generators share the customers and depots, so a page may hold anyone's shipments. Each generator remembers the
// newest of its own that are certainly there: the witnesses. A page must show every witness that is newer than its
// last row, and all of them if it is not full.

package main

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// An index of shipments has a page for each customer, or for each depot.
type index struct {
	matched, sorted string
	rows            int
	pages           [max(customers, warehouses)]struct {
		sync.Mutex
		newestFirst []witness
	}
}

type witness struct {
	id       int
	unixMs   int64
	revision int32
}

// More than a page, since some will have been scanned again.
const witnessesMax = 32

var pageFields = doc("customer", 1, "revision", 1, "bookedAt", 1, "depot", 1, "scannedAt", 1)

func (x *index) key() bson.D { return doc(x.matched, 1, x.sorted, -1) }

// place says which page a shipment is on, or -1, and where in the order.
func (x *index) place(shipment Paper) (page int, unixMs int64) {
	page, unixMs = shipment.Customer, shipment.ScannedAt.UnixMilli()
	if x.sorted == "bookedAt" {
		unixMs = shipment.BookedAt.UnixMilli()
	}
	if x.matched == "depot" && shipment.Depot == nil {
		page = -1
	} else if x.matched == "depot" {
		page = *shipment.Depot
	}
	return page, unixMs
}

// add takes a shipment as an acknowledged write left it.
func (x *index) add(shipment Paper) {
	value, unixMs := x.place(shipment)
	page := &x.pages[value]
	page.Lock()
	defer page.Unlock()
	at := sort.Search(len(page.newestFirst), func(i int) bool { return page.newestFirst[i].unixMs <= unixMs })
	page.newestFirst = slices.Insert(page.newestFirst, at, witness{shipment.ID, unixMs, shipment.Revision})
	page.newestFirst = page.newestFirst[:min(len(page.newestFirst), witnessesMax)]
}

func (x *index) witnesses(value int) []witness {
	page := &x.pages[value]
	page.Lock()
	defer page.Unlock()
	return slices.Clone(page.newestFirst)
}

func (x *index) readPage(ctx context.Context, shipments *cabinet, value int) error {
	witnesses := x.witnesses(value)
	newest := options.Find().SetSort(doc(x.sorted, -1)).SetLimit(int64(x.rows)).SetProjection(pageFields)
	rows, err := findAll[Paper](ctx, shipments.Collection, doc(x.matched, value), newest)
	if err != nil {
		return err
	}
	return x.check(shipments, value, witnesses, rows)
}

// check needs witnesses that were taken before the read began.
func (x *index) check(shipments *cabinet, value int, witnesses []witness, rows []Paper) error {
	last := int64(math.MaxInt64)
	for i, row := range rows {
		page, unixMs := x.place(row)
		known := !generator.ownsID(row.ID) || shipments.wasAllocated(row.ID) && shipments.revisions(row.ID).allows(row.Revision, 1)
		repeated := slices.ContainsFunc(rows[:i], func(other Paper) bool { return other.ID == row.ID })
		if i >= x.rows || page != value || row.Customer != customerOf(row.ID) || !known || repeated {
			return wrong("shipment %d does not belong in row %d of %s %d", row.ID, i, x.matched, value)
		}
		if unixMs > last {
			return wrong("the page of %s %d is not newest first", x.matched, value)
		}
		last = unixMs
	}
	for _, w := range witnesses {
		at := slices.IndexFunc(rows, func(row Paper) bool { return row.ID == w.id })
		if at >= 0 && rows[at].Revision < w.revision {
			return wrong("the page of %s %d has shipment %d as it was before revision %d", x.matched, value, w.id, w.revision)
		}
		isDue := len(rows) < x.rows || w.unixMs > last
		mayHaveMoved := x.sorted == "scannedAt" && shipments.revisions(w.id).sent.Load() != w.revision
		if at < 0 && isDue && !mayHaveMoved {
			return wrong("the page of %s %d lacks shipment %d", x.matched, value, w.id)
		}
	}
	return nil
}
