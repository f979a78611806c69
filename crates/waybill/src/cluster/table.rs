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

/// The last line, which spares a person reading two hundred rows. Each member comes with its group's name.
pub(super) fn verdict<'a>(members: impl Iterator<Item = (&'a str, &'a NodeStatus)>) -> String {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    members.for_each(|(group, member)| groups.entry((group.len(), group)).or_default().push(member));
    let (mut leaderless, mut short, mut relayed) = (Vec::new(), Vec::new(), Vec::new());
    for ((_, group), members) in &groups {
        let states: Vec<_> = members.iter().map(|member| member.state).collect();
        if members.iter().any(|member| member.state == NodeState::Primary && member.relayed_links > 0) {
            relayed.push(*group);
        }
        if !states.contains(&NodeState::Primary) {
            leaderless.push(*group);
        } else if states.iter().any(|state| matches!(state, NodeState::Recovering | NodeState::Unreachable)) {
            short.push(*group);
        }
    }
    let troubles = [
        ("NO PRIMARY", leaderless),
        ("Serving, but short of a member", short),
        ("Some routers reach the primary only through a backup", relayed),
    ];
    let troubles = troubles.iter().filter(|(_, groups)| !groups.is_empty());
    match troubles.map(|(what, groups)| format!("{what}: {}.", groups.join(", "))).collect::<Vec<_>>() {
        troubles if troubles.is_empty() => "Every group has a primary, and all its members.".to_owned(),
        troubles => troubles.join(" "),
    }
}
