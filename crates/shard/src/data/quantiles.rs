//! Finding the row that lies some share of the way through a range, by the store's estimates and without reading up to it.
//! That splits a long scan into parts for several cores, and picks the documents of a small `$sample`.

use std::collections::BTreeMap;

use waybill_document::{KeyRange, Sample};
use waybill_protocol::Document;
use waybill_storage::{Scan, StoreError, Table, split_version};

use crate::base::keys::{DocumentKey, collection_prefix, index_prefix};
use crate::data::scan::Source;
use crate::data::search::{Leg, Search};
use crate::log::overlay::View;
use crate::log::view_rows::{Values, ViewRows};

const PARTS_MAX: u32 = 8;
/// A shorter part would spend most of its time in getting to a worker and back.
const PART_DOCUMENTS_MIN: u64 = 1000;
const RANGES_ESTIMATED_MAX: usize = 4;
/// A smaller collection is sampled by a scan.
const PICK_FROM_DOCUMENTS: u64 = 8000;
/// The store's estimates go by blocks, of up to about this many rows.
const BLOCK_ROWS: u64 = 256;
/// Those of rows that are still in its memory are coarser. So picks may step further, up to this many rows between them.
const STEPPED_ROWS_MAX: u64 = 1 << 17;
const HALVINGS_PER_ROUND: usize = 24;
const ROUNDS_MAX: usize = 16;
/// For each document of a sample, how many draws may be refused for falling on an older version.
const STRICT_DRAWS: u64 = 4;
/// Picking one document costs as much as scanning this many.
pub(super) const ROWS_PER_PICK: u64 = 64;
const PICKS_MAX: u64 = 256;
/// They must fit in one page.
const PICKED_BYTES_MAX: usize = 4 << 20;

struct Quantiles<'a> {
    view: View<'a>,
    table: Table,
    first: Vec<u8>,
    last: Vec<u8>,
}

impl<'a> Quantiles<'a> {
    /// Nothing if the range has too few rows for the store to tell.
    fn of(view: View<'a>, table: Table, start: &[u8], end: &[u8]) -> Result<Option<Self>, StoreError> {
        let Some([first, last]) = outermost(view, table, start, end)? else { return Ok(None) };
        let quantiles = Self { view, table, first, last };
        Ok((quantiles.bytes(&quantiles.first, end)? > 0.0).then_some(quantiles))
    }

    /// A key, which need not be a row's. If the estimates leap past the tolerance there, also the share that they leap by.
    ///
    /// A round bisects the bytes after those that its two ends share. Keys come in clusters that share many more, as compound
    /// ones do, so the next round begins from the outermost rows that are left.
    ///
    /// Each halving divides what share is left by the estimates of its two halves. Estimates of rows in memory can be a quarter
    /// out, and need not grow with their range, so comparing them with one of the whole would put some rows at no share at all.
    fn at(&self, share: f64, tolerance: f64) -> Result<(Vec<u8>, f64), StoreError> {
        let (mut first, mut last) = (self.first.clone(), self.last.clone());
        let (mut below, mut above) = (0.0, 1.0);
        for _ in 0..ROUNDS_MAX {
            let shared = first.iter().zip(&last).take_while(|(a, b)| a == b).count();
            let number = |key: &[u8]| {
                (0..16).fold(0, |sum: u128, at| sum << 8 | u128::from(*key.get(shared + at).unwrap_or(&0)))
            };
            let after_last = [&last[..], &[0]].concat();
            let key = |number: u128| {
                [&first[..shared], &number.to_be_bytes()].concat().clamp(first.clone(), after_last.clone())
            };
            let (mut low, mut high) = (number(&first), number(&last).saturating_add(1));
            let (mut start, mut end) = (first.clone(), after_last.clone());
            for _ in 0..HALVINGS_PER_ROUND {
                let middle = low.midpoint(high);
                let cut = key(middle);
                let (lower, upper) = (self.bytes(&start, &cut)?, self.bytes(&cut, &end)?);
                if lower + upper == 0.0 {
                    return Ok((start.min(last), above - below));
                }
                let before = below + (above - below) * lower / (lower + upper);
                if (before - share).abs() <= tolerance {
                    return Ok((cut.min(last), 0.0));
                } else if before < share {
                    (low, start, below) = (middle, cut, before);
                } else {
                    (high, end, above) = (middle, cut, before);
                }
            }
            match outermost(self.view, self.table, &start, &end)? {
                Some(rows) if rows[0] < rows[1] => [first, last] = rows,
                _ => return Ok((start.min(last), above - below)),
            }
        }
        Ok((first, above - below))
    }

    fn bytes(&self, start: &[u8], end: &[u8]) -> Result<f64, StoreError> {
        Ok(self.view.estimate_bytes(Scan { table: self.table, start, end, reverse: false, one_document: false })?
            as f64)
    }
}

fn keys<'a>(view: View<'a>, scan: Scan<'_>) -> ViewRows<'a> {
    view.scan_with(scan, Values::AtHand)
}

fn outermost(view: View<'_>, table: Table, start: &[u8], end: &[u8]) -> Result<Option<[Vec<u8>; 2]>, StoreError> {
    let nearest = |reverse| {
        let mut rows = keys(view, Scan { table, start, end, reverse, one_document: false });
        Ok::<_, StoreError>(rows.advance()?.then(|| rows.key().to_vec()))
    };
    Ok(nearest(false)?.zip(nearest(true)?).map(Into::into))
}

struct Row {
    document: DocumentKey,
    /// It follows another version of the same document.
    is_older: bool,
}

/// The row that comes so many after `start`, or else how many were lacking.
fn row_after(view: View<'_>, start: &[u8], end: &[u8], rows: u64) -> Result<Result<Row, u64>, StoreError> {
    let mut scan = keys(view, Scan { table: Table::Documents, start, end, reverse: false, one_document: false });
    let document_of = |row: &[u8]| split_version(row).and_then(|(document, ..)| DocumentKey::from_row(document));
    let mut previous = None;
    for passed in 0..=rows {
        if !scan.advance()? {
            return Ok(Err(rows - passed));
        } else if passed + 1 == rows {
            previous = document_of(scan.key());
        }
    }
    Ok(document_of(scan.key())
        .map(|document| Row { is_older: previous.as_ref() == Some(&document), document })
        .ok_or(0))
}

/// Rising documents beyond `start`, at which the rows up to `end` can be cut into so many parts of about one size.
pub(crate) fn cut_documents(
    view: View<'_>,
    start: &[u8],
    end: &[u8],
    parts: u32,
) -> Result<Vec<DocumentKey>, StoreError> {
    let mut cuts = Vec::<DocumentKey>::new();
    let quantiles = if parts > 1 { Quantiles::of(view, Table::Documents, start, end)? } else { None };
    for (quantiles, part) in quantiles.iter().cycle().zip(1..parts) {
        let (cut, _) = quantiles.at(f64::from(part) / f64::from(parts), 0.01)?;
        // It must not fall among one document's versions.
        let Ok(Row { document, .. }) = row_after(view, &cut, end, 0)? else { break };
        if document.bytes()[..] > *cuts.last().map_or(start, |last| last.bytes()) {
            cuts.push(document);
        }
    }
    Ok(cuts)
}

impl Search {
    /// Ascending rows beyond `edge`, at which what is left of the scan can be cut into parts of about one size.
    pub(super) fn cuts(&self, view: View<'_>, edge: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        let mut cuts = Vec::new();
        let ([leg @ Leg { index, .. }], Some((parts, end))) = (self.legs(), self.parts(view, Some(edge))?) else {
            return Ok(cuts);
        };
        let (table, prefix) = self.rows_of(leg);
        if let Some(quantiles) = Quantiles::of(view, table, edge, &end)? {
            for part in 1..parts {
                let (mut cut, _) = quantiles.at(f64::from(part) / f64::from(parts), 0.01)?;
                if index.is_none() {
                    // It must not fall among one document's versions.
                    let Ok(Row { document, .. }) = row_after(view, &cut, &end, 0)? else { break };
                    cut = [&prefix, document.encoded_id()].concat();
                }
                if *cut > *cuts.last().map_or(edge, Vec::as_slice) {
                    cuts.push(cut);
                }
            }
        }
        Ok(cuts)
    }

    /// Whether `cuts` is likely to find any.
    pub(crate) fn is_long(&self, view: View<'_>) -> bool {
        self.parts(view, None).is_ok_and(|parts| parts.is_some())
    }

    /// How many are left from that row or from the start, if there are several, and the row at which the last ends.
    fn parts(&self, view: View<'_>, edge: Option<&[u8]>) -> Result<Option<(u32, Vec<u8>)>, StoreError> {
        let [leg @ Leg { plan, .. }] = self.legs() else { return Ok(None) };
        let is_simple = plan.once && !plan.reverse && !plan.is_small && !plan.skips_repeats() && !self.is_merged();
        let most = self.documents_in_all / PART_DOCUMENTS_MIN;
        let Some(last) = plan.ranges.last().filter(|_| is_simple && most > 1) else { return Ok(None) };
        let (table, prefix) = self.rows_of(leg);
        let bytes = |range: &KeyRange, edge: &[u8]| {
            let [start, end] = [&range.start, &range.end].map(|key| [&prefix[..], key].concat());
            let start = edge.max(&start).min(&end);
            view.estimate_bytes(Scan { table, start, end: &end, reverse: false, one_document: false })
        };
        let (mut share, stride) = (1.0, plan.ranges.len().div_ceil(RANGES_ESTIMATED_MAX));
        if plan.narrowed {
            let ranges = plan.ranges.iter().step_by(stride);
            let within: u64 = ranges.map(|range| bytes(range, edge.unwrap_or_default())).sum::<Result<_, _>>()?;
            share = (within * stride as u64) as f64 / bytes(&KeyRange::full(), &[])?.max(1) as f64;
        }
        let parts = PARTS_MAX.min((share * most as f64) as u32);
        Ok((parts > 1).then(|| (parts, [&prefix[..], &last.end].concat())))
    }

    /// The table that a leg scans, and what its rows start with.
    pub(super) fn rows_of(&self, leg: &Leg) -> (Table, Vec<u8>) {
        match &leg.index {
            Some(index) => (Table::Indexes, index_prefix(self.collection.id(), index.id).to_vec()),
            None => (Table::Documents, collection_prefix(self.collection.id()).to_vec()),
        }
    }

    /// Distinct documents from all over the collection, each about as likely as another. Nothing if a scan would do better.
    pub(super) fn pick(
        &self,
        source: Source<'_>,
        sample: Sample,
    ) -> Result<Option<BTreeMap<DocumentKey, Document>>, StoreError> {
        if sample.size > PICKS_MAX || self.documents_in_all < PICK_FROM_DOCUMENTS.max(sample.size * ROWS_PER_PICK) {
            return Ok(None);
        }
        let Source { view, documents, time, .. } = source;
        let start = &collection_prefix(self.collection.id())[..];
        let end = &[start, &KeyRange::full().end].concat();
        let Some(quantiles) = Quantiles::of(view, Table::Documents, start, end)? else { return Ok(None) };
        let (mut picked, tolerance) = (BTreeMap::new(), BLOCK_ROWS as f64 / 2.0 / self.documents_in_all as f64);
        let strict_draws = STRICT_DRAWS * sample.size;
        for number in 0..strict_draws + 2 * sample.size + 8 {
            let draw = sample.draw(number);
            let (near, leap) = quantiles.at(draw as f64 / u64::MAX as f64, tolerance)?;
            // Twice the leap, since the rows between two leaps are often more than the store reckons.
            let reach = ((2.0 * leap * self.documents_in_all as f64) as u64).min(STEPPED_ROWS_MAX / sample.size.max(1));
            let found = match row_after(view, &near, end, draw % reach.max(BLOCK_ROWS))? {
                Err(lacking) => row_after(view, start, end, lacking)?,
                found => found,
            };
            let Ok(Row { document: key, is_older }) = found else { continue };
            // Or a document would be as many times likelier as it has versions. In the end that is better than a scan.
            if is_older && number < strict_draws {
                continue;
            }
            let body = documents.at(view, &key, time, false)?.body;
            picked.extend(body.filter(|body| self.collection.shows(body, time)).map(|body| (key, body)));
            if picked.values().map(Document::len).sum::<usize>() > PICKED_BYTES_MAX {
                break;
            } else if picked.len() as u64 >= sample.size {
                return Ok(Some(picked));
            }
        }
        Ok(None)
    }
}
