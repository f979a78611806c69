//! The names in an update's path that stand for array items: `$` for the one that the filter matched, `$[]` for all,
//! and `$[name]` for those that match the array filter of that name.

use crate::{
    Filter, Result,
    filter::{Condition, Parser},
    path,
    value::{Value, ValueBuf},
    work,
};

#[derive(Clone, Debug)]
pub(super) struct ArrayFilters(Vec<(String, Condition)>);

impl ArrayFilters {
    pub(super) fn parse(filters: Value) -> Result<Self> {
        ensure!(filters.is_array() || filters.is_nullish(), TypeMismatch, "arrayFilters must be an array");
        let mut parsed = Self(Vec::new());
        for filter in filters.items() {
            ensure!(filter.is_document(), TypeMismatch, "Each array filter must be an object, found {}", filter.kind);
            let condition = Parser::IN_UPDATE.filter(filter)?;
            let mut names = Vec::new();
            condition.paths(&mut |path| names.push(path::split(path).0));
            names.dedup();
            let [name] = names[..] else {
                bail!(FailedToParse, "An array filter needs a single top-level field name: {filter}")
            };
            let legal =
                name.starts_with(|c: char| c.is_ascii_lowercase()) && name.chars().all(|c| c.is_ascii_alphanumeric());
            ensure!(
                legal,
                BadValue,
                "An array filter's name must be alphanumeric and begin with a lowercase letter, found '{name}'"
            );
            ensure!(
                parsed.get(name).is_none(),
                FailedToParse,
                "Found multiple array filters with the same top-level field name {name}"
            );
            parsed.0.push((name.to_owned(), condition));
        }
        Ok(parsed)
    }

    pub(super) fn check_path(&self, path: &str) -> Result<()> {
        if !is_positional(path) {
            return Ok(());
        }
        let matched = path.split('.').filter(|name| *name == "$").count();
        ensure!(matched <= 1, BadValue, "Too many positional (i.e. '$') elements found in path '{path}'");
        ensure!(
            !is_positional(path::split(path).0),
            BadValue,
            "Cannot have a positional element in the first position in path '{path}'"
        );
        for name in path.split('.').filter_map(identifier) {
            ensure!(
                name.is_empty() || self.get(name).is_some(),
                BadValue,
                "No array filter found for identifier '{name}' in path '{path}'"
            );
        }
        Ok(())
    }

    pub(super) fn check_used<'a>(&self, paths: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
        for (name, _) in &self.0 {
            let used = paths.clone().flat_map(|path| path.split('.')).any(|part| identifier(part) == Some(name));
            ensure!(used, FailedToParse, "The array filter for identifier '{name}' was not used in the update");
        }
        Ok(())
    }

    fn get(&self, name: &str) -> Option<&Condition> {
        work::charge(self.0.len() * (2 + name.len() / 32));
        self.0.iter().find(|(known, _)| known == name).map(|(_, condition)| condition)
    }
}

pub(super) fn is_positional(path: &str) -> bool {
    path.as_bytes().contains(&b'$') && path.split('.').any(|name| name == "$" || identifier(name).is_some())
}

pub(crate) fn identifier(name: &str) -> Option<&str> {
    work::charge(8 + name.len() / 4);
    name.strip_prefix("$[")?.strip_suffix(']')
}

/// An array cannot be updated both through filters and by index or name.
pub(super) fn check_compatible(a: &str, b: &str) -> Result<()> {
    if is_positional(a) || is_positional(b) {
        let fork = a.split('.').zip(b.split('.')).find(|(a, b)| a != b);
        let compatible = fork.is_none_or(|(a, b)| identifier(a).is_some() == identifier(b).is_some());
        ensure!(compatible, ConflictingUpdateOperators, "Updating the path '{b}' would create a conflict with '{a}'");
    }
    Ok(())
}

/// The plain paths that a positional one stands for in this document.
pub(super) fn expand(
    path: &str,
    document: Value,
    filter: Option<&Filter>,
    filters: &ArrayFilters,
) -> Result<Vec<String>> {
    let mut reached = vec![(String::new(), document)];
    for name in path.split('.') {
        let mut next = Vec::new();
        for (prefix, value) in reached {
            let mut reach = |name: &str, value| {
                work::charge(work::ENTRY_WORK + prefix.len() + name.len());
                next.push((if prefix.is_empty() { name.to_owned() } else { format!("{prefix}.{name}") }, value))
            };
            if let Some(identifier) = identifier(name) {
                ensure!(
                    !value.is_missing(),
                    BadValue,
                    "The path '{prefix}' must exist in the document in order to apply array updates."
                );
                ensure!(
                    value.is_array(),
                    BadValue,
                    "Cannot apply array updates to non-array element {prefix}: {value}"
                );
                for (index, item) in value.fields() {
                    let matches =
                        |condition: &Condition| condition.matches(ValueBuf::document([(identifier, item)]).view());
                    if filters.get(identifier).map_or(Ok(true), matches)? {
                        reach(index, item);
                    }
                }
            } else if name == "$" {
                let position = filter.map(|filter| filter.position(document));
                let Some(position) = position.transpose()?.flatten() else {
                    bail!(BadValue, "The positional operator did not find the match needed from the query.")
                };
                let index = position.to_string();
                reach(&index, value.get(&index));
            } else {
                reach(name, value.get(name));
            }
        }
        reached = next;
    }
    Ok(reached.into_iter().map(|(path, _)| path).collect())
}
