//! How much of one file of a backup has been put back after a loss, as the loss's record in the cluster has it.
//!
//! Invariant: a later run tries again whatever was refused. It repeats nothing else, which may have been deleted since, unless
//! there were too many refusals to list.
//!
//! The cluster keeps counts that only rise: under `FILE`, of the documents that have been dealt with, and under `FILE-PLACE`,
//! `REFUSED` and then `SETTLED`.

use std::collections::BTreeSet;

use anyhow::Result;

use super::loss::Loss;
use crate::client::Client;

const REFUSED: u64 = 1;
const SETTLED: u64 = 2;
/// One document lists those of all of a collection's files.
const REFUSALS_MAX: usize = 200;

pub(super) struct FileProgress<'a> {
    loss: &'a Loss,
    file: String,
    done: u64,
    /// By their places in the file.
    refused: BTreeSet<u64>,
    /// With those that are settled.
    listed: usize,
    has_overflowed: bool,
}

impl<'a> FileProgress<'a> {
    pub(super) fn read(loss: &'a Loss, file: String) -> Self {
        let (mut done, mut refused, mut listed) = (0, BTreeSet::new(), 0);
        for (name, count) in loss.progress.iter().flatten() {
            let count = count.as_i64().unwrap_or(0) as u64;
            match name.as_str().split_once('-') {
                None if name.as_str() == file => done = count,
                Some((of, place)) if of == file => {
                    listed += 1;
                    refused.extend(place.parse::<u64>().ok().filter(|_| count == REFUSED));
                }
                _ => {}
            }
        }
        Self { loss, file, done, refused, listed, has_overflowed: false }
    }

    pub(super) fn is_finished(&self, documents: u64) -> bool {
        self.done >= documents && self.refused.is_empty()
    }

    pub(super) fn is_left(&self, place: u64) -> bool {
        place >= self.done || self.refused.contains(&place)
    }

    /// Of the first `done` documents, those at the places `tried` were the last that were left.
    pub(super) fn note(
        &mut self,
        client: &mut Client,
        tried: &[u64],
        refused: &BTreeSet<u64>,
        done: u64,
    ) -> Result<()> {
        let mut raise = |name: &str, count: u64| self.loss.raise(client, name, count);
        for place in tried.iter().filter(|place| refused.contains(place) != self.refused.contains(place)) {
            if !refused.contains(place) {
                raise(&format!("{}-{place}", self.file), SETTLED)?;
            } else if self.listed < REFUSALS_MAX {
                self.listed += 1;
                raise(&format!("{}-{place}", self.file), REFUSED)?;
            } else {
                self.has_overflowed = true;
            }
        }
        if self.has_overflowed { Ok(()) } else { raise(&self.file, done) }
    }
}
