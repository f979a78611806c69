//! A node's defaults suit a machine of its own. Here many share one, so each gets a share, unless told otherwise.

use procfs::{Current, Meminfo};
use waybill_server::Settings;

use super::layout::Layout;

const LOGS_MIB_MAX: u64 = 8 << 10;

pub(crate) fn shares(layout: &Layout) -> toml::Table {
    let defaults = Settings::default();
    let nodes = 3 * layout.data_groups().count() as u64;
    let memory_mib = Meminfo::current().map_or(4 << 10, |memory| memory.mem_total >> 20);
    let cache_mib = (memory_mib / 4 / nodes).clamp(32, defaults.cache_mib);
    let log_retention_mib = (LOGS_MIB_MAX / nodes).clamp(64, 1024);
    let shares = [("cache_mib", cache_mib), ("log_retention_mib", log_retention_mib)];
    shares.into_iter().map(|(key, mib)| (key.into(), (mib as i64).into())).collect()
}
