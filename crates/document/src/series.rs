//! The `metaField` of a time series. As in MongoDB, a new measurement has the names within that sorted, at every depth, so that
//! writers whose maps have no order feed one series. A filter or an update is taken as it is written.

use bson::{RawDocument, RawDocumentBuf};

use crate::{
    Filter, Result, path,
    value::{Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Copy)]
pub struct MetaField<'a>(&'a str);

impl<'a> MetaField<'a> {
    pub fn of_options(options: &'a RawDocument) -> Option<Self> {
        options.get_document("timeseries").ok()?.get_str("metaField").ok().map(Self)
    }

    /// Nothing if the measurement is in order as it is.
    pub fn sorted(self, measurement: &RawDocument) -> Result<Option<RawDocumentBuf>> {
        work::bounded(|| {
            let given = Value::from(measurement).get(self.0);
            let sorted = with_names_sorted(given);
            Ok((sorted.view().bytes != given.bytes).then(|| path::with(measurement.into(), self.0, sorted.view())))
        })
    }

    /// What an upsert is to insert in a collection with these options. If its filter demands another order it keeps that, or
    /// each repeat would insert again.
    pub fn upserted(options: &'a RawDocument, filter: &Filter, made: RawDocumentBuf) -> Result<RawDocumentBuf> {
        let sorted = Self::of_options(options).map_or(Ok(None), |field| field.sorted(&made))?;
        Ok(sorted.filter(|sorted| filter.matches(sorted) == filter.matches(&made)).unwrap_or(made))
    }
}

fn with_names_sorted(value: Value) -> ValueBuf {
    if !value.is_container() {
        return value.into();
    }
    let (mut fields, mut out) = (Vec::from_iter(value.fields()), Writer::new());
    if value.is_document() {
        fields.sort_by_key(|(name, _)| *name);
    }
    fields.into_iter().for_each(|(name, inner)| out.field(name, with_names_sorted(inner).view()));
    out.into_value(value.kind)
}
