//! Noticing that the loss of a group has been accepted while a command ran.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use bson::{RawDocument, RawDocumentBuf, rawdoc};

use crate::client::{ADMIN, Client};
use crate::definition::count_in;

/// How many of each group's had been accepted.
#[derive(Default)]
pub(super) struct Losses(pub(super) BTreeMap<String, u64>);

impl Losses {
    pub(super) fn fetch(client: &mut Client) -> Result<Self> {
        Self::read(&client.run(ADMIN, &rawdoc! {"listShards": 1})?)
    }

    /// From its field `losses`, if it has one.
    pub(super) fn read(document: &RawDocument) -> Result<Self> {
        let counts = document.get_document("losses").map(|it| bson::deserialize_from_slice(it.as_bytes()));
        Ok(Self(counts.ok().transpose()?.unwrap_or_default()))
    }

    pub(super) fn of(&self, group: &str) -> u64 {
        self.0.get(group).copied().unwrap_or(0)
    }

    pub(super) fn check_none_since(&self, client: &mut Client) -> Result<()> {
        match self.lost_since(client)?.pop() {
            Some(group) => bail!("the loss of {group} has been accepted meanwhile, and its documents are gone"),
            None => Ok(()),
        }
    }

    /// What `listLosses` gives of the later ones, each with its group.
    pub(super) fn records_since(&self, client: &mut Client) -> Result<Vec<(String, RawDocumentBuf)>> {
        let mut later = Vec::new();
        for group in self.lost_since(client)? {
            for record in list_losses(client, &group)? {
                if count_in(&record, "loss")? > self.of(&group) {
                    later.push((group.clone(), record));
                }
            }
        }
        Ok(later)
    }

    fn lost_since(&self, client: &mut Client) -> Result<Vec<String>> {
        let now = Self::fetch(client)?.0.into_iter();
        Ok(now.filter(|(group, count)| *count > self.of(group)).map(|(group, _)| group).collect())
    }
}

pub(super) fn list_losses(client: &mut Client, group: &str) -> Result<Vec<RawDocumentBuf>> {
    client.all(ADMIN, &rawdoc! {"listLosses": group})
}
