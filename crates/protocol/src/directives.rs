//! What operators have told a running cluster. The catalog has the one copy that counts, and routers pass it on to nodes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directives {
    /// Rises with each change. It follows the cluster's time, so it does even if the catalog is formed again.
    pub revision: u64,
    /// They take the place of each process's own.
    pub settings: BTreeMap<String, i64>,
    /// Their members lead only while no other can.
    pub emptied_machines: BTreeSet<String>,
    /// The revision that last asked for certificates to be read again.
    pub certificates_revision: u64,
}
