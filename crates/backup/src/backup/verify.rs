//! Reading a backup's files, none of which is believed until its sum and its counts are found right.

use std::io::BufReader;
use std::path::{Component, Path};

use anyhow::{Context, Result, ensure};
use bson::RawDocumentBuf;

use super::checksums::{Summed, Sums};
use super::copy::{SLICES, stamps_of};
use super::folder::Folder;
use super::manifest::{DataFile, Manifest, Superseded};
use super::marks::Marks;
use crate::progress::Progress;
use crate::records::Records;
use crate::threads::share;

/// It holds one of zstd's blocks, which is then decoded in place.
const BUFFER_BYTES: usize = 128 << 10;

/// Reads every byte.
pub(super) fn verify_contents(folder: &Folder, sums: &Sums, manifest: &Manifest, jobs: u16) -> Result<()> {
    let (files, progress) =
        (Vec::from_iter(manifest.files().chain(&manifest.outcomes)), Progress::new(manifest.bytes(), None));
    let verify = |_: &mut (), file: &&DataFile, failure: &crate::threads::Failure| {
        read_file(folder, sums, file, |document| {
            progress.add(1, document.as_bytes().len() as u64);
            failure.check()
        })?;
        check_if_listed(folder, sums, &stamps_of(&file.path))
    };
    check_if_listed(folder, sums, SLICES)?;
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
    check_inside(&file.path)?;
    let superseded = read_superseded(folder, sums, file)?;
    let mut input = Summed::open(folder, &file.path).with_context(damaged)?;
    let decoded = BufReader::with_capacity(BUFFER_BYTES, zstd::Decoder::new(&mut input)?);
    let mut records = Records::new(decoded).storable_or_not();
    let (mut count, mut place) = (0, 0);
    for (position, document) in &mut records {
        let document = document.with_context(|| position.to_string()).with_context(damaged)?;
        let is_current = !superseded.has(count);
        if is_current && file.selection.has(place) {
            visit(document)?;
        }
        (count, place) = (count + 1, place + u64::from(is_current));
    }
    let found = (count, records.offset());
    drop(records);
    sums.check(&file.path, input).with_context(damaged)?;
    ensure!(found == (file.documents, file.bytes), "{}: it has {count} documents, not {}", damaged(), file.documents);
    Ok(())
}

/// For a file of the index, which older backups lack.
pub(super) fn check_if_listed(folder: &Folder, sums: &Sums, path: &str) -> Result<()> {
    let check = || if sums.0.contains_key(path) { sums.check(path, Summed::open(folder, path)?) } else { Ok(()) };
    check().with_context(|| format!("{path} is damaged or missing"))
}

pub(super) fn check_inside(path: &str) -> Result<()> {
    let is_inside = Path::new(path).components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(is_inside, "{path} is outside the backup");
    Ok(())
}

fn read_superseded(folder: &Folder, sums: &Sums, file: &DataFile) -> Result<Marks> {
    let Some(Superseded { path, documents }) = &file.superseded else { return Ok(Marks::default()) };
    check_inside(path)?;
    let marks =
        Marks::read(folder, sums, path, file.documents).with_context(|| format!("{path} is damaged or missing"))?;
    ensure!(marks.count() == *documents, "{path} marks {} documents, not {documents}", marks.count());
    Ok(marks)
}
