//! Dividing a filter's `$in` among the groups that own its values. Otherwise each would seek every value.

use std::collections::BTreeMap;

use bson::raw::CStr;
use bson::{RawArrayBuf, RawBson, RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};
use waybill_document::Collation;
use waybill_protocol::{GroupId, Rule, Timestamp};

use crate::Route;

type ByGroup<T> = BTreeMap<GroupId, T>;

impl Route {
    /// If the filter lists values of the shard key: for each group that owns any, a filter that lists only those. It
    /// matches the same documents there, at `time` or later. Nothing if that is too much work.
    pub fn split_list(&self, filter: &RawDocument, time: Timestamp) -> Option<ByGroup<RawDocumentBuf>> {
        let is_current = time >= self.entry().moved_at() || !Rule::SplitOnlyCurrentLists.holds();
        let is_simple = Collation::of_filter(filter).is_none_or(Collation::is_simple);
        let key = self.shard_key().filter(|key| key.paths().count() == 1 && is_current && is_simple)?;
        let path = key.paths().next().filter(|path| !path.contains('.'))?;
        waybill_document::bounded(|| Ok(self.split_filter(filter, path))).ok()?
    }

    fn split_filter(&self, filter: &RawDocument, path: &str) -> Option<ByGroup<RawDocumentBuf>> {
        let fields: Vec<_> = filter.iter().collect::<Result<_, _>>().ok()?;
        let (place, parts) = fields.iter().enumerate().find_map(|(place, &(name, value))| {
            let parts = match name.as_str() {
                "$and" => self.split_clauses(value, path),
                other if other == path => self.split_condition(name, value.as_document()?),
                _ => None,
            };
            Some((place, parts?))
        })?;
        let with = |part: RawBson| {
            let mut filter = RawDocumentBuf::new();
            for (at, &(name, value)) in fields.iter().enumerate() {
                filter.append(name, if at == place { part.as_raw_bson_ref() } else { value });
            }
            filter
        };
        Some(parts.into_iter().map(|(group, part)| (group, with(part))).collect())
    }

    fn split_clauses(&self, clauses: RawBsonRef, path: &str) -> Option<ByGroup<RawBson>> {
        let clauses: Vec<_> = clauses.as_array()?.into_iter().collect::<Result<_, _>>().ok()?;
        let split = |(place, clause): (_, &RawBsonRef)| Some((place, self.split_filter(clause.as_document()?, path)?));
        let (place, parts) = clauses.iter().enumerate().find_map(split)?;
        let with = |part: RawDocumentBuf| -> RawArrayBuf {
            let clauses = clauses.iter().enumerate();
            clauses.map(|(at, &clause)| if at == place { RawBsonRef::Document(&part) } else { clause }).collect()
        };
        Some(parts.into_iter().map(|(group, part)| (group, with(part).into())).collect())
    }

    fn split_condition(&self, name: &CStr, condition: &RawDocument) -> Option<ByGroup<RawBson>> {
        let mut lists = ByGroup::<RawArrayBuf>::new();
        for value in condition.get_array("$in").ok().filter(|_| condition.iter().count() == 1)? {
            // A pattern matches many keys.
            let value = value.ok().filter(|value| value.as_regex().is_none())?;
            let owner = self.owner(&RawDocumentBuf::from_iter([(name, value)])).ok()?;
            lists.entry(owner).or_default().push(value);
        }
        Some(lists.into_iter().map(|(group, list)| (group, rawdoc! { "$in": list }.into())).collect())
    }
}
