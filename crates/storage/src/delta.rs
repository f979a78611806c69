//! A version that is stored as a change to another: pieces of the old bytes, with new ones between them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waybill_protocol::{Timestamp, decode, encode};

use crate::VersionKind;

/// A delta is a list of these.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Piece<'a> {
    /// Bytes of the old version: where they start, and how many.
    Old(usize, usize),
    New(#[serde(with = "serde_bytes")] &'a [u8]),
}

pub type Pieces<'a> = SmallVec<[Piece<'a>; 16]>;

/// The deltas that lie between one version and the whole one beneath it.
#[derive(Default)]
pub struct Chain {
    /// Newest first.
    deltas: SmallVec<[(Timestamp, Vec<u8>); 4]>,
    is_complete: bool,
}

impl Chain {
    /// Takes each row above the whole version, newest first.
    pub fn push(&mut self, time: Timestamp, kind: VersionKind, delta: &[u8]) {
        if self.is_complete {
            return;
        }
        // A primary's overlay may still show the delta that a merged one has replaced.
        if self.deltas.last().is_some_and(|&(last, _)| last == time) {
            self.deltas.pop();
        }
        self.deltas.push((time, delta.to_vec()));
        self.is_complete = kind == VersionKind::Merged;
    }

    pub fn deltas(&self) -> usize {
        self.deltas.len()
    }

    /// Returns nothing if the deltas do not fit `whole`, or each other.
    pub fn apply_to(&self, whole: &[u8]) -> Option<Vec<u8>> {
        let mut body = None;
        for (_, delta) in self.deltas.iter().rev() {
            body = Some(apply_delta(body.as_deref().unwrap_or(whole), delta)?);
        }
        Some(body.unwrap_or_else(|| whole.to_vec()))
    }

    /// One delta that does the work of them all, and the length of the version that it makes.
    pub(crate) fn merged(&self) -> Option<(Vec<u8>, usize)> {
        let mut deltas = self.deltas.iter().rev().map(|(_, delta)| decode::<Pieces<'_>>(delta).ok());
        let oldest = deltas.next()??;
        let merged = deltas.try_fold(oldest, |older, newer| compose(&older, &newer?))?;
        Some((encode(&merged), ends_of(&merged)?.last().copied().unwrap_or(0)))
    }
}

/// Returns nothing if the delta does not fit `old`.
pub fn apply_delta(old: &[u8], delta: &[u8]) -> Option<Vec<u8>> {
    let pieces: Pieces<'_> = decode(delta).ok()?;
    let mut new = Vec::with_capacity(old.len() + delta.len());
    for piece in pieces {
        new.extend_from_slice(match piece {
            Piece::Old(start, length) => old.get(start..)?.get(..length)?,
            Piece::New(bytes) => bytes,
        });
    }
    Some(new)
}

/// `newer`, as a change to the version that `older` changes.
fn compose<'a>(older: &[Piece<'a>], newer: &[Piece<'a>]) -> Option<Pieces<'a>> {
    let (ends, mut composed) = (ends_of(older)?, Pieces::new());
    for &piece in newer {
        let Piece::Old(mut next, length) = piece else {
            composed.push(piece);
            continue;
        };
        let end = next.checked_add(length)?;
        while next < end {
            let place = ends.partition_point(|&end| end <= next);
            let source = *older.get(place)?;
            let (skipped, taken) = (source.length() - (ends[place] - next), end.min(ends[place]) - next);
            composed.push(match source {
                Piece::Old(start, _) => Piece::Old(start.checked_add(skipped)?, taken),
                Piece::New(bytes) => Piece::New(&bytes[skipped..][..taken]),
            });
            next += taken;
        }
    }
    Some(composed)
}

/// Where each piece ends, in the version that they make.
fn ends_of(pieces: &[Piece<'_>]) -> Option<Vec<usize>> {
    let mut end = 0usize;
    pieces.iter().map(|piece| end.checked_add(piece.length()).inspect(|&next| end = next)).collect()
}

impl Piece<'_> {
    fn length(self) -> usize {
        match self {
            Self::Old(_, length) => length,
            Self::New(bytes) => bytes.len(),
        }
    }
}
