//! One primary on a store in memory, with its log under the test's control. The simulator covers whole clusters.

mod allocations;
mod bounds;
mod capped;
mod claims;
mod dates;
mod definitions;
mod drops;
mod effort;
mod escrow;
mod half_written;
mod histories;
mod kept_pages;
mod layers;
mod long_keys;
mod moves;
mod plans;
mod prefetch;
mod prepared;
mod primary;
mod queries;
mod read_locks;
mod reserve;
mod transactions;
mod uncommitted;
mod undecodable;
mod workers;
