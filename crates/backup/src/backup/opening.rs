//! How far an interrupted restore had come in giving its parts their real names, which *opens* them to applications.
//!
//! Invariant: a collection that has been opened is the applications'. Whatever they have done to it, even if that was to drop
//! it, the run that carries on leaves it alone.
//!
//! Names are closed in order, all before the first rename, and parts are renamed in the same order. So while a later name is
//! closed, a part that has left the staging database and whose own name is open has been renamed.

use anyhow::{Result, bail};

use super::comparison::Holdings;
use crate::definition::{Definition, STAGING};

/// What a run has noted of its renames.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Renames {
    Begun = 1,
    Ended = 2,
}

/// One collection's two names.
pub(super) struct Names<'a> {
    pub(super) staged: &'a Definition,
    pub(super) real: &'a Definition,
}

/// How many of the first parts have been opened. Nothing if the operator has given that run up. `has_every_id` if each part
/// is still there, under one name or the other.
pub(super) fn count_opened(
    parts: &[Names],
    holdings: &Holdings,
    has_every_id: bool,
    renames: Option<Renames>,
) -> Result<Option<usize>> {
    let is_closed = |part: &Names| holdings.get(part.real).is_some_and(Definition::is_closed);
    // A rename may have ended between the listings of the two databases.
    let has_left = |part: &Names| {
        holdings.get(part.staged).is_none_or(|it| holdings.get(part.real).is_some_and(|real| real.uuid == it.uuid))
    };
    let count = parts.iter().take_while(|part| has_left(part) && !is_closed(part)).count();
    let rest = &parts[count..];
    if count == 0 || rest.is_empty() && (has_every_id || renames == Some(Renames::Ended)) {
        return Ok(Some(count));
    }
    if rest.is_empty() && renames.is_some() {
        bail!(
            "an earlier run was interrupted among its renames, and a collection has been dropped or replaced since, so it may \
             never have been restored. Drop {STAGING} to keep the cluster as it is, or to restore everything again"
        );
    }
    if !rest.iter().any(is_closed) {
        return Ok(None);
    }
    match rest.iter().filter_map(|part| holdings.get(part.real)).find(|it| !it.is_closed()) {
        None => Ok(Some(count)),
        Some(reopened) => bail!(
            "{} has been opened since an earlier run closed it. Drop it to carry on, or drop {STAGING} to restore \
             everything again",
            reopened.namespace()
        ),
    }
}
