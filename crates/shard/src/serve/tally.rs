//! Counting a whole collection without reading it.

use bson::rawdoc;
use waybill_document::{Partial, trusted};
use waybill_protocol::{Page, Read, Timestamp, Yield};

use crate::base::halt::Result;
use crate::data::Data;
use crate::data::search::Search;
use crate::env::Env;
use crate::env::budget::ROWS_PER_STATEMENT;
use crate::log::Log;

pub(super) fn answers(read: &Read, search: &Search) -> bool {
    // Such a count is only to pass over the first matches.
    let is_skipping = matches!(read.yields, Yield::Total) && read.page_documents_max < u32::MAX;
    let counts_all = search.only_counts && search.filter.is_empty() && read.query.hint.is_none();
    counts_all && !is_skipping && read.resume.is_none() && read.transaction.is_none()
}

/// For a read that has waited for the prepared writes up to `time`. Nothing if no tally of that time is kept.
pub(super) fn page(
    env: &mut Env,
    log: &Log,
    data: &Data,
    read: &Read,
    search: &Search,
    time: Timestamp,
) -> Result<Option<Page>> {
    let (id, placed_at) = (search.collection.id(), search.collection.placed_as_of(Timestamp::MAX));
    // Nobody has counted the orphans of a handover that the group had forgotten.
    if search.collection.orphan_ranges.sweeps.iter().any(|it| data.sizes().of_spare(id, &it.keys).documents == 0) {
        return Ok(None);
    }
    let Some((count, since)) = data.count_at(env, log, id, time).filter(|_| placed_at <= time) else { return Ok(None) };
    let documents = match &read.yields {
        Yield::Partial(stages) => {
            let mut partial = Partial::parse(trusted(stages))?;
            partial.add_count(count as usize)?;
            partial.finish()?
        }
        Yield::Plan(_) => {
            vec![rawdoc! { "plan": { "stage": "RECORD_STORE_FAST_COUNT" }, "keys": 0_i64, "bytes": 0_i64 }.into_bytes()]
        }
        _ => Vec::new(),
    };
    env.charge(ROWS_PER_STATEMENT);
    Ok(Some(Page {
        documents: documents.into_iter().map(Into::into).collect(),
        matched: count.min(read.limit.unwrap_or(u64::MAX)),
        unchanged_since: since.max(placed_at).max(log.horizon()),
        index: search.index(),
        ..Page::empty(time)
    }))
}
