//! Giving the target the source's collections, options and indexes. It goes by what the source has now, and replays nothing.

use anyhow::{Context, Result, bail, ensure};
use bson::{RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, field};

use super::state::{Carried, Exact, StateFile};
use super::survey::obstacle;
use crate::client::{Client, code_of};
use crate::definition::Definition;

/// Returns the unique indexes that must wait, since the target still has documents that the source has changed.
pub(super) fn align(
    file: &mut StateFile,
    wanted: &[Definition],
    target: &mut Client,
    replaces: bool,
) -> Result<Vec<String>> {
    let carried: Vec<_> = file.state.collections.keys().cloned().collect();
    for namespace in carried.iter().filter(|name| wanted.iter().all(|it| it.namespace() != **name)) {
        record(file, namespace, |carried| *carried = Carried::default())?;
        named(namespace).drop(target)?;
        file.state.collections.remove(namespace);
    }
    let mut waiting = Vec::new();
    for definition in wanted {
        // The source does the expiring until the cut-over, or the two would differ by their timing.
        let aligned = align_one(file, &definition.without_expiry(), target, replaces);
        waiting.extend(aligned.with_context(|| format!("cannot carry {}", definition.namespace()))?);
    }
    Ok(waiting)
}

fn named(namespace: &str) -> Definition {
    let (database, name) = namespace.split_once('.').unwrap_or_default();
    Definition { database: database.into(), name: name.into(), ..Definition::default() }
}

fn align_one(file: &mut StateFile, wanted: &Definition, target: &mut Client, replaces: bool) -> Result<Vec<String>> {
    let (namespace, identity) = (wanted.namespace(), Some(identity(wanted)?));
    if let Some(obstacle) = obstacle(wanted) {
        bail!("{obstacle}; leave it out with --exclude");
    }
    let known = file.state.collections.get(&namespace);
    if known.is_none_or(|known| known.identity != identity) {
        let is_free = known.is_some() || replaces || wanted.look_up(target)?.is_none();
        ensure!(is_free, "the target has it already; --drop replaces it");
        record(file, &namespace, |carried| *carried = Carried::default())?;
        wanted.drop(target)?;
        wanted.create(target)?;
        align_indexes(file, wanted, target)?;
        wanted.shard(target)?;
        return record(file, &namespace, |carried| {
            (carried.identity, carried.options, carried.is_copied) =
                (identity, Exact(wanted.options.clone()), wanted.is_view());
        })
        .map(|()| Vec::new());
    }
    if known.is_some_and(|known| known.options.0 != wanted.options) {
        change_options(wanted, &file.state.collections[&namespace].options.0, target)?;
        record(file, &namespace, |carried| carried.options = Exact(wanted.options.clone()))?;
    }
    align_indexes(file, wanted, target)
}

fn identity(definition: &Definition) -> Result<Exact> {
    Ok(Exact(rawdoc! {
        "uuid": crate::hex(definition.uuid.as_deref().unwrap_or_default()),
        "key": RawDocumentBuf::try_from(&definition.shard_key.clone().unwrap_or_default())?,
        "view": if definition.is_view() { definition.options.clone() } else { rawdoc! {} },
    }))
}

fn change_options(wanted: &Definition, old: &RawDocumentBuf, target: &mut Client) -> Result<()> {
    let defaults = rawdoc! {
        "validator": {},
        "validationLevel": "strict",
        "validationAction": "error",
        "changeStreamPreAndPostImages": {"enabled": false},
    };
    let is_removed = |name: &str| field(old, name).is_some() && field(&wanted.options, name).is_none();
    let mut command = rawdoc! {"collMod": wanted.name.as_str()};
    let removed = defaults.iter().flatten().filter(|(name, _)| is_removed(name.as_str()));
    wanted.options.iter().flatten().chain(removed).for_each(|(name, value)| command.append(name, value));
    target.change(&wanted.database, &command)
}

fn align_indexes(file: &mut StateFile, wanted: &Definition, target: &mut Client) -> Result<Vec<String>> {
    let namespace = wanted.namespace();
    let mut held = wanted.look_up(target)?.context("someone has dropped it from the target")?.indexes;
    for (name, Exact(index)) in file.state.collections[&namespace].indexes.clone() {
        if wanted.indexes.contains(&index) {
            continue;
        }
        if let Some(place) = held.iter().position(|it| it.get_str("name").ok() == Some(&name)) {
            let mut command = rawdoc! {"dropIndexes": wanted.name.as_str()};
            command.append(cstr!("index"), name.as_str());
            target.change(&wanted.database, &command)?;
            held.remove(place);
        }
        record(file, &namespace, |carried| _ = carried.indexes.remove(&name))?;
    }
    let mut waiting = Vec::new();
    for index in wanted.secondary_indexes() {
        let name = index.get_str("name")?;
        if held.iter().all(|it| it.get_str("name").ok() != Some(name)) {
            record(file, &namespace, |carried| _ = carried.indexes.insert(name.into(), Exact(index.clone())))?;
            match wanted.create_index(target, index) {
                Err(error) if code_of(&error) == Some(Code::DuplicateKey.0) => {
                    waiting.push(format!("{namespace}/{name}: {error}"))
                }
                outcome => outcome.with_context(|| format!("its index {name} is refused"))?,
            }
        }
    }
    Ok(waiting)
}

fn record(file: &mut StateFile, namespace: &str, change: impl FnOnce(&mut Carried)) -> Result<()> {
    change(file.state.collections.entry(namespace.into()).or_default());
    file.save()
}
