//! Reading a backup's files, none of which is believed until its sum and its counts are found right.

use std::io::BufReader;
use std::path::{Component, Path};

use anyhow::{Context, Result, ensure};
use bson::RawDocumentBuf;

use super::checksums::{Summed, Sums};
use super::folder::Folder;
use super::manifest::{DataFile, Manifest};
use crate::progress::Progress;
use crate::records::Records;
use crate::threads::share;

/// Reads every byte.
pub(super) fn verify_contents(folder: &Folder, sums: &Sums, manifest: &Manifest, jobs: u16) -> Result<()> {
    let (files, progress) =
        (Vec::from_iter(manifest.files().chain(&manifest.outcomes)), Progress::new(manifest.bytes(), None));
    let verify = |_: &mut (), file: &&DataFile, failure: &crate::threads::Failure| {
        read_file(folder, sums, file, |document| {
            progress.add(1, document.as_bytes().len() as u64);
            failure.check()
        })
    };
    progress.show_during("Verifying checksums", || share(&files, jobs, |_| Ok(()), verify)).map(drop)
}

/// Visits every document of the backup in this directory, with its namespace.
pub fn read_documents(directory: &Path, mut visit: impl FnMut(&str, RawDocumentBuf)) -> Result<()> {
    let (folder, sums) = (Folder::at(directory), Sums::read(directory)?);
    for collection in Manifest::read(&folder, &sums)?.collections {
        let namespace = collection.namespace();
        for file in &collection.files {
            read_file(&folder, &sums, file, |document| {
                visit(&namespace, document);
                Ok(())
            })?;
        }
    }
    Ok(())
}

/// Visits the selected documents. An error may come after some have been passed on.
pub(super) fn read_file(
    folder: &Folder,
    sums: &Sums,
    file: &DataFile,
    mut visit: impl FnMut(RawDocumentBuf) -> Result<()>,
) -> Result<()> {
    let damaged = || format!("{} is damaged or missing", file.path);
    let is_inside = Path::new(&file.path).components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(is_inside, "{} is outside the backup", file.path);
    let mut input = Summed::open(folder, &file.path).with_context(damaged)?;
    let mut records = Records::new(BufReader::new(zstd::Decoder::new(&mut input)?)).storable_or_not();
    let mut count = 0;
    for (position, document) in &mut records {
        let document = document.with_context(|| position.to_string()).with_context(damaged)?;
        if file.selection.has(count) {
            visit(document)?;
        }
        count += 1;
    }
    let found = (count, records.offset());
    drop(records);
    sums.check(&file.path, input).with_context(damaged)?;
    ensure!(found == (file.documents, file.bytes), "{}: it has {count} documents, not {}", damaged(), file.documents);
    Ok(())
}
