//! Refusing a directory that holds a transaction which format 29 left undecided.
//!
//! That format could acknowledge a commit after one round. If one of its groups is lost before it has been settled, the others cannot
//! tell one that was acknowledged from one that the lost group had refused. So this build takes one on only when the operator
//! says that every group is there to settle it.

use std::path::Path;

use anyhow::{Context, ensure};
use waybill_node::count_one_round_prepares;
use waybill_rocks::SetAside;
use waybill_storage::{LogDirectory, StoreError};

/// The last format whose release took them on unasked.
const LAST_UNCHECKED_FORMAT: u32 = 31;
/// A file in the data directory. No older release can be the way on, since it cannot open the directories of nodes that have started.
const CONSENT: &str = "settle-prepared";

/// For the directory of a node that is not running. It changes nothing, so the older builds can still open what it refuses.
pub fn check_settled(data_dir: &Path) -> anyhow::Result<()> {
    let count = count_unsettled(data_dir).with_context(|| format!("cannot start on {}", data_dir.display()))?;
    ensure!(
        count == 0,
        "{} holds transactions that format 29 left prepared ({count}), and nothing in it was changed; once every group's disks \
         are at hand, create the empty file `{CONSENT}` in that directory, and start every node together",
        data_dir.display()
    );
    Ok(())
}

fn count_unsettled(data_dir: &Path) -> anyhow::Result<usize> {
    let store = data_dir.join("store");
    // A member that format 30 filled from its peers has no mark of format 29.
    let may_hold_one = match waybill_rocks::check_format(&store)? {
        Some(LAST_UNCHECKED_FORMAT) => store.join("format.29").exists(),
        format => format.is_some_and(|format| format < LAST_UNCHECKED_FORMAT),
    };
    if !may_hold_one || data_dir.join(CONSENT).exists() || !store.join("live/CURRENT").exists() {
        return Ok(0);
    }
    let count = SetAside::of_stopped_member(&store, LogDirectory::open(data_dir.join("log"))?)
        .and_then(|held| count_one_round_prepares(&held, held.entries.iter().map(|(_, entry)| &entry[..])));
    match count {
        // The member will replace it by a copy of a peer's, which has passed this check.
        Err(StoreError::Damaged(_)) => Ok(0),
        count => Ok(count?),
    }
}
