//! Replacing a collection in MongoDB, which renames nothing from or to the name of a time series.
//!
//! Invariant: whatever fails, the server keeps the old collection or the whole stand-in.

use anyhow::{Context, Result, bail};
use bson::{Bson, Document, RawArrayBuf, RawDocumentBuf, doc, rawdoc};
use waybill_document::{Code, field};

use super::load::{copy, drop_unlisted_indexes, shard};
use crate::client::{Client, code_of, may_pass};
use crate::definition::{Definition, LIFETIME, NAMESPACE_EXISTS, UNAUTHORIZED, change, count_in, without};

/// The server is too old for `$out` to write a time series, or that is sharded, or has renamed its first index.
const OUT_UNSUPPORTED: [i32; 5] = [85, 86, 166, 17017, 28769];
const CREATIONS_MAX: usize = 100;

const SERIES: &str = "timeseries";
const GRANULARITY: &str = "granularity";
const SPAN: &str = "bucketMaxSpanSeconds";
const BUCKETING: [&str; 3] = [GRANULARITY, SPAN, "bucketRoundingSeconds"];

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
    let alike = old.filter(|old| wanted.shard_key.is_none() && may_become(old, new));
    if !alike.map_or(Ok(false), |old| overwrite(client, old, new, &wanted))? {
        make_again(client, new, wanted).with_context(half_replaced)?;
    }
    new.drop(client)
}

/// Whether their options differ only as `collMod` can change them: in the lifetime, or by longer buckets.
fn may_become(old: &Definition, new: &Definition) -> bool {
    let fixed = |it: &Definition| {
        let series = it.options.get_document(SERIES).ok()?.to_owned();
        let fields = BUCKETING.iter().fold(series, |rest, name| without(&rest, name));
        Some((fields, without(&without(&it.options, SERIES), LIFETIME)))
    };
    let span = |it: &Definition| count_in(it.options.get_document(SERIES).ok()?, SPAN).ok();
    fixed(old) == fixed(new) && span(old) <= span(new)
}

/// Replaces all the measurements in one step, and then the options, which that keeps. False if the server cannot.
fn overwrite(client: &mut Client, old: &Definition, new: &Definition, wanted: &Definition) -> Result<bool> {
    if old.options != new.options && !may_change_options(client, wanted)? {
        return Ok(false);
    }
    // The longer one holds meanwhile, so that neither the old measurements nor the new expire early.
    let [old_lifetime, lifetime] = [old, new].map(|it| count_in(&it.options, LIFETIME).unwrap_or(u64::MAX));
    if lifetime > old_lifetime {
        set_lifetime(client, wanted)?;
    }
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
    if lifetime < old_lifetime {
        set_lifetime(client, wanted)?;
    }
    if field(&old.options, SERIES) != field(&new.options, SERIES) && !set_bucketing(client, wanted)? {
        return Ok(false);
    }
    drop_unlisted_indexes(client, wanted)?;
    let held = wanted.look_up(client)?.context("something else has dropped it")?.indexes;
    let mut missing = wanted.secondary_indexes().filter(|index| !held.contains(index));
    missing.try_for_each(|index| wanted.create_index(client, index))?;
    Ok(true)
}

/// MongoDB's role `readWrite` may not.
fn may_change_options(client: &mut Client, collection: &Definition) -> Result<bool> {
    match client.run(&collection.database, &rawdoc! {"collMod": collection.name.as_str()}) {
        Err(error) if code_of(&error) == Some(UNAUTHORIZED) => Ok(false),
        outcome => outcome.map(|_| true),
    }
}

fn set_lifetime(client: &mut Client, wanted: &Definition) -> Result<()> {
    let lifetime = field(&wanted.options, LIFETIME).map_or(Ok("off".into()), Bson::try_from)?;
    change(client, &wanted.database, doc! {"collMod": &wanted.name, LIFETIME: lifetime})
}

/// False if the server will not.
fn set_bucketing(client: &mut Client, wanted: &Definition) -> Result<bool> {
    let mut bucketing = Document::try_from(wanted.options.get_document(SERIES)?)?;
    let names = if bucketing.contains_key(GRANULARITY) { &[GRANULARITY][..] } else { &BUCKETING };
    bucketing = bucketing.into_iter().filter(|(name, _)| names.contains(&name.as_str())).collect();
    match change(client, &wanted.database, doc! {"collMod": &wanted.name, SERIES: bucketing}) {
        Err(error) if code_of(&error) == Some(Code::InvalidOptions.0) => Ok(false),
        outcome => outcome.map(|()| true),
    }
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
