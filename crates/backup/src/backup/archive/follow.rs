//! `waybill backup --follow`.
//!
//! Invariant: the cluster is told to let go of changes only once a segment has them. All that the archiver needs to carry on is
//! in the archive, so after any failure it forgets what it was doing, and starts from the last segment there.
//!
//! It *claims* a time, in its output and to the routers, only if it knows of nothing that would make a whole restore refuse it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bson::{DateTime, Uuid, rawdoc};
use waybill_client::Deployment;

use super::base::{BaseCopy, Pace};
use super::changes::{ChangeCopier, Changes, Impassable};
use super::chunks::{ChunkWriter, Reused};
use super::feeds::FeedCopier;
use super::layout::{Archive, Segment, Spoiled, show_second};
use super::listings::{Differences, Listed, Lister};
use super::patrol::Patrol;
use super::sharing::Helper;
use crate::backup::share::Share;
use crate::backup::snapshot::{HOW_TO_OPEN, Listing, check_open, cluster_id, holding, pick_time, read_balancer};
use crate::client::{ADMIN, Client, HISTORY_LOST, Target, code_of, history_of_token};
use crate::definition::UNAUTHORIZED;
use crate::progress::positive;

#[derive(clap::Args)]
pub(in crate::backup) struct FollowArgs {
    /// Keep running, and archive every change, so that `restore --to-time` can give any second
    #[arg(long)]
    pub(in crate::backup) follow: bool,
    /// How often to store the latest changes
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = period, requires = "follow")]
    every_s: Duration,
    /// How often to copy all documents again. A restore reads one such copy, and the changes since
    #[arg(long, value_name = "HOURS", default_value_t = 24.0, value_parser = positive, requires = "follow")]
    base_every_hours: f64,
    /// Delete what is needed only to restore times older than this [default: delete nothing]
    #[arg(long, value_name = "DAYS", value_parser = positive, requires = "follow")]
    keep_days: Option<f64>,
    /// Encrypt the archive with the key in this file: 64 hexadecimal digits
    #[arg(long, value_name = "FILE", requires = "follow")]
    key_file: Option<PathBuf>,
    /// Share the groups among N machines. The first leads, and copies whatever the others leave
    #[arg(long, value_name = "K/N", default_value = "1/1", requires = "follow")]
    part: Share,
}

/// Each try leaves chunks behind, until they are pruned. The pause doubles with each failure in a row.
const BASE_RETRY_PAUSE: Duration = Duration::from_secs(10);
const BASE_RETRY_PAUSE_MAX: Duration = Duration::from_secs(3600);
/// With the default period, these keep the archive within 15 s when a router hangs or dies.
const ROUTER_SILENCE_MAX: Duration = Duration::from_secs(4);
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(250);

/// A failure that trying again would not mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Fatal(&'static str);

const RIVAL: Fatal = Fatal("another archiver is writing to this archive");

struct Archiver<'a> {
    args: &'a FollowArgs,
    pace: Pace,
    deployment: Deployment,
    client: Client,
    changes: ChangeCopier,
    lister: Lister,
    archive: Arc<Archive>,
    writer: String,
    /// The segment of the latest base that is complete.
    based: Option<Segment>,
    base_under_way: Option<JoinHandle<Result<Segment>>>,
    /// When the last base failed, and how long to wait.
    base_failure: Option<(Instant, Duration)>,
    /// Above every segment that it has seen. A base under way may yet be listed under one that the store has lost.
    unused_from: u64,
    patrol: Patrol,
}

/// What the next segment follows on from.
#[derive(Default)]
struct Position {
    number: u64,
    /// Absent at first, and after a gap.
    previous: Option<Segment>,
    /// For a segment that has no previous one.
    history: Option<String>,
    catalog: Reused,
    differences: Differences,
    /// A restore had closed some names, at the previous segment's time.
    is_closed: bool,
}

impl FollowArgs {
    /// Returns only if it fails for good.
    pub(in crate::backup) fn run(&self, target: &Target, place: &Path, pace: Pace) -> Result<()> {
        let deployment = target.connect_patiently()?;
        deployment.limit_silence(ROUTER_SILENCE_MAX);
        let mut client = Client::new(&deployment, 0)?;
        let archive = Archive::open_or_create(place, self.key_file.as_deref(), &cluster_id(&mut client)?);
        let archive = Arc::new(archive.with_context(|| format!("cannot archive to {}", place.display()))?);
        if !self.part.is_first() {
            let (copier, shared, place) =
                (FeedCopier::new(deployment.clone(), pace.jobs), archive.clone(), self.part.place());
            thread::spawn(move || Helper::new(&shared, copier, place).run());
            self.help_with_bases(&deployment, &archive, pace);
        }
        eprintln!("Archiving to {}, as the consumer {}", place.display(), archive.consumer());
        let writer = Uuid::new().to_string();
        Archiver {
            args: self,
            pace,
            changes: ChangeCopier::new(&deployment, pace.jobs, self.part.machines()),
            lister: Lister::new(deployment.clone(), archive.clone()),
            deployment,
            client,
            archive,
            writer,
            based: None,
            base_under_way: None,
            base_failure: None,
            unused_from: 0,
            patrol: Patrol::default(),
        }
        .run()
    }

    fn help_with_bases(&self, deployment: &Deployment, archive: &Archive, pace: Pace) -> ! {
        eprintln!("Waiting for the first machine to begin a base");
        // One try at each, since a try leaves chunks behind. The first machine copies whatever is left.
        let mut tried = None;
        let mut help = || match archive.unfinished_base()? {
            Some(number) if tried.replace(number) != Some(number) => {
                BaseCopy::new(deployment, archive, &archive.segment(number)?, pace)?.help(self.part)
            }
            _ => Ok(()),
        };
        loop {
            help().unwrap_or_else(|error| eprintln!("warning: cannot help with a base: {error:#}"));
            thread::sleep(self.every_s);
        }
    }
}

impl Archiver<'_> {
    fn run(mut self) -> Result<()> {
        self.archive.unfinished_base()?.into_iter().for_each(|number| self.start_base(number));
        let (mut position, mut announced) = (Some(self.find_position()?), None);
        loop {
            let (began, was_well, mut period) = (Instant::now(), position.is_some(), self.args.every_s);
            match position.take().map_or_else(|| self.find_position(), Ok).and_then(|it| self.advance(it)) {
                Ok((next, reached)) => {
                    // After a gap, the new base may be complete before this has seen it missing.
                    let stretch = reached.and(next.previous.as_ref()).map(|it| it.unbroken_from);
                    if let Some(unix_ms) = reached.filter(|_| announced != stretch) {
                        eprintln!("Following: the archive has reached {}", show_second(unix_ms));
                    }
                    (position, announced) = (Some(next), stretch);
                }
                Err(error) if error.is::<Fatal>() || code_of(&error) == Some(UNAUTHORIZED) => return Err(error),
                Err(error) => {
                    eprintln!("warning: the archive is falling behind: {error:#}");
                    announced = None;
                    if was_well {
                        period = period.min(FIRST_RETRY_PAUSE);
                    }
                }
            }
            thread::sleep(period.saturating_sub(began.elapsed()));
        }
    }

    fn find_position(&mut self) -> Result<Position> {
        let (archive, last) = (&self.archive, self.archive.last_number()?.max(self.unused_from.checked_sub(1)));
        self.based = archive.base_numbers()?.pop().map(|number| archive.find_segment(number)).transpose()?.flatten();
        let Some(last) = last.max(archive.last_begun()?) else { return Ok(Position::default()) };
        self.unused_from = last + 1;
        match archive.segment(last) {
            Err(error) if error.is::<Spoiled>() => Ok(Position::after_gap(last + 1, &error)),
            previous => Ok(Position { number: last + 1, previous: Some(previous?), ..Position::default() }),
        }
    }

    /// Adds a segment. Also gives the wall clock's time that it has claimed, if any.
    fn advance(&mut self, mut position: Position) -> Result<(Position, Option<i64>)> {
        let segment = match self.add_segment(&mut position) {
            Err(error) if code_of(&error) == Some(HISTORY_LOST) || error.is::<Impassable>() => {
                position = Position::after_gap(position.number, &error);
                self.add_segment(&mut position)?
            }
            segment => segment?,
        };
        self.client
            .run(ADMIN, &rawdoc! {"holdChanges": self.archive.consumer(), "startAtOperationTime": segment.time})?;
        self.collect_base();
        let Some(based) = self.based.as_ref().filter(|based| based.number >= segment.unbroken_from) else {
            return Ok((position, None));
        };
        match self.patrol.take_turn(&self.archive, based.number, segment.number) {
            Err(error) if error.is::<Spoiled>() => return Ok((Position::after_gap(position.number, &error), None)),
            turn => turn?,
        }
        if position.is_closed {
            return Ok((position, None));
        }
        let note = rawdoc! {"noteBackup": DateTime::from_millis(segment.before_unix_ms), "continuous": true};
        self.client.run(ADMIN, &note)?;
        Ok((position, Some(segment.before_unix_ms)))
    }

    fn add_segment(&mut self, position: &mut Position) -> Result<Segment> {
        let (archive, number) = (self.archive.clone(), position.number);
        ensure!(cluster_id(&mut self.client)? == archive.cluster(), Fatal("another cluster now has these addresses"));
        let is_base_due = self.is_base_due(position);
        if position.previous.is_none() {
            let held = self.client.run(ADMIN, &rawdoc! {"holdChanges": archive.consumer()})?;
            let history = history_of_token(held.get_document("resumeToken")?)?;
            position.history = Some(history).filter(|history| *history != archive.first_history());
        }
        let segment = self.gather(position, is_base_due)?;
        ensure!(
            archive.keep_header()?,
            Fatal("archive.json is damaged, or another archive has taken this one's place")
        );
        // An archiver that was paused for days could otherwise take a number that another has used and pruned.
        match &position.previous {
            Some(previous) => _ = archive.segment(previous.number)?,
            None => ensure!(archive.last_number()? <= Some(number), RIVAL),
        }
        if !archive.add_segment(&segment)? {
            ensure!(archive.segment(number)?.writer == self.writer, RIVAL);
            bail!("an upload that had failed has arrived after all");
        }
        (position.number, position.previous, self.unused_from) = (number + 1, Some(segment.clone()), number + 1);
        if is_base_due && segment.lists_afresh {
            archive.begin_base(number)?;
            self.start_base(number);
        }
        Ok(segment)
    }

    /// Picks a time, and stores all that its segment lists.
    fn gather(&mut self, position: &mut Position, wants_base: bool) -> Result<Segment> {
        let (archive, client, number) = (&*self.archive, &mut self.client, position.number);
        let begun = self.lister.begin(
            client,
            &mut position.differences,
            number,
            position.previous.as_ref(),
            self.based.as_ref(),
            wants_base,
        )?;
        let lists_afresh = begun.lists_afresh;
        if lists_afresh {
            position.catalog = Reused::default();
        }
        let (began, (time, date)) = (Instant::now(), pick_time(client)?);
        if let Some(previous) = position.previous.as_ref().filter(|previous| time <= previous.time) {
            // It is a gap if the routers say so. They may not, of a history that began again under format 30.
            self.changes.copy(client, archive, number, Some(previous), time)?;
            bail!("cluster time has gone back, beneath the archive's last segment");
        }
        // If one clock is wrong, a restore refuses some seconds, and does not take one for another.
        let ([own, clusters], picking) = ([DateTime::now(), date].map(DateTime::timestamp_millis), began.elapsed());
        holding(&self.deployment, time, || {
            let Listed { possible, certain, ledgers } =
                self.lister.finish(client, &mut position.differences, number, begun, time)?;
            let entries = Listing::fetch(client, time, true)?;
            if !position.catalog.has(&entries) {
                position.note_closed_names(&Listing::read(entries.clone())?);
            }
            let catalog = position.catalog.store(entries, ChunkWriter::new(archive, number))?;
            let balancer = read_balancer(client)?;
            let Changes { events, ended_feeds } =
                self.changes.copy(client, archive, number, position.previous.as_ref(), time)?;
            if events.has_closing && !position.is_closed {
                eprintln!("warning: a restore has just closed some names, so no whole restore can go to those moments");
            }
            if events.has_closing || position.is_closed {
                archive.mark_closed(number)?;
            }
            Ok(Segment {
                number,
                unbroken_from: position.previous.as_ref().map_or(number, |it| it.unbroken_from),
                history: position.previous.as_ref().map_or(&position.history, |it| &it.history).clone(),
                writer: self.writer.clone(),
                time,
                before_unix_ms: own.min(clusters) - picking.as_millis() as i64 - 1,
                after_unix_ms: own.max(clusters),
                events: events.chunks,
                ended_feeds,
                catalog,
                possible,
                certain,
                ledgers,
                lists_afresh,
                balancer,
            })
        })
    }

    fn is_base_due(&self, position: &Position) -> bool {
        if self.base_under_way.is_some() || self.base_failure.is_some_and(|(when, pause)| when.elapsed() < pause) {
            return false;
        }
        let (Some(based), Some(previous)) = (&self.based, &position.previous) else { return true };
        let age_ms = previous.before_unix_ms.abs_diff(based.before_unix_ms);
        based.number < previous.unbroken_from || age_ms as f64 >= self.args.base_every_hours * 3_600_000.0
    }

    /// Segments go on being added meanwhile.
    fn start_base(&mut self, number: u64) {
        let (deployment, archive, pace) = (self.deployment.clone(), self.archive.clone(), self.pace);
        let (own, kept_ms) = (self.args.part, self.args.keep_days.map(|days| (days * 86_400_000.0) as i64));
        self.base_under_way = Some(thread::spawn(move || {
            let segment = archive.segment(number)?;
            BaseCopy::new(&deployment, &archive, &segment, pace)?.complete(own)?;
            // By the earlier of two clocks, so that one that is wrong deletes nothing too soon.
            let now_ms = segment.before_unix_ms.min(DateTime::now().timestamp_millis());
            if let Some(Err(error)) = kept_ms.map(|kept_ms| archive.prune(now_ms.saturating_sub(kept_ms))) {
                eprintln!("warning: cannot prune the archive: {error:#}");
            }
            Ok(segment)
        }));
    }

    fn collect_base(&mut self) {
        let Some(ended) = self.base_under_way.take_if(|it| it.is_finished()) else { return };
        match ended.join().unwrap_or_else(|_| Err(anyhow!("its thread panicked"))) {
            Ok(segment) => (self.based, self.base_failure) = (Some(segment), None),
            Err(error) => {
                let pause = self.base_failure.map_or(BASE_RETRY_PAUSE, |(_, last)| BASE_RETRY_PAUSE_MAX.min(2 * last));
                eprintln!("warning: a base has failed, and another begins in {} s: {error:#}", pause.as_secs());
                self.base_failure = Some((Instant::now(), pause));
            }
        }
    }
}

impl Position {
    /// The segment of this number follows on from nothing, and gets a base.
    fn after_gap(number: u64, cause: &anyhow::Error) -> Self {
        eprintln!("warning: the archive has a GAP, which lasts until a new base: {cause:#}");
        Self { number, ..Self::default() }
    }

    fn note_closed_names(&mut self, listing: &Listing) {
        let refusal = check_open(&listing.collections).context(HOW_TO_OPEN).err();
        if let Some(refusal) = refusal.as_ref().filter(|_| !self.is_closed) {
            eprintln!("warning: the archive's latest times cannot be restored whole: {refusal:#}");
        }
        self.is_closed = refusal.is_some();
    }
}

fn period(text: &str) -> Result<Duration, String> {
    let seconds = Some(positive(text)?).filter(|seconds| *seconds <= 3600.0).ok_or("it must be at most 3600")?;
    Ok(Duration::from_secs_f64(seconds))
}
