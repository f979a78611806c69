//! Telling which losses may have taken some of a backup's documents.
//!
//! Invariant: it errs only towards counting a loss, since one that is overlooked leaves a transaction in part, and `committed`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bson::rawdoc;

use super::loss::Loss;
use crate::backup::snapshot::cluster_id;
use crate::client::Client;
use crate::definition::list_databases;

/// The namespace and identity of each of the backup's collections, chosen or not.
pub(in crate::backup) type Inventory = BTreeMap<String, Option<String>>;

pub(super) struct Kinship<'a> {
    inventory: &'a Inventory,
    identities: BTreeSet<&'a String>,
    /// The cluster lacks one of those, so a restored copy may stand for it, under any name.
    has_strays: bool,
}

impl<'a> Kinship<'a> {
    pub(super) fn find(client: &mut Client, inventory: &'a Inventory, losses: &[Loss]) -> Result<Self> {
        let mut kinship = Self { inventory, identities: inventory.values().flatten().collect(), has_strays: true };
        // An early release's backup has no identities.
        if !kinship.identities.is_empty() && losses.iter().any(|loss| kinship.may_be_copy(loss)) {
            let living = list_identities(client)?;
            kinship.has_strays = kinship.identities.iter().any(|it| !living.contains(*it));
        }
        Ok(kinship)
    }

    /// A restore gives a collection a new identity, and a rename then takes away all that tied it to the backup.
    pub(super) fn may_be_copy(&self, loss: &Loss) -> bool {
        self.has_strays && loss.may_be_restored && !self.identities.contains(&loss.identity)
    }

    /// A name counts too, unless the backup's collection of that name is known to live under another.
    pub(super) fn of_backup<'b>(&'b self, losses: &'b [Loss]) -> impl Iterator<Item = &'b Loss> {
        let living = BTreeSet::from_iter(losses.iter().map(|loss| &loss.identity));
        losses.iter().filter(move |loss| {
            let has_gone = |identity: &Option<String>| identity.as_ref().is_none_or(|it| !living.contains(it));
            self.identities.contains(&loss.identity)
                || self.inventory.get(&loss.namespace()).is_some_and(has_gone)
                || self.may_be_copy(loss)
        })
    }
}

fn list_identities(client: &mut Client) -> Result<BTreeSet<String>> {
    let (cluster, mut identities) = (cluster_id(client)?, BTreeSet::new());
    for database in list_databases(client)? {
        for entry in client.all(&database, &rawdoc! {"listCollections": 1})? {
            if let Ok(uuid) = entry.get_document("info").and_then(|info| info.get_binary("uuid")) {
                identities.insert(format!("{cluster}.{}", u128::from_be_bytes(uuid.bytes.try_into()?)));
            }
        }
    }
    Ok(identities)
}
