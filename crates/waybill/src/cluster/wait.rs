//! `waybill cluster wait`: returns once the cluster can spare a machine, as a rolling restart needs to know.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bson::rawdoc;

use super::remote::Survey;

pub(super) const CHECK_EVERY: Duration = Duration::from_millis(250);
const REPORT_EVERY: Duration = Duration::from_secs(5);
const REPORTED_MAX: usize = 3;
const LISTED_MAX: usize = 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Every router that it names must serve, too
    #[arg(long, env = "WAYBILL_URI", hide_env_values = true, value_name = "mongodb://...")]
    uri: String,
    /// Give up after this long, and exit 1
    #[arg(long, default_value_t = 300, value_name = "SECONDS")]
    timeout: u32,
}

pub(super) fn run(args: &Args) -> anyhow::Result<()> {
    let routers = waybill_client::hosts_of(&args.uri)?;
    let mut patience = Patience::new(args.timeout);
    // A secondary says that it has caught up one heartbeat before its primary knows, so one good answer is not enough.
    patience.wait_until(|| {
        let first = complaints(&args.uri, &routers);
        if let Some(refusal) = first.iter().find(|complaint| complaint.contains("Authentication failed")) {
            bail!("{refusal}");
        }
        if !first.is_empty() {
            return Ok(first);
        }
        std::thread::sleep(super::restart::HEARTBEATS);
        Ok(complaints(&args.uri, &routers))
    })?;
    eprintln!("Every group has a primary, and all its members. Every router that was named serves.");
    Ok(())
}

fn complaints(uri: &str, routers: &[String]) -> Vec<String> {
    let silent = router_complaints(uri, routers);
    if !silent.is_empty() {
        return silent;
    }
    Survey::ask(uri).map_or_else(|error| vec![format!("{error:#}")], |survey| survey.complaints())
}

/// A router that has listed the groups also knows them all, so its survey leaves none out.
pub(super) fn router_complaints(uri: &str, routers: &[String]) -> Vec<String> {
    let list = |router: &String| {
        let reply = waybill_client::ask_if_listening(uri, router, &rawdoc! { "listShards": 1 })?;
        ensure!(reply.is_some(), "nothing listens there");
        Ok(())
    };
    let answers = routers.iter().zip(in_parallel(routers, list));
    answers.filter_map(|(router, answer)| Some(format!("the router at {router}: {:#}", answer.err()?))).collect()
}

/// Asks about many at once, so that the silent ones cost few time-outs together. The answers keep their order.
pub(super) fn in_parallel<T: Sync, A: Send>(items: &[T], ask: impl Fn(&T) -> A + Sync) -> Vec<A> {
    const THREADS_MAX: usize = 256;
    std::thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(THREADS_MAX).max(1));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| Vec::from_iter(share.iter().map(&ask)))));
        threads.into_iter().flat_map(|thread| thread.join().expect("asking cannot panic")).collect()
    })
}

/// One deadline for all of a command's waits.
pub(super) struct Patience {
    limit: Duration,
    began: Instant,
    reported_at: Instant,
}

impl Patience {
    pub(super) fn new(seconds: u32) -> Self {
        Self { limit: Duration::from_secs(seconds.into()), began: Instant::now(), reported_at: Instant::now() }
    }

    pub(super) fn has_run_out(&self) -> bool {
        self.began.elapsed() >= self.limit
    }

    /// Repeats `attempt` until it succeeds.
    pub(super) fn retry<T>(&mut self, mut attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut found = None;
        self.wait_until(|| {
            Ok(attempt().map(|it| found = Some(it)).err().map(|it| format!("{it:#}")).into_iter().collect())
        })?;
        Ok(found.expect("the last attempt succeeded"))
    }

    /// Repeats `step` until it has no complaints, and shows them meanwhile.
    pub(super) fn wait_until(&mut self, mut step: impl FnMut() -> anyhow::Result<Vec<String>>) -> anyhow::Result<()> {
        loop {
            let complaints = step()?;
            if complaints.is_empty() {
                return Ok(());
            }
            if self.has_run_out() {
                bail!("gave up after {} s, waiting for:{}", self.limit.as_secs(), list(&complaints, LISTED_MAX));
            }
            if self.reported_at.elapsed() >= REPORT_EVERY {
                eprintln!("Waiting for:{}", list(&complaints, REPORTED_MAX));
                self.reported_at = Instant::now();
            }
            std::thread::sleep(CHECK_EVERY);
        }
    }
}

fn list(complaints: &[String], count_max: usize) -> String {
    let more = (complaints.len() > count_max).then(|| format!("and {} more", complaints.len() - count_max));
    complaints.iter().take(count_max).chain(&more).map(|complaint| format!("\n  {complaint}")).collect()
}
