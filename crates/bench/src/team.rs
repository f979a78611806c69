//! How several generators meet: through a collection on the server under test, so that they need no network of their
//! own and work with any server. Nothing passes through it while the clock runs.
//!
//! Each posts a notice as it reaches a step. They start when they see that all are ready, not at an agreed time, so
//! their clocks need not agree.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bson::spec::BinarySubtype;
use bson::{Binary, RawDocument, RawDocumentBuf, rawdoc};

use crate::job::load::SETUP_TIMEOUT;
use crate::report::Findings;
use crate::{Part, check};
use waybill_client::{Command, Error, Pool, ReadConcern, Sequence, Session, Topology, block_on};

pub(crate) struct Team {
    pub(crate) part: Part,
    pub(crate) topology: Arc<Topology>,
    pub(crate) database: Arc<str>,
    pub(crate) stop: Arc<AtomicBool>,
}

const NOTICES: &str = "generators";
const CHUNKS: &str = "generator_findings";
const CHUNK_BYTES: usize = 1 << 20;
/// Also how far apart the generators may start.
const POLL: Duration = Duration::from_millis(20);

impl Team {
    /// The first generator calls this once it has made the collections, and the others wait for that.
    pub(crate) fn agree(&self, job: &str) -> anyhow::Result<()> {
        self.meet(async |session| {
            if self.part.is_first() {
                return self.post(session, "planned", job).await;
            }
            let planned = self.wait_for(session, "planned", 1, &self.stop).await?;
            ensure!(planned[0] == job, "generator 1 was given another job ({}) than this one ({job})", planned[0]);
            Ok(())
        })
    }

    pub(crate) fn wait_until_all_are_ready(&self) -> anyhow::Result<()> {
        self.meet(async |session| {
            self.post(session, "ready", "").await?;
            self.wait_for(session, "ready", self.part.count, &self.stop).await.map(drop)
        })
    }

    /// Hands this generator's findings to the first, which adds everyone's to its own.
    pub(crate) fn pool(&self, findings: &mut Findings) -> anyhow::Result<()> {
        self.meet(async |session| {
            if !self.part.is_first() {
                return self.send(session, findings).await;
            }
            // The signal that ends a run early must not cost it its report.
            let chunk_counts = self.wait_for(session, "done", self.part.count - 1, &AtomicBool::new(false)).await?;
            for (index, chunks) in (1..).zip(chunk_counts) {
                findings.merge(receive(session, index, chunks.parse()?).await?);
            }
            Ok(())
        })
    }

    /// So that the others stop waiting. Best effort, since the server may be the trouble.
    pub(crate) fn give_up(&self, error: &anyhow::Error) {
        _ = self.meet(async |session| self.post(session, "failed", &format!("{}: {error:#}", self.part)).await);
    }

    /// On a thread of its own, since the caller may be blocking a runtime.
    fn meet(&self, step: impl AsyncFnOnce(&mut Session) -> anyhow::Result<()> + Send) -> anyhow::Result<()> {
        if self.part == Part::WHOLE {
            return Ok(());
        }
        let session = || Session::new(Pool::new(self.topology.clone(), 1), self.database.clone());
        let met = std::thread::scope(|scope| scope.spawn(|| block_on(async { step(&mut session()).await })).join());
        met.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    async fn post(&self, session: &mut Session, step: &str, text: &str) -> anyhow::Result<()> {
        let notice = rawdoc! {"_id": format!("{step} {:03}", self.part.index), "step": step, "text": text};
        insert(session, NOTICES, &notice).await
    }

    /// The texts of `count` generators' notices, in the generators' order.
    async fn wait_for(
        &self,
        session: &mut Session,
        step: &str,
        count: u32,
        stop: &AtomicBool,
    ) -> anyhow::Result<Vec<String>> {
        let query = rawdoc! {"filter": {"step": {"$in": [step, "failed"]}}, "sort": {"_id": 1}};
        let mut answered_at = Instant::now();
        loop {
            ensure!(!stop.load(Relaxed), "interrupted while waiting for the other generators");
            match find(session, NOTICES, &query).await {
                Ok(notices) => {
                    answered_at = Instant::now();
                    if let Some(failed) = notices.iter().find(|it| it.get_str("step").is_ok_and(|it| it == "failed")) {
                        bail!("generator {}", failed.get_str("text")?);
                    }
                    if notices.len() == count as usize {
                        return notices.iter().map(|notice| Ok(notice.get_str("text")?.to_owned())).collect();
                    }
                }
                Err(error) if answered_at.elapsed() > SETUP_TIMEOUT => return Err(error),
                Err(_) => {}
            }
            tokio::time::sleep(POLL).await;
        }
    }

    async fn send(&self, session: &mut Session, findings: &Findings) -> anyhow::Result<()> {
        let encoded = postcard::to_stdvec(findings)?;
        for (number, bytes) in encoded.chunks(CHUNK_BYTES).enumerate() {
            let bytes = Binary { subtype: BinarySubtype::Generic, bytes: bytes.to_vec() };
            insert(session, CHUNKS, &rawdoc! {"_id": chunk_id(self.part.index, number), "bytes": bytes}).await?;
        }
        self.post(session, "done", &encoded.len().div_ceil(CHUNK_BYTES).to_string()).await
    }
}

async fn receive(session: &mut Session, index: u32, chunks: usize) -> anyhow::Result<Findings> {
    let mut encoded = Vec::new();
    for number in 0..chunks {
        let found = find(session, CHUNKS, &rawdoc! {"filter": {"_id": chunk_id(index, number)}}).await?;
        let chunk = found.first().with_context(|| format!("part of generator {}'s findings is gone", index + 1))?;
        encoded.extend_from_slice(chunk.get_binary("bytes")?.bytes);
    }
    postcard::from_bytes(&encoded).context("cannot read another generator's findings; is it the same version?")
}

fn chunk_id(index: u32, number: usize) -> String {
    format!("{index} {number}")
}

async fn insert(session: &mut Session, collection: &str, document: &RawDocument) -> anyhow::Result<()> {
    let documents = |batch: &mut Sequence| batch.push(|w| _ = w.fields_of(document));
    match session.begin_operation(SETUP_TIMEOUT).write(Command::Insert(collection, &documents)).await {
        Err(error) if error.code() == Some(Error::DUPLICATE_KEY) => {
            bail!("this --database has already been used by a generator with this number")
        }
        inserted => inserted.context("cannot write to the other generators"),
    }
}

async fn find(session: &mut Session, collection: &str, query: &RawDocument) -> anyhow::Result<Vec<RawDocumentBuf>> {
    let find = Command::Find(collection, &|w| _ = w.fields_of(query).bool("singleBatch", true));
    let read = session.begin_operation(SETUP_TIMEOUT).read(ReadConcern::Majority, find).await;
    read.context("cannot hear from the other generators")?;
    let documents = check::batch(session.reply()?)?.0.into_iter();
    documents.map(|value| Ok(value?.as_document().context("a notice is not a document")?.to_owned())).collect()
}
