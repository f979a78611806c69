//! The empty collection of the staging database whose name says how far a run has come.
//!
//! Invariant: a run enters each stage by renaming it, so the stage is never inferred from what else is there, or missing.
//!
//! 1. `loading.RUN`: the parts are being filled.
//! 2. `publishing.BACKUP.RUN.IDS`: they are whole. IDS is a digest of their ids, which a rename keeps.
//! 3. `publishing.BACKUP.RUN.IDS.open`: every one has been given its real name.

use anyhow::{Context, Result};

use crate::client::Client;
use crate::definition::{Definition, STAGING, list_names};

const LOADING: &str = "loading.";
const PUBLISHING: &str = "publishing";
const OPEN: &str = ".open";

/// A run that has loaded every part.
#[derive(Clone)]
pub(super) struct Loaded {
    pub(super) backup: String,
    pub(super) run: String,
    pub(super) ids: String,
    pub(super) has_opened_all: bool,
}

impl Loaded {
    pub(super) fn list(client: &mut Client) -> Result<Vec<Self>> {
        Ok(list_names(client, STAGING)?.iter().filter_map(|name| Self::read(name)).collect())
    }

    fn read(marker: &str) -> Option<Self> {
        let stem = marker.strip_suffix(OPEN);
        let [PUBLISHING, backup, run, ids] = Vec::from_iter(stem.unwrap_or(marker).split('.'))[..] else { return None };
        Some(Self {
            backup: backup.to_owned(),
            run: run.to_owned(),
            ids: ids.to_owned(),
            has_opened_all: stem.is_some(),
        })
    }

    pub(super) fn marker(&self) -> Definition {
        let stage = if self.has_opened_all { OPEN } else { "" };
        in_staging(format!("{PUBLISHING}.{}.{}.{}{stage}", self.backup, self.run, self.ids))
    }

    /// Renames the marker of the stage before.
    pub(super) fn enter_from(&self, client: &mut Client, earlier: &Definition) -> Result<()> {
        let overtaken = "another restore may have begun";
        earlier.look_up(client)?.context(overtaken)?.rename(client, &self.marker(), false).context(overtaken)
    }
}

pub(super) fn loading_marker(run: &str) -> Definition {
    in_staging(format!("{LOADING}{run}"))
}

pub(super) fn list_loading(client: &mut Client) -> Result<Vec<String>> {
    Ok(list_names(client, STAGING)?.iter().filter_map(|name| name.strip_prefix(LOADING)).map(str::to_owned).collect())
}

pub(super) fn in_staging(name: String) -> Definition {
    Definition { database: STAGING.into(), name, ..Definition::default() }
}
