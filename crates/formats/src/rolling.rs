//! The rule that lets two releases run side by side: nothing that the last one knew changes, and all that is new has a gate.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::Result;

/// Each shape's first line, with the lines beneath it. Two modules may have types of one name.
type Shapes<'a> = BTreeSet<(&'a str, Vec<&'a str>)>;

fn shapes(description: &str) -> Shapes<'_> {
    let mut all = Vec::<(_, Vec<_>)>::new();
    // A field that is skipped has no bytes.
    for line in description.lines().filter(|line| !line.starts_with("== ") && !line.ends_with(" serde(skip)")) {
        match (line.strip_prefix("    "), all.last_mut()) {
            (Some(part), Some((_, parts))) => parts.push(part),
            _ => all.push((line, Vec::new())),
        }
    }
    all.into_iter().collect()
}

/// What has been added, if that is the only difference: an enum's last variants, or a catalog document's fields.
fn growth<'a>(name: &str, old: &[&str], new: &[&'a str]) -> Option<Vec<&'a str>> {
    let is_field = |part: &&str| part.starts_with(' ');
    if name.contains(": enum ") {
        let added =
            new.get(old.len()..).filter(|added| new[..old.len()] == *old && !added.first().is_some_and(is_field))?;
        Some(added.iter().copied().filter(|part| !is_field(part)).collect())
    } else {
        let has_all = name.contains(": document ") && old.iter().all(|part| new.iter().any(|it| it == part));
        has_all.then(|| new.iter().copied().filter(|part| !old.contains(part)).collect())
    }
}

/// Each line of `listed` is a gate's name and one addition. `gates` are those that may be named.
pub(crate) fn breaches(released: &str, present: &str, listed: &str, gates: &BTreeSet<String>) -> Vec<String> {
    let (released, present, mut breaches, mut additions) = (shapes(released), shapes(present), Vec::new(), Vec::new());
    let mut fresh = BTreeSet::from_iter(present.difference(&released));
    for (name, old) in released.difference(&present) {
        match fresh.iter().filter(|it| it.0 == *name).find_map(|it| Some((*it, growth(name, old, &it.1)?))) {
            Some((shape, added)) => {
                fresh.remove(shape);
                additions.extend(added.iter().map(|part| format!("{name}: {part}")));
            }
            None => breaches
                .push(format!("`{name}` has been released; leave it as it was, and add a variant or a row beside it")),
        }
    }
    additions.extend(fresh.iter().map(|(name, _)| (*name).to_owned()));
    let listed = listed.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once(' '));
    let gate_of = BTreeMap::from_iter(listed.map(|(gate, addition)| (addition.trim(), gate)));
    breaches.extend(additions.iter().filter_map(|addition| match gate_of.get(addition.trim()) {
        Some(gate) if gates.contains(*gate) => None,
        Some(gate) => Some(format!("`{gate}` is not a VersionGate of this format, or nothing asks whether it is open")),
        None => Some(format!("gates.txt needs the line `GATE {addition}`")),
    }));
    breaches
}

/// Those that open at this version, and that some code asks about.
pub(crate) fn gates_in_use(crates: &Path, version: u32) -> Result<BTreeSet<String>> {
    let (mut paths, mut code) = (vec![crates.to_owned()], String::new());
    while let Some(path) = paths.pop() {
        if path.is_dir() && !path.ends_with("tests") {
            paths.extend(fs::read_dir(&path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?);
        } else if path.extension().is_some_and(|it| it == "rs") {
            code.extend(fs::read_to_string(&path)?.split_whitespace());
        }
    }
    let ending = format!(":Self=Self({version});");
    let declared = code.match_indices(&ending).filter_map(|(at, _)| Some(code[..at].rsplit_once("const")?.1));
    let ways_to_ask = |name: &str| {
        let gate = format!("VersionGate::{name}");
        [format!("{gate}.is_open_at("), format!(".is_open({gate})"), format!(".has_found_open({gate})")]
    };
    Ok(declared.filter(|name| ways_to_ask(name).iter().any(|way| code.contains(way))).map(Into::into).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELEASED: &str = "== a.txt\nshard: enum Build\n    0 Ready\n    1 Running\n        since: u64\n\
        shard: struct Row\n    id: u8\ncatalog: document Group\n    _id\nmark = 0300\n";

    fn after(old: &str, new: &str, listed: &str) -> String {
        assert!(RELEASED.contains(old));
        breaches(RELEASED, &RELEASED.replacen(old, new, 1), listed, &["PAUSES".into()].into()).join("\n")
    }

    #[test]
    fn what_was_released_may_only_move_to_another_file() {
        assert_eq!(after("a.txt", "b.txt", ""), "");
        assert_eq!(after("id: u8", "id: u8\n    cached: u8 serde(skip)", ""), "");
        for (old, new) in [
            ("id: u8", "id: u8\n    more: u8"),
            ("since: u64", "since: u64\n        more: u8"),
            ("0 Ready", "0 Paused"),
            ("shard: struct Row\n    id: u8\n", ""),
            ("    _id", "    name"),
            ("0300", "0400"),
        ] {
            assert!(after(old, new, "").contains("has been released"), "{new}");
        }
    }

    #[test]
    fn whatever_is_new_needs_a_gate() {
        for (old, more, addition) in [
            ("since: u64\n", "    2 Paused\n        at: u64\n", "shard: enum Build: 2 Paused"),
            ("    _id\n", "    zone\n", "catalog: document Group: zone"),
            ("0300\n", "shard: row prefix b\"P\"\n", "shard: row prefix b\"P\""),
        ] {
            let new = format!("{old}{more}");
            assert_eq!(after(old, &new, ""), format!("gates.txt needs the line `GATE {addition}`"));
            assert!(after(old, &new, &format!("OTHER {addition}")).contains("is not a VersionGate"));
            assert_eq!(after(old, &new, &format!("PAUSES {addition}")), "");
        }
    }

    #[test]
    fn a_gate_counts_only_if_it_is_of_this_format_and_is_asked() {
        let crates = tempfile::tempdir().unwrap();
        let code = "pub const OLD: Self = Self(1); pub const NEW: Self = Self(2); pub const IDLE: Self = Self(2);
            VersionGate::OLD.is_open_at(version); VersionGate::NEW\n.is_open_at(version);";
        fs::write(crates.path().join("lib.rs"), code).unwrap();
        assert_eq!(gates_in_use(crates.path(), 2).unwrap(), ["NEW".to_owned()].into());
    }
}
