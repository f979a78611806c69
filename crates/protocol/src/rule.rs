//! The rules that the promises rest on, each of which a test build can switch off to show that some test notices.
//!
//! Without the `sabotage` feature there is no switch: `holds` is the constant `true`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A vote is sent only once its prepare record is majority-committed.
    ReplicatePrepare,
    /// A guess at the holder of a unique key is checked against the document.
    CheckHolder,
    /// A new primary takes over the locks of prepared transactions.
    InheritLocks,
    /// A group that has refused a transaction never prepares or commits it.
    WriteOnceVote,
    /// A group keeps an outcome until every participant has its own.
    KeepOutcome,
    /// A new primary's clock starts above every time that its predecessor could have read at.
    Ceiling,
    /// A read raises the group's clock, so that nothing is later written beneath it.
    ReadRaisesClock,
    /// A commit raises the group's clock before it unlocks.
    CommitRaisesClock,
    /// A page of changes raises the group's clock to the time that it is complete through.
    ResolveRaisesClock,
    /// A page of changes ends beneath every transaction that is still prepared.
    ResolveBelowPrepared,
    /// A page of changes is sent only once all of it is majority-committed.
    ReplicateChanges,
    /// A change stream opens only once every group has been read at its first time.
    ResolveAtOpening,
    /// A change stream reads the groups that join while it is open.
    MergeNewGroups,
    /// A group that is removed leaves its changes with the catalog's.
    KeepChanges,
    /// A read waits for the prepared writes that overlap it.
    WaitForPrepared,
    /// No reply reveals a log entry that is not majority-committed.
    HideOverlay,
    /// A fresh read is answered only by a primary that has confirmed that it still leads.
    ConfirmLeadership,
    /// Or else its page is used only if a secondary gave the same configuration as its primary.
    ConfirmPages,
    /// A read is passed to secondaries only once all that was staged before it is majority-committed.
    ReplicateReadIndex,
    /// A secondary reads a page only once it has applied the entry that the read was admitted at.
    AwaitReadIndex,
    /// A secondary gives a page only if its time and its indexes were still readable after it was read.
    RecheckSecondaryPage,
    /// A group whose trimmed page may have left out part of the answer is asked again.
    RefillTrimmedPages,
    /// A list of shard keys is divided among their present owners only for a time since the last move.
    SplitOnlyCurrentLists,
    /// The earliest time for a fresh read is above every majority-committed entry.
    FreshAboveCommitted,
    /// It is above every commit that has been pre-committed or decided, too.
    FreshAboveDecided,
    /// A transaction shows no result of a write until its primary is known to have led since the transaction began.
    ConfirmLocks,
    /// A secondary shows that only if it knows the same members and disks as the primary does.
    ConfirmByPresentSecondary,
    /// What a transaction reads is checked up to its group's answer to a freshness probe.
    CheckReadsAreCurrent,
    /// So is the search of a write that matched nothing.
    CheckMissesAreCurrent,
    /// A read that locks its matches looks for any that have come since its snapshot.
    CheckLockedAreAll,
    /// A page is made good for later times only up to the next write that would change it.
    ProlongOnlyUnchanged,
    /// A page that is kept is checked against the later writes that had been staged before it was read.
    KeptPagesHeedStaged,
    /// An edit that a worker has drafted is used only if its document is still the one that it was made from.
    CheckDraft,
    /// A kept page ends when a document that it fetched changes.
    KeptPagesHeedVersions,
    /// A kept page ends when the part of the index that it passed gains an entry.
    KeptPagesHeedEntries,
    /// A group that lost a transaction's earlier statements refuses the rest.
    CountStatements,
    /// A repeated write is answered from its receipt.
    ReplayReceipts,
    /// A transaction's snapshot moves only if all that it has read still holds.
    ValidateRefresh,
    /// Transactions share a counter only while every guard holds whichever of them commit.
    EscrowGuards,
    /// A transaction that shared a counter commits only if all that it read is still so.
    PinReads,
    /// Shared increments become versions in order of commit time.
    IncrementsInOrder,
    /// A deferred write takes effect only on the document that it was worked out from.
    CheckDeferred,
    /// A transaction's deferred writes reach a group before its reads do.
    ReadDeferred,
    /// A router drops its copy of a document that a later statement may have changed.
    DropStaleCopies,
    /// A lock that is lost while it is leased keeps other writers out until the lease ends.
    HonourLeases,
    /// An increment that follows a prepared write holds whether or not that commits.
    FollowEitherOutcome,
    /// It is prepared above that write's commit time.
    PrepareAboveFollowed,
    /// It becomes a version only once that write has been decided.
    ApplyAfterFollowed,
    /// A read waits for it if the document could match after either outcome of that write.
    MatchEitherOutcome,
    /// A statement that is sent again at a later snapshot is answered only once the move there has been checked.
    CheckAhead,
    /// A write goes ahead of pending increments only if they all hold on its result.
    SpareShares,
    /// After the first prepare is sent, only a refusal aborts.
    AbortOnlyOnRefusal,
    /// A commit across groups is applied or reported only once all of them have pre-committed it.
    PrecommitCommit,
    /// Once a group is lost, what none of the others has pre-committed aborts.
    AbortNotPrecommitted,
    /// What any of them has pre-committed commits at the time that was pre-committed.
    KeepPrecommittedTime,
    /// A successor's refusal is not taken for its predecessor's.
    DoubtSuccessor,
    /// An attempt of format 29 that a lost donor had dropped is not presumed committed.
    AbortDroppedByDonor,
    /// An epoch begins far above the catalog's clock, and nothing more is written beneath it.
    EpochRaisesClocks,
    /// A time that a client names, or is given to name, is served only if any later epoch would begin above it.
    BoundNamedTimes,
    /// Any other snapshot that a later epoch may have begun beneath ends with its own.
    EndOldSnapshots,
    /// A transaction commits only in the epoch in which it began.
    CommitInOwnEpoch,
    /// An ID that may have committed before a loss is not claimed afresh, whatever a successor's claim replicas say.
    RefuseOldClaims,
    /// A router tells the catalog of an ID that it has called aborted, in case its claim replicas are lost.
    ReportRefusals,
    /// An ID is called aborted only by the losses in the last listing of the groups that were asked.
    JudgeAfterListing,
    /// A fence does not show that a lost group had refused its ID.
    FenceIsNoProof,
    /// After a loss, an ID that nobody has heard of is called aborted only if every router has reported what it knew.
    HearEveryRouter,
    /// The numbers that routers remember are old, if their claim replicas have been lost.
    HeedUsedNumbers,
    /// A successor's answer to a write does not count for a snapshot from before it was listed.
    CheckWritesSnapshot,
    /// A number that was reserved when a group was lost counts as used, until its router reports otherwise.
    RecordReservations,
    /// A claim replica's reservations move with it.
    CarryReservations,
    /// A claim replica that has shown a rival an anchor grants no claim to commit.
    MarkContested,
    /// A rival that is too late to be shown the anchor has every group refuse the ID.
    PollAllIfPassed,
    /// A commit makes no claim only if its anchor votes.
    AnchorMustVote,
    /// An ID that was anchored in a lost group counts as used, until its router reports otherwise.
    RecordAnchored,
    /// An attempt answers its first statement only once three claim replicas have granted it the ID.
    ClaimToStart,
    /// It is prepared only once three have granted it again.
    ClaimToCommit,
    /// A rival has every anchor that it is shown refuse the ID.
    PollAnchors,
    /// A claim replica's rows move with it.
    CarryClaims,
    /// A claim replica that moves is closed in the group that it leaves.
    CloseClaimReplicas,
    /// A document that changes while its range is being copied is sent again.
    CatchUp,
    /// A donor's new primary knows which documents are still to be sent again.
    LogChanges,
    /// A move that resumes sends again the batch that was on its way.
    ResendMigrationBatch,
    /// A range is not handed over while a prepared transaction holds any of it.
    DrainPrepared,
    /// A write to a dropped collection asks a group that held it and is closing, before it reports no match. The router's tests switch it off.
    AskClosingHolder,
    /// A range's receipts move with it.
    CarryReceipts,
    /// A member of five that passes the gate without hearing every peer has heard three that have proven their own disks.
    HearProvenMajority,
    /// An acknowledgement, or beyond three voters any message, counts only if its receiver knows of every disk that its sender does.
    CompareDiskGenerations,
    /// An unproven answer counts only if it was asked for after every peer that is heard had started.
    AskAgainAfterRestart,
    /// With four voters, the restart gate also waits for a fifth member, which may know that it has been given its vote.
    HearTheFifth,
    /// The voters change again only once those that stay have synced the last change.
    SyncBeforeResizing,
    /// No move takes a key zone's keys to a group outside it.
    KeepInZone,
    /// A receipt that leaves a key zone's groups has no values.
    WithholdValues,
    /// A removed group's changes to a key zone's documents go to a group of that zone, not to the catalog's.
    WithholdChanges,
    /// A receipt that is stored without its values is also stored whole, in its document's group.
    KeepWholeReceipt,
    /// A removed group's receipts go whole to another group of its key zones.
    InheritWholeReceipts,
    /// A group shows only the documents that it owned at the time read.
    HideOrphans,
    /// A transaction cannot write, at its snapshot, to a range that has moved since.
    MoveConflicts,
    /// An `updateMany` follows a document that changes its shard key.
    FollowDocuments,
    /// A change of shard key is not sent beside its batch's earlier writes for other groups.
    ChangeKeyInOrder,
    /// A removed group's ledger is kept.
    KeepLedger,
    /// A group gives a document a new key in a global index only if its entry is posted.
    DemandPostings,
    /// A new generation of a global index aborts the transactions that have written without posting to it.
    AbortForNewGeneration,
    /// An index shard acknowledges an entry only once it is majority-committed.
    ReplicatePosting,
    /// An insert outside a transaction is sent only once its entries are posted.
    PostBeforeInserting,
    /// A write that stopped for its entries goes on at a later time than their index shards'.
    WriteAbovePosting,
    /// A transaction commits at a later time than its entries' index shards'.
    PrepareAbovePosting,
    /// A lookup asks every one of a value's index shards.
    AskEveryIndexShard,
    /// A lookup raises its index shard's clock.
    LookupRaisesClock,
    /// A fresh lookup is answered only by an index shard that has confirmed that it still leads.
    ConfirmIndexShard,
    /// A read that settles on a later time than its lookup's looks up again.
    LookUpAgain,
    /// An entry points to the group that owned its shard key at the time read.
    OwnersAtReadTime,
    /// A page that read only some of its entries stops at the first that it did not read.
    CutOffPage,
    /// Such a page stands only if it is full.
    FillCutOffPage,
    /// An index shard that has been told of an irregular document stops answering.
    HeedIrregular,
    /// A generation is ready only once the documents that predate it are posted.
    FillBeforeReady,
    /// One that shares its predecessor's rows is given those of the index shards that it replaces.
    CopyLeavingIndexShard,
    /// It serves no read from before the time that it was filled at.
    ReadyFromFill,
    /// Its index shards know that it is retiring before writers may stop posting to it.
    RetireBeforeRemoval,
    /// A write that gains a key of a spanning index checks the groups where that key may be.
    CheckRivals,
    /// A group refuses a ticket for a key that has been checked there with a later one.
    HeedFences,
    /// Expiry tests a document's date again as it deletes it.
    RetestExpiry,
    /// A member syncs its log before it acknowledges or votes.
    SyncBeforeAcknowledging,
    /// A restarted member proves its disk current before it takes part.
    RestartGate,
    /// A member proven by its peers supports no candidate whose log ends before theirs did.
    VoteFloor,
    /// A node that has been replaced is not heeded, and stops.
    ShutOutPredecessor,
    /// A member that hears of a membership which its log lacks takes part only if the others know its disk. The replica's tests switch it off.
    DoubtOnLaterMembership,
    /// No directory is marked with a version until every member speaks it.
    CheckBuilds,
    /// A group answers with its version only once that is majority-committed.
    ReplicateVersion,
    /// A group that joins is raised to the cluster's version.
    PassOnVersion,
}

impl Rule {
    /// These matter once a group has been lost for good, or in rare races, which the router's tests stage and the simulator does not.
    pub const FOR_LOSSES: &[Rule] = &[
        Rule::PrecommitCommit,
        Rule::AbortNotPrecommitted,
        Rule::KeepPrecommittedTime,
        Rule::DoubtSuccessor,
        Rule::AbortDroppedByDonor,
        Rule::EpochRaisesClocks,
        Rule::BoundNamedTimes,
        Rule::EndOldSnapshots,
        Rule::CommitInOwnEpoch,
        Rule::RefuseOldClaims,
        Rule::ReportRefusals,
        Rule::FenceIsNoProof,
        Rule::RecordReservations,
        Rule::CarryReservations,
        Rule::MarkContested,
        Rule::PollAllIfPassed,
        Rule::AnchorMustVote,
        Rule::RecordAnchored,
        Rule::MatchEitherOutcome,
    ];

    /// These keep answers true after a loss, in the simulator's `losses`.
    pub const FOR_OUTCOMES: &[Rule] =
        &[Rule::JudgeAfterListing, Rule::HearEveryRouter, Rule::HeedUsedNumbers, Rule::CheckWritesSnapshot];

    /// These matter only in a group that has grown beyond three.
    pub const FOR_FIVE: &[Rule] = &[
        Rule::HearProvenMajority,
        Rule::CompareDiskGenerations,
        Rule::AskAgainAfterRestart,
        Rule::HearTheFifth,
        Rule::SyncBeforeResizing,
    ];

    /// These matter only in a cluster that has key zones.
    pub const FOR_KEY_ZONES: &[Rule] = &[
        Rule::KeepInZone,
        Rule::WithholdValues,
        Rule::WithholdChanges,
        Rule::KeepWholeReceipt,
        Rule::InheritWholeReceipts,
    ];

    /// These matter only for a unique index that spans groups.
    pub const FOR_SPANNING_INDEXES: &[Rule] = &[Rule::CheckRivals, Rule::HeedFences];

    /// All the others, but for `ReplicateReadIndex` and `RecheckSecondaryPage`, which the shard's tests switch off.
    pub const ALL: &[Rule] = &[
        Rule::ReplicatePrepare,
        Rule::CheckHolder,
        Rule::InheritLocks,
        Rule::WriteOnceVote,
        Rule::KeepOutcome,
        Rule::Ceiling,
        Rule::ReadRaisesClock,
        Rule::CommitRaisesClock,
        Rule::WaitForPrepared,
        Rule::AwaitReadIndex,
        Rule::HideOverlay,
        Rule::ConfirmLeadership,
        Rule::ConfirmPages,
        Rule::RefillTrimmedPages,
        Rule::SplitOnlyCurrentLists,
        Rule::FreshAboveCommitted,
        Rule::FreshAboveDecided,
        Rule::ConfirmLocks,
        Rule::ConfirmByPresentSecondary,
        Rule::CheckReadsAreCurrent,
        Rule::CheckMissesAreCurrent,
        Rule::CheckLockedAreAll,
        Rule::ProlongOnlyUnchanged,
        Rule::KeptPagesHeedStaged,
        Rule::CheckDraft,
        Rule::KeptPagesHeedVersions,
        Rule::KeptPagesHeedEntries,
        Rule::CountStatements,
        Rule::ReplayReceipts,
        Rule::ValidateRefresh,
        Rule::EscrowGuards,
        Rule::PinReads,
        Rule::IncrementsInOrder,
        Rule::CheckDeferred,
        Rule::ReadDeferred,
        Rule::DropStaleCopies,
        Rule::HonourLeases,
        Rule::FollowEitherOutcome,
        Rule::PrepareAboveFollowed,
        Rule::ApplyAfterFollowed,
        Rule::CheckAhead,
        Rule::SpareShares,
        Rule::AbortOnlyOnRefusal,
        Rule::ClaimToStart,
        Rule::ClaimToCommit,
        Rule::PollAnchors,
        Rule::CarryClaims,
        Rule::CloseClaimReplicas,
        Rule::CatchUp,
        Rule::LogChanges,
        Rule::ResendMigrationBatch,
        Rule::DrainPrepared,
        Rule::CarryReceipts,
        Rule::HideOrphans,
        Rule::MoveConflicts,
        Rule::FollowDocuments,
        Rule::ChangeKeyInOrder,
        Rule::KeepLedger,
        Rule::ResolveRaisesClock,
        Rule::ResolveBelowPrepared,
        Rule::ReplicateChanges,
        Rule::ResolveAtOpening,
        Rule::MergeNewGroups,
        Rule::KeepChanges,
        Rule::DemandPostings,
        Rule::AbortForNewGeneration,
        Rule::ReplicatePosting,
        Rule::PostBeforeInserting,
        Rule::WriteAbovePosting,
        Rule::PrepareAbovePosting,
        Rule::AskEveryIndexShard,
        Rule::LookupRaisesClock,
        Rule::ConfirmIndexShard,
        Rule::LookUpAgain,
        Rule::OwnersAtReadTime,
        Rule::CutOffPage,
        Rule::FillCutOffPage,
        Rule::HeedIrregular,
        Rule::FillBeforeReady,
        Rule::CopyLeavingIndexShard,
        Rule::ReadyFromFill,
        Rule::RetireBeforeRemoval,
        Rule::RetestExpiry,
        Rule::SyncBeforeAcknowledging,
        Rule::RestartGate,
        Rule::VoteFloor,
        Rule::ShutOutPredecessor,
        Rule::CheckBuilds,
        Rule::ReplicateVersion,
        Rule::PassOnVersion,
    ];

    #[cfg(not(feature = "sabotage"))]
    #[inline(always)]
    pub const fn holds(self) -> bool {
        true
    }

    #[cfg(feature = "sabotage")]
    pub fn holds(self) -> bool {
        SWITCHED_OFF.get() != Some(self)
    }

    /// Switches one rule off, or none, for all that runs on this thread.
    #[cfg(feature = "sabotage")]
    pub fn switch_off(rule: Option<Rule>) {
        SWITCHED_OFF.set(rule);
    }
}

#[cfg(feature = "sabotage")]
thread_local! {
    static SWITCHED_OFF: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}
