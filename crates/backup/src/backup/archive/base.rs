//! Copying every document of one segment's time into the archive.
//!
//! Each group's documents are a *part*, which is listed as soon as it is whole. Whoever copies a part gets the same documents, so
//! any machine may, and one that starts again copies only those that are missing.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use waybill_client::Deployment;

use super::buckets::{hash_of_id, store_by_bucket};
use super::catalog::{id_of, read_listing};
use super::layout::{Archive, Segment};
use crate::backup::share::Share;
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
        let copy =
            |client: &mut Client, group: &&str, failure: &Failure| self.copy_part(client, group, &progress, failure);
        let copy_all = || share(&groups, self.pace.jobs, |number| Client::new(self.deployment, number), copy);
        progress.show_during(&format!("Taking a base from {} groups", groups.len()), copy_all).map(drop)
    }

    fn copy_part(&self, client: &mut Client, group: &str, progress: &Progress, failure: &Failure) -> Result<()> {
        let mut documents = Vec::new();
        for listed in self.collections.iter().filter(|listed| listed.groups.iter().any(|it| it == group)) {
            let chunks = store_by_bucket(self.archive, self.segment.number, |writer| {
                listed.read_from(client, group, self.segment.time, |page| {
                    page.iter().try_for_each(|document| writer.add(hash_of_id(document)?, document))?;
                    progress.add_all(page);
                    failure.check()
                })
            })?;
            let id = id_of(listed).context("a collection is listed without its id")?;
            documents.extend(chunks.into_iter().map(|chunk| (id, chunk)));
        }
        self.archive.add_part(self.segment.number, group, &documents)
    }
}
