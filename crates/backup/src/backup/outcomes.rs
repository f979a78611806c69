//! What became of transactions, so that a restored cluster can still say. Only routers look inside these documents.

use std::path::Path;

use anyhow::Result;
use bson::{RawArrayBuf, rawdoc};

use super::checksums::Sums;
use super::manifest::Manifest;
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client};

pub(super) const OUTCOMES: &str = "outcomes.bson.zst";

pub(super) fn restore_outcomes(client: &mut Client, directory: &Path, sums: &Sums, manifest: &Manifest) -> Result<()> {
    let Some(file) = &manifest.outcomes else {
        eprintln!(
            "warning: this backup has no outcomes of transactions, so transactionStatus will refuse to call one aborted \
             that may be in it, until you run forgetUnknownOutcomes"
        );
        return client.change(ADMIN, &rawdoc! {"restoreOutcomes": [], "unknown": true});
    };
    let mut send = |batch: Batch| {
        client.run(ADMIN, &rawdoc! {"restoreOutcomes": batch.documents.iter().collect::<RawArrayBuf>()}).map(drop)
    };
    let mut batch = Batch::default();
    read_file(directory, sums, file, |document| {
        if !batch.has_room_for(&document) {
            send(std::mem::take(&mut batch))?;
        }
        batch.push(document);
        Ok(())
    })?;
    send(batch)
}
