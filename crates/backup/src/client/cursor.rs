//! Reading a command's cursor, and telling when its reader must open it again.

use anyhow::Result;
use bson::{RawDocument, RawDocumentBuf, rawdoc};

use super::{Client, code_of, documents, may_pass};

/// It was killed or forgotten, its collection was dropped, or the shards have changed.
const CURSOR_ENDED: [i32; 8] = [43, 63, 133, 150, 175, 234, 237, 13388];

/// It does not outlive its router.
pub(crate) struct Cursor {
    database: String,
    reply: RawDocumentBuf,
    has_begun: bool,
}

/// A cursor's router has gone, or has forgotten it.
#[derive(Debug, thiserror::Error)]
#[error("a cursor was lost")]
struct CursorLost;

impl Client {
    /// Passes on each document of a command's cursor. A cursor does not outlive its router.
    pub(crate) fn each(
        &mut self,
        database: &str,
        command: &RawDocument,
        mut visit: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        let mut cursor = self.open(database, command)?;
        while let Some(batch) = cursor.next(self, &rawdoc! {})? {
            batch.into_iter().try_for_each(&mut visit)?;
        }
        Ok(())
    }

    pub(crate) fn open(&mut self, database: &str, command: &RawDocument) -> Result<Cursor> {
        Ok(Cursor { database: database.into(), reply: self.run(database, command)?, has_begun: false })
    }

    pub(crate) fn all(&mut self, database: &str, command: &RawDocument) -> Result<Vec<RawDocumentBuf>> {
        let mut all = Vec::new();
        self.each(database, command, |document| {
            all.push(document.to_owned());
            Ok(())
        })?;
        Ok(all)
    }
}

impl Cursor {
    /// `options` are those of `getMore`. `None` once it has ended.
    pub(crate) fn next(&mut self, client: &mut Client, options: &RawDocument) -> Result<Option<Vec<&RawDocument>>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            return documents(self.reply.get_document("cursor")?, "firstBatch").map(Some);
        }
        let (id, collection) = self.identity()?;
        if id == 0 {
            return Ok(None);
        }
        let mut command = rawdoc! {"getMore": id, "collection": collection};
        options.iter().flatten().for_each(|(name, value)| command.append(name, value));
        self.reply = client.run_once(&self.database, &command, &[]).map_err(|error| match code_of(&error) {
            code if may_pass(code) || code.is_some_and(|code| CURSOR_ENDED.contains(&code)) => {
                error.context(CursorLost)
            }
            _ => error,
        })?;
        documents(self.reply.get_document("cursor")?, "nextBatch").map(Some)
    }

    pub(crate) fn resume_token(&self) -> Option<&RawDocument> {
        self.reply.get_document("cursor").ok()?.get_document("postBatchResumeToken").ok()
    }

    /// If this fails, the server closes it when it has been idle.
    pub(crate) fn close(self, client: &mut Client) {
        if let Ok((id, collection)) = self.identity() {
            _ = client.run_once(&self.database, &rawdoc! {"killCursors": collection, "cursors": [id]}, &[]);
        }
    }

    fn identity(&self) -> Result<(i64, &str)> {
        let cursor = self.reply.get_document("cursor")?;
        let namespace = cursor.get_str("ns")?;
        Ok((cursor.get_i64("id")?, namespace.split_once('.').map_or(namespace, |(_, collection)| collection)))
    }
}

/// Whether the work may succeed if it opens its cursors again.
pub(crate) fn may_restart(error: &anyhow::Error) -> bool {
    error.is::<CursorLost>() || code_of(error).is_some_and(|code| CURSOR_ENDED.contains(&code))
}
