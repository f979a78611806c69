//! The version that a node requires of its own build, and of every process that it has a link with. It only rises.
//!
//! Invariant: the directory is marked before the node stores anything that an older build could not read. A router has every member
//! raise it before their group logs the version. A member that has since lost its disk hears of it from each peer, ahead of any
//! entry or checkpoint. A node of another cluster, or one that has been replaced, is not obeyed.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use waybill_protocol::{NEWEST_FORMAT, OLDEST_FORMAT};

pub(super) struct RequiredFormat {
    store: PathBuf,
    version: u32,
}

impl RequiredFormat {
    pub(super) fn of(data_dir: &Path) -> io::Result<Self> {
        let store = data_dir.join("store");
        Ok(Self { version: waybill_rocks::check_format(&store)?.unwrap_or(0).max(OLDEST_FORMAT), store })
    }

    pub(super) fn version(&self) -> u32 {
        self.version
    }

    pub(super) fn raise(&mut self, version: u32) -> io::Result<()> {
        if version > NEWEST_FORMAT {
            return Err(crate::net::invalid(format!(
                "the cluster requires format version {version}; upgrade this node"
            )));
        }
        if version > self.version {
            waybill_rocks::mark_format(&self.store, version)?;
            self.version = version;
            tracing::info!("this node now requires format version {version}");
        }
        Ok(())
    }
}

/// Whether this build could take the place of the node that is running on the directory, among its present peers.
pub fn check_restart(data_dir: &Path) -> anyhow::Result<()> {
    let found = waybill_rocks::check_format(&data_dir.join("store"));
    let found = found.with_context(|| format!("this build could not start on {}", data_dir.display()))?;
    let version = found.unwrap_or(OLDEST_FORMAT);
    ensure!(
        version >= OLDEST_FORMAT,
        "{} has format version {version}, which cannot run beside this build; finalise the last upgrade with the running build \
         if you have not, or else stop every process, and then start them all",
        data_dir.display()
    );
    Ok(())
}
