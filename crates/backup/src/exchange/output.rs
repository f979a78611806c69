//! Writing an export's records.
//!
//! Invariant: however it stops short, even by SIGKILL, its output does not end between two records, and gzip's stream
//! has no end. A file has its name only when whole.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::mem::ManuallyDrop;
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::write::GzEncoder;

use super::layout::STANDARD_STREAM;
use crate::directories::sync_path_to;

/// A pipe takes a write of this size whole, or not at all.
const ATOMIC_BYTES: usize = 4096;
const BUFFER_BYTES: usize = 1 << 16;
/// A line of JSON is whole without its last byte, but not without the one before.
const HELD_BYTES: usize = 2;

pub(super) struct Output<'a> {
    writer: &'a mut dyn Write,
    /// The end of the last record, which goes out with the start of the next.
    held: Vec<u8>,
}

impl Output<'_> {
    pub(super) fn to(path: &Path, is_compressed: bool, fill: impl FnOnce(&mut Output) -> Result<()>) -> Result<()> {
        if path == STANDARD_STREAM {
            // Rust's own handle would cut each write at the end of a line.
            let stream = File::from(io::stdout().as_fd().try_clone_to_owned()?);
            return write(BufWriter::with_capacity(ATOMIC_BYTES, stream), is_compressed, fill);
        }
        let unfinished = path.with_file_name(format!(".{}.partial", bson::oid::ObjectId::new()));
        let file = File::create(&unfinished).with_context(|| format!("cannot create {}", path.display()))?;
        write(BufWriter::with_capacity(BUFFER_BYTES, &file), is_compressed, fill)
            .and_then(|()| Ok(file.sync_all().and_then(|()| fs::rename(&unfinished, path))?))
            .inspect_err(|_| _ = fs::remove_file(&unfinished))?;
        sync_path_to(path)
    }

    pub(super) fn push(&mut self, record: &[u8]) -> Result<()> {
        self.held.extend(record);
        let ready = self.held.drain(..self.held.len().saturating_sub(HELD_BYTES));
        Ok(ready.as_slice().chunks(ATOMIC_BYTES).try_for_each(|chunk| self.writer.write_all(chunk))?)
    }
}

fn write(mut writer: impl Write, is_compressed: bool, fill: impl FnOnce(&mut Output) -> Result<()>) -> Result<()> {
    let fill = |writer: &mut dyn Write| {
        let mut output = Output { writer, held: Vec::new() };
        fill(&mut output)?;
        anyhow::Ok(output.writer.write_all(&output.held)?)
    };
    if is_compressed {
        // To drop it would write the stream's end.
        let encoder = GzEncoder::new(&mut writer, Compression::fast());
        let mut encoder = ManuallyDrop::new(BufWriter::with_capacity(BUFFER_BYTES, encoder));
        fill(&mut *encoder)?;
        ManuallyDrop::into_inner(encoder).into_inner().map_err(|error| error.into_error())?.finish()?;
    } else {
        fill(&mut writer)?;
    }
    Ok(writer.flush()?)
}
