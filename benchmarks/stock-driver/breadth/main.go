// Many kinds of ordinary work, one at a time, through MongoDB's Go driver, against any compatible server.
//
// It prints a line of JSON for each kind, with the median time and a digest of each answer. The data and the queries
// follow from --documents and --seed alone, so benchmarks/breadth.py can compare two servers' answers.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"hash/fnv"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
)

var (
	uri       = flag.String("uri", "", "the routers, or the members of a replica set")
	documents = flag.Int("documents", 200_000, "shipments to load; the other collections are in proportion")
	seed      = flag.Uint64("seed", 1, "for the data and the queries")
	sharded   = flag.Bool("sharded", false, "shard the large collections")
	load      = flag.Bool("load", false, "load the data, and time nothing")
	only      = flag.String("only", "", "a pattern for the names of the kinds to run")
	budget    = flag.Duration("budget", 500*time.Millisecond, "how long to repeat each read for")
)

var ctx = context.Background()

type result struct {
	Name   string  `json:"name"`
	IsRead bool    `json:"is_read"`
	Ms     float64 `json:"ms"`
	// One for each repeat. A quicker server has more of them.
	Answers []uint64 `json:"answers"`
}

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	client, err := mongo.Connect(options.Client().ApplyURI(*uri).SetWriteConcern(writeconcern.Majority()))
	check(err)
	db := client.Database("breadth")
	if *load {
		loadAll(db)
		return
	}
	chosen, out := regexp.MustCompile(*only), json.NewEncoder(os.Stdout)
	for _, kind := range slices.Concat(reads, featureReads) {
		if chosen.MatchString(kind.name) {
			log.SetPrefix(kind.name + ": ")
			check(out.Encode(kind.measure(db)))
		}
	}
	for _, kind := range slices.Concat(mixes, featureMixes) {
		if chosen.MatchString(kind.name) {
			log.SetPrefix(kind.name + ": ")
			check(out.Encode(kind.measure(client)))
		}
	}
}

func dice(name string, number int) *rand.Rand {
	return rand.New(rand.NewPCG(*seed^hash([]byte(name)), uint64(number)))
}

func hash(bytes []byte) uint64 {
	hasher := fnv.New64a()
	hasher.Write(bytes)
	return hasher.Sum64()
}

func medianMs(times []time.Duration) float64 {
	slices.Sort(times)
	return times[len(times)/2].Seconds() * 1000
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
