//! The cluster's version, and finalising an upgrade.
//!
//! Invariant: a group logs a version only once all its members require it, and the cluster has it only once every group has logged
//! it. The catalog's group logs it first, which tells a group that joins meanwhile to follow. Every step may be repeated.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use waybill_catalog::GroupEntry;
use waybill_catalog::SystemCollection::Settings;
use waybill_document::{Code, trusted};
use waybill_protocol::{Directives, GroupId, OLDEST_FORMAT, RouterMessage, Rule, request};

use super::{Ddl, DdlCommand};
use crate::commit::HoldPoint;
use crate::error::{Cause, Result};
use crate::operation::perform;
use crate::routing::CLUSTER_VERSION_ID;

/// For a member that has only just started, or joined.
const LINK_WAIT: Duration = Duration::from_secs(5);
const LINK_PAUSE: Duration = Duration::from_millis(20);

impl DdlCommand<'_> {
    /// `finalizeUpgrade`. False if indexes of an earlier release are still being built again.
    pub async fn finalize_upgrade(&mut self, version: u64) -> Result<bool> {
        perform!(self.operation, async {
            self.worker().finalize(version).await?;
            self.operation.worker.recovery().note_that_untold_groups_are_listed().await?;
            self.worker().renew_outdated_indexes().await
        })
    }

    /// `clusterVersion`.
    pub async fn describe_versions(&mut self) -> Result<RawDocumentBuf> {
        perform!(self.operation, async { self.worker().versions().await })
    }
}

impl Ddl {
    async fn versions(&self) -> Result<RawDocumentBuf, Cause> {
        let (version, mut groups) = (self.cluster_version().await?, bson::RawArrayBuf::new());
        for group in self.catalog_and_groups().await? {
            let logged = self.version_of(group).await?;
            let described = rawdoc! { "name": GroupEntry::name_of(group), "version": i64::from(logged) };
            #[cfg(feature = "next-format")]
            let mut described = described;
            #[cfg(feature = "next-format")]
            if waybill_protocol::VersionGate::SURVEY_COUNTS.is_open_at(version) {
                described.append(bson::cstr!("surveys"), self.call(group, request::CountSurvey, None).await? as i64);
            }
            groups.push(described);
        }
        Ok(
            rawdoc! { "version": i64::from(version), "newest": i64::from(self.config().newest_format), "groups": groups },
        )
    }

    async fn finalize(&self, wanted: u64) -> Result<(), Cause> {
        let version = self.config().newest_format;
        if wanted != u64::from(version) {
            return Err(refusal(format!("this router has format {version}, so it cannot finalise {wanted}")));
        }
        for group in self.catalog_and_groups().await? {
            // Once it has answered, it has been dialled.
            self.version_of(group).await?;
            if Rule::CheckBuilds.holds() {
                self.check_members(group, version).await?;
            }
        }
        self.raise_group(GroupId::CATALOG, version).await?;
        self.park(HoldPoint::FinalizeBegun, &[]).await;
        for group in self.load_groups().await? {
            self.raise_group(group.id, version).await?;
            self.park(HoldPoint::FinalizeLogged, &[]).await;
        }
        self.record_version(version).await?;
        for group in self.load_groups().await?.iter().filter(|it| !it.key_zones_ever.is_empty()) {
            self.exchange_key_zones(group.id).await?;
        }
        Ok(())
    }

    /// For a group that may have been vouched for on a disk from before finalising. Every build was checked then, and some member may
    /// be down now, so it waits for none but the primary.
    pub(super) async fn restore_version(&self, vouched: GroupId) -> Result<(), Cause> {
        let mut groups = vec![vouched];
        let mut version = self.cluster_version().await?.max(self.recent_cluster_version().await);
        if vouched == GroupId::CATALOG {
            groups = self.catalog_and_groups().await?;
            for &group in &groups[1..] {
                version = version.max(self.version_of(group).await?);
            }
        }
        for group in groups {
            if self.version_of(group).await? < version {
                self.tell_members(group, &RouterMessage::RequireFormat(version));
                self.call(group, request::RaiseVersion(version), None).await?;
            }
        }
        if vouched == GroupId::CATALOG && self.cluster_version().await? < version {
            self.record_version(version).await?;
        }
        Ok(())
    }

    async fn record_version(&self, version: u32) -> Result<(), Cause> {
        let change = rawdoc! { "$max": { "version": i64::from(version) } };
        self.upsert_in_catalog(Settings, rawdoc! { "_id": CLUSTER_VERSION_ID }, change).await
    }

    /// For a cluster that is about to list its first group. It has no older build to go back to, unless some process still runs one.
    pub(super) async fn begin_at_newest_version(&self, first: GroupId) -> Result<(), Cause> {
        if !self.speaks_two_versions() {
            return Ok(());
        }
        let version = self.config().newest_format;
        for group in [GroupId::CATALOG, first] {
            match self.check_members(group, version).await {
                // With no record, the older build would take the cluster for one of the format before its own.
                Err(older_build) if older_build.code == Code::IllegalOperation => {
                    return self.record_version(OLDEST_FORMAT).await;
                }
                checked => checked?,
            };
        }
        self.finalize(version.into()).await
    }

    fn speaks_two_versions(&self) -> bool {
        OLDEST_FORMAT < self.config().newest_format
    }

    /// For a group that is joining. Fails if its build is too old for the cluster, or too new.
    pub(super) async fn pass_on_version(&self, group: GroupId) -> Result<(), Cause> {
        if !self.speaks_two_versions() || !Rule::PassOnVersion.holds() {
            return Ok(());
        }
        // In this order, since finalising raises the catalog first.
        let (own, version) = (self.version_of(group).await?, self.version_of(GroupId::CATALOG).await?);
        if own > version {
            return Err(refusal(format!("the group requires format {own}; finalise that upgrade first")));
        } else if own < version {
            self.check_members(group, version).await?;
            self.raise_group(group, version).await?;
        }
        Ok(())
    }

    /// For a lost group's successor. It takes no request until it is listed, and from then on routers send it whatever their gates allow.
    pub(super) async fn mark_successor(&self, group: GroupId) -> Result<(), Cause> {
        if self.speaks_two_versions() {
            self.mark_members(group, self.version_of(GroupId::CATALOG).await?).await?;
        }
        Ok(())
    }

    async fn raise_group(&self, group: GroupId, version: u32) -> Result<(), Cause> {
        self.version_of(group).await?;
        self.mark_members(group, version).await?;
        self.park(HoldPoint::FinalizeMarked, &[]).await;
        self.call(group, request::RaiseVersion(version), None).await.map(drop)
    }

    async fn mark_members(&self, group: GroupId, version: u32) -> Result<(), Cause> {
        self.tell_members(group, &RouterMessage::RequireFormat(version));
        if self.check_members(group, version).await? < version && !self.directory().is_removed(group) {
            let name = GroupEntry::name_of(group);
            return Err(unreachable(format!(
                "a member of {name} has not marked its directory; see its log, and repeat this"
            )));
        }
        Ok(())
    }

    /// That each of them, and each router that has a link to one, speaks the version. Returns the version that all require.
    async fn check_members(&self, group: GroupId, version: u32) -> Result<u32, Cause> {
        let deadline = self.now().instant + LINK_WAIT;
        let (members, reports) = loop {
            let members = Vec::from_iter(self.members().into_iter().filter(|(node, _)| node.group == group));
            let reports = self.inspect_all(members.iter().map(|(node, _)| *node), &Directives::default()).await;
            if reports.iter().all(Option::is_some) || self.now().instant >= deadline {
                break (members, reports);
            }
            self.sleep(LINK_PAUSE).await;
        };
        let mut required = Vec::new();
        for ((_, address), report) in members.iter().zip(reports) {
            let member = format!("{address} of {}", GroupEntry::name_of(group));
            let report = report.ok_or_else(|| {
                unreachable(format!("{member} does not answer; start it or replace it, and repeat this"))
            })?;
            let format = |name| trusted(&report).get_i64(name).map(|it| it as u32);
            if format("newest_format")? < version {
                return Err(refusal(format!("{member} does not speak format {version}; upgrade it first")));
            } else if format("routers_format")? < version {
                return Err(refusal(format!(
                    "a router that is linked to {member} does not speak format {version}; upgrade it first"
                )));
            }
            required.push(format("required_format")?);
        }
        Ok(required.into_iter().min().unwrap_or(0))
    }

    async fn catalog_and_groups(&self) -> Result<Vec<GroupId>, Cause> {
        Ok([GroupId::CATALOG].into_iter().chain(self.load_groups().await?.iter().map(|group| group.id)).collect())
    }
}

fn refusal(message: String) -> Cause {
    Cause::new(Code::IllegalOperation, message)
}

fn unreachable(message: String) -> Cause {
    Cause::new(Code::HostUnreachable, message)
}
