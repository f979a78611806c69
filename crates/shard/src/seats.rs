//! The seats that this group holds: they rule on claims to transactions' IDs, and move as groups come and go.
//!
//! Invariant: a seat that is open here has every row that it has ever had anywhere, and is open nowhere else. Its donor
//! closes it before listing a row, and it opens here only after the last. Each move has a higher version than the one
//! before, and a step is heeded only if its version is above the seat's here, so a late one changes nothing.
//!
//! Rows are never deleted: when a seat comes back, its newer rows replace all that it left behind.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waybill_protocol::{
    Claim, ClaimRow, ClaimRows, GroupId, Rule, Ruling, SEATS_PER_BUCKET, Seat, SessionId, Transferred,
};
use waybill_storage::{Scan, Store, StoreError, Table};

use crate::halt::{damaged, decode_row};
use crate::keys;
use crate::overlay::{Overlay, View};
use crate::sessions::count_namesake;

pub(crate) struct Seats {
    /// Only those that have moved to or from this group.
    moved: BTreeMap<Seat, Custody>,
    /// Every seat begins in the catalog's group.
    is_first_home: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Custody {
    /// Of the move that brought the seat here, or took it away.
    version: u64,
    is_open: bool,
}

impl Seats {
    pub(crate) fn load(store: &dyn Store, group: GroupId) -> Result<Self, StoreError> {
        let moved = store.get(Table::Records, keys::SEATS)?.as_deref().map(decode_row).transpose()?;
        Ok(Self { moved: moved.unwrap_or_default(), is_first_home: group == GroupId::CATALOG })
    }

    /// It changes nothing before its last read, so `store` may miss.
    pub(crate) fn rule(
        &self,
        store: &dyn Store,
        overlay: &mut Overlay,
        claim: &Claim,
    ) -> Result<[Option<Ruling>; SEATS_PER_BUCKET], StoreError> {
        let (mut rulings, mut changes) = ([None; SEATS_PER_BUCKET], Vec::new());
        for (seat, ruling) in Seat::bucket_of(claim.id.session).into_iter().zip(&mut rulings) {
            if self.custody(seat).is_open {
                let key = keys::claim(seat, claim.id.session);
                let before: Option<ClaimRow> = overlay.view(store).record(&key)?;
                let (verdict, after) = claim.rule(before);
                *ruling = Some(verdict);
                changes.extend((before != Some(after)).then_some((key, after)));
            }
        }
        if !changes.is_empty() {
            overlay.count_operation();
        }
        changes.into_iter().for_each(|(key, row)| overlay.put_record(key, &row));
        Ok(rulings)
    }

    pub(crate) fn close(&mut self, overlay: &mut Overlay, version: u64, seats: &[Seat]) {
        if Rule::CloseSeats.holds() {
            self.change(overlay, seats, Custody { version, is_open: false });
        }
    }

    pub(crate) fn open(&mut self, overlay: &mut Overlay, version: u64, seats: &[Seat]) {
        self.change(overlay, seats, Custody { version, is_open: true });
    }

    pub(crate) fn import(&self, overlay: &mut Overlay, version: u64, rows: &ClaimRows) {
        for (seat, session, row) in rows.iter().filter(|_| Rule::CarryClaims.holds()) {
            if version > self.custody(*seat).version {
                overlay.put_record(keys::claim(*seat, *session), row);
            }
        }
    }

    fn custody(&self, seat: Seat) -> Custody {
        self.moved.get(&seat).copied().unwrap_or(Custody { version: 0, is_open: self.is_first_home })
    }

    fn change(&mut self, overlay: &mut Overlay, seats: &[Seat], next: Custody) {
        let is_news = |held: Custody| next.version > held.version && !(next.is_open && held.is_open);
        let changed: Vec<_> = seats.iter().filter(|&&seat| is_news(self.custody(seat))).collect();
        if !changed.is_empty() {
            self.moved.extend(changed.into_iter().map(|&seat| (seat, next)));
            overlay.log_record(keys::SEATS, &self.moved);
        }
    }
}

/// Seats that have moved away count too.
pub(crate) fn claims_of(view: View<'_>, session: SessionId) -> Result<Vec<ClaimRow>, StoreError> {
    let row_in = |seat| view.record(&keys::claim(seat, session)).transpose();
    Seat::bucket_of(session).into_iter().filter_map(row_in).collect()
}

/// Those that have begun a transaction, though it may have written nothing. Seats that have moved away count too.
pub(crate) fn claiming_namesakes(view: View<'_>, of: SessionId) -> crate::halt::Result<Vec<SessionId>> {
    let mut found = Vec::new();
    for seat in Seat::bucket_of(of) {
        let [start, mut end] = of.namesakes().map(|session| keys::claim(seat, session));
        end.push(0);
        let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
        let (mut scan, mut passed) = (view.scan(scan), 0);
        while scan.advance()? {
            count_namesake(&mut passed)?;
            found.push(claimant(scan.key())?);
        }
    }
    Ok(found)
}

fn claimant(key: &[u8]) -> Result<SessionId, StoreError> {
    key.last_chunk().copied().map(SessionId).ok_or_else(|| damaged("a claim's key"))
}

/// Goes through `seats` in the order given.
pub(crate) fn list_claims(
    view: View<'_>,
    seats: &[Seat],
    resume: Option<(Seat, SessionId)>,
    rows_max: usize,
) -> Result<Transferred, StoreError> {
    let mut rows = ClaimRows::new();
    for &seat in seats.iter().skip_while(|&&seat| resume.is_some_and(|(first, _)| seat != first)) {
        let [start, end] = keys::claims_of(seat);
        let start = resume.filter(|&(first, _)| first == seat).map_or(start, |(_, from)| keys::claim(seat, from));
        let scan = Scan { table: Table::Records, start: &start, end: &end, reverse: false, one_document: false };
        let mut scan = view.scan(scan);
        while scan.advance()? {
            let session = claimant(scan.key())?;
            if rows.len() == rows_max {
                return Ok(Transferred::Claims { rows, resume: Some((seat, session)) });
            }
            rows.push((seat, session, decode_row(scan.value())?));
        }
    }
    Ok(Transferred::Claims { rows, resume: None })
}
