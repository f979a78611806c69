//! A collection's options, as `create` and `collMod` give them and `listCollections` shows them.

use bson::{RawDocument, RawDocumentBuf};
use waybill_document::{
    Cap, Code, Collation, Error, FilterCache, IndexSpec, MetaField, Result, Validator, compare, field, trusted,
};
use waybill_protocol::{Document, IMAGES_OPTION, IndexId, RESTORING_OPTION};

use crate::fields::shared;
use crate::packing::check_new_options;
use crate::{CollectionEntry, IndexChoice, IndexEntry, TimeSeries};

/// What `collMod` asks for. Each document holds the fields to set.
#[derive(Clone, Debug)]
pub struct Modification {
    pub options: Document,
    pub index: Option<(IndexChoice, Document)>,
    pub read_only: Option<bool>,
}

impl CollectionEntry {
    /// For an entry that has not been stored yet.
    pub fn with_options(self, options: &RawDocument) -> Result<Self> {
        let mut entry = self.with_options_alone(options)?;
        if let Some(spec) = TimeSeries::of_options(options)?.map_or(Ok(None), |series| series.series_index())? {
            entry.begin_with(&spec.inheriting(entry.collation()?));
        }
        Ok(entry)
    }

    /// As `with_options`, without the ordinary index that a time series begins with.
    pub fn with_options_alone(self, options: &RawDocument) -> Result<Self> {
        Validator::parse(options)?;
        check_new_options(options)?;
        self.with_restored_options(options)
    }

    /// The rule need not compile, since an earlier release may have accepted it. It then fails the writes that need it.
    pub fn with_restored_options(self, options: &RawDocument) -> Result<Self> {
        let options = shared(options);
        Validator::stored(&options, &FilterCache::default())?;
        let mut entry = Self { options, ..self };
        let collation = entry.collation()?;
        let own = [
            (!collation.is_simple()).then(|| IndexSpec::collated_id(collation)),
            Cap::of_options(trusted(&entry.options))?.map(|_| Cap::index()),
            TimeSeries::of_options(trusted(&entry.options))?.map(|series| series.time_index()).transpose()?,
        ];
        for (place, spec) in own.iter().flatten().enumerate() {
            match entry.indexes.get_mut(place) {
                Some(index) => index.spec = shared(&spec.to_document()),
                None => entry.begin_with(spec),
            }
        }
        Ok(entry)
    }

    /// A collection that has not been stored has nothing to build an index from.
    fn begin_with(&mut self, spec: &IndexSpec) {
        let (id, spec) = (IndexId(self.last_index.0 + 1), shared(&spec.to_document()));
        self.indexes.push(IndexEntry::new(id, spec));
        self.last_index = id;
    }

    /// The default for its queries and its indexes. It never changes.
    pub fn collation(&self) -> Result<Collation> {
        Ok(Collation::of_options(trusted(&self.options))?.unwrap_or_default())
    }

    /// A restore has closed its name.
    pub fn is_restoring(&self) -> bool {
        field(trusted(&self.options), RESTORING_OPTION).is_some()
    }

    pub fn is_restores_placeholder(&self) -> bool {
        trusted(&self.options).get_str(RESTORING_OPTION).is_ok_and(|stage| stage == "adding")
    }

    /// Whether `create` with these options would have made this collection, in this release or an earlier one.
    pub fn has_options(&self, options: &RawDocument) -> bool {
        let effective = |options: &RawDocument| {
            let series = options.get_document("timeseries").ok().map(TimeSeries::in_full);
            let series = RawDocumentBuf::from_iter(series.map(|series| (bson::cstr!("timeseries"), series)));
            overlaid(&overlaid(&defaults(), &MetaField::marking(options, false)), &series)
        };
        let sorts_unasked = MetaField::keeps_order(options) && !MetaField::keeps_order(trusted(&self.options));
        !sorts_unasked
            && compare((&effective(options)).into(), (&effective(trusted(&self.options))).into())
                .is_ok_and(|order| order.is_eq())
    }

    /// The next entry, and the specification that the chosen index had before.
    pub fn modify(&self, modification: &Modification) -> Result<(Self, Option<Document>)> {
        let mut options = overlaid(trusted(&self.options), trusted(&modification.options));
        if field(trusted(&modification.options), "validator").is_some() {
            Validator::parse(trusted(&modification.options))?;
            check_new_options(trusted(&modification.options))?;
            options = overlaid(&defaults(), &options);
        }
        let is_blank = |name: &str| name == "validator" && options.get_document(name).is_ok_and(RawDocument::is_empty);
        // In the order that `create` gives them, so that a restored collection is listed as its original was.
        let order = defaults();
        let names = order.iter().flatten().map(|(name, _)| name).filter(|name| !is_blank(name.as_str()));
        let images = options.iter().flatten().filter(|(name, value)| {
            name.as_str() == IMAGES_OPTION
                && value.as_document().is_some_and(|it| it.get_bool("enabled").is_ok_and(|on| on))
        });
        let others = [
            "collation",
            "capped",
            "size",
            "max",
            "timeseries",
            "clusteredIndex",
            "expireAfterSeconds",
            MetaField::MARK,
            RESTORING_OPTION,
        ]
        .into_iter()
        .filter_map(|name| options.iter().flatten().find(|it| it.0.as_str() == name && it.1.as_str() != Some("off")));
        if field(&options, "capped").is_none() && ["size", "max"].iter().any(|name| field(&options, name).is_some()) {
            return Err(Error::new(Code::InvalidOptions, "Collection must be capped."));
        }
        let options: RawDocumentBuf = names
            .filter_map(|name| Some((name, field(&options, name.as_str())?)))
            .chain(images)
            .chain(others)
            .collect();
        let mut next = self.with_new_rules().with_restored_options(&options)?;
        next.is_read_only = modification.read_only.unwrap_or(self.is_read_only);
        next.modifications = self.modifications.wrapping_add(1);

        let Some((choice, changes)) = &modification.index else { return Ok((next, None)) };
        let id = self.find_index(choice)?.map_or(IndexId::PRIMARY, |index| index.id);
        let Some(index) = next.indexes.iter_mut().find(|index| index.id == id) else {
            if field(trusted(changes), "global").is_some() {
                return Err(crate::indexes::global_id_refusal());
            }
            return Err(Error::new(Code::BadValue, "the _id index cannot be hidden, and cannot expire documents"));
        };
        let changed = shared(&overlaid(trusted(&index.spec), trusted(changes)));
        let spec = IndexSpec::stored(&changed, &FilterCache::default())?;
        if field(trusted(changes), "prepareUnique").is_some() && !spec.is_unique() {
            self.check_may_refuse_duplicates(&spec)?;
        }
        let before = std::mem::replace(&mut index.spec, shared(&spec.to_document()));
        Ok((next, Some(before)))
    }
}

pub(crate) fn defaults() -> RawDocumentBuf {
    bson::rawdoc! { "validator": {}, "validationLevel": "strict", "validationAction": "error" }
}

/// `base`, with the fields of `changes` in place of its own or after them.
pub(crate) fn overlaid(base: &RawDocument, changes: &RawDocument) -> RawDocumentBuf {
    let kept = base.iter().flatten().map(|(name, value)| (name, field(changes, name.as_str()).unwrap_or(value)));
    kept.chain(changes.iter().flatten().filter(|(name, _)| field(base, name.as_str()).is_none())).collect()
}
