//! Bounds the lines that refusals take, since anyone can cause those. The rest are counted, and the counts recorded.

use std::collections::BTreeMap;
use std::net::IpAddr;

use waybill_wire::AuditRecord;

// In each period.
const LINES_MAX: u32 = 100;
const LINES_PER_SOURCE_MAX: u64 = 10;
const SOURCES_MAX: usize = 100;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    pub client: IpAddr,
    pub user: Option<String>,
    pub event: &'static str,
}

/// Of one period.
#[derive(Default)]
pub(super) struct Ration {
    lines: u32,
    /// `None` stands for all the sources that there was no room for.
    counts: BTreeMap<Option<Source>, Counts>,
}

#[derive(Default)]
struct Counts {
    written: u64,
    left_out: u64,
}

impl Ration {
    pub(super) fn admits(&mut self, record: &AuditRecord) -> bool {
        let source = Some(Source { client: record.client, user: record.user.clone(), event: record.event });
        let has_room = self.counts.len() < SOURCES_MAX || self.counts.contains_key(&source);
        let counts = self.counts.entry(source.filter(|_| has_room)).or_default();
        let admits = self.lines < LINES_MAX && counts.written < LINES_PER_SOURCE_MAX;
        self.lines += u32::from(admits);
        *(if admits { &mut counts.written } else { &mut counts.left_out }) += 1;
        admits
    }

    pub(super) fn into_left_out(self) -> impl Iterator<Item = (Option<Source>, u64)> {
        self.counts.into_iter().map(|(source, counts)| (source, counts.left_out)).filter(|(_, count)| *count > 0)
    }
}
