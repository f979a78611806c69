//! One layer of a slice: a file of documents in the order of their keys, with a file of their stamps.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bson::{RawDocument, Timestamp};
use waybill_protocol::Stamp;

use super::earlier::{Earlier, Unusable};
use super::index::{Layer, marks_of, stamps_of};
use crate::backup::checksums::Summed;
use crate::backup::file_writer::FileWriter;
use crate::backup::folder::{Folder, NewFile};
use crate::backup::manifest::{DataFile, Superseded};
use crate::backup::marks::Marks;

/// It is longer than any that a group stores.
const KEY_BYTES_MAX: usize = 1 << 17;

type Decoder = zstd::Decoder<'static, BufReader<Summed<Box<dyn Read>>>>;

/// A layer of the earlier backup.
pub(super) struct KeptLayer<'a> {
    pub(super) earlier: &'a Earlier,
    pub(super) layer: &'a Layer,
    pub(super) file: &'a DataFile,
}

/// A layer of the new backup, whose files are durable.
pub(super) struct Stored {
    pub(super) file: DataFile,
    /// It is absent if the file has no stamps, or no documents.
    pub(super) layer: Option<Layer>,
    /// With the paths of its files.
    pub(super) sums: Vec<(String, String)>,
}

/// Goes through a kept layer's stamps beside the group's, and marks the documents that the group no longer has.
pub(super) struct LayerReader<'a> {
    kept: &'a KeptLayer<'a>,
    stamps: BufReader<Decoder>,
    /// The first stamp that has not been judged, which is empty after the last.
    head: Vec<u8>,
    superseded: Marks,
}

pub(super) struct LayerWriter<'a> {
    documents: FileWriter<'a>,
    stamps: BufWriter<zstd::Encoder<'static, Summed<NewFile<'a>>>>,
    stamp: Vec<u8>,
    time: Timestamp,
}

impl KeptLayer<'_> {
    pub(super) fn time(&self) -> Timestamp {
        Timestamp { time: self.layer.time.0, increment: self.layer.time.1 }
    }

    fn damaged<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.with_context(|| format!("{} or its stamps are damaged or missing", self.layer.path)).context(Unusable)
    }
}

impl<'a> LayerReader<'a> {
    pub(super) fn open(kept: &'a KeptLayer<'a>) -> Result<Self> {
        let open = || {
            let file = Summed::open(&Folder::at(&kept.earlier.directory), &stamps_of(&kept.layer.path))?;
            let stamps = BufReader::new(zstd::Decoder::new(file)?);
            let mut reader = Self { kept, stamps, head: Vec::new(), superseded: Marks::default() };
            reader.read_head().map(|()| reader)
        };
        kept.damaged(open())
    }

    /// Whether one of the layers has that very version, which then counts as the new backup's. Keys must not fall.
    pub(super) fn claim_in_any(readers: &mut [Self], stamp: Stamp) -> Result<bool> {
        for reader in readers {
            if reader.kept.damaged(reader.claim(stamp))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn claim(&mut self, stamp: Stamp) -> Result<bool> {
        while let Some(head) = Stamp::take(&mut &self.head[..]).filter(|head| head.key <= stamp.key) {
            let is_same = (head.key, head.time) == (stamp.key, stamp.time);
            self.superseded.push(!is_same);
            self.read_head()?;
            if is_same {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_head(&mut self) -> Result<()> {
        self.head.clear();
        if self.stamps.fill_buf()?.is_empty() {
            return Ok(());
        }
        let mut header = [0; Stamp::HEADER_BYTES];
        self.stamps.read_exact(&mut header)?;
        ensure!(Stamp::key_bytes_after(&header) <= KEY_BYTES_MAX, "a key is too long");
        self.head.extend(header);
        self.head.resize(header.len() + Stamp::key_bytes_after(&header), 0);
        Ok(self.stamps.read_exact(&mut self.head[header.len()..])?)
    }

    /// Puts the layer in the new backup, unless none of its documents has been claimed. Its documents are not read here.
    pub(super) fn link_into(self, out: &Path, path: String) -> Result<Option<Stored>> {
        let kept = self.kept;
        let marks = kept.damaged(self.judge_the_rest())?;
        if marks.count() == kept.file.documents {
            return Ok(None);
        }
        let (KeptLayer { earlier, layer, file }, mut sums) = (kept, Vec::new());
        for (old, new) in [(layer.path.clone(), path.clone()), (stamps_of(&layer.path), stamps_of(&path))] {
            let sum = kept.damaged(earlier.sums.0.get(&old).context("it has no checksum"))?;
            let source = earlier.directory.join(&old);
            kept.damaged(File::open(&source).map_err(Into::into))?;
            link_or_copy(&source, out, &new)?;
            sums.push((new, sum.clone()));
        }
        let superseded = (marks.count() > 0).then(|| Superseded { path: marks_of(&path), documents: marks.count() });
        if let Some(Superseded { path, .. }) = &superseded {
            sums.push((path.clone(), marks.write(&Folder::at(out), path)?));
        }
        let file = DataFile { path: path.clone(), superseded, ..(*file).clone() };
        Ok(Some(Stored { file, layer: Some(Layer { path, time: layer.time }), sums }))
    }

    /// Nothing that it has found is believed until the stamps' sum is right.
    fn judge_the_rest(mut self) -> Result<Marks> {
        while !self.head.is_empty() {
            self.superseded.push(true);
            self.read_head()?;
        }
        let input = self.stamps.into_inner().finish().into_inner();
        self.kept.earlier.sums.check(&stamps_of(&self.kept.layer.path), input)?;
        ensure!(self.superseded.places() == self.kept.file.documents, "it has not one stamp for each document");
        Ok(self.superseded)
    }
}

/// A link needs both on one file system, and one that has links.
fn link_or_copy(source: &Path, out: &Path, path: &str) -> Result<()> {
    if fs::hard_link(source, out.join(path)).is_ok() {
        return Ok(());
    }
    let folder = Folder::at(out);
    let mut copy = folder.create(path)?;
    std::io::copy(&mut File::open(source)?, &mut copy).with_context(|| format!("cannot copy {}", source.display()))?;
    copy.finish()
}

impl<'a> LayerWriter<'a> {
    pub(super) fn create(folder: &'a Folder, path: String, time: Timestamp) -> Result<Self> {
        let stamps = BufWriter::new(zstd::Encoder::new(Summed::create(folder, &stamps_of(&path))?, 1)?);
        Ok(Self { documents: FileWriter::create(folder, path)?, stamps, stamp: Vec::new(), time })
    }

    pub(super) fn add(&mut self, stamp: Stamp, body: &RawDocument) -> Result<()> {
        self.stamp.clear();
        stamp.append_to(&mut self.stamp);
        self.stamps.write_all(&self.stamp)?;
        self.documents.extend(&[body])
    }

    /// An empty layer's stamps are deleted, and so is its file unless that is to be kept.
    pub(super) fn finish(self, out: &Path, keeps_empty: bool) -> Result<Option<Stored>> {
        let stamps_sum = self.stamps.into_inner().map_err(|error| error.into_error())?.finish()?.finish()?;
        let (file, sum) = self.documents.finish()?;
        let (stamps, mut sums) = (stamps_of(&file.path), vec![(file.path.clone(), sum)]);
        if file.documents > 0 {
            sums.push((stamps, stamps_sum));
            let layer = Layer { path: file.path.clone(), time: (self.time.time, self.time.increment) };
            return Ok(Some(Stored { file, layer: Some(layer), sums }));
        }
        fs::remove_file(out.join(stamps))?;
        if !keeps_empty {
            fs::remove_file(out.join(&file.path))?;
        }
        Ok(keeps_empty.then_some(Stored { file, layer: None, sums }))
    }
}
