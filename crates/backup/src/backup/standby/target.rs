//! The standby, as its follower and its promoter speak to it.

use anyhow::{Context, Result};
use bson::{DateTime, RawArrayBuf, RawDocument, RawDocumentBuf, Timestamp, Uuid, rawdoc};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use waybill_client::Deployment;
use waybill_protocol::ModeKind;

use crate::client::{ADMIN, Client, documents};
use crate::definition::STAGING;

/// With the largest change after it, a command stays within a message.
const COMMAND_BYTES: usize = 12 << 20;
const COMMAND_DOCUMENTS: usize = 50_000;
const RECORDS_AT_ONCE: usize = 500;
const RECORD_BYTES_AT_ONCE: usize = 1 << 20;

/// What `standbyStatus` says. A source answers it too.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Status {
    pub(super) state: String,
    mode: String,
    pub(super) serial: i64,
    pub(super) consistent_time: Option<Timestamp>,
    pub(super) consistent_date: Option<DateTime>,
    pub(super) lag_seconds: Option<f64>,
    pub(super) source: Option<String>,
    emptied_after: Option<Timestamp>,
    /// Release 0.5.0 lists none.
    #[serde(default)]
    pub(super) routers: Vec<String>,
}

/// One change of a cluster's mode. It may be sent any number of times.
pub(super) struct ModeChange {
    kind: ModeKind,
    from: i64,
    pub(super) serial: i64,
}

/// A connection whose changes the standby takes only while its mode has this serial.
pub(super) struct Standby {
    pub(super) deployment: Deployment,
    pub(super) client: Client,
    pub(super) serial: i64,
}

/// Some changes, as `applyStandbyChanges` takes them.
#[derive(Clone, Copy, Default)]
pub(super) struct Changes<'a> {
    pub(super) documents: &'a [RawDocumentBuf],
    /// How many of those each change has.
    pub(super) lengths: &'a [usize],
}

impl Status {
    pub(super) fn fetch(client: &mut Client) -> Result<Self> {
        let reply = client.run_if_known(ADMIN, &rawdoc! {"standbyStatus": 1})?;
        let reply = reply.context("a standby needs both clusters to run a release of Waybill after 0.4.0")?;
        Ok(bson::deserialize_from_slice(reply.as_bytes())?)
    }

    pub(super) fn kind(&self) -> Result<ModeKind> {
        ModeKind::named(&self.mode).context("a malformed reply")
    }

    /// Whether a source had begun to be emptied by that time. Only a status that was fetched after that time can tell.
    pub(super) fn was_emptied_by(&self, time: Timestamp) -> bool {
        self.emptied_after.is_some_and(|after| after < time)
    }

    pub(super) fn is_being_emptied(&self) -> bool {
        self.emptied_after.is_some()
    }

    /// Whether applications have used the cluster, as far as it knows. That holds for a standby only until its first records are stored.
    pub(super) fn has_served(&self) -> bool {
        ["stopped", "promoted"].contains(&self.state.as_str()) || self.is_standby() && self.serial & HAS_SERVED != 0
    }

    pub(super) fn is_standby(&self) -> bool {
        matches!(self.kind(), Ok(ModeKind::Standby | ModeKind::Promoting))
    }
}

/// It rises whenever the cluster loses a group, or has an old disk vouched for.
pub(super) fn count_damage(client: &mut Client) -> Result<i64> {
    Ok(client.run(ADMIN, &rawdoc! {"standbyStatus": 1, "damage": true})?.get_i64("damage")?)
}

impl ModeChange {
    /// Its serial is the date, so that it is above any that a vouched catalog has forgotten, and partly random, so that no rival's is the same.
    pub(super) fn new(kind: ModeKind, from: i64) -> Self {
        let [high, low, ..] = Uuid::new().bytes();
        let serial = from.max(DateTime::now().timestamp_millis() << 16) + i64::from(u16::from_be_bytes([high, low]));
        Self { kind, from, serial: (serial | HAS_SERVED) + 1 }
    }

    /// The change ends the state which shows that the cluster `has_served`. So the serial says it, in case the follower dies before
    /// it has stored its records.
    pub(super) fn to_standby(has_served: bool, from: i64) -> Self {
        let change = Self::new(ModeKind::Standby, from);
        Self { serial: change.serial | if has_served { HAS_SERVED } else { 0 }, ..change }
    }

    pub(super) fn make(&self, client: &mut Client) -> Result<()> {
        send_mode(client, self.kind, self.from, self.serial)
    }
}

/// A bit of a standby's serial.
const HAS_SERVED: i64 = 1;

/// Returns once every group has the mode that the catalog has. Whoever set it may have died before that.
pub(super) fn spread_mode(client: &mut Client, status: &Status) -> Result<()> {
    send_mode(client, status.kind()?, status.serial - 1, status.serial)
}

fn send_mode(client: &mut Client, kind: ModeKind, from: i64, serial: i64) -> Result<()> {
    client.run(ADMIN, &rawdoc! {"changeClusterMode": kind.name(), "from": from, "serial": serial}).map(drop)
}

/// All whose `_id`s begin so. It waits for the outcome of a batch that is being committed.
pub(super) fn list_records(client: &mut Client, prefix: &str) -> Result<Vec<RawDocumentBuf>> {
    let mut records: Vec<RawDocumentBuf> = Vec::new();
    loop {
        let after = records.last().map_or(Ok(""), |last| last.get_str("_id"))?;
        let reply = client.run(ADMIN, &rawdoc! {"listStandbyRecords": prefix, "after": after})?;
        let page = documents(&reply, "documents")?;
        if page.is_empty() {
            return Ok(records);
        }
        records.extend(page.into_iter().map(ToOwned::to_owned));
    }
}

pub(super) fn read_records<T: DeserializeOwned>(client: &mut Client, prefix: &str) -> Result<Vec<T>> {
    let read = |record: &RawDocumentBuf| {
        bson::deserialize_from_slice(record.as_bytes()).with_context(|| format!("a record under {prefix} is malformed"))
    };
    list_records(client, prefix)?.iter().map(read).collect()
}

pub(super) fn read_record<T: DeserializeOwned>(client: &mut Client, id: &str) -> Result<Option<T>> {
    Ok(read_records(client, id)?.pop())
}

impl Standby {
    /// `number` is as for `Client::new`.
    pub(super) fn join(deployment: &Deployment, number: usize, serial: i64) -> Result<Self> {
        let mut client = Client::new(deployment, number)?;
        client.follower = Some(serial);
        client.join_changes(STAGING)?;
        Ok(Self { deployment: deployment.clone(), client, serial })
    }

    /// Stores and deletes some records, and applies the changes, all in one transaction.
    pub(super) fn commit(&mut self, keep: &[RawDocumentBuf], forget: &[String], changes: Changes<'_>) -> Result<()> {
        let later = rawdoc! {"applyStandbyChanges": 1, "follower": self.serial};
        let first = rawdoc! {
            "applyStandbyChanges": 1,
            "follower": self.serial,
            "keep": RawArrayBuf::from_iter(keep),
            "forget": RawArrayBuf::from_iter(forget.iter().map(String::as_str)),
        };
        let mut commands: Vec<(&RawDocument, _)> = changes.parts().into_iter().map(|part| (&*later, part)).collect();
        // Records and documents may each take most of a message.
        match commands.first_mut() {
            Some(command) if first.as_bytes().len() <= RECORD_BYTES_AT_ONCE => command.0 = &first,
            _ => commands.insert(0, (&first, &[])),
        }
        let refusal = self.client.commit(ADMIN, &commands)?.pop();
        refusal.map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
    }

    /// Any number of them, and so not in one transaction.
    pub(super) fn keep(&mut self, mut records: &[RawDocumentBuf]) -> Result<()> {
        while !records.is_empty() {
            let mut bytes = 0;
            let fits = |record: &&RawDocumentBuf| {
                let has_room = bytes < RECORD_BYTES_AT_ONCE;
                bytes += record.as_bytes().len();
                has_room
            };
            let (some, rest) = records.split_at(records.iter().take(RECORDS_AT_ONCE).take_while(fits).count());
            self.commit(some, &[], Changes::default())?;
            records = rest;
        }
        Ok(())
    }

    /// Deletes the records under the prefix whose `_id`s are not spared.
    pub(super) fn forget(&mut self, prefix: &str, is_spared: impl Fn(&str) -> bool) -> Result<()> {
        let records = list_records(&mut self.client, prefix)?;
        let ids = records.iter().filter_map(|record| record.get_str("_id").ok()).filter(|id| !is_spared(id));
        let ids = Vec::from_iter(ids.map(str::to_owned));
        ids.chunks(RECORDS_AT_ONCE).try_for_each(|some| self.commit(&[], some, Changes::default()))
    }
}

impl<'a> Changes<'a> {
    /// Each fits a command, and no change is divided.
    fn parts(self) -> Vec<&'a [RawDocumentBuf]> {
        let (mut parts, mut start, mut end, mut bytes) = (Vec::new(), 0, 0, 0);
        for length in self.lengths {
            bytes += self.documents[end..end + length].iter().map(|it| it.as_bytes().len()).sum::<usize>();
            end += length;
            if bytes >= COMMAND_BYTES || end - start >= COMMAND_DOCUMENTS || end == self.documents.len() {
                parts.push(&self.documents[start..end]);
                (start, bytes) = (end, 0);
            }
        }
        assert_eq!(start, self.documents.len(), "some documents belong to no change");
        parts
    }
}
