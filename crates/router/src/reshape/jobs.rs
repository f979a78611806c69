//! The balancer's work under way: what each job is about, which groups it keeps busy, and what must rest after a failure.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use waybill_protocol::{CollectionId, GroupId, Instant, MoveId};

use crate::ddl::MOVES_PER_GROUP;

/// One router carries them all.
const HEAVY_JOBS_MAX: usize = 32;
/// Moving a small collection is all round trips and no load, so such jobs keep no group busy.
const LIGHT_JOBS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Collection(CollectionId),
    Move(CollectionId, MoveId),
    Group(GroupId),
    DatabaseDrop(i64),
}

impl Subject {
    /// What rests when this does.
    pub(super) fn whole(self) -> Self {
        if let Self::Move(collection, _) = self { Self::Collection(collection) } else { self }
    }
}

#[derive(Default)]
pub(super) struct Jobs {
    running: BTreeMap<Subject, Vec<GroupId>>,
    resting_until: BTreeMap<Subject, Instant>,
    alarm: Option<oneshot::Sender<()>>,
}

impl Jobs {
    /// False if the subject has a job under way, or is resting after one.
    pub(super) fn begin(&mut self, subject: Subject, now: Instant) -> bool {
        let is_free =
            !self.running.contains_key(&subject) && self.resting_until.get(&subject).is_none_or(|until| *until <= now);
        if is_free {
            self.running.insert(subject, Vec::new());
        }
        is_free
    }

    pub(super) fn occupy(&mut self, subject: Subject, groups: Vec<GroupId>) {
        self.running.entry(subject).and_modify(|busy| *busy = groups);
    }

    pub(super) fn end(&mut self, subject: Subject) {
        assert!(self.running.remove(&subject).is_some(), "a job for {subject:?} has ended without having begun");
        if let Some(alarm) = self.alarm.take() {
            alarm.send(()).ok();
        }
    }

    pub(super) fn rest(&mut self, subject: Subject, until: Instant) {
        self.resting_until.entry(subject).and_modify(|held| *held = until.max(*held)).or_insert(until);
    }

    /// For a job other than `own`.
    pub(super) fn has_room_in(&self, group: GroupId, is_light: bool, own: Subject) -> bool {
        let others = || self.running.iter().filter(|(subject, _)| **subject != own).map(|(_, groups)| groups);
        if is_light {
            return others().filter(|groups| groups.is_empty()).count() < LIGHT_JOBS_MAX;
        }
        others().filter(|groups| !groups.is_empty()).count() < HEAVY_JOBS_MAX
            && others().filter(|groups| groups.contains(&group)).count() < MOVES_PER_GROUP
    }

    /// Rings when a job next ends.
    pub(super) fn set_alarm(&mut self) -> oneshot::Receiver<()> {
        let (alarm, ringing) = oneshot::channel();
        self.alarm = Some(alarm);
        ringing
    }

    /// Whether no job is running, and none has been resting within `span`.
    pub(super) fn have_been_idle(&mut self, now: Instant, span: std::time::Duration) -> bool {
        self.resting_until.retain(|_, until| now < *until + span);
        self.running.is_empty() && self.resting_until.is_empty()
    }
}
