//! Room in `TMPDIR` for what does not fit in memory.
//!
//! Invariant: nothing that is written here can be read once the process has ended, however it ends. The file never has a name,
//! so the kernel frees it then. Its blocks are encrypted with a random key that is only in memory, since freed blocks stay on the disk.

use std::fs::File;
use std::io::{self, Cursor, Read, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::rand;

/// Each writer and each reader holds one block in memory.
const BLOCK_BYTES: usize = 256 << 10;

/// One file that holds any number of streams, so that they need only one descriptor.
pub(super) struct Scratch {
    file: File,
    key: LessSafeKey,
    /// Each block is given an offset of its own, which is also its nonce.
    end: AtomicU64,
}

/// A stream of bytes that has been written.
#[derive(Clone)]
pub(super) struct Stream {
    scratch: Arc<Scratch>,
    /// The offset and the stored length of each.
    blocks: Vec<(u64, usize)>,
}

pub(super) struct StreamWriter {
    stream: Stream,
    pending: Vec<u8>,
}

pub(super) struct StreamReader {
    scratch: Arc<Scratch>,
    blocks: std::vec::IntoIter<(u64, usize)>,
    block: Cursor<Vec<u8>>,
}

impl Scratch {
    pub(super) fn new() -> Result<Arc<Self>> {
        let mut key = [0; 32];
        rand::fill(&mut key)?;
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key)?);
        let file = tempfile::tempfile().with_context(cannot_write)?;
        Ok(Arc::new(Self { file, key, end: AtomicU64::new(0) }))
    }

    pub(super) fn begin_stream(self: &Arc<Self>) -> StreamWriter {
        StreamWriter { stream: Stream { scratch: self.clone(), blocks: Vec::new() }, pending: Vec::new() }
    }

    fn append(&self, block: &mut Vec<u8>) -> io::Result<(u64, usize)> {
        let length = block.len() + AES_256_GCM.tag_len();
        let offset = self.end.fetch_add(length as u64, Relaxed);
        self.key.seal_in_place_append_tag(nonce_at(offset), Aad::empty(), block).map_err(io::Error::other)?;
        assert_eq!(block.len(), length, "a block would overlap the next");
        let explain = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", cannot_write()));
        self.file.write_all_at(block, offset).map_err(explain)?;
        Ok((offset, length))
    }

    fn read(&self, (offset, length): (u64, usize)) -> io::Result<Vec<u8>> {
        let mut block = vec![0; length];
        self.file.read_exact_at(&mut block, offset)?;
        let opened = self.key.open_in_place(nonce_at(offset), Aad::empty(), &mut block);
        let length = opened.map_err(|_| io::Error::other("a file in TMPDIR has been damaged"))?.len();
        block.truncate(length);
        Ok(block)
    }
}

impl Stream {
    pub(super) fn reader(&self) -> StreamReader {
        StreamReader {
            scratch: self.scratch.clone(),
            blocks: self.blocks.clone().into_iter(),
            block: Cursor::default(),
        }
    }
}

impl StreamWriter {
    pub(super) fn finish(mut self) -> io::Result<Stream> {
        self.flush().map(|()| self.stream)
    }
}

impl Write for StreamWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.pending.len() == BLOCK_BYTES {
            self.flush()?;
        }
        let count = bytes.len().min(BLOCK_BYTES - self.pending.len());
        self.pending.extend(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.pending.is_empty() {
            self.stream.blocks.push(self.stream.scratch.append(&mut std::mem::take(&mut self.pending))?);
        }
        Ok(())
    }
}

impl Read for StreamReader {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.block.position() == self.block.get_ref().len() as u64
            && let Some(next) = self.blocks.next()
        {
            self.block = Cursor::new(self.scratch.read(next)?);
        }
        self.block.read(bytes)
    }
}

fn nonce_at(offset: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn cannot_write() -> String {
    format!("cannot write in {}; set TMPDIR", std::env::temp_dir().display())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn interleaved_streams_come_back_and_the_file_has_no_name_and_no_plain_text() {
        let (scratch, words) = (Scratch::new().unwrap(), [&b"invoice"[..], b"password"]);
        let (mut writers, count) = (words.map(|_| scratch.begin_stream()), BLOCK_BYTES / 2);
        for _ in 0..count {
            writers.iter_mut().zip(words).for_each(|(writer, word)| writer.write_all(word).unwrap());
        }
        for (writer, word) in writers.into_iter().zip(words) {
            let mut read = Vec::new();
            writer.finish().unwrap().reader().read_to_end(&mut read).unwrap();
            assert!(read == word.repeat(count));
        }
        let mut stored = Vec::new();
        (&scratch.file).read_to_end(&mut stored).unwrap();
        assert!(stored.len() > 15 * count && words.iter().all(|word| memchr::memmem::find(&stored, word).is_none()));
        assert_eq!(scratch.file.metadata().unwrap().nlink(), 0);
    }
}
