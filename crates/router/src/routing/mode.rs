//! The cluster's mode, which says whether it is a standby or has handed over to one. The catalog's group has the last word on it.
//!
//! Invariant: no router caches the mode. Groups enforce it, the catalog's too: a change there names the `Writer` that it is made for.

use waybill_protocol::{ClusterMode, GroupId, ModeKind, VersionGate, Writer, request};

use super::{Routing, Terms};
use crate::error::Cause;

impl Routing {
    /// The same core, for work whose changes to the catalog are made only while the mode admits this writer.
    pub(crate) fn writing_as(&self, writer: Writer) -> Self {
        self.on(Terms { writer: Some(writer), ..self.terms.clone() })
    }

    /// For a change that is always the source's to make. Unless a follower has been named, it is a client's.
    pub(crate) fn writing_for_someone(&self) -> Self {
        self.writing_as(self.writer().unwrap_or(Writer::Client))
    }

    pub(crate) fn writer(&self) -> Option<Writer> {
        self.terms.writer
    }

    pub(crate) async fn cluster_mode(&self) -> Result<ClusterMode, Cause> {
        if !self.is_open(VersionGate::STANDBYS).await? {
            return Ok(ClusterMode::default());
        }
        self.call(GroupId::CATALOG, request::ChangeMode::default(), None).await
    }

    /// Comes between a change of a definition and its acknowledgement. Any router may finish one that has been begun, and may have done so
    /// after the writes were stopped, which is too late for the standby.
    pub(crate) async fn confirm_definition(&self) -> Result<(), Cause> {
        self.cluster_mode().await?.admit(self.writer().unwrap_or(Writer::Client))
    }

    /// For a commit that a group has refused for its mode. If the cluster has been stopped, no rerun could succeed, and this gives the error.
    pub(crate) async fn refusal_if_stopped(&self) -> Option<Cause> {
        self.cluster_mode().await.ok().filter(|mode| mode.kind == ModeKind::Stopped)?.admit(Writer::Client).err()
    }

    /// For a group that is joining, or has been vouched for. It was listed before `to` was read, so it hears of any later change as the others do.
    pub(crate) async fn pass_on_mode(&self, group: GroupId, to: ClusterMode) -> Result<(), Cause> {
        if to != ClusterMode::default() {
            self.call(group, request::ChangeMode { to, only_from: None }, None).await?;
        }
        Ok(())
    }

    /// Returns once every group has the latest mode that any has. That is the catalog's, unless an old disk of it was vouched for.
    pub(crate) async fn spread_mode(&self) -> Result<ClusterMode, Cause> {
        let mut to = self.cluster_mode().await?;
        loop {
            let listed = self.load_groups().await?;
            let groups = Vec::from_iter(listed.iter().map(|group| group.id).chain([GroupId::CATALOG]));
            let mut calls = self.call_each(&groups, |_| request::ChangeMode { to, only_from: None });
            let (mut latest, mut outcome) = (to, Ok(()));
            // One that fails must not keep a stop from the others.
            while let Some((_, held)) = calls.next().await {
                outcome = outcome.and(held.map(|held| latest = std::cmp::max_by_key(latest, held, |mode| mode.serial)));
            }
            outcome?;
            if std::mem::replace(&mut to, latest) == latest {
                return Ok(to);
            }
        }
    }
}
