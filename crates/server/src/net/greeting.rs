//! The first frame each way on a link. It keeps a wrong address from joining two clusters, or two groups, together.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use waybill_protocol::{GroupId, MemberId, NEWEST_FORMAT, decode};

use super::lost_time::Uptimes;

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
/// No gate can hold back a change of the greeting, so it may only gain fields at its end, which a reader must be able to do without.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub format_version: u32,
    pub cluster: String,
    pub caller: Party,
    pub callee: Party,
    /// The caller speaks from this to `format_version`.
    pub required_format: u32,
}

/// The versions that one end speaks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Formats {
    pub required: u32,
    pub newest: u32,
}

impl Formats {
    pub(crate) fn requiring(required: u32) -> Self {
        Self { required, newest: NEWEST_FORMAT }
    }

    /// A build takes for granted that the version before its own has been finalised, and a router has no directory to tell it
    /// otherwise. So a node links with none that is two ahead of what it requires.
    pub(crate) fn check(party: Party, caller: Self, callee: Self) -> Result<(), String> {
        let is_premature = |one: Self, node: Self| one.newest > node.required.saturating_add(1);
        let advice = if caller.required.max(callee.required) > caller.newest.min(callee.newest) {
            "run builds of Waybill that agree"
        } else if is_premature(caller, callee) || party != Party::Router && is_premature(callee, caller) {
            "finalise one upgrade before the next, or give the newer build to a member that has lost its disk"
        } else {
            return Ok(());
        };
        Err(format!("the caller speaks format {caller}, and the node called knows only {callee}; {advice}"))
    }
}

impl std::fmt::Display for Formats {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { required, newest } = self;
        if required == newest { write!(f, "version {newest}") } else { write!(f, "versions {required} to {newest}") }
    }
}

/// The reply: a welcome, or the reason for hanging up.
pub(crate) type Answer = Result<Formats, String>;

/// Between members, these follow the greeting and its answer, in the same frame. A build of format 31 neither sends nor reads them.
pub(super) fn uptimes_after<T: DeserializeOwned>(payload: &[u8]) -> Option<Uptimes> {
    decode::<(T, Option<Uptimes>)>(payload).ok()?.1
}

impl Greeting {
    /// Who the caller is, or the reason for hanging up.
    pub(crate) fn admit(
        payload: &[u8],
        cluster: &str,
        own: Party,
        spoken: Formats,
    ) -> Result<(Party, Formats), String> {
        let newest: u32 = decode(payload).map_err(|error| error.to_string())?;
        let greeting = decode::<Self>(payload);
        let theirs = Formats { required: greeting.as_ref().map_or(newest, |it| it.required_format), newest };
        Formats::check(greeting.as_ref().map_or(Party::Router, |it| it.caller), theirs, spoken)?;
        let greeting = greeting.map_err(|error| error.to_string())?;
        greeting.answer(cluster, own).map(|()| (greeting.caller, theirs))
    }

    fn answer(&self, cluster: &str, own: Party) -> Result<(), String> {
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

#[cfg(test)]
mod tests {
    use waybill_protocol::encode;

    use super::*;

    #[test]
    fn a_caller_is_admitted_only_if_both_ends_speak_some_version() {
        let callee = Party::Node(GroupId(1), MemberId(1));
        let admits = |caller, (required_format, format_version), (required, newest)| {
            let greeting = Greeting { format_version, cluster: "freight".into(), caller, callee, required_format };
            Greeting::admit(&encode(&greeting), "freight", callee, Formats { required, newest }).is_ok()
        };
        let (old, new, finalised, next) = ((30, 30), (30, 31), (31, 31), (31, 32));
        let peer = Party::Node(GroupId(1), MemberId(2));
        for (one, other, agree) in [
            (old, new, true),
            (new, finalised, true),
            (finalised, next, true),
            (old, finalised, false),
            (old, next, false),
            (new, next, false),
        ] {
            assert_eq!([admits(peer, one, other), admits(peer, other, one)], [agree; 2], "{one:?} and {other:?}");
        }
        assert!(admits(Party::Router, new, next), "a router never learns that its version has been finalised");
        assert!(!admits(Party::Router, next, new), "it would open gates that the cluster has not");
    }
}
