//! `waybill import --dry-run`: all that can be found wrong without a cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use waybill_catalog::{Layout, View, check_namespace};
use waybill_document::{Collation, IndexSpec, Validator};

use super::archive::Archive;
use super::input::TextOptions;
use super::layout::remove_storage_options;
use super::sources::{Contents, Source};
use crate::definition::{Definition, without};
use crate::problems::Problems;
use crate::records::Record;
use crate::threads::{Failure, share};

pub(super) fn read_all(
    mut sources: Vec<Source>,
    archive: Option<Archive>,
    text: &TextOptions,
    replaces: bool,
    jobs: u16,
    problems: &Problems,
) -> Result<()> {
    for Source { definition, .. } in &mut sources {
        remove_storage_options(definition);
        check_definition(definition, problems)?;
    }
    let count = |source: &Source, (position, record): Record| {
        let report = |problem| problems.report(format_args!("{}, {position}", source.path.display()), problem);
        u64::from(record.map_err(report).is_ok())
    };
    let count_file = |_: &mut (), source: &Source, _: &Failure| {
        Ok(source.records(text, replaces)?.map(|it| count(source, it)).sum())
    };
    let mut counts: Vec<u64> = share(&sources, jobs, |_| Ok(()), count_file)?;
    if let Some(mut archive) = archive {
        let places: BTreeMap<_, _> = sources.iter().enumerate().map(|(place, it)| (it.contents, place)).collect();
        while let Some((member, record)) = archive.read_record().context("cannot read the archive")? {
            if let Some(&place) = places.get(&Contents::Member(member)) {
                let source = &sources[place];
                counts[place] += source.unpack(record).into_iter().map(|it| count(source, it)).sum::<u64>();
            }
        }
    }
    for (Source { path, definition, .. }, count) in sources.iter().zip(counts) {
        let key = definition.shard_key.as_ref().map(|key| format!(", sharded by {}", key.shown())).unwrap_or_default();
        println!("{} has {count} documents for {}{key}", path.display(), definition.namespace());
    }
    println!("Nothing was changed. Only a real import finds duplicate keys, and documents that a validator refuses.");
    problems.verdict()
}

fn check_definition(definition: &Definition, problems: &Problems) -> Result<()> {
    let report = |what: &str, outcome: Result<(), waybill_document::Error>| {
        outcome
            .unwrap_or_else(|error| problems.report(format_args!("{}: {what}", definition.namespace()), error.message));
    };
    let options = &definition.options;
    let check_options = || {
        check_namespace(&definition.namespace())?;
        if definition.is_view() {
            return View::from_options(options).map(drop);
        }
        match options.iter().flatten().find(|(name, _)| {
            !Validator::OPTIONS.contains(&name.as_str())
                && !matches!(
                    name.as_str(),
                    "idIndex"
                        | "collation"
                        | "timeseries"
                        | "expireAfterSeconds"
                        | "capped"
                        | "size"
                        | "max"
                        | "changeStreamPreAndPostImages"
                )
        }) {
            Some((name, _)) => Err(waybill_document::Error::unsupported(format_args!("the option {name}"))),
            None => Collation::of_options(options).and(Validator::parse(options)).map(drop),
        }
    };
    report("the whole collection", check_options());
    if let Some(key) = &definition.shard_key {
        report("the shard key", Layout::parse_shard_key(key.key()).map(drop));
    }
    for index in definition.secondary_indexes() {
        let what = format!("the index {}", index.get_str("name").unwrap_or_default());
        report(&what, IndexSpec::parse(&without(index, "ns")).map(drop));
    }
    Ok(())
}
