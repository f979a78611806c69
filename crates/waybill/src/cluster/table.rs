//! The tables that `waybill cluster status` prints.

use std::collections::BTreeMap;

use waybill_server::{NodeState, NodeStatus};

/// The columns that `cells` fills.
pub(super) const NODE_COLUMNS: [&str; 6] = ["TERM", "LAG", "PREPARED", "ROLLED BACK", "RESYNCS", "WAITING FOR"];

pub(super) fn cells(node: &NodeStatus) -> Vec<String> {
    if node.state == NodeState::Unreachable {
        return Vec::new();
    }
    let numbers = [node.term, node.lag_entries, node.prepared, node.rolled_back_ops, node.resyncs];
    numbers.iter().map(u64::to_string).chain(node.wait()).collect()
}

/// A row may be shorter than the header.
pub(super) fn align(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<_> = [header.iter().map(|name| name.to_string()).collect()].into_iter().chain(rows).collect();
    let width = |column| rows.iter().filter_map(|row| row.get(column)).map(String::len).max().unwrap_or(0) + 2;
    let widths: Vec<_> = (0..header.len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let line: String = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}")).collect();
        line.trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// What `cluster status` prints, or the end of that.
pub(crate) struct Verdict {
    pub text: String,
    /// False if some group has no primary, takes no writes, or is refused by a router.
    pub is_serving: bool,
}

impl Verdict {
    /// A script judges for itself, and must be able to read it whatever is down.
    pub(super) fn of_json(text: String) -> Self {
        Self { text, is_serving: true }
    }
}

/// The last line, which spares a person reading two hundred rows. Each member comes with its group's name. `refusals` has
/// the groups that some router will not use, and its reasons.
pub(super) fn verdict<'a>(
    members: impl Iterator<Item = (&'a str, &'a NodeStatus)>,
    refusals: &BTreeMap<String, String>,
) -> Verdict {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    members.for_each(|(group, member)| groups.entry((group.len(), group)).or_default().push(member));
    let mut sentences = Vec::from_iter(refusals.values().map(|why| format!("REFUSED BY ROUTERS: {why}.")));
    for (what, has_it) in TROUBLES {
        let names = Vec::from_iter(groups.iter().filter(|(_, members)| has_it(members)).map(|((_, name), _)| *name));
        if !names.is_empty() {
            sentences.push(format!("{what}: {}.", names.join(", ")));
        }
    }
    if sentences.is_empty() {
        sentences.push("Every group has a primary, and all its members.".to_owned());
    }
    let takes_writes = |members: &Vec<_>| primary(members).is_some_and(|it| !it.refuses_writes && !it.stopped);
    Verdict { text: sentences.join(" "), is_serving: refusals.is_empty() && groups.values().all(takes_writes) }
}

type Symptom = fn(&[&NodeStatus]) -> bool;

const TROUBLES: [(&str, Symptom); 6] = [
    ("NO PRIMARY", |members| primary(members).is_none()),
    ("NO ROOM FOR WRITES", |members| primary(members).is_some_and(|primary| primary.refuses_writes)),
    ("HANDED OVER TO ITS STANDBY, and read-only for good", |members| primary(members).is_some_and(|it| it.stopped)),
    ("Serving, but short of a member", |members| {
        primary(members).is_some() && !members.iter().all(|member| member.is_ready())
    }),
    ("Serving, but a member's disk is full", |members| {
        primary(members).is_some_and(|primary| !primary.refuses_writes) && members.iter().any(|member| member.disk_full)
    }),
    ("Some routers reach the primary only through a secondary", |members| {
        primary(members).is_some_and(|primary| primary.relayed_links > 0)
    }),
];

/// One that has been replaced may not know it yet.
fn primary<'a>(members: &[&'a NodeStatus]) -> Option<&'a NodeStatus> {
    members.iter().copied().filter(|member| member.state == NodeState::Primary).max_by_key(|member| member.term)
}

#[test]
fn a_secondary_that_is_full_or_has_fallen_behind_is_no_spare() {
    let [primary, secondary] =
        [NodeState::Primary, NodeState::Secondary].map(|state| NodeStatus { state, ..NodeStatus::default() });
    for (third, said) in [
        (secondary.clone(), "Every group has a primary, and all its members."),
        (NodeStatus { disk_full: true, ..secondary.clone() }, "Serving, but a member's disk is full: g0."),
        (NodeStatus { fallen_behind: true, ..secondary.clone() }, "Serving, but short of a member: g0."),
    ] {
        assert_eq!(
            verdict([&primary, &secondary, &third].map(|it| ("g0", it)).into_iter(), &BTreeMap::new()).text,
            said
        );
    }
}
