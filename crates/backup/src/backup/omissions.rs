//! Indexes and shard keys that the first release accepted and this one cannot: they no longer parse, or cannot hold their
//! documents.
//!
//! Invariant: no such thing keeps a document from being restored. Each is named, and fails the command in the end.
//! A later backup has one such excuse: an index that repeats another, or the clustered index's name. Whatever else is wrong with it refuses it whole.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use waybill_document::{Code, Error};

use super::manifest::{Collection, Manifest};

#[derive(Default)]
pub(super) struct Omissions {
    are_allowed: bool,
    are_repeats_allowed: bool,
    /// With their namespaces.
    parts: Mutex<BTreeSet<(String, Omitted)>>,
    documents_set_aside: AtomicU64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Omitted {
    ShardKey,
    Index(String),
}

impl Omissions {
    pub(super) fn allowed_in(manifest: &Manifest) -> Self {
        Self { are_allowed: manifest.is_of_first_release(), are_repeats_allowed: true, ..Self::default() }
    }

    /// Passes the refusal on, unless that part may be left out.
    pub(super) fn excuse(&self, namespace: &str, part: Omitted, refusal: Error) -> Result<(), Error> {
        if !self.are_allowed {
            return Err(refusal);
        }
        self.leave_out(namespace, part, &refusal);
        Ok(())
    }

    /// As `excuse`, for an index whose name no other in the backup has.
    pub(super) fn excuse_index(&self, namespace: &str, name: &str, refusal: Error) -> Result<(), Error> {
        let is_repeat = matches!(refusal.code, Code::IndexOptionsConflict | Code::IndexKeySpecsConflict);
        if !(self.are_repeats_allowed && is_repeat) {
            return self.excuse(namespace, Omitted::Index(name.into()), refusal);
        }
        self.leave_out(namespace, Omitted::Index(name.into()), &refusal);
        Ok(())
    }

    fn leave_out(&self, namespace: &str, part: Omitted, refusal: &Error) {
        let name = match &part {
            Omitted::ShardKey => "the shard key".to_owned(),
            Omitted::Index(name) => format!("the index {name}"),
        };
        if self.parts.lock().insert((namespace.to_owned(), part)) {
            eprintln!("{name} of {namespace} is left out: {}", refusal.message);
        }
    }

    /// The shard key of `namespace` stays, but refuses the neighbour's documents.
    pub(super) fn note_set_aside(&self, namespace: &str, neighbour: &Collection) {
        let (count, name) = (neighbour.documents(), neighbour.definition().namespace());
        eprintln!("{count} of the documents of {namespace} cannot have its shard key, and are set aside in {name}");
        self.documents_set_aside.fetch_add(count, Relaxed);
    }

    pub(super) fn take_out_of(&self, manifest: &mut Manifest) {
        let parts = self.parts.lock();
        for collection in &mut manifest.collections {
            let mut kept = collection.definition();
            let namespace = kept.namespace();
            let is_omitted = |part| parts.contains(&(namespace.clone(), part));
            kept.indexes.retain(|index| !index.get_str("name").is_ok_and(|it| is_omitted(Omitted::Index(it.into()))));
            kept.shard_key.take_if(|_| is_omitted(Omitted::ShardKey));
            collection.redefine(kept);
        }
    }

    /// `rest` says what has become of everything else.
    pub(super) fn verdict(&self, rest: &str) -> Result<()> {
        let (parts, documents) = (self.parts.lock().len(), self.documents_set_aside.load(Relaxed));
        let complaints = [
            (parts > 0).then(|| format!("this version refuses {parts} of the backup's indexes and shard keys")),
            (documents > 0).then(|| format!("other collections hold {documents} of the documents, set aside")),
        ];
        let complaints: Vec<_> = complaints.into_iter().flatten().collect();
        ensure!(complaints.is_empty(), "{}, as named above. {rest}", complaints.join(", and "));
        Ok(())
    }
}
