//! What `waybill backup` and `waybill restore` need beyond MongoDB's commands.

use bson::RawBsonRef;
use bytes::Bytes;
use waybill_document::{Code, Error};
use waybill_router::{Operation, Result};

use crate::call::Call;
use crate::writer::Writer;

/// `{holdSnapshot: 1}` picks a time. With read concern snapshot at that time, it renews the hold.
pub(super) async fn hold_snapshot(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    let time = operation.hold_snapshot().await?;
    call.reply.timestamp("atClusterTime", time);
    Ok(())
}

/// `{readSnapshot: "collection"}` lists the groups to read. With `group`, and then `resume`, it reads one of them.
pub(super) async fn read_snapshot(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (namespace, group) = (call.namespace()?, call.arguments.optional::<&str>("group")?);
    let resume = match call.arguments.optional("resume")? {
        Some(RawBsonRef::Binary(resume)) => Some(Bytes::copy_from_slice(resume.bytes)),
        Some(_) => return Err(Error::new(Code::TypeMismatch, "'resume' must be as an earlier reply gave it").into()),
        None => None,
    };
    call.finish_arguments()?;
    let Some(group) = group else {
        let groups = operation.snapshot_groups(&namespace).await?;
        call.reply.array("groups", groups.iter().map(String::as_str), Writer::string);
        return Ok(());
    };
    let page = operation.read_snapshot(&namespace, group, resume).await?;
    call.reply.array("documents", page.documents.iter().map(|document| &document[..]), Writer::document);
    if let Some(resume) = page.resume {
        call.reply.binary("resume", &resume);
    }
    Ok(())
}
