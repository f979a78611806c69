//! How `import --drop` replaces a collection: it loads a *stand-in* beside it, and renames that.

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use bson::oid::ObjectId;

use super::load::Loaded;
use crate::client::Client;
use crate::definition::Definition;
use crate::hex;

pub(super) struct Replacement {
    real: Definition,
    pub(super) stand_in: Definition,
}

impl Replacement {
    /// `names` are those in its database. Whatever an interrupted import left among them for this collection is dropped.
    /// Absent if there is nothing to replace.
    pub(super) fn prepare(client: &mut Client, real: &Definition, names: &[String]) -> Result<Option<Self>> {
        let prefix = format!("tmp.import.{}.", hex(&digest(&SHA256, real.name.as_bytes()).as_ref()[..6]));
        let named = |name| Definition { name, ..real.clone() };
        names.iter().filter(|name| name.starts_with(&prefix)).try_for_each(|name| named(name.clone()).drop(client))?;
        if client.is_sharded && names.contains(&real.name) {
            let has_zones = real.zone_ranges(client)?.is_some_and(|ranges| !ranges.is_empty());
            ensure!(
                !has_zones,
                "{} has zones, which --drop would lose; empty it, and import without --drop",
                real.namespace()
            );
        }
        let stand_in = named(format!("{prefix}{}", ObjectId::new()));
        Ok(names.contains(&real.name).then(|| Self { real: real.clone(), stand_in }))
    }

    pub(super) fn complete(&self, client: &mut Client, loaded: &Loaded) -> Result<()> {
        let Self { real, stand_in } = self;
        client.join_changes(&real.database)?;
        // A view cannot be renamed, so its stand-in has only shown that it can be made.
        if real.is_view() {
            return stand_in.drop(client).and_then(|()| real.drop(client)).and_then(|()| real.create(client));
        }
        let found = stand_in.look_up(client)?.context("something else has dropped its replacement")?;
        ensure!(found.uuid == loaded.uuid, "something else has changed its replacement");
        real.drop_if_view(client)?;
        found.rename(client, real, true)
    }

    pub(super) fn abandon(&self, client: &mut Client) -> Result<()> {
        client.join_changes(&self.real.database)?;
        self.stand_in.drop(client)
    }
}
