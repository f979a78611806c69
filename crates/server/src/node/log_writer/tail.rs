//! The log's last, partly filled page. Each write begins by repeating it, since the disk takes only whole pages.

use waybill_storage::{FileNumber, LogJob, LogStep};

pub(super) const PAGE_BYTES: usize = 4 << 10;
/// The node's thread copies a direct write and has its pages pinned. A larger one costs it more than a hand-off does.
pub(super) const APPEND_BYTES_MAX: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Tail {
    /// Where the last durable frame ends.
    end: Option<(FileNumber, u64)>,
    bytes: Vec<u8>,
}

/// A write of whole pages, to a file whose name is durable.
pub(super) struct Append<'a> {
    pub file: FileNumber,
    pub offset: u64,
    pub parts: [&'a [u8]; 2],
    /// Zeros follow the parts, up to this.
    pub length: usize,
}

impl Tail {
    /// The one write that does all of the job, if there is such.
    pub(super) fn append_of<'a>(&'a self, job: &'a LogJob) -> Option<Append<'a>> {
        let (file, offset, frame) = self.continued_by(job)?;
        let zeros = match &job.steps[1..] {
            [LogStep::Sync { .. }] => 0,
            [LogStep::Write { bytes, .. }, LogStep::Sync { .. }] if bytes.iter().fold(0, |all, it| all | it) == 0 => {
                bytes.len()
            }
            _ => return None,
        };
        let length = (self.bytes.len() + frame.len() + zeros).next_multiple_of(PAGE_BYTES);
        (length <= APPEND_BYTES_MAX).then_some(Append { file, offset, parts: [&self.bytes, frame], length })
    }

    /// The same job, for the page cache. That lacks a page which was written directly, and would read it from the disk.
    pub(super) fn in_whole_pages(&self, job: &LogJob) -> LogJob {
        let Some((file, offset, frame)) = self.continued_by(job) else { return job.clone() };
        let fitting = frame.len().min(PAGE_BYTES - self.bytes.len());
        let first = LogStep::Write { file, offset, bytes: [&self.bytes, &frame[..fitting]].concat().into() };
        let offset = offset + PAGE_BYTES as u64;
        let rest = (fitting < frame.len()).then(|| LogStep::Write { file, offset, bytes: frame.slice(fitting..) });
        LogJob { steps: [first].into_iter().chain(rest).chain(job.steps[1..].iter().cloned()).collect() }
    }

    /// The job is durable.
    pub(super) fn advance(&mut self, job: &LogJob) {
        let Some(LogStep::Write { file, offset, bytes: frame }) = job.steps.first() else { return self.end = None };
        let is_known = *offset == 0 || self.end == Some((*file, *offset));
        let end = offset + frame.len() as u64;
        let kept = end as usize % PAGE_BYTES;
        self.bytes.truncate(kept.saturating_sub(frame.len()));
        self.bytes.extend_from_slice(&frame[frame.len().saturating_sub(kept)..]);
        self.end = is_known.then_some((*file, end));
    }

    /// The file, the offset of this page, and the job's frame, if that comes next.
    fn continued_by<'a>(&self, job: &'a LogJob) -> Option<(FileNumber, u64, &'a bytes::Bytes)> {
        let LogStep::Write { file, offset, bytes } = job.steps.first()? else { return None };
        (self.end == Some((*file, *offset))).then(|| (*file, offset - self.bytes.len() as u64, bytes))
    }
}
