//! Making the source's changes of definitions in the standby, and knowing which of its collections is which.
//!
//! Invariant: each change may be made again, as long as no later one has been.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::field;
use waybill_protocol::RESTORING_OPTION;

use super::comparison::{conform_zones, is_sharded_alike};
use super::follow::NeedsCopy;
use super::indexes::{await_builds, begin_build, drop_index};
use super::records::{Checkpoint, Followed, record};
use super::target::read_records;
use crate::backup::archive::id_of;
use crate::backup::snapshot::Listed;
use crate::client::{ADMIN, Client, documents};
use crate::definition::{Definition, without};

const DROPPED_KEPT: usize = 64;

/// The source's collections as of the checkpoint, by their ids there.
pub(super) struct Definitions(BTreeMap<i64, Followed>);

impl Definitions {
    pub(super) fn load(client: &mut Client, copy: &str) -> Result<Self> {
        let all: Vec<Followed> = read_records(client, &Followed::prefix(copy))?;
        Ok(Self(all.into_iter().map(|followed| (followed.id, followed)).collect()))
    }

    pub(super) fn name_of(&self, id: i64) -> Option<&str> {
        self.0.get(&id).map(|followed| followed.ns.as_str())
    }

    /// Gives the records to store and those to delete, with the `next` checkpoint. `later` is what the source had at the end of the round.
    pub(super) fn apply(
        &mut self,
        client: &mut Client,
        id: Option<i64>,
        event: &RawDocument,
        later: &[Listed],
        next: &mut Checkpoint,
    ) -> Result<(Vec<RawDocumentBuf>, Vec<String>)> {
        let (kind, namespace) = (event.get_str("operationType")?, namespace_in(event, "ns"));
        // Each collection of a dropped database has an event of its own.
        let Some(namespace) = namespace.filter(|_| kind != "dropDatabase") else { return Ok(Default::default()) };
        let known = id.and_then(|id| self.0.get(&id)).cloned();
        // These rest on an index.
        if id.is_some() && matches!(kind, "shardCollection" | "refineCollectionShardKey") {
            await_builds(client, self, &mut next.building, id)?;
        }
        let made = match (id, &known, kind) {
            (None, ..) => define_view(client, &namespace, kind, event).map(|()| None),
            (Some(id), None, "create") => {
                let is_temporary = event.get_bool("temporary").unwrap_or(false);
                create(client, &namespace, event).map(|()| Some(Followed { id, ns: namespace, is_temporary }))
            }
            // A copy leaves out a collection whose drop has begun.
            (_, None, "drop") => Ok(None),
            (_, None, _) => bail!(NeedsCopy("the source has changed a collection that the standby has not heard of")),
            (_, Some(known), _) => change(client, known, kind, event, later, next),
        };
        let made = made.with_context(|| format!("cannot apply {}", describe(event)))?;
        let is_gone = |other: &Followed| match &made {
            Some(made) => other.ns == made.ns && other.id != made.id,
            None => Some(other.id) == id,
        };
        let gone = Vec::from_iter(self.0.extract_if(.., |_, other| is_gone(other)).map(|(_, gone)| gone));
        next.dropped.extend(gone.iter().map(|gone| gone.id).chain(id.filter(|_| kind == "drop" && known.is_none())));
        next.dropped.drain(..next.dropped.len().saturating_sub(DROPPED_KEPT));
        let keep = made.iter().map(|made| record(&made.record_id(&next.copy), made)).collect::<Result<_>>()?;
        self.0.extend(made.map(|made| (made.id, made)));
        Ok((keep, gone.iter().map(|gone| gone.record_id(&next.copy)).collect()))
    }
}

/// In a few words.
pub(super) fn describe(event: &RawDocument) -> String {
    let database = || event.get_document("ns").and_then(|it| it.get_str("db")).unwrap_or("").to_owned();
    format!(
        "the source's {} of {}",
        event.get_str("operationType").unwrap_or(""),
        namespace_in(event, "ns").unwrap_or_else(database)
    )
}

/// The name was free in the source. So whatever has it here is from an earlier try, or is not the source's, and holds none of its documents.
fn create(client: &mut Client, namespace: &str, event: &RawDocument) -> Result<()> {
    let options = without(event.get_document("operationDescription")?, "idIndex");
    let wanted = Definition { options, ..Definition::named(namespace) };
    wanted.look_up(client)?.map_or(Ok(()), |held| held.drop(client))?;
    wanted.create_as_it_was(client)
}

fn define_view(client: &mut Client, namespace: &str, kind: &str, event: &RawDocument) -> Result<()> {
    let view = Definition::named(namespace);
    match kind {
        "create" => create(client, namespace, event),
        "modify" => {
            let options = event.get_document("stateAfterChange")?.get_document("options")?.to_owned();
            Definition { options, ..view }.replace_view(client)
        }
        "drop" => view.drop(client),
        _ => Err(unknown_kind()),
    }
}

/// Gives what the collection has become, unless it has been dropped.
fn change(
    client: &mut Client,
    known: &Followed,
    kind: &str,
    event: &RawDocument,
    later: &[Listed],
    next: &mut Checkpoint,
) -> Result<Option<Followed>> {
    let description = event.get_document("operationDescription");
    let held = match (Definition::named(&known.ns).look_up(client)?, kind) {
        (held, "drop") => return held.map_or(Ok(()), |held| held.drop(client)).map(|()| None),
        (held, "rename") => {
            let to = namespace_in(event, "to").context("a malformed event")?;
            held.map_or(Ok(()), |held| held.rename(client, &Definition::named(&to), true))?;
            return Ok(Some(Followed { id: known.id, ns: to, is_temporary: false }));
        }
        (held, _) => held.ok_or(NeedsCopy::COLLECTION_LOST)?,
    };
    match kind {
        // A copy has a transaction's collection from its first write on, which may be before the catalog describes it.
        "create" => {}
        "createIndexes" => documents(description?, "indexes")?
            .into_iter()
            .try_for_each(|it| begin_build(client, (known.id, &held), it, next))?,
        "dropIndexes" => documents(description?, "indexes")?
            .into_iter()
            .try_for_each(|it| drop_index(client, (known.id, &held), it, next))?,
        "shardCollection" => {
            let sharded = Definition { shard_key: waybill_catalog::Sharding::read(description?, "shardKey")?, ..held };
            // Its zones come first, as in a restore, so that no document is ever outside its own.
            let same = later.iter().find(|it| id_of(it) == Some(known.id.cast_unsigned()));
            if let Some(same) = same.filter(|it| is_sharded_alike(&sharded, &it.definition)) {
                let ranges = sharded.zone_ranges(client)?.unwrap_or_default();
                conform_zones(client, &sharded, &ranges, &same.zone_ranges)?;
            }
            sharded.shard(client)?
        }
        "refineCollectionShardKey" => {
            let key = description?.get_document("shardKey")?.to_owned();
            client.change(ADMIN, &rawdoc! {"refineCollectionShardKey": known.ns.as_str(), "key": key})?;
        }
        "modify" => {
            let mut command = rawdoc! {"collMod": held.name.as_str()};
            description?.iter().flatten().for_each(|(name, value)| command.append(name, value));
            let options = event.get_document("stateAfterChange")?.get_document("options");
            if held.is_closed() && options.is_ok_and(|options| field(options, RESTORING_OPTION).is_none()) {
                command.append(<&bson::raw::CStr>::try_from(RESTORING_OPTION)?, "off");
            }
            client.change(&held.database, &command)?;
        }
        _ => return Err(unknown_kind()),
    }
    Ok(Some(known.clone()))
}

fn unknown_kind() -> anyhow::Error {
    NeedsCopy("this release cannot apply such a change").into()
}

fn namespace_in(event: &RawDocument, place: &str) -> Option<String> {
    let names = event.get_document(place).ok()?;
    Some(format!("{}.{}", names.get_str("db").ok()?, names.get_str("coll").ok()?))
}
