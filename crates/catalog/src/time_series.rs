//! Time series collections. A measurement is stored as any document is, so the options only call for a date in each, and for two indexes.

use bson::raw::CStr;
use bson::{RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, Error, IndexSpec, Result, field};

pub struct TimeSeries<'a> {
    time: &'a CStr,
    meta: Option<&'a CStr>,
    lifetime: Option<RawBsonRef<'a>>,
}

impl<'a> TimeSeries<'a> {
    /// The name of the index on its dates, which expires measurements and is never listed.
    pub const INDEX: &'static str = waybill_document::TIME_INDEX;

    pub(crate) fn of_options(options: &'a RawDocument) -> Result<Option<Self>> {
        let invalid = |message: &str| Err(Error::new(Code::InvalidOptions, message));
        let lifetime = field(options, "expireAfterSeconds");
        if lifetime.and(field(options, "clusteredIndex")).is_some() {
            return Err(Error::unsupported("expireAfterSeconds with clusteredIndex"));
        }
        let Ok(given) = options.get_document("timeseries") else {
            return lifetime.map_or(Ok(None), |_| invalid("'expireAfterSeconds' is only for time series collections"));
        };
        if ["validator", "capped"].iter().any(|name| field(options, name).is_some()) {
            return invalid("'timeseries' is not allowed with 'validator' or 'capped'");
        }
        let (mut time, mut meta) = (None, None);
        for (name, value) in given.iter().flatten() {
            match (name.as_str(), value.as_str()) {
                ("timeField", Some(path)) => time = Some(<&CStr>::try_from(path)?),
                ("metaField", Some(path)) => meta = Some(<&CStr>::try_from(path)?),
                // These size MongoDB's buckets.
                ("granularity", Some("seconds" | "minutes" | "hours")) => {}
                ("bucketMaxSpanSeconds" | "bucketRoundingSeconds", None) => {}
                _ => {
                    return Err(Error::new(
                        Code::BadValue,
                        format!("'timeseries.{name}' is unknown, or has a bad value"),
                    ));
                }
            }
        }
        let time =
            time.ok_or_else(|| Error::new(Code(40414), "'timeseries.timeField' is missing but a required field"))?;
        if meta == Some(time)
            || meta.into_iter().chain([time]).any(|it| it.as_str().contains('.') || it.as_str() == "_id")
        {
            return invalid("'timeField' and 'metaField' must be two top-level fields other than _id");
        }
        Ok(Some(Self { time, meta, lifetime }))
    }

    /// The option `timeseries` in one order, and with its defaults.
    pub(crate) fn in_full(given: &RawDocument) -> RawDocumentBuf {
        let span = match given.get_str("granularity") {
            Ok("minutes") => 86_400,
            Ok("hours") => 2_592_000,
            _ => 3600,
        };
        let defaults = rawdoc! {
            "timeField": null, "metaField": null, "granularity": "seconds",
            "bucketMaxSpanSeconds": span, "bucketRoundingSeconds": null,
        };
        crate::options::overlaid(&defaults, given)
    }

    pub(crate) fn time_index(&self) -> Result<IndexSpec> {
        let mut spec =
            rawdoc! { "key": RawDocumentBuf::from_iter([(self.time, 1)]), "name": Self::INDEX, "global": false };
        self.lifetime.into_iter().for_each(|lifetime| spec.append(cstr!("expireAfterSeconds"), lifetime));
        IndexSpec::parse(&spec)
    }

    /// An ordinary index, which a new collection begins with.
    pub(crate) fn series_index(&self) -> Result<Option<IndexSpec>> {
        let spec = |meta| rawdoc! { "key": RawDocumentBuf::from_iter([(meta, 1), (self.time, 1)]) };
        self.meta.map(|meta| IndexSpec::parse(&spec(meta))).transpose()
    }
}
