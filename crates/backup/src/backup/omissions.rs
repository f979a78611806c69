//! What the first release could store and this one cannot, since it counts the scopes of JavaScript towards depth.
//!
//! Invariant: no such thing keeps the rest of its backup from being restored. Each is named, and fails the command in the end.
//! A later backup has no such excuse, so whatever is wrong with it refuses it whole.

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::{Result, ensure};
use bson::{RawDocument, RawDocumentBuf};
use parking_lot::Mutex;
use waybill_catalog::{CollectionEntry, SystemCollection, User, View};
use waybill_document::{Code, IndexSpec, check_stored};

use super::manifest::{Collection, Extended, Manifest};
use crate::definition::without;

#[derive(Default)]
pub(super) struct Omissions {
    are_allowed: bool,
    definitions: u64,
    /// By namespace.
    documents: Mutex<BTreeMap<String, u64>>,
}

impl Omissions {
    /// Takes the refused definitions out of the manifest.
    pub(super) fn find(manifest: &mut Manifest) -> Self {
        let mut omissions = Self { are_allowed: manifest.is_of_first_release(), ..Self::default() };
        if omissions.are_allowed {
            manifest.collections.retain_mut(|collection| omissions.trim(collection));
            manifest.users.iter_mut().for_each(|user| omissions.trim_user(user));
        }
        omissions
    }

    pub(super) fn include(&self, document: &RawDocument) -> bool {
        self.are_allowed && is_too_deep(document)
    }

    pub(super) fn note_document(&self, namespace: &str, name: &str, path: &str) {
        *self.documents.lock().entry(namespace.to_owned()).or_default() += 1;
        report(format_args!("{name} of {namespace}, in {path},"));
    }

    pub(super) fn documents_of(&self, namespace: &str) -> u64 {
        self.documents.lock().get(namespace).copied().unwrap_or(0)
    }

    /// `rest` says what has become of everything else.
    pub(super) fn verdict(&self, rest: &str) -> Result<()> {
        let count = self.definitions + self.documents.lock().values().sum::<u64>();
        ensure!(count == 0, "this version refuses {count} of the backup's items, which are named above. {rest}");
        Ok(())
    }

    /// Whether anything is left of it.
    fn trim(&mut self, collection: &mut Collection) -> bool {
        let mut kept = collection.definition();
        let namespace = kept.namespace();
        if kept.is_view() {
            let stored =
                View::from_options(&kept.options).ok().map(|view| blank_entry().with_view(&view).to_document());
            return self.keeps(format_args!("the view {namespace}"), stored);
        }
        let stored = blank_entry().with_options(&kept.options).ok().map(|entry| entry.to_document());
        if !self.keeps(format_args!("the validator of {namespace}"), stored) {
            kept.options = without(&kept.options, "validator");
        }
        kept.indexes.retain(|index| {
            let name = index.get_str("name").unwrap_or_default();
            self.keeps(format_args!("the index {name} of {namespace}"), entry_with(index))
        });
        collection.redefine(kept);
        true
    }

    fn trim_user(&mut self, Extended(description): &mut Extended) {
        let Ok(user) = User::from_description(description) else { return };
        let name = format_args!("the customData of {}@{}", user.name.user, user.name.database);
        if !self.keeps(name, Some(user.to_document())) {
            *description = without(description, "customData");
        }
    }

    /// Given the catalog's document for it. If there is none, something else is wrong, which the rehearsal will find.
    fn keeps(&mut self, name: impl Display, stored: Option<RawDocumentBuf>) -> bool {
        let fits = !stored.is_some_and(|stored| is_too_deep(&stored));
        if !fits {
            self.definitions += 1;
            report(name);
        }
        fits
    }
}

fn report(name: impl Display) {
    eprintln!("{name} is left out: it is nested too deeply");
}

pub(super) fn blank_entry() -> CollectionEntry {
    SystemCollection::Nothing.route().entry().clone()
}

fn entry_with(index: &RawDocument) -> Option<RawDocumentBuf> {
    let (entry, _) = blank_entry().begin_indexes(&[IndexSpec::parse(index).ok()?]).ok()?;
    Some(entry?.to_document())
}

fn is_too_deep(document: &RawDocument) -> bool {
    check_stored(document, None).is_err_and(|error| error.code == Code::Overflow)
}
