//! Finding who has a key of a unique index.

use std::ops::Bound;

use waybill_protocol::Timestamp;
use waybill_storage::{IndexEntry, Scan, Table};

use crate::base::halt::{Result, damaged};
use crate::base::keys::{DocumentKey, EntryKey, prefix_end};
use crate::data::writes::Writes;
use crate::env::budget::{KEYS_PER_ROW, rows_in};
use crate::log::dead_runs::LeapingRows;
use crate::log::overlay::View;

/// Who else has a key of a unique index.
pub(crate) struct KeyHolder {
    pub(crate) document: Option<DocumentKey>,
    /// When another document last gave the key up, if that was after the snapshot. Otherwise, no later than it.
    pub(crate) released_at: Timestamp,
    pub(crate) dead_entries_passed: usize,
}

/// Looks for another document with this entry's key, in the latest state with a transaction's own writes on top.
/// It passes over any that does not count.
pub(crate) fn other_holder(
    view: View<'_>,
    entry: &EntryKey,
    own: Option<&Writes>,
    snapshot: Timestamp,
    mut counts: impl FnMut(&DocumentKey) -> Result<bool>,
) -> Result<KeyHolder> {
    let start = entry.shared_prefix();
    let end = prefix_end(&start);
    // Whether the transaction's latest edit of the entry's document gains the entry or loses it.
    let own_change = |other: &EntryKey| own?.edits.get(&other.document())?.gains(other);
    let bounds = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
    let mut holder = KeyHolder { document: None, released_at: Timestamp::ZERO, dead_entries_passed: 0 };
    // The transaction may have passed the key through any number of its documents.
    for other in own.into_iter().flat_map(|own| own.entries.range::<[u8], _>(bounds)).filter(|it| *it != entry) {
        if own_change(other) == Some(true) && counts(&other.document())? {
            holder.document = Some(other.document());
            break;
        }
        holder.dead_entries_passed += 1 + rows_in(other.bytes().len()) * KEYS_PER_ROW;
    }

    // A key that is taken and given up all day, as a lock's is, has a dead entry for each document that had it.
    let range = Scan { table: Table::Indexes, start: &start, end: &end, reverse: false, one_document: false };
    let mut scan = LeapingRows::new(view, range, snapshot);
    while holder.document.is_none() && scan.advance()? {
        let row = scan.rows();
        let (state, reveal_after) = (IndexEntry::decode(row.value()), row.reveal_after());
        let other = EntryKey::from_row(row.key()).ok_or_else(|| damaged("an index entry's key"))?;
        view.note_seen(reveal_after);
        let mut died = None;
        match state {
            IndexEntry::DeadSince(time) => {
                holder.released_at = holder.released_at.max(time);
                holder.dead_entries_passed += 1 + rows_in(other.bytes().len()) * KEYS_PER_ROW;
                died = Some((time, reveal_after));
            }
            _ if other == *entry || own_change(&other) == Some(false) => {}
            _ if !counts(&other.document())? => holder.dead_entries_passed += 1,
            IndexEntry::Live | IndexEntry::LiveSince(_) => holder.document = Some(other.document()),
        }
        scan.pass(other.bytes(), died);
    }
    Ok(holder)
}
