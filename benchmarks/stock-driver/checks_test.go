// The checks on pages and lists can fail, and generators' shares and reports add up.

package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func set[T any](t *testing.T, flag *T, value T) {
	before := *flag
	*flag = value
	t.Cleanup(func() { *flag = before })
}

func newTestCompany(t *testing.T) *company {
	client, err := mongo.Connect(options.Client().ApplyURI(*uri))
	if err != nil {
		t.Fatal(err)
	}
	c := newCompany(client.Database(fmt.Sprintf("checked_%d", time.Now().UnixNano())))
	c.dealOutStock()
	return c
}

func TestAPageMustBeItsNewestRowsInOrder(t *testing.T) {
	set(t, wide, true)
	c := newTestCompany(t)
	var all []Paper
	for i := range 5000 {
		all = append(all, c.newPaper(c.shipments, c.shipments.allocate(1), time.UnixMilli(int64(i+1))))
		c.noteInsert(c.shipments, all[i])
	}
	slices.Reverse(all)
	for _, x := range []*index{c.bookings, c.scans} {
		on := func(value int) []Paper {
			return slices.DeleteFunc(slices.Clone(all), func(p Paper) bool { page, _ := x.place(p); return page != value })
		}
		right := on(0)
		if err := x.check(c.shipments, 0, x.witnesses(0), right[:20]); err != nil {
			t.Fatal(err)
		}
		for name, rows := range map[string][]Paper{
			"too few rows":           right[:19],
			"too many":               right[:21],
			"the newest left out":    right[1:21],
			"the last one skipped":   slices.Concat(right[:19], right[20:21]),
			"two rows swapped":       slices.Concat(right[1:2], right[:1], right[2:20]),
			"a row twice":            slices.Concat(right[:1], right[:19]),
			"a row of another value": slices.Concat(on(1)[:1], right[:19]),
		} {
			if err := x.check(c.shipments, 0, x.witnesses(0), rows); !errors.Is(err, errWrongAnswer) {
				t.Errorf("a page by %s with %s passed", x.matched, name)
			}
		}
	}
}

func TestAListMustHaveItsPapersAndNoOthers(t *testing.T) {
	set(t, wide, true)
	set(t, docs, 100)
	ctx, c := t.Context(), newTestCompany(t)
	defer c.db.Drop(ctx)
	if err := errors.Join(c.createCollections(ctx), c.load(ctx)); err != nil {
		t.Fatal(err)
	}
	left, joined := c.invoices.listOf(c.invoices.shipmentOf(0)), c.invoices.listOf(c.invoices.shipmentOf(20))
	if err := errors.Join(left.read(ctx), joined.read(ctx)); err != nil {
		t.Fatal(err)
	}
	if _, err := c.invoices.UpdateOne(ctx, keyOf(0), bson.M{"$set": bson.M{"shipment": joined.shipment}}); err != nil {
		t.Fatal(err)
	}
	for _, damaged := range []list{left, joined} {
		if err := damaged.read(ctx); !errors.Is(err, errWrongAnswer) {
			t.Errorf("the list of shipment %d gave: %v", damaged.shipment, err)
		}
	}
}

func TestTheBusiestItemIsAsBusyUnderManyGenerators(t *testing.T) {
	for _, job := range []struct {
		generators, rate int
		asked            float64
	}{{1, 70_000, 0}, {24, 70_000, 0}, {3, 20_000, 189}} {
		set(t, &generator, part{0, job.generators})
		set(t, rate, job.rate)
		set(t, busiest, job.asked)
		c := newTestCompany(t)
		moves := float64(job.rate) * newMix(c).operations[0].weight / 100
		if offered := moves * float64(len(c.yard.free[0])) / float64(len(c.yard.all)); math.Abs(offered-189) > 1 {
			t.Errorf("%+v offers it %.0f moves a second", job, offered)
		}
	}
}

func TestMergedPercentilesAreOfAllMoves(t *testing.T) {
	quick, slow := newReport(1), newReport(1)
	for range 99 {
		quick.Operations.named("move").Latencies.add(time.Millisecond)
	}
	slow.Operations.named("move").Latencies.add(time.Second)
	quick.Timeline[0].Due, slow.Timeline[0].Due, quick.Timeline[0].Ended = 99, 1, 99
	quick.merge(slow)
	quick.summarise()
	if quick.TxnP99Ms > 1.01 || quick.TxnP999Ms < 1000 || quick.TxnP999Ms > 1010 || quick.BacklogMax != 1 {
		t.Errorf("%+v", quick)
	}
}

func TestAStepWeighsTheBusiestItemAsAtFullSize(t *testing.T) {
	s := newStepReport(step{1, 1})
	// The busiest item has half of these moves, and its slowest two fifths take a second. At full size those are 0.7%.
	for i := range 100 {
		slow := 20 * time.Millisecond
		if i < 40 {
			slow = time.Second
		}
		s.note(outcome{isBusiestItem: true, phases: phases{onStock: slow}}, slow)
		s.note(outcome{phases: phases{onPallet: time.Millisecond, committing: 4 * time.Millisecond}}, 5*time.Millisecond)
	}
	s.summarise()
	if math.Round(s.TxnP50Ms) != 5 || math.Round(s.TxnP99Ms) != 20 || s.Others.Median["commit"] != 4 || s.Busiest.Tail["stock"] != 1000 {
		t.Errorf("%+v, with others %+v and the busiest %+v", s, s.Others, s.Busiest)
	}
}

func TestStepsAreReadStrictly(t *testing.T) {
	var read schedule
	if err := read.Set("1x5,2.5x10"); err != nil || read.seconds() != 15 || read[read.at(5*time.Second)].Multiple != 2.5 {
		t.Errorf("%v: %v", read, err)
	}
	for _, text := range []string{"", "2", "0x5", "1x0", "1x5s", "1x5x5", "NaNx5"} {
		if new(schedule).Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
