//! Refining a shard key: giving it more fields, so that the documents which shared a key can be divided.
//!
//! The longer key is first *announced*, as a first key is. Writes must suit it from then on, no range moves, and each owner
//! checks its documents. One write to the catalog then makes it the key.
//!
//! Invariant: a refinement changes no encoded bound. A key begins with the bytes of the one that it refines, and the `MinKey`s that
//! lengthen a bound are not encoded. So groups may hear of it in any order, and past moves and orphan ranges keep their meaning.

use bson::{RawBsonRef, RawDocument};
use waybill_document::{Code, Error, KeyPattern, Result, field, trusted};
use waybill_protocol::Document;

use crate::collection::same_pattern;
use crate::fields::shared;
use crate::indexes::{Support, support};
use crate::key_zones::extend;
use crate::layout::bound;
use crate::{CollectionEntry, ComingKey, Layout, Range, ZoneRange};

impl CollectionEntry {
    /// Whether a longer key has been announced.
    pub fn is_being_refined(&self) -> bool {
        self.layout.shard_key.is_some() && self.coming_shard_key.is_some()
    }

    /// Whether this key is the collection's already. It fails if the key does not begin with the collection's.
    pub fn is_refined_to(&self, key: &KeyPattern) -> Result<bool> {
        let present = self.layout.pattern()?.ok_or_else(|| {
            Error::new(
                Code::NamespaceNotSharded,
                format!("{} is not sharded, so it has no key to refine", self.namespace),
            )
        })?;
        let fields = present.paths().count();
        if !same_pattern(&present, &key.first_fields(fields)) {
            let (key, present) = (shown(key), shown(&present));
            let message = format!("the shard key {key} does not extend the current shard key {present}");
            return Err(Error::new(Code::InvalidOptions, message));
        }
        Ok(key.paths().count() == fields)
    }

    /// The same write calls off the collection's moves, since a document could pass from a group that has not been checked to one that has.
    pub fn announce_refinement(&self, key: &ComingKey) -> Result<Self> {
        self.refined(trusted(&key.key))?.check_size()?;
        let mut next = self.announce_shard_key(Some(key));
        next.moves.running.clear();
        Ok(next)
    }

    /// Only once every owner has checked its documents against the announced key.
    pub fn refined(&self, key: &RawDocument) -> Result<Self> {
        let (present, key) = (self.layout.required_pattern()?, Layout::parse_shard_key(key)?);
        self.check_refinable(&present, &key)?;
        let greatest = |key| bound(key, RawBsonRef::MaxKey, RawBsonRef::MaxKey);
        let lengthen =
            |given: &Document| if *given == greatest(&present)? { greatest(&key) } else { extend(given, &key) };
        let range = |it: &Range| Ok(Range { min: lengthen(&it.min)?, group: it.group });
        let zone_range = |it: ZoneRange| Ok(ZoneRange { min: lengthen(&it.min)?, max: lengthen(&it.max)?, ..it });

        let mut next = Self { coming_shard_key: None, ..self.with_new_rules() };
        next.layout.shard_key = Some(shared(key.as_document()));
        next.layout.earlier_key_lengths.push(present.paths().count());
        next.layout.ranges = self.layout.ranges.iter().map(range).collect::<Result<_>>()?;
        next.zone_ranges = self.whole_zone_ranges()?.into_iter().map(zone_range).collect::<Result<_>>()?;
        // The entries of a global index have the shorter key, which will not say where a document is once its range has been split.
        next.retire(|_| true);
        next.moves.even_over = 0;
        assert_eq!(next.layout.owners(), self.layout.owners(), "refining {} has moved a bound", self.namespace);
        Ok(next)
    }

    fn check_refinable(&self, present: &KeyPattern, key: &KeyPattern) -> Result<()> {
        if field(trusted(&self.options), "timeseries").is_some() {
            return Err(Error::unsupported("refineCollectionShardKey on a time series"));
        }
        let specs = self.specs()?;
        // An index spans groups for its whole life or never.
        let mut guarded = specs[1..].iter().map(|(_, spec)| spec).filter(|it| it.refuses_duplicates());
        if let Some(spec) = guarded.find(|it| it.is_confined_by(present) && !it.is_confined_by(key)) {
            let message = format!(
                "the unique index {} begins with the current shard key but not with {}: drop it, refine the key, and create it again",
                spec.name(),
                shown(key)
            );
            return Err(Error::new(Code::InvalidOptions, message));
        }
        let building = self.building();
        let mut usable = specs.iter().filter(|(id, spec)| !building.contains(id) && !spec.is_hidden());
        if !usable.any(|(_, spec)| support(spec, key) == Support::Exact) {
            let message = "Please create an index that starts with the proposed shard key before refining the collection's shard \
                           key. It must not be sparse, partial or hidden, and must have the simple collation";
            return Err(Error::new(Code::InvalidOptions, message));
        }
        Ok(())
    }
}

impl Layout {
    /// The keys that the present one has refined, latest first.
    pub(crate) fn earlier_keys(&self) -> Result<Vec<KeyPattern>> {
        let key = self.pattern()?;
        Ok(self
            .earlier_key_lengths
            .iter()
            .rev()
            .filter_map(|&fields| Some(key.as_ref()?.first_fields(fields)))
            .collect())
    }
}

fn shown(key: &KeyPattern) -> bson::Document {
    key.as_document().try_into().unwrap_or_default()
}
