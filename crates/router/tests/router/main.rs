//! Routers against real shards, with every message under the test's control. Replication is the simulator's to test.

mod advances;
mod bounds;
mod catalog;
mod changes;
mod claims;
mod client;
mod cluster;
mod crossings;
mod definitions;
mod foundings;
mod global;
mod livelocks;
mod lookups;
mod medley;
mod memory;
mod moves;
mod outages;
mod permits;
mod reads;
mod receipts;
mod replays;
mod reruns;
mod snapshots;
mod transactions;
mod wide;
mod writes;
