"""Go applications with default settings, each of which only follows one collection, and spends a fifth of a second on each event. Five events come in a second."""
import threading
import time

from _cluster import Cluster, require
from _drivers_go import go_application

PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

func main() {
	client, _ := mongo.Connect(options.Client().ApplyURI(os.Args[1]))
	events, err := client.Database("freight").Collection("scans").Watch(context.Background(), mongo.Pipeline{})
	if err != nil {
		panic(err)
	}
	for events.Next(context.Background()) {
		fmt.Println("event", os.Args[2])
		if id, _ := events.Current.Lookup("documentKey", "_id").StringValueOK(); id == "last" {
			fmt.Println("finished", os.Args[2])
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	fmt.Println("ended", events.Err())
}
"""
COPIES = 4


def scan(scans):
    while True:
        scans.insert_one({})
        time.sleep(0.2)


def judge_streams(disturb):
    """Calls `disturb` with the cluster and the collection. Gives what `run` wants."""
    with Cluster(groups=1, cache_mib=64) as cluster:
        scans = cluster.client().freight.create_collection("scans")
        with go_application(cluster, PROGRAM, copies=COPIES) as lines:
            threading.Thread(target=scan, args=(scans,), daemon=True).start()
            require(lambda: len(set(lines("event"))) == COPIES, "the applications")
            disturb(cluster, scans)
            scans.insert_one({"_id": "last"})
            require(lambda: len(lines("ended")) + len(lines("finished")) == COPIES, "the streams", 60)
            ended = lines("ended")
    return bool(ended), f"{len(ended)} of {COPIES} streams have ended: {[error[:130] for error in ended[:1]]}"
