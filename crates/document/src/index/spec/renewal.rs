//! The rules by which a new index is built, and how one that an earlier release built falls short of them.

use bson::RawDocumentBuf;

use super::{IndexSpec, options::TIES_BY_POSITION};
use crate::{
    Cap, KeyVersion, Result,
    expression::after_dollars,
    value::{ValueBuf, Writer},
};

impl IndexSpec {
    /// As a new index of a capped collection is built; any other takes it `without_position`. Format 31 knows neither
    /// positions in keys nor `KeyVersion::Third`.
    pub fn with_latest_keys(mut self, is_past_format_31: bool) -> Result<Self> {
        self.pattern.set_ends_in_position(is_past_format_31 && self.may_tie_by_position());
        let version = if is_past_format_31 && self.tests_places() {
            KeyVersion::Third
        } else if self.reads_other_paths() {
            KeyVersion::Second
        } else {
            KeyVersion::First
        };
        self.with_key_version(version)
    }

    /// The stored options that would mend its answers, if it were built again with them. Nothing if it needs none.
    pub fn renewal(&self, is_capped: bool) -> Option<RawDocumentBuf> {
        let mut options = Writer::new();
        if self.has_doubtful_entries() {
            KeyVersion::Third.write(&mut options);
        } else if self.is_text() && self.key_version == KeyVersion::First {
            KeyVersion::Second.write(&mut options);
        }
        if is_capped && self.may_tie_by_position() && !self.ties_by_position() {
            options.field(TIES_BY_POSITION, ValueBuf::from(true).view());
        }
        Some(options.finish()).filter(|options| !options.is_empty())
    }

    /// As `renewal`, for an index that is to refuse duplicates, and so needs equal keys to be stored alike.
    pub fn renewal_for_uniqueness(&self) -> Option<RawDocumentBuf> {
        let mut options = Writer::new();
        options.field(TIES_BY_POSITION, ValueBuf::from(false).view());
        self.ties_by_position().then(|| options.finish())
    }

    pub fn without_position(mut self) -> Self {
        self.pattern.set_ends_in_position(false);
        self
    }

    /// Release 0.3.0 may have built it, whose filters matched other places. Nothing recorded whether it did.
    pub fn has_doubtful_entries(&self) -> bool {
        self.key_version != KeyVersion::Third && self.tests_places()
    }

    /// Whether it has a geospatial partial filter.
    pub fn tests_places(&self) -> bool {
        self.tests_places
    }

    pub(super) fn ties_by_position(&self) -> bool {
        self.pattern.ends_in_position()
    }

    pub(super) fn may_tie_by_position(&self) -> bool {
        self.special.is_none() && !self.refuses_duplicates() && self.pattern.paths().all(|path| path != Cap::POSITION)
    }
}

/// Of a filter, without compiling it. It errs towards yes.
pub(super) fn tests_places(filter: &[u8]) -> bool {
    after_dollars(filter)
        .any(|name| [&b"geoWithin\0"[..], b"geoIntersects\0", b"within\0"].iter().any(|it| name.starts_with(it)))
}
