//! Replacing a collection in MongoDB, which renames nothing from or to the name of a time series.
//!
//! Invariant: whatever fails, the server keeps the old collection or the whole stand-in.

use anyhow::{Context, Result, bail};
use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};

use super::load::{copy, drop_unlisted_indexes, shard};
use crate::client::{Client, code_of, may_pass};
use crate::definition::{Definition, NAMESPACE_EXISTS};

/// The server is too old for `$out` to write a time series, or that is sharded, or has renamed its first index.
const OUT_UNSUPPORTED: [i32; 5] = [85, 86, 166, 17017, 28769];
const CREATIONS_MAX: usize = 100;

/// The old collection may have gone, so this stand-in must be kept.
#[derive(Debug, thiserror::Error)]
#[error("it may be incomplete, and its whole replacement is kept as {stand_in}")]
pub(super) struct HalfReplaced {
    pub(super) stand_in: String,
}

/// `old` and `new` are as the server lists the collection and its stand-in.
pub(super) fn replace(
    client: &mut Client,
    real: &Definition,
    old: Option<&Definition>,
    new: &Definition,
) -> Result<()> {
    let half_replaced = || HalfReplaced { stand_in: new.name.clone() };
    if !new.is_time_series() {
        return real.drop(client).and_then(|()| new.rename(client, real, true)).with_context(half_replaced);
    }
    let shard_key = real.shard_key.clone().filter(|_| client.is_sharded);
    let wanted = Definition { name: real.name.clone(), shard_key, ..new.clone() };
    let is_alike = wanted.shard_key.is_none() && old.is_some_and(|old| old.options == new.options);
    if !is_alike || !overwrite(client, new, &wanted)? {
        make_again(client, new, wanted).with_context(half_replaced)?;
    }
    new.drop(client)
}

/// Replaces all the measurements in one step, which keeps the old options. False if the server cannot.
fn overwrite(client: &mut Client, new: &Definition, wanted: &Definition) -> Result<bool> {
    let mut pipeline = RawArrayBuf::from_iter((new.count(client)? > 0).then(|| failing_if_empty(new)));
    pipeline.push(rawdoc! {"$out": wanted.name.as_str()});
    let command = rawdoc! {
        "aggregate": new.name.as_str(),
        "pipeline": pipeline,
        "cursor": {},
        "writeConcern": {"w": "majority"},
    };
    match client.change(&new.database, &command) {
        Err(error) if code_of(&error).is_some_and(|code| OUT_UNSUPPORTED.contains(&code)) => return Ok(false),
        // It may yet run.
        Err(error) if may_pass(code_of(&error)) => {
            return Err(error.context(HalfReplaced { stand_in: new.name.clone() }));
        }
        outcome => outcome?,
    }
    drop_unlisted_indexes(client, wanted)?;
    let held = wanted.look_up(client)?.context("something else has dropped it")?.indexes;
    let mut missing = wanted.secondary_indexes().filter(|index| !held.contains(index));
    missing.try_for_each(|index| wanted.create_index(client, index))?;
    Ok(true)
}

/// A stage that adds nothing. A late `$out` would otherwise take a stand-in that has been dropped for an empty one.
fn failing_if_empty(collection: &Definition) -> RawDocumentBuf {
    rawdoc! {"$unionWith": {"coll": collection.name.as_str(), "pipeline": [
        {"$limit": 1},
        {"$facet": {"found": [{"$count": "n"}]}},
        {"$match": {"$expr": {"$lt": [{"$divide": [1, {"$size": "$found"}]}, 0]}}},
    ]}}
}

fn make_again(client: &mut Client, new: &Definition, wanted: Definition) -> Result<()> {
    for _ in 0..CREATIONS_MAX {
        wanted.drop(client)?;
        // Unlike the drop, this may be repeated: a late copy finds the same collection, and changes nothing.
        match client.run(&wanted.database, &wanted.creation()) {
            // An application's insert has made an ordinary collection.
            Err(error) if code_of(&error) == Some(NAMESPACE_EXISTS) => continue,
            outcome => outcome?,
        };
        drop_unlisted_indexes(client, &wanted)?;
        shard(client, &wanted)?;
        return copy(client, new, &Definition { shard_key: None, ..wanted });
    }
    bail!("something else keeps making a collection of that name; stop whatever writes there")
}
