//! Change streams: opening one, and the commands that say how much history is kept.

mod ahead;
mod lookup;
mod output;
mod source;
mod stream;

use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::SystemCollection;
use waybill_document::{Code, trusted};
use waybill_protocol::{ChangeHistory, ClusterMode, Document, Position, Rule, Timestamp};

use self::output::Output;
pub(super) use self::stream::ChangeStream;
use super::cursor::{Batch, Batching};
use super::results::Results;
use crate::changes::{ChangeSettings, Merge, Part, Presentation, ResumeToken, Watched, history_lost};
use crate::error::{Cause, Result};
use crate::operation::{Operation, perform};

/// As long as other drivers look for a router that is well, by default.
const RESUMPTION_PATIENCE: Duration = Duration::from_secs(30);
const RESUMPTION_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub enum StreamStart {
    /// After every write that has been acknowledged, and before any that is sent once the stream is open.
    Now,
    AtTime(Timestamp),
    ResumeAfter(ResumeToken),
    /// The same, but it may pass an `invalidate`.
    StartAfter(ResumeToken),
}

impl Operation {
    /// `stages` are those after `$changeStream`. The cursor bears the name `namespace`.
    pub async fn watch(
        &mut self,
        namespace: &str,
        watched: Watched,
        start: StreamStart,
        presentation: Presentation,
        stages: &[Document],
        batching: Batching,
    ) -> Result<Batch> {
        perform!(self, async {
            self.check_reads_the_present("a change stream")?;
            let output = Output::parse(self, stages).await?;
            let vouchings = self.worker.vouchings_heard();
            let token = self.first_token_of_own_changes(start).await?;
            let stream = ChangeStream::new(watched, token, vouchings, presentation, output);
            self.first_batch(namespace, Results::of_changes(stream), batching).await
        })
    }

    /// A driver resumes only once. One that polls does not know that this router is cut off, and may have no other.
    pub async fn await_groups_to_resume(&mut self) -> Result<()> {
        let worker = self.worker.clone();
        perform!(self, async {
            let until = worker.now().instant + RESUMPTION_PATIENCE;
            while worker.is_cut_off() && worker.now().instant < until {
                worker.sleep(RESUMPTION_PAUSE).await;
            }
            Ok(())
        })
    }

    /// The history is absent while nothing is being recorded.
    pub async fn change_stream_status(&mut self) -> Result<(ChangeSettings, Option<ChangeHistory>)> {
        let worker = self.worker.clone();
        perform!(self, async { Ok((worker.load_change_settings().await?, worker.change_history().await?)) })
    }

    pub async fn configure_change_streams(&mut self, alter: impl Fn(&mut ChangeSettings)) -> Result<()> {
        self.read_only = false;
        let worker = self.worker.clone();
        perform!(self, worker.alter_change_settings(alter))
    }

    /// Keeps the changes from `start` on for this consumer, however old they grow. Gives a token to read them from.
    pub async fn hold_changes(&mut self, consumer: &str, start: StreamStart) -> Result<ResumeToken> {
        self.read_only = false;
        perform!(self, async {
            let token = self.first_token_of_own_changes(start).await?;
            let hold =
                |settings: &mut ChangeSettings| _ = settings.consumers.insert(consumer.to_owned(), token.position.time);
            self.worker.alter_change_settings(hold).await?;
            // Some may have expired before the groups heard.
            self.first_token(StreamStart::StartAfter(token)).await
        })
    }

    /// A standby's follower writes many of its source's changes as one transaction, whose events would be only their net effect.
    async fn first_token_of_own_changes(&self, start: StreamStart) -> Result<ResumeToken, Cause> {
        let mode = self.worker.cluster_mode().await?;
        if mode.is_standby() {
            let message = "this cluster is a standby, which gives no changes until it is promoted; follow its source's";
            return Err(Cause::new(Code::CommandNotSupported, message));
        }
        let token = self.first_token(start).await?;
        if mode != ClusterMode::default() {
            let filter = rawdoc! { "_id": "standby.checkpoint" };
            let checkpoint = self.worker.read_catalog(SystemCollection::Settings, filter).await?.pop();
            let sealed_at = checkpoint.and_then(|it| trusted(&it).get_timestamp("sealed_at").ok());
            if sealed_at.is_some_and(|it| {
                (token.position.time.seconds(), token.position.time.increment()) < (it.time, it.increment)
            }) {
                return Err(history_lost());
            }
        }
        Ok(token)
    }

    pub(crate) async fn first_token(&self, start: StreamStart) -> Result<ResumeToken, Cause> {
        let history = self.worker.record_everywhere().await?;
        let cluster = self.worker.history_name().await?;
        let token = match start {
            StreamStart::ResumeAfter(token) if token.part == Part::INVALIDATE => {
                let message = "a stream cannot be resumed after an invalidate; use startAfter in place of resumeAfter";
                return Err(Cause::new(Code::InvalidResumeToken, message));
            }
            StreamStart::ResumeAfter(token) | StreamStart::StartAfter(token) => token,
            StreamStart::AtTime(time) => ResumeToken::start_of(cluster, time),
            StreamStart::Now => {
                // Every group is read at this time, or one with a slow clock could take the next write beneath it.
                let time = self.worker.tick();
                let mut merge = Merge::new(Position::end_of(time));
                while !merge.has_heard_all() && Rule::ResolveAtOpening.holds() {
                    merge.advance(&self.worker, &Default::default(), time).await?;
                }
                ResumeToken::start_of(cluster, merge.position().time)
            }
        };
        token.check_is_of(cluster)?;
        if token.position.time < history.complete_from { Err(history_lost()) } else { Ok(token) }
    }
}
