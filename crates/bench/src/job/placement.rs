//! Which group holds each document, as the server told us before the run.
//!
//! Every shard key is known in advance, so nothing is asked while the clock runs. A range that moves during the run
//! is still reported under its old group. A server without the `locate` command is reported as one group.

use anyhow::{Context, ensure};
use bson::{RawArrayBuf, rawdoc};
use serde::{Deserialize, Serialize};

use super::load::SETUP_TIMEOUT;
use super::network::WAREHOUSES;
use super::schema::{Collection, DocumentId, Schema};
use crate::client::{Error, Session};

#[derive(Default)]
pub(crate) struct Placement {
    names: Vec<String>,
    /// For each collection, the group of each value of its shard key.
    groups: [Vec<u16>; 5],
}

/// The distinct groups of one operation.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Groups {
    count: u8,
    groups: [u16; 5],
}

const KEYS_PER_REQUEST: u64 = 10_000;

impl Placement {
    pub(crate) async fn ask(session: &mut Session, schema: &Schema) -> anyhow::Result<Self> {
        let mut placement = Self::default();
        for collection in Collection::ALL {
            let count = match collection {
                Collection::Stock => WAREHOUSES.into(),
                Collection::Pallets => schema.network.pallets,
                _ => schema.customers,
            };
            let field: &bson::raw::CStr = collection.shard_key().try_into()?;
            for first in (0..count).step_by(KEYS_PER_REQUEST as usize) {
                let values = first..count.min(first + KEYS_PER_REQUEST);
                let keys: RawArrayBuf = values.map(|value| rawdoc! {field: value as i64}).collect();
                let command = rawdoc! {"locate": collection.name(), "keys": keys};
                let reply = match session.begin_operation(SETUP_TIMEOUT).run(&command).await {
                    Err(error) if error.code() == Some(Error::COMMAND_NOT_FOUND) => return Ok(Self::default()),
                    reply => reply.context("locate failed")?,
                };
                for name in reply.get_array("groups")? {
                    let group = placement.number(name?.as_str().context("locate gave a group without a name")?);
                    placement.groups[collection as usize].push(group);
                }
            }
            ensure!(placement.groups[collection as usize].len() as u64 == count, "locate did not answer for every key");
        }
        Ok(placement)
    }

    fn number(&mut self, name: &str) -> u16 {
        let known = self.names.iter().position(|known| known == name);
        known.unwrap_or_else(|| {
            self.names.push(name.to_owned());
            self.names.len() - 1
        }) as u16
    }

    pub(crate) fn is_known(&self) -> bool {
        !self.names.is_empty()
    }

    pub(crate) fn group_count(&self) -> usize {
        self.names.len().max(1)
    }

    pub(crate) fn name(&self, group: usize) -> &str {
        self.names.get(group).map_or("all", String::as_str)
    }

    /// Of at most five documents.
    pub(crate) fn groups_of(&self, schema: &Schema, documents: impl IntoIterator<Item = DocumentId>) -> Groups {
        let mut found = Groups::default();
        for id in documents {
            let group = self.groups[id.collection as usize].get(schema.shard_key_of(id) as usize).map_or(0, |g| *g);
            if !found.as_slice().contains(&group) {
                found.groups[usize::from(found.count)] = group;
                found.count += 1;
            }
        }
        found
    }
}

impl Groups {
    pub(crate) fn renumber(&mut self, number: impl Fn(u16) -> u16) {
        self.groups[..usize::from(self.count)].iter_mut().for_each(|group| *group = number(*group));
    }

    pub(crate) fn as_slice(&self) -> &[u16] {
        &self.groups[..usize::from(self.count)]
    }
}
