//! Documents that a cursor has fetched and not yet handed out. While its client is away they can go to the disk, and
//! they come back a few at a time.

use std::collections::VecDeque;
use std::io;

use waybill_document::{Code, Resources, ScratchFile};
use waybill_protocol::Document;

use crate::error::Cause;

/// What a file counts as in memory. It is far more than it takes, so that the budget bounds descriptors too.
const FILE_BYTES: usize = 32 << 10;
/// How much is written or read at once.
const CHUNK_BYTES: usize = 64 << 10;
const LENGTH_BYTES: usize = 4;

#[derive(Default)]
pub(super) struct Buffer {
    documents: VecDeque<Document>,
    /// Those that follow. If it is present, `documents` are the ones just before its `offset`.
    spilled: Option<Box<Spilled>>,
}

struct Spilled {
    file: Box<dyn ScratchFile>,
    offset: usize,
    end: usize,
}

impl From<Vec<Document>> for Buffer {
    fn from(documents: Vec<Document>) -> Self {
        Self { documents: documents.into(), spilled: None }
    }
}

impl Buffer {
    pub(super) fn is_empty(&self) -> bool {
        self.documents.is_empty() && self.spilled.as_ref().is_none_or(|spilled| spilled.offset == spilled.end)
    }

    pub(super) fn front(&mut self) -> Result<Option<&Document>, Cause> {
        if self.documents.is_empty()
            && let Some(spilled) = &mut self.spilled
        {
            let failed = |error| Cause::new(Code::InternalError, format!("cannot read a cursor's file: {error}"));
            spilled.read(&mut self.documents).map_err(failed)?;
        }
        Ok(self.documents.front())
    }

    pub(super) fn pop(&mut self) -> Result<Option<Document>, Cause> {
        self.front()?;
        Ok(self.documents.pop_front())
    }

    /// Only for the document that was just popped, or if `pop` found none.
    pub(super) fn put_back(&mut self, document: Document) {
        self.spilled.take_if(|spilled| spilled.offset == spilled.end);
        self.documents.push_front(document);
    }

    /// Only before any has been popped.
    pub(super) fn push(&mut self, document: Document) -> Result<(), Cause> {
        match &mut self.spilled {
            None => self.documents.push_back(document),
            Some(spilled) => {
                let failed = |error| Cause::new(Code::OutOfDiskSpace, format!("cannot write a cursor's file: {error}"));
                spilled.file.append(&document).map_err(failed)?;
                spilled.end += document.len();
            }
        }
        Ok(())
    }

    pub(super) fn is_spilled(&self) -> bool {
        self.spilled.is_some()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let documents: usize = self.documents.iter().map(|document| document.len() + size_of::<Document>()).sum();
        documents + self.spilled.as_ref().map_or(0, |_| FILE_BYTES)
    }

    /// If the disk refuses them, the documents stay where they are.
    pub(super) fn spill(&mut self, resources: &Resources) {
        match &mut self.spilled {
            Some(spilled) => spilled.offset -= self.documents.iter().map(Document::len).sum::<usize>(),
            None => {
                let file = resources.scratch().filter(|_| self.memory_bytes() > 2 * FILE_BYTES).map(|it| it.create());
                let Some(Ok(spilled)) = file.map(|file| Spilled::write(file?, &self.documents)) else { return };
                self.spilled = Some(Box::new(spilled));
            }
        }
        self.documents = VecDeque::new();
    }
}

impl Spilled {
    fn write(mut file: Box<dyn ScratchFile>, documents: &VecDeque<Document>) -> io::Result<Self> {
        let mut chunk = Vec::new();
        for document in documents {
            chunk.extend_from_slice(document);
            if chunk.len() >= CHUNK_BYTES {
                file.append(&chunk)?;
                chunk.clear();
            }
        }
        file.append(&chunk)?;
        Ok(Self { file, offset: 0, end: documents.iter().map(Document::len).sum() })
    }

    /// At least one, unless there are no more. A BSON document begins with its length.
    fn read(&mut self, documents: &mut VecDeque<Document>) -> io::Result<()> {
        let mut wanted = CHUNK_BYTES.min(self.end - self.offset);
        while wanted > 0 && documents.is_empty() {
            let mut chunk = vec![0; wanted.max(LENGTH_BYTES)];
            self.file.read_at(self.offset as u64, &mut chunk)?;
            let mut chunk = Document::from(chunk);
            while let Some(length) = chunk.first_chunk::<LENGTH_BYTES>() {
                wanted = u32::from_le_bytes(*length) as usize;
                if wanted <= LENGTH_BYTES || wanted > self.end - self.offset {
                    return Err(io::ErrorKind::InvalidData.into());
                } else if wanted > chunk.len() {
                    break;
                }
                documents.push_back(chunk.split_to(wanted));
                self.offset += wanted;
            }
        }
        Ok(())
    }
}
