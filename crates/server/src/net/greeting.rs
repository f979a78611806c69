//! The first frame each way on a link. It keeps a wrong address from joining two clusters, or two groups, together.

use serde::{Deserialize, Serialize};
use waybill_protocol::{FORMAT_VERSION, GroupId, MemberId, decode};

/// What a process calls itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Party {
    Router,
    Node(GroupId, MemberId),
}

impl std::fmt::Display for Party {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Party::Router => f.write_str("a router"),
            Party::Node(group, member) => write!(f, "member {member} of {}", crate::GroupName(*group)),
        }
    }
}

/// Sent by the side that dials. The version comes first in every version, and is read before the rest.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub format_version: u32,
    pub cluster: String,
    pub caller: Party,
    pub callee: Party,
}

/// The reply: a welcome, or the reason for hanging up.
pub(crate) type Answer = Result<(), String>;

impl Greeting {
    /// Who the caller is, or the reason for hanging up.
    pub(crate) fn admit(payload: &[u8], cluster: &str, own: Party) -> Result<Party, String> {
        let version: u32 = decode(payload).map_err(|error| error.to_string())?;
        if version != FORMAT_VERSION {
            return Err(format!(
                "the caller speaks format version {version}, and the node called knows only version {FORMAT_VERSION}; \
                 run builds of Waybill that agree"
            ));
        }
        let greeting: Self = decode(payload).map_err(|error| error.to_string())?;
        greeting.answer(cluster, own).map(|()| greeting.caller)
    }

    fn answer(&self, cluster: &str, own: Party) -> Answer {
        let Self { caller, callee, .. } = self;
        if self.cluster != cluster {
            return Err(format!("the caller is of cluster {:?}, and the node called of {cluster:?}", self.cluster));
        }
        if *callee != own {
            return Err(format!("the call for {callee} reached {own}; check the order of the group's addresses"));
        }
        match (*caller, own) {
            (Party::Router, _) => Ok(()),
            (Party::Node(theirs, _), Party::Node(ours, _)) if theirs == ours && *caller != own => Ok(()),
            _ => Err(format!("{caller} has no business with {own}")),
        }
    }
}
