//! Giving a whole copy its real names. It needs only the standby, so a promotion can finish it.
//!
//! Invariant: every name is closed before any part is renamed, as in a restore, so no reader sees one collection of the new copy and then another
//! of the old. A part that has left the staging database is in place, so any step may be repeated.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bson::{RawDocumentBuf, rawdoc};

use super::outcomes::backup_name;
use super::records::{CHECKPOINT, COPY, Checkpoint, CopiedView, Followed, OF_ANY_COPY, Source, of_copy, record};
use super::target::{Changes, Standby, read_records};
use crate::backup::outcomes::page_through;
use crate::client::Client;
use crate::definition::{Definition, STAGING, list_databases, list_names};

/// Gives the next checkpoint.
pub(super) fn install(standby: &mut Standby, source: &Source, checkpoint: Checkpoint) -> Result<Checkpoint> {
    let copy = checkpoint.copy.as_str();
    put_in_place(&mut standby.client, source, copy).context("cannot put the copy in place")?;
    page_through(&mut standby.client, &rawdoc! {"settleStandbyOutcomes": copy, "follower": standby.serial})?;
    // A cluster that has been emptied still has the ledgers of what it once held.
    if checkpoint.is_first_copy {
        page_through(&mut standby.client, &rawdoc! {"markErasedOutcomes": backup_name(copy)})?;
    }
    let next = Checkpoint { step: checkpoint.step + 1, is_installing: false, ..checkpoint };
    standby.commit(&[record(CHECKPOINT, &next)?], &[COPY.to_owned()], Changes::default())?;
    let needed = [Followed::prefix(&next.copy), of_copy(&next.copy, "journal")];
    standby.forget(OF_ANY_COPY, |id| needed.iter().any(|prefix| id.starts_with(prefix)))?;
    Ok(next)
}

fn put_in_place(client: &mut Client, source: &Source, copy: &str) -> Result<()> {
    let collections: Vec<Followed> = read_records(client, &Followed::prefix(copy))?;
    let views: Vec<CopiedView> = read_records(client, &of_copy(copy, "view"))?;
    let mut held = BTreeMap::new();
    for database in list_databases(client)? {
        held.extend(Definition::list(client, &database, None)?.into_iter().map(|it| (it.namespace(), it)));
    }
    let take_part = |followed: &Followed| {
        let part = held.remove(&format!("{STAGING}.{}", source.part_name(copy, followed.id)))?;
        Some((part, Definition::named(&followed.ns)))
    };
    let parts = Vec::from_iter(collections.iter().filter_map(take_part));
    let [collection_names, view_names] = [
        BTreeSet::from_iter(collections.iter().map(|followed| &followed.ns)),
        BTreeSet::from_iter(views.iter().map(|view| &view.ns)),
    ];
    let is_wanted = |namespace, held: &Definition| match held.is_view() {
        true => view_names.contains(namespace),
        false => collection_names.contains(namespace),
    };
    let (wanted, unwanted): (Vec<_>, Vec<_>) = held.iter().partition(|(namespace, held)| is_wanted(*namespace, held));

    // A view shows nothing of its own, so it is enough that what it reads is closed.
    let closed =
        parts.iter().map(|(_, real)| real).filter(|real| held.get(&real.namespace()).is_some_and(|it| !it.is_view()));
    let others = unwanted.iter().map(|(_, held)| *held).filter(|held| !held.is_view());
    closed.chain(others).try_for_each(|real| real.close(client, true))?;
    for (_, real) in &parts {
        real.drop_if_view(client)?;
        real.close(client, true)?;
    }
    for (namespace, held) in unwanted {
        // A view that had a part's name has just made way for its placeholder.
        if !collection_names.contains(namespace) {
            held.drop(client)?;
        }
    }
    for CopiedView { ns, options } in &views {
        let view = Definition { options: RawDocumentBuf::from_bytes(options.bytes.clone())?, ..Definition::named(ns) };
        match wanted.iter().find(|(namespace, _)| *namespace == ns) {
            Some((_, held)) if held.options == view.options => {}
            Some(_) => view.replace_view(client)?,
            None => view.create_as_it_was(client)?,
        }
    }
    parts.iter().try_for_each(|(part, real)| part.rename_over_closed(client, real))
}

/// Those of a copy that will never be finished.
pub(super) fn drop_parts(client: &mut Client, source: &Source) -> Result<()> {
    let mut names = list_names(client, STAGING)?;
    names.retain(|name| name.starts_with(&source.parts_prefix()));
    names.iter().try_for_each(|name| Definition::named(&format!("{STAGING}.{name}")).drop(client))
}
