//! Making an index unique where it stands.
//!
//! A *conversion* is a state of the one index. While it lasts, the index takes no new duplicates, and groups prove that it has no
//! old ones by building its *trial*: the same keys, unique, hidden, and with no lifetime. One write to the entry ends that,
//! and makes the index unique or leaves it as it was.
//!
//! Invariant: the trial is derived from its index each time, so no command can name it, change it or leave it behind.
//!
//! It is stored as an index that is being built. Format 30 would take it for a copy of its own, so a conversion waits for a gate.

use bson::cstr;
use waybill_document::{IndexSpec, Result, WorkMeter, field, trusted};
use waybill_protocol::{Document, IndexId};

use crate::fields::shared;
use crate::options::overlaid;
use crate::{CollectionEntry, IndexEntry};

/// Tells a trial from an index that a client made. Every release accepts this option, and none stores it.
const TRIAL_MARK: &bson::raw::CStr = cstr!("dropDups");

impl IndexEntry {
    /// As groups are to enforce it.
    pub(crate) fn enforced_spec(&self) -> Document {
        match self.conversion {
            Some(_) => shared(&overlaid(trusted(&self.spec), &bson::rawdoc! { "prepareUnique": true })),
            None => self.spec.clone(),
        }
    }

    fn trial(&self) -> Option<Self> {
        let id = self.conversion?;
        let mut spec =
            self.parsed().expect("it was parsed when its conversion was begun or read").trial().to_document();
        spec.append(TRIAL_MARK, false);
        Some(Self { building: true, ..Self::new(id, shared(&spec)) })
    }

    pub(crate) fn finish_conversion(&mut self) {
        let spec = self.parsed().expect("it was parsed when its conversion was begun or read");
        (self.spec, self.conversion) = (shared(&spec.made_unique().to_document()), None);
    }
}

impl CollectionEntry {
    /// For a built index that is not being converted.
    pub fn begin_conversion(&self, index: &IndexEntry) -> Result<Self> {
        let unique = shared(&index.parsed()?.made_unique().to_document());
        let unique = IndexSpec::stored(&unique, &Default::default())?;
        self.check_may_refuse_duplicates(&unique)?;
        let (spares, mut others) = (self.spares_of(&[index.id])?, self.specs()?.split_off(1));
        others.retain(|(id, _)| *id != index.id && !spares.contains(id));
        self.find_equivalent(&unique, &others, &WorkMeter::start())?;
        let mut next = self.redefined();
        next.last_index = IndexId(self.last_index.0 + 1);
        next.indexes.iter_mut().filter(|it| it.id == index.id).for_each(|it| it.conversion = Some(next.last_index));
        Ok(next)
    }

    /// The indexes that are being converted, as they will be. No other change may rule one out meanwhile.
    pub(crate) fn once_converted(&self) -> Result<Vec<(IndexId, IndexSpec)>> {
        let converting = self.indexes.iter().filter(|index| index.conversion.is_some());
        converting.map(|index| Ok((index.id, index.parsed()?.made_unique()))).collect()
    }

    /// The index that a build's is the trial of, or else that one itself.
    pub fn subject_of(&self, built: IndexId) -> IndexId {
        self.indexes.iter().find(|index| index.conversion == Some(built)).map_or(built, |index| index.id)
    }

    /// The copies of these indexes that release 0.3.0 made to convert them, and left behind.
    pub fn spares_of(&self, ids: &[IndexId]) -> Result<Vec<IndexId>> {
        let specs = self.specs()?;
        let is_spare = |spec: &IndexSpec| specs.iter().any(|(id, other)| ids.contains(id) && spec.is_spare_of(other));
        Ok(specs.iter().filter(|(_, spec)| is_spare(spec)).map(|(id, _)| *id).collect())
    }

    /// The indexes by which documents expire. As in MongoDB, a hashed one may have a lifetime, which means nothing.
    /// Nor does a spare's, which no client gave it.
    pub fn expiring_indexes(&self) -> Result<Vec<(IndexId, IndexSpec)>> {
        let built = self.indexes.iter().filter(|index| !index.building);
        let specs = built.map(|index| Ok((index.id, index.parsed()?))).collect::<Result<Vec<_>>>()?;
        let expires =
            |spec: &IndexSpec| spec.lifetime().is_some() && !spec.pattern().is_hashed() && !spec.may_be_spare();
        Ok(specs.into_iter().filter(|(_, spec)| expires(spec)).collect())
    }

    /// As they are stored, and as groups keep them.
    pub(crate) fn indexes_and_trials(&self) -> impl Iterator<Item = IndexEntry> {
        self.indexes.iter().cloned().chain(self.indexes.iter().filter_map(IndexEntry::trial))
    }
}

/// Undoes `indexes_and_trials`.
pub(crate) fn fold_trials(stored: Vec<IndexEntry>) -> Result<Vec<IndexEntry>> {
    let mut indexes = Vec::<IndexEntry>::with_capacity(stored.len());
    for index in stored {
        let is_trial = index.building && field(trusted(&index.spec), TRIAL_MARK.as_str()).is_some();
        let trial = is_trial.then(|| index.parsed()).transpose()?;
        let subject =
            trial.and_then(|trial| indexes.iter_mut().find(|it| it.parsed().is_ok_and(|it| trial.is_spare_of(&it))));
        match subject {
            Some(subject) => subject.conversion = Some(index.id),
            None => indexes.push(index),
        }
    }
    Ok(indexes)
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;
    use waybill_document::Code;

    use super::*;
    use crate::SystemCollection;

    #[test]
    fn an_index_that_is_being_converted_rules_out_what_a_unique_one_does() {
        let seal = |name: &str, unique: bool| {
            IndexSpec::parse(&rawdoc! { "key": { "seal": 1 }, "name": name, "unique": unique }).unwrap()
        };
        let blank = SystemCollection::Nothing.route().entry().clone();
        let plain = blank.with_empty_indexes(&[seal("seal", false)]).unwrap().unwrap();
        let refusals = |entry: &CollectionEntry| {
            let sharded = entry.begin_sharding(&rawdoc! { "depot": 1 }, false, &entry.layout.groups());
            [sharded.err(), entry.begin_indexes(&[seal("twin", true)]).err()].map(|it| it.map(|error| error.code))
        };
        assert_eq!(refusals(&plain), [None, None]);
        let converting = plain.begin_conversion(&plain.indexes[0]).unwrap();
        assert_eq!(refusals(&converting), [Some(Code::InvalidOptions), Some(Code::IndexOptionsConflict)]);
    }
}
