//! Checks made while decoding, so that a message or a record which decodes is one that the cores can trust not to
//! make them panic. Every field that holds a `Document` has `#[serde(deserialize_with = "well_formed")]`.

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use waybill_document::is_well_formed;

use crate::Document;

pub fn well_formed<'de, D: Deserializer<'de>, T: Deserialize<'de> + Documents>(input: D) -> Result<T, D::Error> {
    let documents = T::deserialize(input)?;
    if documents.are_well_formed() { Ok(documents) } else { Err(D::Error::custom("malformed BSON")) }
}

pub trait Documents {
    fn are_well_formed(&self) -> bool;
}

impl Documents for Document {
    fn are_well_formed(&self) -> bool {
        is_well_formed(self)
    }
}

impl<T: Documents> Documents for Option<T> {
    fn are_well_formed(&self) -> bool {
        self.iter().all(T::are_well_formed)
    }
}

impl<T: Documents> Documents for Vec<T> {
    fn are_well_formed(&self) -> bool {
        self.iter().all(T::are_well_formed)
    }
}

/// No count that rises by ones gets this far, and one beneath it can be added to without overflow.
pub const COUNT_MAX: u64 = 1 << 60;

pub fn countable<'de, D: Deserializer<'de>>(input: D) -> Result<u64, D::Error> {
    let count = u64::deserialize(input)?;
    if count <= COUNT_MAX { Ok(count) } else { Err(D::Error::custom("an impossible count")) }
}

/// For a size or a tally, which is only reported or weighed. Those of every group can be added up without overflow.
pub(crate) fn amount<'de, D: Deserializer<'de>>(input: D) -> Result<u64, D::Error> {
    u64::deserialize(input).map(|amount| amount.min(AMOUNT_MAX))
}

pub(crate) fn amounts<'de, D: Deserializer<'de>, K: Deserialize<'de>>(input: D) -> Result<Vec<(K, u64)>, D::Error> {
    let amounts = Vec::<(K, u64)>::deserialize(input)?;
    Ok(amounts.into_iter().map(|(name, amount)| (name, amount.min(AMOUNT_MAX))).collect())
}

const AMOUNT_MAX: u64 = 1 << 48;

#[cfg(test)]
mod tests {
    use crate::{COUNT_MAX, Document, Query, Tally, Term, decode, encode};

    #[test]
    fn a_malformed_document_does_not_decode() {
        let query = |filter| encode(&Query { filter: Document::from_static(filter), sort: None, hint: None });
        assert!(decode::<Query>(&query(b"\x08\0\0\0\x0aa\0\0")).is_ok());
        assert!(decode::<Query>(&query(b"\x08\0\0\0\x10a\0\0")).is_err());
    }

    #[test]
    fn nor_does_a_count_that_would_overflow() {
        assert!(decode::<Term>(&encode(&Term(u64::MAX))).is_err());
    }

    #[test]
    fn the_tallies_of_thousands_of_groups_can_be_added_up() {
        let sent = Tally { documents: COUNT_MAX, bytes: COUNT_MAX };
        let tally = decode::<Tally>(&encode(&sent)).unwrap();
        assert!(tally.documents.max(tally.bytes).checked_mul(10_000).is_some());
    }
}
