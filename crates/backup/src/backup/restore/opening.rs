//! How far an interrupted restore had come in giving its parts their real names, which *opens* them to applications.
//!
//! Invariant: a collection that has been opened is the applications'. Whatever they have done to it, even if that was to drop
//! it, the run that carries on leaves it alone.
//!
//! Names are closed in order, all before the first rename, and parts are renamed in the same order. So while a later name is
//! closed, a part that has left the staging database and whose own name is open has been renamed.

use anyhow::{Result, bail};

use super::comparison::Holdings;
use super::marker::Loaded;
use super::plan::{Part, Plan};
use crate::backup::loading::LoadProgress;
use crate::client::Client;
use crate::definition::{Definition, STAGING};

/// How many of the first parts have been opened. Nothing if the operator has given that run up.
pub(super) fn count_opened(
    client: &mut Client,
    plan: Plan,
    marked: &Loaded,
    holdings: &Holdings,
) -> Result<Option<usize>> {
    let parts = Vec::from_iter(plan.parts(&marked.run));
    if marked.has_opened_all {
        return Ok(Some(parts.len()));
    }
    let is_closed = |part: &Part| holdings.get(&part.real).is_some_and(Definition::is_closed);
    // A rename may have ended between the listings of the two databases.
    let has_left = |part: &Part| {
        holdings.get(&part.staged).is_none_or(|it| holdings.get(&part.real).is_some_and(|real| real.uuid == it.uuid))
    };
    let count = parts.iter().take_while(|part| has_left(part) && !is_closed(part)).count();
    let rest = &parts[count..];
    if count == 0 || rest.is_empty() && plan.digest_ids(&marked.run, holdings) == marked.ids {
        return Ok(Some(count));
    }
    if rest.is_empty() && LoadProgress::read(client, &marked.run)?.opening_as_of().is_some() {
        bail!(
            "an earlier run was interrupted among its renames, and a collection has been dropped or replaced since, so it may \
             never have been restored. Drop {STAGING} to keep the cluster as it is, or to restore everything again"
        );
    }
    let (progress, has_closed) = (LoadProgress::read(client, &marked.run)?, rest.iter().any(is_closed));
    let open = Vec::from_iter(rest.iter().filter_map(|part| holdings.get(&part.real)).filter(|it| !it.is_closed()));
    // An application may drop a closed name too, so only `collMod` shows that the operator has given up.
    let is_given_up = rest.is_empty() || open.iter().any(|it| progress.may_have_closed(it));
    if !has_closed && is_given_up || parts.iter().all(|part| holdings.get(&part.real).is_none()) {
        return Ok(None);
    }
    let choice = match open.first() {
        None if has_closed || progress.is_queried() => return Ok(Some(count)),
        None => format!("{} has been dropped since an earlier run closed it. Run this again", rest[0].real.namespace()),
        Some(open) => format!("{} has been opened since an earlier run closed it. Drop or rename it", open.namespace()),
    };
    progress.note_queried(client)?;
    bail!("{choice} to carry on, or drop {STAGING} to restore everything again")
}
