//! The other collections that a pipeline names.
//!
//! Invariant: a pipeline touches no collection but its own and those listed here, for the stages name theirs with the
//! same function. Privileges rest on that.

use bson::RawDocument;

use crate::{Code, Result, value::Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Read,
    /// `$merge` inserts and updates.
    Merge,
    /// `$out` inserts and removes.
    Replace,
}

/// Each `database.collection` that these stages read or write, at any depth, besides the pipeline's own. A stage whose
/// collection is malformed is left out, since it will not run.
pub fn namespaces<'a>(database: &str, stages: impl IntoIterator<Item = &'a RawDocument>) -> Vec<(String, Access)> {
    let mut found = Vec::new();
    stages.into_iter().for_each(|stage| gather(database, stage.into(), &mut found));
    found.sort();
    found.dedup();
    found
}

fn gather(database: &str, stage: Value, found: &mut Vec<(String, Access)>) {
    for (name, operand) in stage.fields() {
        let access = match name {
            "$merge" => Access::Merge,
            "$out" => Access::Replace,
            _ => Access::Read,
        };
        found.extend(named_by(database, name, operand).ok().flatten().map(|namespace| (namespace, access)));
        let nested = |(field, _): &(&str, Value)| name == "$facet" || *field == "pipeline";
        for (_, pipeline) in operand.fields().filter(nested) {
            pipeline.items().for_each(|stage| gather(database, stage, found));
        }
    }
}

/// The collection that one stage names, if any.
pub(super) fn named_by(database: &str, stage: &str, operand: Value) -> Result<Option<String>> {
    let name = match stage {
        "$lookup" | "$graphLookup" => operand.get("from"),
        "$unionWith" if operand.is_document() => operand.get("coll"),
        "$merge" if operand.is_document() => operand.get("into"),
        "$unionWith" | "$merge" | "$out" => operand,
        _ => return Ok(None),
    };
    let (database, collection) = match (name.get("db"), name.get("coll")) {
        _ if name.is_missing() => return Ok(None),
        (other, collection) if name.is_document() && matches!(stage, "$merge" | "$out") => {
            ensure!(name.fields().all(|(name, _)| matches!(name, "db" | "coll")), 40415, "{stage} takes db and coll");
            ensure!(
                stage != "$out" || !other.is_missing() && !collection.is_missing(),
                40414,
                "an object that is given to $out needs db and coll"
            );
            (other.present().map_or(Some(database), Value::str), collection.str())
        }
        _ => (Some(database), name.str()),
    };
    let (Some(database), Some(collection)) = (database, collection) else {
        let code = match stage {
            "$merge" if name.is_document() => 5786801,
            "$merge" => 51178,
            "$out" => Code::TypeMismatch.0,
            _ => Code::FailedToParse.0,
        };
        bail!({ code }, "{stage} must name its collection with a string, but found {name}")
    };
    ensure!(
        stage != "$merge" || !operand.is_document() || !collection.is_empty(),
        5786800,
        "$merge 'into' field cannot be an empty string"
    );
    let valid = !database.is_empty()
        && !database.contains(['.', '/', '\\', ' ', '"', '$', '\0'])
        && !collection.is_empty()
        && !collection.starts_with('.')
        && !collection.contains('\0');
    ensure!(valid, InvalidNamespace, "invalid {stage} namespace: {database}.{collection}");
    Ok(Some(format!("{database}.{collection}")))
}
