//! What is to be carried, and what cannot be. The target itself is the judge: each definition is tried on it, empty.

use anyhow::{Context, Result, ensure};
use bson::oid::ObjectId;
use bson::{RawDocumentBuf, Uuid, rawdoc};
use serde::{Deserialize, Serialize};
use waybill_protocol::RESTORING_OPTION;

use super::MigrateArgs;
use crate::client::{Client, code_of};
use crate::definition::{Definition, OUT_STAGING, STAGING, ShardKeys, list_databases, list_names, without};
use crate::key_zones::{ZoneRanges, check_zones_have_groups, list_zone_ranges};

pub(super) const SCRATCH: &str = "waybill-migrate";
const NEVER_CARRIED: [&str; 5] = ["admin", "config", "local", SCRATCH, STAGING];

#[derive(Clone, Default, clap::Args, Serialize, Deserialize)]
pub(super) struct Selection {
    /// Carry only this DATABASE.COLLECTION, or all of DATABASE.*. May be repeated
    #[arg(long, short, value_name = "NAMESPACE")]
    collection: Vec<String>,
    /// Leave out this DATABASE.COLLECTION, or all of DATABASE.*. May be repeated
    #[arg(long, value_name = "NAMESPACE")]
    exclude: Vec<String>,
    /// Leave out the index DATABASE.COLLECTION/NAME. May be repeated
    #[arg(long, value_name = "INDEX")]
    exclude_index: Vec<String>,
    /// Leave out the source's zones, so that any of the target's groups may hold any document
    #[arg(long)]
    exclude_zones: bool,
}

impl Selection {
    /// A later run remembers what was chosen, and may exclude more.
    pub(super) fn narrow_to(&mut self, given: &Self) -> Result<()> {
        let is_same = given.collection.is_empty() || given.collection == self.collection;
        ensure!(is_same, "--collection cannot change once a migration has begun; use another --state");
        for (kept, more) in [(&mut self.exclude, &given.exclude), (&mut self.exclude_index, &given.exclude_index)] {
            kept.retain(|name| !more.contains(name));
            kept.extend_from_slice(more);
        }
        self.exclude_zones |= given.exclude_zones;
        Ok(())
    }

    pub(super) fn excludes(&self, definition: &Definition) -> bool {
        self.exclude.iter().any(|choice| names(choice, definition))
    }

    pub(super) fn includes(&self, it: &Definition) -> bool {
        !NEVER_CARRIED.contains(&it.database.as_str())
            && !it.name.starts_with("system.")
            && !it
                .name
                .strip_prefix(OUT_STAGING)
                .is_some_and(|id| Uuid::parse_str(id).is_ok() || ObjectId::parse_str(id).is_ok())
            && !it.options.get_bool("temp").unwrap_or(false)
            && (self.collection.is_empty() || self.collection.iter().any(|choice| names(choice, it)))
            && !self.excludes(it)
    }

    pub(super) fn excludes_index(&self, namespace: &str, index: &bson::RawDocument) -> bool {
        self.exclude_index.contains(&index_name(namespace, index))
    }

    /// Each collection's are in a fixed order.
    pub(super) fn zone_ranges(&self, source: &mut Client) -> Result<ZoneRanges> {
        let mut all = ZoneRanges::new();
        if source.is_sharded && !self.exclude_zones {
            let mut ranges = list_zone_ranges(source)?;
            ranges.sort_by(|(_, one), (_, other)| one.as_bytes().cmp(other.as_bytes()));
            ranges.into_iter().for_each(|(namespace, range)| all.entry(namespace).or_default().push(range));
        }
        Ok(all)
    }

    /// For a collection of the target's own that is about to be dropped, with its zones.
    pub(super) fn check_loses_no_zones(&self, it: &Definition, zones: &ZoneRanges, target: &mut Client) -> Result<()> {
        let namespace = it.namespace();
        let is_unzoned = target.is_sharded && !self.exclude_zones && !zones.contains_key(&namespace);
        ensure!(
            !is_unzoned || it.zone_ranges(target)?.is_none_or(|ranges| ranges.is_empty()),
            "{namespace}: the target has zones for it and the source has none, so --drop would lose them"
        );
        Ok(())
    }

    /// The source's definitions, as the target is to have them.
    pub(super) fn list(&self, source: &mut Client, is_for_waybill: bool) -> Result<Vec<Definition>> {
        let mut definitions = Vec::new();
        for database in list_databases(source)? {
            if !NEVER_CARRIED.contains(&database.as_str()) {
                definitions.extend(Definition::list(source, &database, None)?);
            }
        }
        definitions.retain(|it| self.includes(it));
        let keys = if source.is_sharded { ShardKeys::list(source)? } else { None };
        ensure!(
            keys.is_some() || !source.is_sharded,
            "the source's user needs `clusterMonitor`, to see the shard keys"
        );
        let is_within_waybill = is_for_waybill && source.is_waybill()?;
        for definition in &mut definitions {
            let namespace = definition.namespace();
            definition.shard_key = keys.as_ref().and_then(|keys| keys.of(definition));
            // A restore in the source is no business of the target's.
            definition.options = without(&definition.options, RESTORING_OPTION);
            definition.indexes.retain(|it| !self.excludes_index(&namespace, it));
            // Waybill's can be followed and written by `_id`, as any collection can.
            if definition.is_time_series() {
                definition.kind = if is_within_waybill { "collection" } else { "timeseries" }.into();
            }
            if !is_for_waybill {
                definition.indexes.iter_mut().for_each(|index| *index = without(index, "global"));
            }
        }
        Ok(definitions)
    }
}

fn names(choice: &str, it: &Definition) -> bool {
    choice.split_once('.').is_some_and(|(database, name)| database == it.database && (name == "*" || name == it.name))
}

fn index_name(namespace: &str, index: &bson::RawDocument) -> String {
    format!("{namespace}/{}", index.get_str("name").unwrap_or_default())
}

/// Lists whatever cannot be carried, and fails if there is any.
pub(super) fn check(args: &MigrateArgs, source: &mut Client, target: &mut Client) -> Result<()> {
    let definitions = args.selection.list(source, target.is_waybill()?)?;
    let all = Selection::default().list(source, true)?;
    // A misspelt exclusion would let `--drop` replace what it was meant to spare.
    for choice in args.selection.collection.iter().chain(args.selection.exclude.iter().filter(|_| args.drop)) {
        let is_there = all.iter().any(|it| names(choice, it));
        ensure!(is_there, "the source has no {choice}; name a collection as DATABASE.COLLECTION");
    }
    super::stream::Stream::open(source, None)?.close(source);
    target.begin_changes(SCRATCH)?;
    let probe = in_scratch(&Definition::default());
    probe.create(target)?;
    let is_same = list_names(source, SCRATCH)?.contains(&probe.name);
    probe.drop(target)?;
    ensure!(!is_same, "--from and --to are one cluster");

    let (mut problems, zones) = (Vec::new(), args.selection.zone_ranges(source)?);
    for definition in &definitions {
        if !args.drop && definition.look_up(target)?.is_some() {
            problems.push(format!("{}: the target has it already; --drop replaces it", definition.namespace()));
        }
        problems.extend(rehearse(definition, target)?);
        if target.is_waybill()? && !source.is_waybill()? {
            let refusals =
                definition.indexes.iter().filter_map(|it| waybill_document::IndexSpec::check_may_expire(it).err());
            problems.extend(refusals.map(|refusal| format!("{}: {}", definition.namespace(), refusal.message)));
        }
        let kept = args.selection.check_loses_no_zones(definition, &zones, target);
        problems.extend(kept.and(zones_to_carry(definition, &zones, target)).err().map(|error| format!("{error:#}")));
    }
    target.change(SCRATCH, &rawdoc! {"dropDatabase": 1})?;
    eprintln!("Not carried: users and roles, the databases admin, config and local, and system collections.");
    problems.iter().for_each(|problem| eprintln!("Cannot carry {problem}"));
    ensure!(
        problems.is_empty(),
        "nothing was copied; mend those, or leave them out with --exclude, --exclude-index or --exclude-zones"
    );
    eprintln!("All {} collections and views can be carried.", definitions.len());
    Ok(())
}

/// Why its documents cannot be followed by `_id`.
pub(super) fn obstacle(definition: &Definition) -> Option<&'static str> {
    match definition.kind.as_str() {
        "timeseries" => Some("a time series in MongoDB has no change stream, and no index on _id"),
        _ if definition.options.get_bool("capped").unwrap_or(false) => Some("a capped collection would lose its order"),
        _ => None,
    }
}

/// Fails unless the target has a group in each.
pub(super) fn zones_to_carry<'a>(
    definition: &Definition,
    zones: &'a ZoneRanges,
    target: &mut Client,
) -> Result<&'a [RawDocumentBuf]> {
    let namespace = definition.namespace();
    let Some(ranges) = zones.get(&namespace) else { return Ok(&[]) };
    ensure!(target.is_sharded, "{namespace}: it has zones, and the target is not sharded");
    check_zones_have_groups(target, "it", ranges).context(namespace)?;
    Ok(ranges)
}

/// What the target refuses of it, even for an empty collection.
pub(super) fn rehearse(definition: &Definition, target: &mut Client) -> Result<Vec<String>> {
    let (namespace, trial) = (definition.namespace(), in_scratch(definition));
    let refusal = |what: &str, outcome: Result<()>| match outcome {
        Err(error) if code_of(&error).is_some() => Ok(Some(format!("{what}: {error}"))),
        outcome => outcome.map(|()| None),
    };
    if let Some(obstacle) = obstacle(definition) {
        return Ok(vec![format!("{namespace}: {obstacle}")]);
    } else if let Some(problem) = refusal(&namespace, trial.create_without_indexes(target))? {
        return Ok(vec![problem]);
    }
    let mut problems = Vec::new();
    for index in trial.secondary_indexes() {
        problems.extend(refusal(
            &format!("the index {}", index_name(&namespace, index)),
            trial.create_index(target, index),
        )?);
    }
    problems.extend(refusal(&format!("the shard key of {namespace}"), trial.shard(target))?);
    trial.drop(target).map(|()| problems)
}

fn in_scratch(definition: &Definition) -> Definition {
    Definition { database: SCRATCH.into(), name: Uuid::new().to_string(), ..definition.clone() }
}
