//! Deciding how each segment lists outcomes.
//!
//! Invariant: a segment that does not list them afresh goes on from the bookmarks of the one before it. Those are in the archive, so
//! a restart costs nothing.
//!
//! A whole listing takes as long as the ledgers are old, so it is made on a thread of its own while segments go on, and the first
//! segment after its end takes it up. A segment waits for one only if the earlier listings are missing, or no longer true.
//!
//! A base's listing asks the cluster only for the packs that have changed since the last base's, and copies that one's chunks for the
//! rest. So no two bases need the same object.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bson::Timestamp;
use waybill_client::Deployment;

use super::chunks::{Chunk, ChunkWriter, Reused};
use super::layout::{Archive, Harm, Ledgers, Segment};
use super::ledgers::{LedgerReader, Listing, Outline};
use super::outcomes::ListedOutcomes;
use crate::client::{Client, HISTORY_LOST, code_of};
use crate::threads::share;

/// A young cluster's whole listing ends within this, and so is taken up by the segment that began it.
const RELISTING_WAIT: Duration = Duration::from_millis(500);
const COPYING_THREADS: u16 = 4;
const RELISTING_RETRY_PAUSE: Duration = Duration::from_secs(10);
/// Until the upgrade is finalised, listing the outcomes that are certain gets no more than one part in this many of the time.
const CERTAIN_LISTING_SHARE: u32 = 10;
const UNFINALISED: &str = "the cluster's upgrade is no longer finalised";

pub(super) struct Lister {
    deployment: Deployment,
    archive: Arc<Archive>,
    reader: LedgerReader,
    relisting: Option<Receiver<Result<Listing>>>,
    naming: Reused,
}

/// What the last segment listed, until the upgrade is finalised. Each segment then lists everything, and stores the difference.
#[derive(Default)]
pub(super) struct Differences {
    possible: ListedOutcomes,
    certain: ListedOutcomes,
    certain_due: Option<Instant>,
}

/// What has been listed for a segment before its time is picked.
pub(super) struct Begun {
    pub(super) lists_afresh: bool,
    certain: Certain,
}

enum Certain {
    Changes(Listing, Harm),
    Difference(Option<Vec<Chunk>>),
}

/// As in a `Segment`.
pub(super) struct Listed {
    pub(super) possible: Vec<Chunk>,
    pub(super) certain: Option<Vec<Chunk>>,
    pub(super) ledgers: Option<Ledgers>,
}

impl Lister {
    pub(super) fn new(deployment: Deployment, archive: Arc<Archive>) -> Self {
        let reader = LedgerReader::new(deployment.clone());
        Self { deployment, archive, reader, relisting: None, naming: Reused::default() }
    }

    /// Lists what is certain. A base needs a segment that lists afresh, which this or a later one will if it `wants_base`.
    pub(super) fn begin(
        &mut self,
        client: &mut Client,
        differences: &mut Differences,
        number: u64,
        previous: Option<&Segment>,
        based: Option<&Segment>,
        wants_base: bool,
    ) -> Result<Begun> {
        let outline = Outline::fetch(client, None)?;
        if wants_base || outline.is_some() {
            *differences = Differences::default();
        }
        let Some(outline) = outline else { return differences.begin(client, ChunkWriter::new(&self.archive, number)) };
        let earlier = previous.and_then(|it| it.ledgers.as_ref()).filter(|it| !outline.harm.exceeds(it.harm));
        // A loss, or whatever has made a gap, may have made the last base's outcomes untrue.
        let based = based.filter(|based| previous.is_some_and(|it| it.unbroken_from <= based.number));
        let based =
            based.and_then(|it| it.ledgers.as_ref()).filter(|it| !it.is_understated && !outline.harm.exceeds(it.harm));
        let continued = earlier.map(|earlier| self.continue_from(earlier, based, number, &outline, wants_base));
        let (listing, lists_afresh) = match continued {
            Some(Err(error)) if code_of(&error) == Some(HISTORY_LOST) => {
                self.wait_for_whole(client, number, &outline)?
            }
            None => self.wait_for_whole(client, number, &outline)?,
            Some(continued) => continued?,
        };
        if lists_afresh {
            self.naming = Reused::default();
        }
        Ok(Begun { lists_afresh, certain: Certain::Changes(listing, outline.harm) })
    }

    /// Lists all that may have committed by the segment's time.
    pub(super) fn finish(
        &mut self,
        client: &mut Client,
        differences: &mut Differences,
        number: u64,
        begun: Begun,
        time: Timestamp,
    ) -> Result<Listed> {
        let chunks = ChunkWriter::new(&self.archive, number);
        let (listing, earlier_harm) = match begun.certain {
            Certain::Changes(listing, harm) => (listing, harm),
            Certain::Difference(certain) => {
                let possible = differences.possible.store_difference(client, Some(time), chunks)?;
                return Ok(Listed { possible, certain, ledgers: None });
            }
        };
        let mut outline = |time| Outline::fetch(client, time)?.context(UNFINALISED);
        // The next segment goes on from before the time, since what this reads afterwards is not certain.
        let bookmarks = listing.bookmarks.clone();
        let Listing { certain, packed, relistings, possible, documents, prepared, is_understated, .. } =
            self.reader.read_on(&self.archive, number, &outline(None)?, Some(time), listing).map_err(without_code)?;
        // It is fetched again, so that it names every group whose ledger the catalog had taken over.
        let Outline { harm, documents: naming, .. } = outline(Some(time))?;
        ensure!(!harm.exceeds(earlier_harm), "a loss has just been accepted");
        let passing = [prepared, self.naming.store(naming, chunks)?].concat();
        let ledgers = Ledgers { bookmarks, certain, packed, relistings, possible, passing, harm, is_understated };
        Ok(Listed { possible: documents, certain: None, ledgers: Some(ledgers) })
    }

    /// Also says whether it has taken up a whole listing.
    fn continue_from(
        &mut self,
        earlier: &Ledgers,
        based: Option<&Ledgers>,
        number: u64,
        outline: &Outline,
        wants_base: bool,
    ) -> Result<(Listing, bool)> {
        let is_repaired = earlier.is_understated && !outline.harm.is_unrepaired;
        let whole = self.collect_whole(number, based, wants_base || is_repaired);
        let (is_whole, Ledgers { bookmarks, is_understated, .. }) = (whole.is_some(), earlier);
        let so_far = whole.unwrap_or_else(|| Listing {
            bookmarks: bookmarks.clone(),
            is_understated: *is_understated,
            ..Listing::default()
        });
        Ok((self.reader.read_on(&self.archive, number, outline, None, so_far)?, is_whole))
    }

    fn wait_for_whole(&mut self, client: &mut Client, number: u64, outline: &Outline) -> Result<(Listing, bool)> {
        // One that is under way may have read what has since been lost.
        self.relisting = None;
        let whole = self.reader.read_on(&self.archive, number, outline, None, Listing::default());
        Ok((whole.map_err(without_code)?.with_all_fences(client, &self.archive, number)?, true))
    }

    /// Gives the whole listing that was under way, if it has ended. With none under way, it begins one if that `is_wanted`.
    fn collect_whole(&mut self, number: u64, based: Option<&Ledgers>, is_wanted: bool) -> Option<Listing> {
        let (relisting, wait) = match self.relisting.take() {
            Some(relisting) => (relisting, Duration::ZERO),
            None if is_wanted => (self.begin_relisting(number, based.cloned()), RELISTING_WAIT),
            None => return None,
        };
        match relisting.recv_timeout(wait) {
            Err(RecvTimeoutError::Timeout) => {
                self.relisting = Some(relisting);
                None
            }
            ended => ended.ok()?.ok(),
        }
    }

    fn begin_relisting(&self, number: u64, based: Option<Ledgers>) -> Receiver<Result<Listing>> {
        let (deployment, archive, (sender, receiver)) =
            (self.deployment.clone(), self.archive.clone(), mpsc::channel());
        thread::spawn(move || {
            let whole = list_whole(deployment, &archive, number, based).inspect_err(|error| {
                eprintln!("warning: a listing of all outcomes has failed, and will be begun again: {error:#}");
                thread::sleep(RELISTING_RETRY_PAUSE);
            });
            _ = sender.send(whole);
        });
        receiver
    }
}

/// The second round catches up with the groups that ended the first early, so that little is left for the segment to read.
fn list_whole(deployment: Deployment, archive: &Archive, number: u64, based: Option<Ledgers>) -> Result<Listing> {
    let (mut client, reader) = (Client::new(&deployment, 0)?, LedgerReader::new(deployment));
    let mut list_from = |first| {
        let whole = (0..2).try_fold(first, |so_far, _| {
            let outline = Outline::fetch(&mut client, None)?.context(UNFINALISED)?;
            reader.read_on(archive, number, &outline, None, so_far)
        });
        whole?.with_all_fences(&mut client, archive, number)
    };
    let Some(Ledgers { packed, relistings, .. }) = based else { return list_from(Listing::default()) };
    let copied = share(&packed, COPYING_THREADS, |_| Ok(()), |(), chunk, _| chunk.copy(archive, number));
    copied.and_then(|packed| list_from(Listing { packed, bookmarks: relistings, ..Listing::default() })).or_else(
        |error| {
            eprintln!("warning: the next base copies all outcomes again: {error:#}");
            list_from(Listing::default())
        },
    )
}

/// A group whose outcome log has been outrun still has its changes, so that error must not make a gap.
fn without_code(error: anyhow::Error) -> anyhow::Error {
    if code_of(&error) == Some(HISTORY_LOST) { anyhow!("{error:#}") } else { error }
}

impl Differences {
    fn begin(&mut self, client: &mut Client, chunks: ChunkWriter) -> Result<Begun> {
        let (mut certain, began, lists_afresh) = (None, Instant::now(), self.certain_due.is_none());
        if self.certain_due <= Some(began) {
            certain = Some(self.certain.store_difference(client, None, chunks)?);
            self.certain_due = Some(began + CERTAIN_LISTING_SHARE * began.elapsed());
        }
        Ok(Begun { lists_afresh, certain: Certain::Difference(certain) })
    }
}
