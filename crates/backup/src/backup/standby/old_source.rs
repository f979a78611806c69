//! The source, as a promotion finds it and stops it.
//!
//! Invariant: silence is not consent. A source is taken for lost only if nothing answers at any of its routers' addresses. Once anything has,
//! running out of patience is a failure, so no timer decides that the standby may be opened.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bson::{Timestamp, rawdoc};
use waybill_client::{Deployment, is_anyone_at, is_router_at, with_host};
use waybill_protocol::ModeKind;

use super::records::{Position, Routers, Source};
use super::target::{ModeChange, Status, spread_mode};
use crate::backup::snapshot::{cluster_id, pick_time};
use crate::client::{ADMIN, Client, HISTORY_LOST, Target, code_of};
use crate::feed::FeedList;

/// For each step of the first contact. It leaves time to open the standby within 10 s.
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
/// For each later step. It outlasts an election.
const STEP_PATIENCE: Duration = Duration::from_secs(10);
const PLANNED_PATIENCE: Duration = Duration::from_secs(60);
const ROUTER_SILENCE_MAX: Duration = Duration::from_secs(1);
pub(super) const TOO_FAR_BEHIND: &str =
    "the standby is too far behind to be drained; let `waybill standby follow` copy it again first";

/// A cluster that has answered at the source's address.
pub(super) struct OldSource {
    pub(super) deployment: Deployment,
    /// How long it took to connect and log in, which is several round trips. Every patience grows with it.
    pub(super) login_time: Duration,
    pub(super) patience: Duration,
}

#[derive(Debug, thiserror::Error)]
#[error("some of its groups do not answer")]
pub(super) struct PartlySilent;

/// What that cluster is to the standby.
pub(super) enum Standing {
    /// It has taken writes ever since the standby began to follow it.
    Serving(Status),
    /// At least its catalog has been stopped.
    Stopped(Status),
    /// It is the same cluster, but has been emptied since, and has followed another.
    Renewed,
    /// The address now leads to the standby itself.
    IsTheStandby,
    Stranger,
}

impl OldSource {
    /// Nothing if nothing answers: at the address that is `given`, at the one that the follower stored, or as the source at one of
    /// its `routers`.
    pub(super) fn find(
        given: Option<&str>,
        source: &Source,
        routers: &Routers,
        is_planned: bool,
    ) -> Result<Option<(Self, Standing)>> {
        // Release 0.5.0 could store another host's name in the address, but its list of hosts is right.
        let is_sound = |uri: &&str| Deployment::hosts_in(uri).is_ok_and(|hosts| hosts.join(",") == source.hosts);
        let stored = Some(source.uri.as_str()).filter(is_sound);
        // With no authority to trust, whatever listens there counts.
        let bare = format!("mongodb://{}/?tlsCAFile=", source.hosts);
        let named = Vec::from_iter(given.into_iter().chain([stored.unwrap_or(&bare)]));
        // All are probed at once, so that a lost source costs one patience.
        let probe =
            |uri: String| thread::spawn(move || anyhow::Ok(is_router_at(&uri, ANSWER_PATIENCE)?.then_some(uri)));
        let others = routers.addresses.iter().filter(|address| may_lead_to(source, address));
        let others = others.map(|address| with_host(named[0], address).map(probe)).collect::<Result<Vec<_>>>()?;
        if is_anyone_at(&named, ANSWER_PATIENCE)? {
            let uri = given.or(stored).context("its stored address is spoilt; give --from")?;
            let old = Self::connect(uri, is_planned)?;
            match old.standing(source)? {
                // The applications' name for the source has been moved already.
                Standing::IsTheStandby if given.is_none() => {}
                standing => return Ok(Some((old, standing))),
            }
        }
        for probe in others {
            let Some(uri) = probe.join().expect("a probe does not panic")? else { continue };
            let old = Self::connect(&uri, is_planned)?;
            match old.standing(source)? {
                // Two regions may use the same addresses.
                Standing::IsTheStandby | Standing::Stranger => {}
                standing => return Ok(Some((old, standing))),
            }
        }
        Ok(None)
    }

    fn connect(uri: &str, is_planned: bool) -> Result<Self> {
        let (began, deployment) = (Instant::now(), Target::at(uri).connect().context("give --from to log in there")?);
        let login_time = began.elapsed();
        deployment.limit_silence(ROUTER_SILENCE_MAX + 2 * login_time);
        let patience = if is_planned { PLANNED_PATIENCE } else { STEP_PATIENCE } + 8 * login_time;
        Ok(Self { deployment, login_time, patience })
    }

    fn standing(&self, source: &Source) -> Result<Standing> {
        let (cluster, status) = self.ask(|client| Ok((cluster_id(client)?, Status::fetch(client)?)))?;
        Ok(match status.kind()? {
            _ if cluster == source.standby => Standing::IsTheStandby,
            _ if cluster != source.cluster => Standing::Stranger,
            ModeKind::Stopped => Standing::Stopped(status),
            _ if source.is_served_by(&status)? => Standing::Serving(status),
            _ => Standing::Renewed,
        })
    }

    /// The present time, if every group answers and still has all its changes since `position`.
    pub(super) fn check_history(&self, position: &Position) -> Result<Timestamp> {
        let Position { history, time, .. } = position.clone();
        self.ask(move |client| {
            let now = pick_time(client)?.0;
            match FeedList::fetch(client, now, Some((&history, time))) {
                Err(error) if code_of(&error) == Some(HISTORY_LOST) => Err(error.context(TOO_FAR_BEHIND)),
                listed => listed.map(|_| now),
            }
        })
    }

    /// Gives the serial of the stop, once every group has it. Those that answer are stopped even if it fails.
    pub(super) fn stop(&self, status: Status) -> Result<i64> {
        let outcome = self.ask(move |client| match status.kind()? {
            ModeKind::Stopped => spread_mode(client, &status).map(|()| status.serial),
            kind => {
                ensure!(kind == ModeKind::Writable, "a standby cannot be stopped");
                let change = ModeChange::new(ModeKind::Stopped, status.serial);
                change.make(client).map(|()| change.serial)
            }
        });
        match outcome {
            Err(error) if error.is::<PartlySilent>() => {
                Err(error.context("it has been told to stop for good, but some of it may still take writes"))
            }
            outcome => outcome,
        }
    }

    /// The old source takes no more writes, so it does no harm if this fails.
    pub(super) fn release_changes(self, consumer: String) {
        let hurried = Self { patience: ROUTER_SILENCE_MAX + 2 * self.login_time, ..self };
        _ = hurried.ask(move |client| client.run(ADMIN, &rawdoc! {"releaseChanges": consumer}));
    }

    /// The thread is not joined: it may wait minutes for a group that is gone.
    fn ask<T: Send + 'static>(&self, step: impl FnOnce(&mut Client) -> Result<T> + Send + 'static) -> Result<T> {
        let (deployment, (sender, answer)) = (self.deployment.clone(), mpsc::channel());
        thread::spawn(move || sender.send(Client::new(&deployment, 0).and_then(|mut client| step(&mut client))));
        let Ok(outcome) = answer.recv_timeout(self.patience) else { bail!(PartlySilent) };
        outcome
    }
}

/// A loopback address leads to the source only if that is on this machine.
fn may_lead_to(source: &Source, router: &str) -> bool {
    let is_local =
        |host: &str| host.starts_with("localhost:") || host.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    !is_local(router) || source.hosts.split(',').any(is_local)
}
