//! Requests about a group's place in the cluster: its clocks, its epochs, and the losses and restores that it has heard
//! of.

use serde::{Deserialize, Serialize};

use super::pairs;
use crate::{
    ClusterMode, GroupId, GroupIncarnation, HeldAttempts, OneRoundRecords, ParticipantList, Reply, Request, Term,
    Timestamp,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClusterRequest {
    Enrol(Enrol),
    FreshnessProbe(FreshnessProbe),
    ReadWallClock(ReadWallClock),
    Date(Date),
    ChooseEpoch(ChooseEpoch),
    JoinEpoch(JoinEpoch),
    WriteOff(WriteOff),
    Restores(Restores),
    FetchOneRound(FetchOneRound),
    KeepHeldAttempts(KeepHeldAttempts),
    RaiseVersion(RaiseVersion),
    KnownGroups(KnownGroups),
    ChangeMode(ChangeMode),
    #[cfg(feature = "next-format")]
    CountSurvey(CountSurvey),
}

pairs! {
    ClusterRequest in Request::Cluster;
    Enrol -> () { Reply::Done => () }
    FreshnessProbe -> Acknowledged { Reply::Acknowledged(it) => it }
    ReadWallClock -> Timestamp { Reply::WallClock(it) => it }
    Date -> Timestamp { Reply::Date(it) => it }
    ChooseEpoch -> () { Reply::Done => () }
    JoinEpoch -> () { Reply::Done => () }
    WriteOff -> Vec<ParticipantList> { Reply::ParticipantLists(it) => it }
    Restores -> u64 { Reply::Restores(it) => it }
    FetchOneRound -> Box<OneRoundRecords> { Reply::OneRoundRecords(it) => it }
    KeepHeldAttempts -> () { Reply::Done => () }
    RaiseVersion -> u32 { Reply::Version(it) => it }
    KnownGroups -> Vec<GroupId> { Reply::Groups(it) => it }
    ChangeMode -> ClusterMode { Reply::Mode(it) => it }
}

#[cfg(feature = "next-format")]
pairs! {
    ClusterRequest in Request::Cluster;
    CountSurvey -> u64 { Reply::Surveys(it) => it }
}

/// Makes the group part of the cluster whose catalog has this incarnation, for good. It fails if the group is part of
/// another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrol(pub GroupIncarnation);

/// Answered by a primary that has confirmed that it still leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreshnessProbe;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Acknowledged {
    /// No later one had begun when the probe arrived.
    pub term: Term,
    /// No write that had been acknowledged by then is later than this.
    pub time: Timestamp,
}

/// A time that two of the group's members have reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadWallClock;

/// Answered by a primary that has since checked its clock against a secondary's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Date;

/// For the catalog, as a loss is accepted: begins an epoch, `EPOCH_LEAD` above its clock and `floor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChooseEpoch {
    pub floor: Timestamp,
}

/// The catalog has begun an epoch at this time, and the group is to write nothing more beneath it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinEpoch(pub Timestamp);

/// That incarnation of another group has been lost. Every open transaction aborts, and each prepared one that names the
/// group is `InDoubtAfterLoss` from now on. Answered with their `ParticipantLists`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteOff {
    pub lost: GroupId,
    pub group_incarnation: GroupIncarnation,
}

/// Raises the group's count of restores to this. Answered by a primary that has made sure of its lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restores(pub u64);

/// Answered by a primary that has made sure of its lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchOneRound;

/// For a range's recipient, which keeps the latest list of each incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepHeldAttempts(pub Vec<HeldAttempts>);

/// Raises the group's version to this, which all its members must already require. Answered by a primary that has made sure of its lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseVersion(pub u32);

/// These groups are in the cluster. Answered with all that the group has been told of, or that own part of a collection that it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownGroups(pub Vec<GroupId>);

/// Sets the group's mode if this one's serial is higher, which aborts every open transaction. Answered with the mode that then holds, by a
/// primary that has made sure of its lead. The default only asks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangeMode {
    pub to: ClusterMode,
    /// The serial that the present mode must have.
    pub only_from: Option<u64>,
}

/// Behind `VersionGate::SURVEY_COUNTS`.
#[cfg(feature = "next-format")]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountSurvey;
