//! Moving primaries, and shrinking groups, at an operator's wish. Members hand over by themselves, as before a restart; this checks that they can, and waits.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bson::RawBsonRef;
use waybill_catalog::GroupEntry;
use waybill_document::{Code, field, trusted};
use waybill_protocol::{Membership, RouterMessage, Term};

use super::directives::SURVEY_GAP;
use super::{Admin, GroupSurvey, MemberSurvey, Obedience};
use crate::error::{Cause, Result};

/// Time for a primary's longest drain, twice over.
const STEP_DOWN_PATIENCE: Duration = Duration::from_secs(12);
/// Time to reach a group that the router has only just heard of.
const DIAL_PATIENCE: Duration = Duration::from_secs(3);

impl Admin {
    /// Gives the successor's address. It needs no catalog.
    pub async fn step_down(&self, name: &str, limit: Option<Duration>) -> Result<String> {
        let group = self.survey_for_step_down(name, limit).await?;
        let refusal = |why: &str| Cause::new(Code::IllegalOperation, format!("{name} has {why}, so nothing was done"));
        let (old, mut term) = primary_of(&group).ok_or_else(|| refusal("no primary"))?;
        if !group.members.iter().any(MemberSurvey::could_take_over) {
            return Err(
                refusal("no secondary that is up, level, has room, and is on a machine that is not emptied").into()
            );
        }
        let give_up_at = self.now().instant + limit.unwrap_or(STEP_DOWN_PATIENCE);
        while self.now().instant < give_up_at {
            self.tell(group.id, RouterMessage::StepDown { term });
            self.sleep(SURVEY_GAP).await;
            match primary_of(&self.survey_of(name, limit).await?) {
                Some((primary, _)) if primary.member != old.member => return Ok(primary.address.clone()),
                Some((_, later)) => term = later,
                None => {}
            }
        }
        Err(Cause::new(Code::MaxTimeMSExpired, format!("no other member has yet taken the lead of {name}")).into())
    }

    /// Takes a group back to its first three members. It needs no catalog.
    pub async fn shrink(&self, name: &str, limit: Option<Duration>) -> Result<()> {
        let give_up_at = self.now().instant + limit.unwrap_or(2 * STEP_DOWN_PATIENCE);
        while self.now().instant < give_up_at {
            let group = self.survey_of(name, limit).await?;
            if let Some((primary, term)) = primary_of(&group) {
                let members = primary.says("members").and_then(RawBsonRef::as_array);
                if members.is_some_and(|members| members.into_iter().count() == Membership::FOUNDERS) {
                    return Ok(());
                }
                self.tell(group.id, RouterMessage::Shrink { term });
            }
            self.sleep(SURVEY_GAP).await;
        }
        let message = format!("{name} has not shrunk yet. That needs members 1, 2 and 3 to be up and level");
        Err(Cause::new(Code::MaxTimeMSExpired, message).into())
    }

    pub async fn set_emptied(
        &self,
        machine: &str,
        is_emptied: bool,
        limit: Option<Duration>,
    ) -> Result<Vec<Obedience>> {
        let emptied = self.read_directives().await?.emptied_machines;
        if !emptied.contains(machine) {
            let groups = self.survey().await;
            let known = BTreeSet::from_iter(groups.iter().flat_map(|it| &it.members).filter_map(MemberSurvey::machine));
            if !known.contains(machine) {
                let message = format!("no node that answers is on {machine:?}; the machines are {known:?}");
                return Err(Cause::new(Code::BadValue, message).into());
            }
            let is_barred = |it: &MemberSurvey| it.machine().is_some_and(|it| it == machine || emptied.contains(it));
            if let Some(group) = groups.iter().find(|group| is_emptied && group.members.iter().all(is_barred)) {
                let message =
                    format!("every member of {} would be on an emptied machine, so nothing was done", group.name);
                return Err(Cause::new(Code::IllegalOperation, message).into());
            }
        }
        self.direct(limit, |directives| {
            directives.emptied_machines.remove(machine);
            directives.emptied_machines.extend(is_emptied.then(|| machine.to_owned()));
        })
        .await
    }

    /// A survey passes over members that have no link yet, and that is no ground for a refusal.
    async fn survey_for_step_down(&self, name: &str, limit: Option<Duration>) -> Result<GroupSurvey, Cause> {
        let mut group = self.survey_of(name, limit).await?;
        let give_up_at = self.now().instant + limit.map_or(DIAL_PATIENCE, |limit| limit.min(DIAL_PATIENCE));
        let may_be_wrong = |group: &GroupSurvey| {
            let is_able = primary_of(group).is_some() && group.members.iter().any(MemberSurvey::could_take_over);
            !is_able && group.members.iter().any(|member| member.report.is_none())
        };
        while may_be_wrong(&group) && self.now().instant < give_up_at {
            self.sleep(SURVEY_GAP).await;
            group = self.survey_of(name, limit).await?;
        }
        Ok(group)
    }

    async fn survey_of(&self, name: &str, limit: Option<Duration>) -> Result<GroupSurvey, Cause> {
        // A router that has just started knows of none but the catalog's.
        if !self.members().keys().any(|node| GroupEntry::name_of(node.group) == name) {
            self.time_limit(limit).apply(pin!(self.load_groups())).await?;
        }
        let found = self.survey().await.into_iter().find(|group| group.name == name);
        found.ok_or_else(|| Cause::new(Code::ShardNotFound, format!("there is no group {name:?}")))
    }
}

/// One that has been replaced may not know it yet.
fn primary_of(group: &GroupSurvey) -> Option<(&MemberSurvey, Term)> {
    let primaries = group.members.iter().filter(|member| member.says("state") == Some("primary".into()));
    primaries.filter_map(|it| Some((it, Term(it.says("term")?.as_i64()? as u64)))).max_by_key(|(_, term)| *term)
}

impl MemberSurvey {
    fn says(&self, name: &str) -> Option<RawBsonRef<'_>> {
        field(trusted(self.report.as_ref()?), name)
    }

    fn machine(&self) -> Option<&str> {
        self.says("machine")?.as_str()
    }

    fn could_take_over(&self) -> bool {
        let is_unfit = ["fallen_behind", "disk_full", "emptied"].iter().any(|it| self.says(it) == Some(true.into()));
        self.says("state") == Some("backup".into()) && !is_unfit
    }
}
