//! Folding the deltas of documents that have fallen idle. They would otherwise stay among the keys for good, as would
//! a deletion that a store kept when it was told to remove it.
//!
//! Like sweeping, it costs no log entries: each member folds its own rows, at or beneath the horizon.
//!
//! Invariant: a fold stores the version that was there already, under the same time, or removes a document that was
//! deleted by the horizon. So no read can tell.

use waybill_protocol::Timestamp;

use crate::{Chain, Mutation, Rows, Store, StoreError, Table, VersionKind, split_version, version_key};

/// A document is stored whole again once its merged delta is this share of it. That takes a read and a rewrite of all
/// its bytes, and leaves as much garbage, where merging touches only the keys.
const DOCUMENT_BYTES_PER_DELTA_BYTE: usize = 8;
const BYTES_PER_ROW: usize = 256;
/// A removal takes a scan of its own.
const ROWS_PER_REMOVAL: usize = 16;

/// What becomes of an idle document's rows.
pub enum Fold {
    /// One row stands for the deltas that are `replaced`, which are newest first. A `Sweeper` drops any others.
    Merge { key: Vec<u8>, value: Vec<u8>, replaced: Vec<Vec<u8>> },
    /// The latest version is this `deletion`.
    Removal { deletion: Vec<u8> },
}

impl Fold {
    /// Goes through about `rows_max` of `keys`, a scan of `store` that begins at a document's start and may hide values.
    /// Also returns the document to go on from, unless the scan has ended.
    pub fn find(
        store: &dyn Store,
        keys: &mut dyn Rows,
        horizon: Timestamp,
        rows_max: usize,
    ) -> Result<(Vec<Self>, Option<Vec<u8>>), StoreError> {
        let (mut folds, mut rows) = (Vec::new(), 0);
        let (mut last_document, mut idle) = (Vec::new(), None::<Idle>);
        while keys.advance()? {
            let Some((document, time, kind)) = split_version(keys.key()) else { continue };
            if document != last_document {
                if rows >= rows_max {
                    return Ok((folds, Some(document.to_vec())));
                }
                document.clone_into(&mut last_document);
                idle = (kind == VersionKind::Delta && time <= horizon).then(|| Idle { time, ..Idle::default() });
                if kind == VersionKind::Deleted && time <= horizon {
                    folds.push(Self::Removal { deletion: keys.key().to_vec() });
                    rows += ROWS_PER_REMOVAL;
                }
            }
            rows += 1;
            let Some(mut found) = idle.take() else { continue };
            found.keys.push(keys.key().to_vec());
            match kind {
                VersionKind::Delta | VersionKind::Merged => {
                    idle = value_of(store, keys)?.map(|delta| {
                        rows += delta.len() / BYTES_PER_ROW;
                        found.chain.push(time, kind, &delta);
                        found
                    });
                }
                VersionKind::Whole => {
                    let fold = found.fold(document, || value_of(store, keys))?;
                    if let Some(Self::Merge { value, .. }) = &fold {
                        rows += value.len() / BYTES_PER_ROW;
                    }
                    folds.extend(fold);
                }
                VersionKind::Deleted => {}
            }
        }
        Ok((folds, None))
    }

    /// It may be applied only while the store has this row. Otherwise it could bring back a document that has been removed.
    pub fn required_key(&self) -> &[u8] {
        match self {
            Self::Merge { replaced, .. } => &replaced[0],
            Self::Removal { deletion } => deletion,
        }
    }

    /// They must be applied together.
    pub fn mutations(&self) -> impl Iterator<Item = Mutation<'_>> {
        let table = Table::Documents;
        let (first, replaced) = match self {
            Self::Merge { key, value, replaced } => (Mutation::Put { table, key, value }, &replaced[..]),
            Self::Removal { deletion } => (Mutation::DeleteVersions { newest: deletion }, &[][..]),
        };
        [first].into_iter().chain(replaced.iter().map(move |key| Mutation::Delete { table, key }))
    }
}

/// A document whose latest version is a delta, and no later than the horizon.
#[derive(Default)]
struct Idle {
    time: Timestamp,
    chain: Chain,
    keys: Vec<Vec<u8>>,
}

impl Idle {
    /// Deltas that do not fit are left for a reader to report.
    fn fold(
        mut self,
        document: &[u8],
        read_whole: impl FnOnce() -> Result<Option<Vec<u8>>, StoreError>,
    ) -> Result<Option<Fold>, StoreError> {
        let Some((merged, document_bytes)) = self.chain.merged() else { return Ok(None) };
        let (kind, value) = if merged.len() * DOCUMENT_BYTES_PER_DELTA_BYTE >= document_bytes {
            (VersionKind::Whole, read_whole()?.and_then(|whole| self.chain.apply_to(&whole)))
        } else {
            self.keys.truncate(1);
            (VersionKind::Merged, (self.chain.deltas() > 1).then_some(merged))
        };
        Ok(value.map(|value| Fold::Merge { key: version_key(document, self.time, kind), value, replaced: self.keys }))
    }
}

/// `None` if the row has been removed since the scan began.
fn value_of(store: &dyn Store, keys: &dyn Rows) -> Result<Option<Vec<u8>>, StoreError> {
    if keys.value().is_empty() { store.get(Table::Documents, keys.key()) } else { Ok(Some(keys.value().to_vec())) }
}
