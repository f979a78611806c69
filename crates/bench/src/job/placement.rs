//! Which group holds each document, as the server told us before the run.
//!
//! Every shard key is known in advance, so nothing is asked while the clock runs. A range that moves during the run
//! is still reported under its old group. A server without the `locate` command is reported as one group.

use std::ops::Range;

use anyhow::{Context, ensure};
use bson::{RawArrayBuf, rawdoc};
use serde::{Deserialize, Serialize};

use super::load::SETUP_TIMEOUT;
use super::network::WAREHOUSES;
use super::schema::{Collection, DocumentId, Schema};
use waybill_client::{Error, Session};

#[derive(Default)]
pub(crate) struct Placement {
    names: Vec<String>,
    /// For each collection, the group of each value of its shard key.
    groups: [Vec<u16>; 5],
    /// The value that each of those lists begins with.
    first_values: [u64; 5],
}

/// The distinct groups of one operation.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Groups {
    count: u8,
    groups: [u16; 5],
}

const KEYS_PER_REQUEST: u64 = 10_000;

impl Placement {
    /// Where `_id` is the shard key, it also asks about the documents that `writes_max` writes would insert.
    pub(crate) async fn ask(session: &mut Session, schema: &Schema, writes_max: u64) -> anyhow::Result<Self> {
        let mut placement = Self::default();
        for collection in Collection::ALL {
            let loaded = schema.loaded(collection);
            let Range { start, end } = match collection {
                // A tenth of all writes insert a shipment, and fewer insert anything else.
                _ if schema.is_wide && collection.has_contents() => loaded.start..loaded.end + writes_max / 10,
                _ if schema.shard_key(collection) == "_id" => loaded,
                Collection::Stock => 0..WAREHOUSES.into(),
                _ => 0..schema.customers,
            };
            placement.first_values[collection as usize] = start;
            let field: &bson::raw::CStr = schema.shard_key(collection).try_into()?;
            for first in (start..end).step_by(KEYS_PER_REQUEST as usize) {
                let values = first..end.min(first + KEYS_PER_REQUEST);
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
            ensure!(
                placement.groups[collection as usize].len() as u64 == end - start,
                "locate did not answer for every key"
            );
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

    /// Of at most five documents. One that was not asked about is left out.
    pub(crate) fn groups_of(&self, schema: &Schema, documents: impl IntoIterator<Item = DocumentId>) -> Groups {
        let mut found = Groups::default();
        for id in documents {
            let place = schema.shard_key_of(id) - self.first_values[id.collection as usize];
            let known = self.groups[id.collection as usize].get(place as usize).copied();
            let Some(group) = known.or((!self.is_known()).then_some(0)) else { continue };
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
