//! Counts of the rare paths that runs took. A batch of seeds that never took one has not tested it.

use std::fmt;
use std::ops::AddAssign;

macro_rules! paths {
    ($($name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Path {
            $($name,)*
        }

        impl Path {
            pub const ALL: &[Path] = &[$(Path::$name,)*];
        }
    };
}

paths! {
    // As clients saw them.
    Committed,
    CommitRefused,
    CommitRetryCommitted,
    CommitRetryAborted,
    WriteRetried,
    UnknownWasCommitted,
    UnknownWasAborted,
    StatusPending,
    DuplicateKey,
    GetMore,
    IndexBuilt,
    Rearranged,
    Dropped,
    GroupAdded,
    GroupRemoved,
    ShardedWithData,
    KeyRefined,
    // In the messages between routers and nodes.
    Prepared,
    Refused,
    InDoubt,
    SnapshotAdvanced,
    WriteConflict,
    Waiting,
    Stranded,
    ReceiptRecalled,
    PageResumed,
    PageTrimmed,
    SearchTooLong,
    StaleRouting,
    SnapshotTooOld,
    OutOfDiskSpace,
    Spread,
    Relayed,
    ChangesResent,
    MoveStepPutOff,
    MoveResumed,
    MovesAtOnce,
    // In nodes' own counters.
    InheritedPrepare,
    Wounded,
    Abandoned,
    Replayed,
    KeptPageServed,
    WorkerPage,
    SecondaryPage,
    SecondaryRefused,
    SecondaryUnavailable,
    DraftedEdit,
    Overloaded,
    DiskWait,
    RangeHandedOver,
    OrphanDeleted,
    EarlySuspicion,
    StepDown,
    Handover,
    Rollback,
    Resync,
    ResyncResumed,
    ProvenByMark,
    ProvenByPeers,
    LostDisk,
    TornTail,
    DamagedLog,
    DamagedStore,
    FullDiskWait,
    LogTruncated,
    LogRead,
    ReplacementAccepted,
    ReplacementRefused,
    // As the simulator saw them.
    PredecessorStopped,
    StoppedByFault,
    RowCompacted,
    // Where transactions share counters.
    SharedIncrement,
    SharedInBatch,
    InheritedIncrement,
    CommitPaused,
    CommitAroundIncrement,
    IncrementOutOfTurn,
    TiedIncrements,
    Pinned,
    PinnedWithoutWriting,
    PinRefused,
    LockedWhenRead,
    ReadLockLapsed,
    NoticeGiven,
    VoteBehindWrite,
    WriteBetweenShares,
    DeferredWrite,
    DeferredToPrepare,
    DeferredTooLate,
    // Where indexes are global.
    Posted,
    PostedToSecondIndexShard,
    PostedToThirdIndexShard,
    PostingDemanded,
    LookedUp,
    LookupRefused,
    PageCutOff,
    GenerationRebuilt,
    PinChanged,
    CountCompared,
    // Where pipelines run and documents expire.
    Joined,
    Replaced,
    ReplacedUnanswered,
    BackedUp,
    LeaseRenewed,
    LeaseExpiredFirst,
    // Where collections are changed.
    Renamed,
    RenameUnanswered,
    BuildRefused,
    // Where clients stray between routers.
    StrayCommitted,
    SecondRunRefused,
    ClaimReplicasMovedInPages,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Path::ALL.len()]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; Path::ALL.len()])
    }
}

impl Coverage {
    pub fn times(&self, path: Path) -> u64 {
        self.0[path as usize]
    }

    pub(crate) fn count(&mut self, path: Path) {
        self.add(path, 1);
    }

    pub(crate) fn add(&mut self, path: Path, times: u64) {
        self.0[path as usize] += times;
    }
}

impl AddAssign<&Coverage> for Coverage {
    fn add_assign(&mut self, other: &Coverage) {
        Path::ALL.iter().for_each(|&path| self.add(path, other.times(path)));
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Path::ALL.iter().try_for_each(|&path| writeln!(f, "{:>12}  {path:?}", self.times(path)))
    }
}
