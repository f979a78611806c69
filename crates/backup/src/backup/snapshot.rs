//! Asking the cluster about one time.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bson::{RawBsonRef, RawDocument, RawDocumentBuf, Timestamp, cstr, rawdoc};
use parking_lot::Mutex;
use waybill_catalog::Sharding;
use waybill_client::Deployment;
use waybill_document::Digest;
use waybill_protocol::RESTORING_OPTION;

use super::manifest::{Balancer, Collection, extend};
use super::slices::digest_in_slices;
use crate::client::{ADMIN, Client, documents};
use crate::definition::{Definition, count_in, without};
use crate::threads::{Failure, share};

const RENEW_EVERY: Duration = Duration::from_secs(2);
const LISTING_ATTEMPTS: u32 = 3;
pub(super) const HOW_TO_OPEN: &str =
    "finish the restore, or drop each closed name or run collMod on it with restoring: \"off\"";

/// What the catalog held.
pub(super) struct Listing {
    /// With the views, by namespace.
    pub(super) collections: Vec<Listed>,
    pub(super) users_and_roles: Vec<RawDocumentBuf>,
}

#[derive(Default)]
pub(super) struct Listed {
    pub(super) definition: Definition,
    pub(super) identity: Option<String>,
    /// Where each range begins, but for the first.
    pub(super) boundaries: Vec<RawDocumentBuf>,
    pub(super) zone_ranges: Vec<RawDocumentBuf>,
    pub(super) no_balance: bool,
    pub(super) groups: Vec<String>,
    /// A `$out` was filling it.
    pub(super) is_temporary: bool,
}

impl Listing {
    pub(super) fn fetch(client: &mut Client, time: Timestamp, with_temporary: bool) -> Result<Vec<RawDocumentBuf>> {
        let mut command = rawdoc! {"listSnapshot": 1, "readConcern": at(time)};
        if with_temporary {
            command.append(cstr!("withTemporary"), true);
        }
        // A cursor does not outlive its router.
        (1..LISTING_ATTEMPTS).fold(client.all(ADMIN, &command), |it, _| it.or_else(|_| client.all(ADMIN, &command)))
    }

    pub(super) fn read(entries: Vec<RawDocumentBuf>) -> Result<Self> {
        let (others, users_and_roles): (Vec<_>, _) = entries.into_iter().partition(|entry| entry.get_str("ns").is_ok());
        let mut collections = others.iter().map(Listed::read).collect::<Result<Vec<_>>>()?;
        collections.sort_by_cached_key(|listed| listed.definition.namespace());
        Ok(Self { collections, users_and_roles })
    }
}

impl Listed {
    fn read(entry: &RawDocumentBuf) -> Result<Self> {
        let items = |field| entry.get_array(field).into_iter().flatten().flatten();
        let documents = |field| items(field).filter_map(RawBsonRef::as_document).map(ToOwned::to_owned).collect();
        let (database, name) = entry.get_str("ns")?.split_once('.').context("a malformed reply")?;
        let definition = Definition {
            database: database.to_owned(),
            name: name.to_owned(),
            options: entry.get_document("options")?.to_owned(),
            indexes: documents("indexes"),
            shard_key: Sharding::read(entry, "key")?,
            ..Definition::default()
        };
        let groups = items("groups").filter_map(RawBsonRef::as_str).map(str::to_owned).collect();
        let identity = entry.get_str("identity").ok().map(str::to_owned);
        let is_temporary = entry.get_bool("temporary").unwrap_or(false);
        Ok(Self {
            definition,
            identity,
            boundaries: documents("boundaries"),
            zone_ranges: documents("zoneRanges"),
            no_balance: entry.get_bool("noBalance").unwrap_or(false),
            groups,
            is_temporary,
        })
    }

    /// It has no files yet.
    pub(super) fn to_collection(&self) -> Collection {
        let options = without(&self.definition.options, RESTORING_OPTION);
        let mut collection =
            Collection::new(Definition { options, ..self.definition.clone() }, self.boundaries.clone());
        collection.identity.clone_from(&self.identity);
        (collection.zone_ranges, collection.no_balance) = (extend(self.zone_ranges.clone()), self.no_balance);
        collection
    }

    /// Passes on each page of the documents that the group had.
    pub(super) fn read_from(
        &self,
        client: &mut Client,
        group: &str,
        time: Timestamp,
        mut visit: impl FnMut(&[&RawDocument]) -> Result<()>,
    ) -> Result<()> {
        self.read_on(client, group, time, None, |reply| visit(&documents(reply, "documents")?))
    }

    /// As `read_from`, after the reply that gave this `resume`. It passes on whole replies.
    pub(super) fn read_on(
        &self,
        client: &mut Client,
        group: &str,
        time: Timestamp,
        resume: Option<RawBsonRef>,
        visit: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        let command = rawdoc! {"readSnapshot": self.definition.name.as_str(), "group": group, "readConcern": at(time)};
        each_reply(client, &self.definition.database, &command, resume, visit)
            .with_context(|| format!("cannot copy {} from {group}", self.definition.namespace()))
    }
}

/// Fails if a restore had closed any of their names. No client could see them so: a placeholder is no collection, and the others
/// may be older than those that the restore had put in place.
pub(super) fn check_open<'a>(collections: impl IntoIterator<Item = &'a Listed>) -> Result<()> {
    let closed = collections.into_iter().map(|it| &it.definition).filter(|it| it.is_closed());
    let names = Vec::from_iter(closed.map(Definition::namespace));
    ensure!(names.is_empty(), "an unfinished restore had closed {}", names.join(", "));
    Ok(())
}

/// Passes on each page of what has committed or, with a time, of all that may have by then.
pub(super) fn list_outcomes(
    client: &mut Client,
    time: Option<Timestamp>,
    visit: impl FnMut(&[&RawDocument]) -> Result<()>,
) -> Result<()> {
    let mut command = rawdoc! {"listOutcomes": 1};
    time.into_iter().for_each(|time| command.append(cstr!("readConcern"), at(time)));
    each_page(client, ADMIN, &command, visit)
}

/// Secondaries work it out. Until the cluster reads slices, each group's documents pass through a router's thread of their own.
pub(super) fn digest_by_group(
    deployment: &Deployment,
    client: &mut Client,
    collection: &Definition,
    jobs: u16,
) -> Result<Digest> {
    let (database, name) = (collection.database.as_str(), collection.name.as_str());
    let plan = client.run(database, &rawdoc! {"digestSnapshot": name})?;
    let (time, groups) = (plan.get_timestamp("atClusterTime")?, plan.get_array("groups")?);
    let groups = Vec::from_iter(groups.into_iter().flatten().filter_map(RawBsonRef::as_str));
    if let Some(digest) = digest_in_slices(deployment, collection, &groups, time, jobs)? {
        return Ok(digest);
    }
    let digest = Mutex::new(Digest::default());
    let add_group = |client: &mut Client, group: &&str, failure: &Failure| {
        let command = rawdoc! {"digestSnapshot": name, "group": *group, "readConcern": at(time)};
        each_reply(client, database, &command, None, |reply| {
            let some = Digest::parse(count_in(reply, "n")?, reply.get_str("digest")?).context("a malformed reply")?;
            digest.lock().merge(some);
            failure.check()
        })
    };
    share(&groups, u16::MAX, |number| Client::new(deployment, number), add_group)?;
    Ok(digest.into_inner())
}

fn each_page(
    client: &mut Client,
    database: &str,
    first: &RawDocument,
    mut visit: impl FnMut(&[&RawDocument]) -> Result<()>,
) -> Result<()> {
    each_reply(client, database, first, None, |reply| visit(&documents(reply, "documents")?))
}

/// Sends the command until it has no more to give.
fn each_reply(
    client: &mut Client,
    database: &str,
    first: &RawDocument,
    resume: Option<RawBsonRef>,
    mut visit: impl FnMut(&RawDocument) -> Result<()>,
) -> Result<()> {
    let resuming = |resume: Option<RawBsonRef>| {
        let mut command = first.to_owned();
        resume.into_iter().for_each(|resume| command.append(cstr!("resume"), resume));
        command
    };
    let mut next = Some(resuming(resume));
    while let Some(command) = next {
        let reply = client.run(database, &command)?;
        visit(&reply)?;
        next = reply.get("resume")?.map(|resume| resuming(Some(resume)));
    }
    Ok(())
}

pub(super) fn read_balancer(client: &mut Client) -> Result<Balancer> {
    let settings = client.all("config", &rawdoc! {"find": "settings"})?;
    let setting = |id| settings.iter().find(|it| it.get_str("_id").ok() == Some(id)).context("a malformed reply");
    let window = setting("balancer")?.get_document("activeWindow").ok();
    let time = |name| window?.get_str(name).ok().map(str::to_owned);
    Ok(Balancer {
        active_window: time("start").zip(time("stop")).map(Into::into),
        stopped: setting("balancer")?.get_bool("stopped")?,
        range_mib: setting("chunksize")?.get_i32("value")?,
    })
}

/// What its collections' identities begin with.
pub(super) fn cluster_id(client: &mut Client) -> Result<String> {
    let version = client.all("config", &rawdoc! {"find": "version"})?;
    Ok(version.first().context("a malformed reply")?.get_object_id("clusterId")?.to_hex())
}

/// A router's own, which is all that format 29's tell.
pub(super) fn wall_clock(client: &mut Client) -> Result<bson::DateTime> {
    Ok(client.run(ADMIN, &rawdoc! {"hello": 1})?.get_datetime("localTime")?)
}

/// One that covers every write so far, and the cluster's date just afterwards.
pub(super) fn pick_time(client: &mut Client) -> Result<(Timestamp, bson::DateTime)> {
    let reply = client.run_when_there_is_room(ADMIN, &rawdoc! {"holdSnapshot": 1})?;
    Ok((reply.get_timestamp("atClusterTime")?, reply.get_datetime("wallTime").or_else(|_| wall_clock(client))?))
}

/// Renews the hold on `time` for as long as `work` takes. Should that fail, so do the reads, with their own error.
pub(super) fn holding<T>(deployment: &Deployment, time: Timestamp, work: impl FnOnce() -> T) -> T {
    let (running, ended) = mpsc::channel::<()>();
    let deployment = deployment.clone();
    // It is not joined: it may be waiting for a cluster that the work has given up on.
    thread::spawn(move || {
        let mut client = Client::new(&deployment, 0)?;
        // A router that hangs is not declared lost for ten seconds, and groups may remember a hold for less.
        client.reply_limit = RENEW_EVERY / 2;
        while ended.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
            if let Err(error) = client.run(ADMIN, &rawdoc! {"holdSnapshot": 1, "readConcern": at(time)}) {
                eprintln!("warning: cannot renew the hold on old versions: {error:#}");
            }
        }
        anyhow::Ok(())
    });
    let _running = running;
    work()
}

pub(super) fn at(time: Timestamp) -> RawDocumentBuf {
    rawdoc! {"level": "snapshot", "atClusterTime": time}
}
