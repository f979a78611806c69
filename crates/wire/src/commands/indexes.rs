//! Making, dropping and listing indexes.

use bson::RawBsonRef;
use waybill_document::{Code, Error, IndexSpec, trusted};
use waybill_protocol::Document;
use waybill_router::{IndexChoice, Operation, Result};

use super::reads::listing_cursor_option;
use crate::call::Call;
use crate::reply;

const MEMBERS_MIN: u64 = waybill_protocol::Membership::FOUNDERS as u64;

pub(super) async fn create_indexes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.writable_namespace()?;
    let mut specs: Vec<Document> = call.arguments.required("indexes")?;
    let quorum = commit_quorum(call)?;
    // Restoring tools send this, since old versions of MongoDB stored whatever options they were given.
    if call.arguments.loose_flag("ignoreUnknownIndexOptions")? {
        for spec in &mut specs {
            *spec = IndexSpec::without_unknown_options(trusted(spec)).into_bytes().into();
        }
    }
    call.finish_arguments()?;
    if specs.is_empty() {
        return Err(Error::new(Code::BadValue, "Must specify at least one index to create").into());
    }
    call.require_for_indexes(&namespace, &specs)?;
    if let Some(quorum) = quorum.filter(|&count| count > MEMBERS_MIN) {
        check_quorum(operation, &namespace, quorum).await?;
    }
    let created = operation.ddl().create_indexes(&namespace, specs).await?;
    call.reply.count("numIndexesBefore", created.indexes_before as u64);
    call.reply.count("numIndexesAfter", created.indexes_after as u64);
    call.reply.boolean("createdCollectionAutomatically", created.created_collection);
    if created.indexes_before == created.indexes_after {
        call.reply.string("note", "all indexes already exist");
    }
    Ok(())
}

/// Only a number can be unsatisfiable. An index is built through its group's log, so every member has it as it has any write.
fn commit_quorum(call: &mut Call) -> Result<Option<u64>, Error> {
    match call.arguments.optional("commitQuorum")? {
        None | Some(RawBsonRef::String("majority" | "votingMembers")) => Ok(None),
        Some(RawBsonRef::String(tag)) => {
            Err(Error::new(Code::UnknownReplWriteConcern, format!("No commit quorum named '{tag}' found")))
        }
        Some(count) => call.arguments.convert("commitQuorum", count).map(Some),
    }
}

/// A collection that does not exist yet may be put in any group.
async fn check_quorum(operation: &mut Operation, namespace: &str, quorum: u64) -> Result<()> {
    let collection = operation.ddl().describe_collection(namespace).await?;
    for group in operation.ddl().list_groups().await? {
        let (name, members) = (&group.name, group.addresses.len() as u64);
        if members < quorum && collection.as_ref().is_none_or(|it| it.ranges.iter().any(|range| range.group == *name)) {
            return Err(Error::new(Code(278), format!("group {name} has only {members} members")).into());
        }
    }
    Ok(())
}

pub(super) async fn drop_indexes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.writable_namespace()?;
    let which = match call.arguments.required("index")? {
        RawBsonRef::String("*") => IndexChoice::All,
        RawBsonRef::String(name) => IndexChoice::Names(vec![name.to_owned()]),
        names @ RawBsonRef::Array(_) => {
            let names: Vec<&str> = call.arguments.convert("index", names)?;
            IndexChoice::Names(names.into_iter().map(str::to_owned).collect())
        }
        key => IndexChoice::Key(call.arguments.convert("index", key)?),
    };
    call.finish_arguments()?;
    let before = operation.ddl().drop_indexes(&namespace, which).await?;
    call.reply.count("nIndexesWas", before as u64);
    Ok(())
}

pub(super) async fn list_indexes(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let namespace = call.namespace()?;
    let batching = listing_cursor_option(&mut call.arguments)?;
    call.finish_arguments()?;
    let collection = operation.ddl().describe_collection(&namespace).await?;
    let missing = || Error::new(Code::NamespaceNotFound, format!("ns does not exist: {namespace}"));
    let mut collection = collection.ok_or_else(missing)?;
    if super::collections::is_time_series(&collection) {
        collection.indexes.remove(0);
    }
    let batch = operation.cursor_over(&namespace, collection.indexes, batching).await?;
    reply::first_batch(call.reply, &namespace, &batch, None);
    Ok(())
}
