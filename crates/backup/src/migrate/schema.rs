//! Giving the target the source's collections, options, indexes and zones. It goes by what the source has now, and replays nothing.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bson::{RawArrayBuf, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, field};
use waybill_protocol::RESTORING_OPTION;

use super::state::{Carried, Exact, StateFile};
use super::survey::{obstacle, rehearse, zones_to_carry};
use crate::client::{Client, code_of, may_pass};
use crate::definition::{Definition, LIFETIME, PREPARE_UNIQUE, list_names, without};
use crate::key_zones::ZoneRanges;

/// By namespace, all that is carried of a collection but its documents.
pub(super) type Outlines = BTreeMap<String, Exact>;

pub(super) fn outlines(definitions: &[Definition], zones: &ZoneRanges) -> Result<Outlines> {
    let outline = |it: &Definition| {
        let mut indexes = Vec::from_iter(it.indexes.iter().map(|index| without(index, "global")));
        indexes.sort_by(|one, other| one.as_bytes().cmp(other.as_bytes()));
        let Exact(mut outline) = identity(it, zones)?;
        outline.append(cstr!("options"), &it.options);
        outline.append(cstr!("indexes"), RawArrayBuf::from_iter(indexes));
        Ok((it.namespace(), Exact(outline)))
    };
    definitions.iter().map(outline).collect()
}

/// Returns the unique indexes that must wait, since the target still has documents that the source has changed.
pub(super) fn align(
    file: &mut StateFile,
    wanted: &[Definition],
    zones: &ZoneRanges,
    target: &mut Client,
    replaces: bool,
) -> Result<Vec<String>> {
    let carried: Vec<_> = file.state.collections.keys().cloned().collect();
    for namespace in carried.iter().filter(|name| wanted.iter().all(|it| it.namespace() != **name)) {
        record(file, namespace, |carried| *carried = Carried::default())?;
        if file.selection().excludes(&named(namespace)) {
            eprintln!("warning: {namespace} is no longer followed. The target keeps what it has of it.");
        } else {
            named(namespace).drop_as_it_is(target)?;
        }
        file.state.collections.remove(namespace);
    }
    // All of them first, since whether a view can be made depends on the others.
    for definition in wanted {
        let (namespace, identity) = (definition.namespace(), Some(identity(definition, zones)?));
        if file.state.collections.get(&namespace).is_some_and(|known| known.identity != identity) {
            definition.drop_if_view(target)?;
        }
    }
    let (mut waiting, is_for_waybill) = (Vec::new(), target.is_waybill()?);
    for definition in wanted {
        // The source does the expiring until the cut-over, or the two would differ by their timing.
        let lenient = definition.without_expiry();
        // Waybill excuses the copy's inserts from that rule.
        let lenient = if is_for_waybill { lenient } else { lenient.without_prepare_unique() };
        let aligned = align_one(file, &lenient, zones, target, replaces);
        waiting.extend(aligned.with_context(|| format!("cannot carry {}", definition.namespace()))?);
    }
    Ok(waiting)
}

pub(super) fn named(namespace: &str) -> Definition {
    Definition::named(namespace)
}

fn align_one(
    file: &mut StateFile,
    wanted: &Definition,
    zones: &ZoneRanges,
    target: &mut Client,
    replaces: bool,
) -> Result<Vec<String>> {
    let (namespace, identity) = (wanted.namespace(), Some(identity(wanted, zones)?));
    if let Some(obstacle) = obstacle(wanted) {
        bail!("{obstacle}; leave it out with --exclude");
    }
    match file.state.collections.get(&namespace) {
        Some(known) if known.identity == identity => {
            if let Some(waiting) = alter(file, wanted, target)? {
                return Ok(waiting);
            }
        }
        Some(_) => {}
        None => {
            ensure!(replaces || wanted.look_up(target)?.is_none(), "the target has it already; --drop replaces it");
            file.selection().check_loses_no_zones(wanted, zones, target)?;
        }
    }
    let zone_ranges = zones_to_carry(wanted, zones, target)?;
    record(file, &namespace, |carried| *carried = Carried::default())?;
    wanted.drop_as_it_is(target)?;
    if let Err(error) = wanted.create_without_indexes(target) {
        let Some(rival) = emptied_rival(wanted, &error, target)? else { return Err(error) };
        target.change(&rival, &rawdoc! {"dropDatabase": 1})?;
        wanted.create_without_indexes(target)?;
    }
    wanted.set_zone_ranges(target, zone_ranges)?;
    create_indexes(file, wanted, target)?;
    wanted.shard(target)?;
    if !zone_ranges.is_empty() && wanted.shard_key.is_some() && target.is_waybill()? {
        wanted.check_in_zones(target)?;
    }
    note_options(file, wanted, target)?;
    let made = held(wanted, target)?.uuid;
    record(file, &namespace, |it| (it.identity, it.made, it.is_copied) = (identity, made, wanted.is_view()))?;
    Ok(Vec::new())
}

/// MongoDB keeps the name of a database that has lost its last collection, and refuses it in another case. Only the error names it.
fn emptied_rival(wanted: &Definition, error: &anyhow::Error, target: &mut Client) -> Result<Option<String>> {
    let message = format!("{error:#}");
    let is_rival = |name: &&str| *name != wanted.database && name.eq_ignore_ascii_case(&wanted.database);
    match message.split(['[', ']']).find(is_rival).filter(|_| code_of(error) == Some(Code::DatabaseDifferCase.0)) {
        Some(rival) if list_names(target, rival)?.iter().all(|name| name == "system.views") => Ok(Some(rival.into())),
        _ => Ok(None),
    }
}

/// Gives the indexes that must wait, or nothing if it must be made again.
fn alter(file: &mut StateFile, wanted: &Definition, target: &mut Client) -> Result<Option<Vec<String>>> {
    let known = &file.state.collections[&wanted.namespace()];
    let is_ours = |found: &Definition| known.made.is_none() || known.made == found.uuid;
    let Some(Definition { options, .. }) = wanted.look_up(target)?.filter(is_ours) else {
        eprintln!("warning: someone has dropped {} from the target. It is copied again.", wanted.namespace());
        return Ok(None);
    };
    let is_as_made = known.listed_options.as_ref().is_none_or(|listed| listed.0 == options);
    if known.options.0 != wanted.options || !is_as_made || field(&options, LIFETIME).is_some() {
        if wanted.is_view() {
            return Ok(None);
        }
        change_options(wanted, &known.options.0, &options, target)?;
        note_options(file, wanted, target)?;
    }
    match change_indexes(file, wanted, target) {
        // An empty collection would take them, so the fault lies in stale documents, or in an index that must stay.
        Err(error) if is_lasting_refusal(&error) && rehearse(wanted, target)?.is_empty() => {
            eprintln!("warning: {} is copied again, since {error:#}", wanted.namespace());
            Ok(None)
        }
        outcome => outcome,
    }
}

pub(super) fn is_lasting_refusal(error: &anyhow::Error) -> bool {
    let is_about_the_target = |code| [Code::OutOfDiskSpace.0, Code::Unauthorized.0].contains(&code);
    !may_pass(code_of(error)) && !code_of(error).is_some_and(is_about_the_target)
}

fn change_indexes(file: &mut StateFile, wanted: &Definition, target: &mut Client) -> Result<Option<Vec<String>>> {
    let has_dropped_all = drop_indexes(file, wanted, target)?;
    let waiting = create_indexes(file, wanted, target)?;
    if has_dropped_all {
        return Ok(Some(waiting));
    }
    // A new index may serve the shard key by now.
    drop_indexes(file, wanted, target)?.then(|| create_indexes(file, wanted, target)).transpose()
}

fn held(wanted: &Definition, target: &mut Client) -> Result<Definition> {
    wanted.look_up(target)?.context("someone has dropped it from the target")
}

/// By name. Whether an index is global is left out, since the target may decide that.
fn held_indexes(wanted: &Definition, target: &mut Client) -> Result<BTreeMap<String, Exact>> {
    let named = |index: &RawDocumentBuf| Ok((index.get_str("name")?.to_owned(), Exact(without(index, "global"))));
    held(wanted, target)?.indexes.iter().map(named).collect()
}

fn note_options(file: &mut StateFile, wanted: &Definition, target: &mut Client) -> Result<()> {
    let options = (Exact(wanted.options.clone()), Some(Exact(held(wanted, target)?.options)));
    record(file, &wanted.namespace(), |carried| (carried.options, carried.listed_options) = options)
}

fn identity(definition: &Definition, zones: &ZoneRanges) -> Result<Exact> {
    Ok(Exact(rawdoc! {
        "uuid": crate::hex(definition.uuid.as_deref().unwrap_or_default()),
        "key": definition.shard_key.as_ref().map(|it| it.key().to_owned()).unwrap_or_default(),
        "view": if definition.is_view() { definition.options.clone() } else { rawdoc! {} },
        "zones": RawArrayBuf::from_iter(zones.get(&definition.namespace()).into_iter().flatten().cloned()),
    }))
}

/// `old` were the source's, and `held` are the target's.
fn change_options(wanted: &Definition, old: &RawDocumentBuf, held: &RawDocumentBuf, target: &mut Client) -> Result<()> {
    let defaults = rawdoc! {
        "validator": {},
        "validationLevel": "strict",
        "validationAction": "error",
        "changeStreamPreAndPostImages": {"enabled": false},
        "expireAfterSeconds": "off",
    };
    let is_removed = |name: &str| field(held, name).is_some() && field(&wanted.options, name).is_none();
    // `collMod` refuses an option that cannot change, such as a collation.
    let is_set = |name: &str, value| field(&defaults, name).is_some() || field(old, name) != Some(value);
    let mut command = rawdoc! {"collMod": wanted.name.as_str()};
    let removed = defaults.iter().flatten().filter(|(name, _)| is_removed(name.as_str()));
    let set = wanted.options.iter().flatten().filter(|(name, value)| is_set(name.as_str(), *value));
    set.chain(removed).for_each(|(name, value)| command.append(name, value));
    // Release 0.3.0 carried it.
    if field(old, RESTORING_OPTION).is_some() {
        command.append(<&bson::raw::CStr>::try_from(RESTORING_OPTION)?, "off");
    }
    target.change(&wanted.database, &command)
}

/// Those that have changed on either side. False if one must stay, as the only index of the shard key.
fn drop_indexes(file: &mut StateFile, wanted: &Definition, target: &mut Client) -> Result<bool> {
    let (namespace, mut has_dropped_all) = (wanted.namespace(), true);
    for (name, index) in held_indexes(wanted, target)? {
        let known = &file.state.collections[&namespace];
        let given = known.indexes.get(&name).map(|given| &given.0);
        let is_as_wanted = given == wanted.secondary_indexes().find(|it| it.get_str("name").ok() == Some(&name));
        let is_as_made = known.listed_indexes.get(&name).is_none_or(|listed| *listed == index);
        // One that the target alone has may stay, unless it would refuse or delete what the source keeps.
        let has_rule = ["unique", PREPARE_UNIQUE].iter().any(|flag| index.0.get_bool(flag).unwrap_or(false))
            || field(&index.0, LIFETIME).is_some();
        let is_stray = given.is_none() && has_rule && !file.selection().excludes_index(&namespace, &index.0);
        if is_as_wanted && is_as_made && !is_stray || field(&index.0, "clustered").is_some() {
            continue;
        }
        if is_stray {
            eprintln!("warning: dropping the index {namespace}/{name}, whose rule only the target has.");
        }
        let mut command = rawdoc! {"dropIndexes": wanted.name.as_str()};
        command.append(cstr!("index"), name.as_str());
        match target.change(&wanted.database, &command) {
            Err(error) if code_of(&error) == Some(Code::CannotDropShardKeyIndex.0) => has_dropped_all = false,
            outcome => outcome.and_then(|()| {
                record(file, &namespace, |it| _ = (it.indexes.remove(&name), it.listed_indexes.remove(&name)))
            })?,
        }
    }
    Ok(has_dropped_all)
}

/// Gives those that must wait.
fn create_indexes(file: &mut StateFile, wanted: &Definition, target: &mut Client) -> Result<Vec<String>> {
    let (namespace, held, mut waiting) = (wanted.namespace(), held_indexes(wanted, target)?, Vec::new());
    for index in wanted.secondary_indexes() {
        let name = index.get_str("name")?;
        if held.contains_key(name) {
            continue;
        }
        record(file, &namespace, |carried| {
            carried.indexes.insert(name.into(), Exact(index.clone()));
            carried.listed_indexes.remove(name);
        })?;
        match wanted.create_index(target, index) {
            Err(error) if code_of(&error) == Some(Code::DuplicateKey.0) => {
                waiting.push(format!("{namespace}/{name}: {error}"))
            }
            outcome => outcome.with_context(|| format!("its index {name} is refused"))?,
        }
        let listed = held_indexes(wanted, target)?.remove_entry(name);
        record(file, &namespace, |carried| carried.listed_indexes.extend(listed))?;
    }
    Ok(waiting)
}

fn record(file: &mut StateFile, namespace: &str, change: impl FnOnce(&mut Carried)) -> Result<()> {
    change(file.state.collections.entry(namespace.into()).or_default());
    file.save()
}
