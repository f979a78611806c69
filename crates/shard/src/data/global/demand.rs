//! The entries that an edit needs.

use waybill_document::{Error, trusted};
use waybill_protocol::{Posting, PostingDigest, Rule, Timestamp};

use crate::data::collections::CollectionState;
use crate::data::edit::Edit;

/// Those that the document did not need before, and that are not among `posted`.
pub(crate) fn unposted(
    collection: &CollectionState,
    edit: Option<&Edit>,
    posted: &[PostingDigest],
) -> Result<Vec<Posting>, Error> {
    let mut unposted = Vec::new();
    let (Some(Edit { before, after: Some(after), .. }), Some(shard_key)) = (edit, &collection.shard_key) else {
        return Ok(unposted);
    };
    // A generation that was filled while it was an orphan has passed it by.
    let before = || before.body.as_ref().filter(|body| collection.shows(body, Timestamp::MAX));
    for global in collection.definition.global_indexes.iter().filter(|_| Rule::DemandPostings.holds()) {
        let Some(index) = collection.index(global.index).filter(|index| !index.spans_groups) else { continue };
        let postings = |body: &[u8]| global.postings(&index.spec, shard_key, trusted(body));
        let had = before().and_then(|before| postings(before).ok()).unwrap_or_default();
        let is_missing = |posting: &Posting| {
            had.binary_search(posting).is_err() && posted.binary_search(&posting.digest(collection.id())).is_err()
        };
        unposted.extend(postings(after)?.into_iter().filter(is_missing));
    }
    Ok(unposted)
}
