//! Whether stopped members and a backup, which names no cluster, are of the same one.
//!
//! Each stored document has the time of its last change, and one that has not changed since the backup must be in it. Nothing may
//! contradict the backup, and at least one document or user must bear it out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{bail, ensure};
use bson::RawDocument;
use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, Timestamp, decode};
use xxhash_rust::xxh3::xxh3_64;

use super::Manifest;

const COLLECTIONS: u32 = 2;
const USERS: u32 = 6;
const SYSTEM_COLLECTION_MAX: u32 = 15;
const SAMPLES: usize = 64;

/// What one member held.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Evidence {
    holdings: BTreeMap<u32, Holding>,
    /// The rest are only the catalog's.
    collection_ids: BTreeMap<String, u32>,
    /// With the time at which each one's user last changed.
    salts: BTreeMap<String, Timestamp>,
}

/// Of one collection.
#[derive(Default, Serialize, Deserialize)]
struct Holding {
    digest: Digest,
    /// A move has left copies that belong to another group, and may be stale.
    has_orphans: bool,
    /// Hashes of documents. The latest tell apart clusters that were loaded alike, and the oldest outlast use after the backup.
    latest: BTreeSet<(Timestamp, u64)>,
    oldest: BTreeSet<(Timestamp, u64)>,
}

/// Of documents in any order.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Digest {
    count: u64,
    sum: u64,
}

impl Digest {
    fn add(&mut self, other: Self) {
        *self = Self { count: self.count.saturating_add(other.count), sum: self.sum.wrapping_add(other.sum) };
    }
}

impl Evidence {
    pub(super) fn note_document(&mut self, collection: u32, changed_at: Timestamp, body: &[u8]) -> anyhow::Result<()> {
        let document = RawDocument::from_bytes(body)?;
        match collection {
            COLLECTIONS => {
                self.collection_ids.insert(document.get_str("_id")?.into(), document.get_i64("id")?.try_into()?);
            }
            USERS => {
                let salt = document.get_document("credentials")?.get_document("SCRAM-SHA-256")?.get_str("salt")?;
                self.salts.insert(salt.into(), changed_at);
            }
            _ if collection <= SYSTEM_COLLECTION_MAX => {}
            _ => {
                let (holding, hash) = (self.holdings.entry(collection).or_default(), xxh3_64(body));
                holding.digest.add(Digest { count: 1, sum: hash });
                holding.latest.insert((changed_at, hash));
                holding.oldest.insert((changed_at, hash));
                if holding.latest.len() > SAMPLES {
                    holding.latest.pop_first();
                    holding.oldest.pop_last();
                }
            }
        }
        Ok(())
    }

    /// The row begins with a group, the ranges that are arriving, and those that are being deleted.
    pub(super) fn note_orphans(&mut self, collection: u32, row: &[u8]) {
        let has_none = matches!(decode::<(Option<GroupId>, u8, u8)>(row), Ok((_, 0, 0)));
        self.holdings.entry(collection).or_default().has_orphans = !has_none;
    }
}

/// `groups` has one member of each.
pub(super) fn check(
    catalog: &Evidence,
    groups: &[&Evidence],
    manifest: &Manifest,
    backup: &Path,
) -> anyhow::Result<()> {
    let mut is_borne_out = false;
    for (salt, _) in catalog.salts.iter().filter(|(_, changed_at)| manifest.includes(**changed_at)) {
        ensure!(manifest.users.iter().any(|user| user.salt() == Some(salt)), "they have a user that it lacks");
        is_borne_out = true;
    }
    let holdings_of = |namespace: &str| {
        let id = catalog.collection_ids.get(namespace);
        Vec::from_iter(groups.iter().filter_map(|group| group.holdings.get(id?)))
    };
    // By namespace, what the backup has, and the hashes that it has yet to show.
    let mut found = BTreeMap::<String, (Digest, BTreeSet<u64>)>::new();
    for namespace in manifest.without_views().map(super::Collection::namespace) {
        let owned = holdings_of(&namespace).into_iter().filter(|it| !it.has_orphans);
        let samples = owned.flat_map(|it| it.latest.union(&it.oldest)).filter(|(time, _)| manifest.includes(*time));
        let due = BTreeSet::from_iter(samples.map(|(_, hash)| *hash));
        is_borne_out |= !due.is_empty();
        found.insert(namespace, (Digest::default(), due));
    }
    waybill_backup::read_documents(backup, |namespace, document| {
        if let Some((digest, due)) = found.get_mut(namespace) {
            let hash = xxh3_64(document.as_bytes());
            digest.add(Digest { count: 1, sum: hash });
            due.remove(&hash);
        }
    })?;
    for collection in manifest.without_views() {
        let namespace = collection.namespace();
        let ((backed_up, due), holdings, mut stored) = (&found[&namespace], holdings_of(&namespace), Digest::default());
        holdings.iter().for_each(|it| stored.add(it.digest));
        let is_unwritten =
            holdings.iter().all(|it| !it.has_orphans && it.latest.iter().all(|(time, _)| manifest.includes(*time)));
        if stored.count < backed_up.count && !collection.expires() {
            bail!("they have {} documents of {namespace}, and it has {}", stored.count, backed_up.count);
        }
        let must_be_equal = is_unwritten && stored.count >= backed_up.count;
        ensure!(due.is_empty() && (!must_be_equal || stored == *backed_up), "the documents of {namespace} differ");
    }
    ensure!(is_borne_out, "they share no document and no user with it");
    Ok(())
}
