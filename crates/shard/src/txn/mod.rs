//! Open and prepared transactions, and their locks.

pub(crate) mod commit;
pub(crate) mod contention;
pub(crate) mod crowding;
pub(crate) mod drain;
pub(crate) mod escrow;
pub(crate) mod hot;
pub(crate) mod leases;
pub(crate) mod locks;
pub(crate) mod losses;
pub(crate) mod open;
pub(crate) mod prepared;
pub(crate) mod rank;
pub(crate) mod recovery_cost;
pub(crate) mod replaced;
pub(crate) mod right_of_way;
pub(crate) mod upserts;
