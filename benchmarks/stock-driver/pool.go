// The driver's pool of connections.

package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/event"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

const (
	// A wait for a connection is reported from this length on, since it is the client's delay and not the server's.
	connectionWaitMin = 10 * time.Millisecond
	fillTimeMax       = 10 * time.Second
)

// A poolWatch is told of each connection that an operation takes.
type poolWatch struct {
	record *recorder
	// While it is set, an operation that has taken a connection calls it before going on.
	hold atomic.Pointer[func()]
}

func (w *poolWatch) note(e *event.PoolEvent) {
	if e.Type != event.ConnectionCheckedOut {
		return
	}
	if hold := w.hold.Load(); hold != nil {
		(*hold)()
	} else if e.Duration >= connectionWaitMin {
		w.record.noteConnectionWait()
	}
}

// fill opens connections, as an application's earlier traffic would have. The driver's minPoolSize does not serve: it
// opens ten every ten seconds. So each of `count` pings keeps its connection until all have one.
func (w *poolWatch) fill(ctx context.Context, client *mongo.Client, count int) {
	full, release := context.WithTimeout(ctx, fillTimeMax)
	defer release()
	var taken atomic.Int64
	hold := func() {
		if taken.Add(1) >= int64(count) {
			release()
		}
		<-full.Done()
	}
	w.hold.Store(&hold)
	defer w.hold.Store(nil)
	var pings sync.WaitGroup
	for range count {
		pings.Go(func() { must("open connections", client.Ping(ctx, nil)) })
	}
	pings.Wait()
}
