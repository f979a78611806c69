//! Asking every member of every group to describe itself, for an operator.
//!
//! It needs no primary, not even the catalog's, since it is wanted most when there is none.

use std::collections::BTreeMap;

use waybill_catalog::GroupEntry;
use waybill_protocol::{Document, GroupId};

use super::Admin;
use crate::runtime::usurped;

#[derive(Clone, Debug)]
pub struct GroupSurvey {
    pub id: GroupId,
    pub name: String,
    pub members: Vec<MemberSurvey>,
    /// Why this router sends the group nothing, however well its members say that they are.
    pub refusal: Option<String>,
}

#[derive(Clone, Debug)]
pub struct MemberSurvey {
    pub member: u64,
    pub address: String,
    /// Absent if it did not answer in time.
    pub report: Option<Document>,
}

impl Admin {
    /// In the order of the groups, and of their members. This is also how nodes learn of operators' directives.
    pub async fn survey(&self) -> Vec<GroupSurvey> {
        self.dial_new_groups();
        let members = self.members();
        let reports = self.inspect_all(members.keys().copied(), &self.known_directives()).await;

        let mut groups = Vec::<GroupSurvey>::new();
        for ((node, address), report) in members.into_iter().zip(reports) {
            let name = GroupEntry::name_of(node.group);
            let member = MemberSurvey { member: node.member.0, address, report };
            match groups.last_mut().filter(|group| group.name == name) {
                Some(group) => group.members.push(member),
                None => groups.push(GroupSurvey {
                    id: node.group,
                    name,
                    members: vec![member],
                    refusal: self.refusal_of(node.group),
                }),
            }
        }
        groups
    }

    /// The name of each group that this router refuses, and why.
    pub fn refusals(&self) -> BTreeMap<String, String> {
        let groups = self.members().into_keys().map(|node| node.group);
        groups.filter_map(|group| Some((GroupEntry::name_of(group), self.refusal_of(group)?))).collect()
    }

    fn refusal_of(&self, group: GroupId) -> Option<String> {
        let forked = || {
            let name = GroupEntry::name_of(group);
            format!(
                "the nodes that lead group {name} have missed a change of its members, and may lack acknowledged writes; \
                 bring its present members back, or see docs/operate/disasters.md"
            )
        };
        self.is_usurped(group).then(|| usurped(group)).or_else(|| self.is_forked(group).then(forked))
    }
}
