//! Copying every document of one segment's time into the archive.
//!
//! Each group's documents are a *part*, which is listed as soon as it is whole. Whoever copies a part gets the same documents, so
//! any machine may, and one that starts again copies only those that are missing.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bson::RawDocument;
use waybill_client::Deployment;
use waybill_protocol::Slice;

use super::buckets::{hash_of_id, store_by_bucket};
use super::catalog::{id_of, read_listing};
use super::layout::{Archive, Segment};
use crate::backup::share::Share;
use crate::backup::slices::{GroupPart, SLICE_BYTES_MIN};
use crate::backup::snapshot::{Listed, holding};
use crate::client::Client;
use crate::progress::Progress;
use crate::threads::{Failure, share};

/// Other machines get as long again as this one's own parts took, and this much more. Then it copies what they have not.
const HELPERS_GRACE: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(in crate::backup) struct Pace {
    pub(in crate::backup) jobs: u16,
    pub(in crate::backup) mib_per_s: Option<f64>,
}

pub(super) struct BaseCopy<'a> {
    deployment: &'a Deployment,
    archive: &'a Archive,
    segment: &'a Segment,
    pace: Pace,
    collections: Vec<Listed>,
}

impl<'a> BaseCopy<'a> {
    /// For a base that has been begun.
    pub(super) fn new(
        deployment: &'a Deployment,
        archive: &'a Archive,
        segment: &'a Segment,
        pace: Pace,
    ) -> Result<Self> {
        Ok(Self { deployment, archive, segment, pace, collections: read_listing(archive, segment)?.collections })
    }

    pub(super) fn help(&self, own: Share) -> Result<()> {
        holding(self.deployment, self.segment.time, || self.copy_missing(own))
    }

    pub(super) fn complete(&self, own: Share) -> Result<()> {
        holding(self.deployment, self.segment.time, || {
            let began = Instant::now();
            self.copy_missing(own)?;
            let patience = 2 * began.elapsed() + HELPERS_GRACE;
            while began.elapsed() < patience && !self.missing(Share::ALL)?.is_empty() {
                sleep(LOOK_EVERY);
            }
            self.copy_missing(Share::ALL)
        })?;
        self.archive.complete_base(self.segment.number, self.groups())
    }

    fn groups(&self) -> BTreeSet<&str> {
        self.collections.iter().flat_map(|listed| &listed.groups).map(String::as_str).collect()
    }

    fn missing(&self, own: Share) -> Result<Vec<&str>> {
        let copied = self.archive.groups_copied(self.segment.number)?;
        let groups = self.groups().into_iter().enumerate();
        Ok(groups.filter(|(place, group)| own.has(*place) && !copied.contains(*group)).map(|(_, it)| it).collect())
    }

    fn copy_missing(&self, own: Share) -> Result<()> {
        let (groups, progress) = (self.missing(own)?, Progress::new(0, self.pace.mib_per_s));
        if groups.is_empty() {
            return Ok(());
        }
        let jobs = (usize::from(self.pace.jobs) / groups.len()) as u16;
        let copy = |client: &mut Client, group: &&str, failure: &Failure| {
            self.copy_part(client, group, jobs, &progress, failure)
        };
        let copy_all = || share(&groups, self.pace.jobs, |number| Client::new(self.deployment, number), copy);
        progress.show_during(&format!("Taking a base from {} groups", groups.len()), copy_all).map(drop)
    }

    /// It copies up to `jobs` of the group's slices at once.
    fn copy_part(
        &self,
        client: &mut Client,
        group: &str,
        jobs: u16,
        progress: &Progress,
        failure: &Failure,
    ) -> Result<()> {
        let mut documents = Vec::new();
        for listed in self.collections.iter().filter(|listed| listed.groups.iter().any(|it| it == group)) {
            let part = GroupPart::to_read(&listed.definition, group, self.segment.time);
            // An absent slice stands for the whole, in a cluster that reads no slices.
            let copy = |client: &mut Client, slice: &Option<Slice>, own: &Failure| {
                store_by_bucket(self.archive, self.segment.number, |writer| {
                    let store = |page: &[&RawDocument]| {
                        page.iter().try_for_each(|document| writer.add(hash_of_id(document)?, document))?;
                        progress.add_all(page);
                        own.check().and(failure.check())
                    };
                    match slice {
                        Some(slice) => part.each_page(client, slice, store),
                        None => listed.read_from(client, group, self.segment.time, store),
                    }
                })
            };
            let bytes_min = if jobs > 1 { SLICE_BYTES_MIN } else { i64::MAX as u64 };
            let cut = part.cut(client, &Slice::default(), bytes_min)?;
            let chunks = match &cut.map_or(vec![None], |cut| cut.slices.into_iter().map(Some).collect())[..] {
                [whole] => copy(client, whole, failure)?,
                slices => share(slices, jobs, |number| Client::new(self.deployment, number), copy)?.concat(),
            };
            let id = id_of(listed).context("a collection is listed without its id")?;
            documents.extend(chunks.into_iter().map(|chunk| (id, chunk)));
        }
        self.archive.add_part(self.segment.number, group, &documents)
    }
}
