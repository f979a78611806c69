//! A namespace is a database's name, a dot, and a collection's or a view's name.

use waybill_document::{Code, Error, Result};
use waybill_protocol::CollectionId;

/// Where a MongoDB server keeps its own log.
pub const LOCAL_DATABASE: &str = "local";

const NAMESPACE_BYTES_MAX: usize = 255;

pub fn check_namespace(namespace: &str) -> Result<()> {
    let valid = namespace.split_once('.').is_some_and(|(database, collection)| {
        !database.is_empty()
            && !database.contains(['/', '\\', ' ', '"'])
            && !collection.is_empty()
            && !collection.starts_with('.')
    });
    if valid && namespace.len() <= NAMESPACE_BYTES_MAX && !namespace.contains(['\0', '$']) {
        return Ok(());
    }
    Err(Error::new(Code::InvalidNamespace, format!("Invalid namespace specified '{namespace}'")))
}

pub fn database_of(namespace: &str) -> &str {
    namespace.split_once('.').map_or(namespace, |(database, _)| database)
}

/// For a collection that a vouched catalog had forgotten, and whose own name has been used again.
pub fn recovered_name(namespace: &str, id: CollectionId) -> String {
    let suffix = format!("_recovered_{}", id.0);
    format!("{}{suffix}", &namespace[..namespace.floor_char_boundary(NAMESPACE_BYTES_MAX - suffix.len())])
}

/// Refuses the names that MongoDB keeps for itself, where its tools would take documents for the server's own.
pub fn check_unreserved(namespace: &str) -> Result<()> {
    match namespace.split_once('.') {
        Some((LOCAL_DATABASE, _)) => Err(Error::new(
            Code::IllegalOperation,
            format!("cannot make {namespace}: the database 'local' is reserved"),
        )),
        Some((_, name)) if name.starts_with("system.") && name != "system.js" => {
            Err(Error::new(Code::InvalidNamespace, format!("Invalid system namespace: {namespace}")))
        }
        _ => Ok(()),
    }
}

/// Of the texts that differ from `name` only in case, the least that begins `from` or comes after it. With it, a
/// search of sorted names can leap over all that cannot match.
pub fn next_spelling(name: &str, from: &str) -> Option<String> {
    let (mut letters, mut bound) = (name.chars(), from.chars());
    let (Some(letter), least) = (letters.next(), bound.next()) else { return Some(String::new()) };
    let mut cases: Vec<_> =
        [alone(letter.to_uppercase()), alone(letter.to_lowercase())].into_iter().flatten().collect();
    cases.push(letter);
    cases.sort_unstable();
    cases.dedup();
    cases.into_iter().filter(|&case| Some(case) >= least).find_map(|case| {
        let rest = next_spelling(letters.as_str(), if Some(case) == least { bound.as_str() } else { "" })?;
        Some(format!("{case}{rest}"))
    })
}

/// Some letters have no other case but a pair, as ß has SS.
fn alone(mut letters: impl ExactSizeIterator<Item = char>) -> Option<char> {
    if letters.len() == 1 { letters.next() } else { None }
}

#[test]
fn spellings_come_in_order() {
    for (from, next) in [
        ("", Some("AÉ.")),
        ("Aé.pallets", Some("Aé.")),
        ("AÉs.pallets", Some("Aé.")),
        ("Baltic.pallets", Some("aÉ.")),
        ("aé-2.pallets", Some("aé.")),
        ("aés.pallets", None),
    ] {
        assert_eq!(next_spelling("aé.", from).as_deref(), next, "from {from}");
    }
}
