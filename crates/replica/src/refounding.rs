//! A replacement whose group has lost every disk, and with them the membership that seated it.
//!
//! Nobody is left to accept it, so it goes on as it would have without `--replaces`: as one of the founders, whom the gate and
//! disk generations keep apart from any other disk in its place. Once the group serves, it is *named* by a membership like any
//! replacement's, except that it keeps its disk. Until then its peers may know only its predecessor's address, the next empty
//! disk in its place would be an applicant, and a build of format 30 would refuse its directory.

use waybill_protocol::MemberId;
use waybill_storage::{LogFiles, MarkFile, ReplicaStore};

use crate::Replica;
use crate::message::{Application, Body, Rival};
use crate::resize::Size;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    pub(crate) fn stop_applying_if_group_is_lost(&mut self) {
        let is_lost = self.replacing.version == 0 && self.peers.iter().all(|peer| peer.is_empty);
        self.replacing.is_applicant &= !(is_lost && Size::AS_FOUNDED.votes(self.config.member));
    }

    pub(crate) fn is_unnamed_founder(&self) -> bool {
        let own = self.config.member;
        self.config.replaces.is_some()
            && self.is_member()
            && Size::AS_FOUNDED.votes(own)
            && self.membership().replacement(own).is_none()
    }

    /// Whether a peer's list is merely from before the replacement that this node was started to make.
    pub(crate) fn is_predecessor_in(&self, addresses: &[String]) -> bool {
        let listed = addresses.get(self.config.member.0 as usize - 1).map(String::as_str);
        self.is_unnamed_founder() && self.application().predecessor().map(|(address, _)| address) == listed
    }

    /// Whether the group is not lost after all: a disk has come back that knows the predecessor's.
    pub(crate) fn must_apply_again(&self, rival: Rival, addresses: &[String]) -> bool {
        self.gate.is_lost() && rival.disk_generation.is_held && self.is_predecessor_in(addresses)
    }

    /// Two replacements may each list only the other's predecessor, so an empty member passes their applications on.
    /// That only says where to call. Whom to heed is decided as ever, and a predecessor that is running still calls by itself.
    pub(crate) fn introduce(&mut self, from: MemberId, application: &Application) {
        let member = application.member;
        if self.replacing.version > 0 || self.log().end().index.0 > 0 || !Size::AS_FOUNDED.votes(member) {
            return;
        }
        if from == member {
            let own = self.config.member;
            for third in Size::AS_FOUNDED.members().filter(|it| ![own, member].contains(it)) {
                self.send(third, Body::Apply(Application { invitation: None, ..application.clone() }));
            }
        } else if self.group_incarnation().is_none() && member != self.config.member {
            let known = self.replacing.introduced.insert(member, application.address.clone());
            self.replacing.introductions += u64::from(known.as_ref() != Some(&application.address));
        }
    }

    /// Called at each tick.
    pub(crate) fn ask_to_be_named(&mut self) {
        if !self.is_unnamed_founder() {
            return;
        }
        if self.leading.is_none() {
            self.ask_to_join_or_leave();
        } else if self.danger_in_replacing(self.config.member).is_none() {
            self.accept(self.application());
        }
    }
}
