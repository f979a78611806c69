// With --hub, one group of a small cluster gets what a hub's group gets at full size. The others hold the rest of its moves.

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
)

const (
	groupsAtFullSize = 60
	// A given hub is one of the five sites of two thirds of the items, and a move has two sites.
	itemsAtHub = 2.0 / 3
	movesAtHub = itemsAtHub * 2 / 5
)

// A hubLayout says what is in the group of warehouse 0.
type hubLayout struct {
	group  string
	groups int
	// The warehouses of the other groups.
	otherSites []int
}

// locateHub also tells each cabinet which customers' papers are in that group.
func (c *company) locateHub(ctx context.Context) (*hubLayout, error) {
	locate := func(collection, field string, count int) ([]string, error) {
		keys := make([]any, count)
		for i := range keys {
			keys[i] = doc(field, i)
		}
		var reply struct{ Groups []string }
		err := c.db.RunCommand(ctx, doc("locate", collection, "keys", keys)).Decode(&reply)
		return reply.Groups, err
	}
	sites, err := locate(c.stock.Name(), "warehouse", warehouses)
	if err != nil {
		return nil, err
	}
	layout := &hubLayout{group: sites[hub], groups: len(slices.Compact(slices.Sorted(slices.Values(sites))))}
	if layout.groups < 2 {
		return nil, errors.New("--hub needs two groups or more")
	}
	for warehouse, group := range sites {
		if group != layout.group {
			layout.otherSites = append(layout.otherSites, warehouse)
		}
	}
	for _, cabinet := range c.cabinets() {
		groups, err := locate(cabinet.Name(), "customer", customers)
		if err != nil {
			return nil, err
		}
		for _, group := range groups {
			cabinet.isAtHub = append(cabinet.isAtHub, group == layout.group)
		}
	}
	return layout, nil
}

// drawSites gives an item the hub, and four warehouses in other groups.
func (l *hubLayout) drawSites() []int {
	sites := []int{hub}
	for _, other := range rand.Perm(len(l.otherSites))[:4] {
		sites = append(sites, l.otherSites[other])
	}
	return sites
}

// addMix gives the hub's part of each 100 writes of the whole job.
func (l *hubLayout) addMix(m *mix) {
	const share = 1.0 / groupsAtFullSize
	m.add("move", movesPercent*movesAtHub, nil, false)
	m.add("update", 65*0.9*share, (*company).updatePaper, false)
	m.add("stock_count", 65*0.1*(itemsAtHub/5+0.6*share), (*company).countAtHub, false)
	// New papers are numbered in turn, so every group gets its share of them.
	m.add("insert", 20*share*float64(l.groups), (*company).insert, false)
	m.add("read_by_key", 80*share, (*company).readByKey, true)
	m.add("latest_scans", 10*share, (*company).latestScans, true)
	m.add("tracking", 5*share, (*company).track, true)
	m.add("stock_snapshot", 5*itemsAtHub, (*company).stockSnapshot, true)
}

func (c *company) countAtHub(ctx context.Context) error {
	return c.countStock(ctx, shelf{hub, rand.IntN(items)})
}
