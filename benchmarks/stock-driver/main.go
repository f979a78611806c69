// Larkspur's peak hour as an application team would write it with MongoDB's Go driver, against any compatible server.
//
// It shares no code and no schema with `waybill bench`, so it shows whether that generator's figures survive a stock
// driver. It takes the same flags, prints the same JSON fields, and exits 1 on a wrong answer.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
)

var (
	uri      = flag.String("uri", "mongodb://127.0.0.1:27017/", "the routers, or the members of a replica set")
	workload = flag.String("workload", "peak", "peak, hot or contended")
	rate     = flag.Int("rate", 1000, "writes a second, arriving at random; 0 runs flat out")
	seconds  = flag.Int("seconds", 20, "length of the timed run")
	docs     = flag.Int("docs", 50_000, "shipments, invoices and customs documents to load first")
	clients  = flag.Int("clients", 0, "operations in flight (default 128 flat out, else 1000)")
	pids     = flag.String("pids", "", "the server's processes, as PID,..., whose CPU time is counted")
)

func main() {
	flag.Parse()
	if *workload != "peak" && *workload != "hot" && *workload != "contended" {
		log.Fatalf("there is no workload named %q", *workload)
	}
	if *clients == 0 && *rate == 0 {
		*clients = 128
	} else if *clients == 0 {
		*clients = 1000
	}
	// The driver allocates heavily, and shares the machine with the servers.
	debug.SetGCPercent(800)

	ctx := context.Background()
	client, err := mongo.Connect(options.Client().ApplyURI(*uri).
		SetMinPoolSize(64).SetMaxPoolSize(uint64(*clients)).SetMaxConnecting(16).
		SetReadConcern(readconcern.Majority()).SetWriteConcern(writeconcern.Majority()))
	must("connect", err)

	company := newCompany(client.Database(fmt.Sprintf("larkspur_%d", time.Now().UnixMilli())))
	must("load", company.load(ctx))
	report := run(ctx, company)
	if err := company.audit(ctx); err != nil {
		report.count(fmt.Errorf("audit: %w", err))
		report.Audit.Error = err.Error()
	} else {
		must("drop", company.db.Drop(ctx))
	}
	must("print", json.NewEncoder(os.Stdout).Encode(report))
	if report.WrongAnswers > 0 || report.Audit.Error != "" {
		os.Exit(1)
	}
}

func must(doing string, err error) {
	if err != nil {
		log.Fatalf("%s: %v", doing, err)
	}
}
