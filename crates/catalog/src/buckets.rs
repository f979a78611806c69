//! The form in which mongodump and mongorestore carry a time series: as the documents of `system.buckets.NAME`.
//!
//! ```text
//! {_id, control: {version: 1, min: {FIELD: VALUE}, max: {FIELD: VALUE}}, meta, data: {FIELD: {"0": VALUE, "1": VALUE}}}
//! ```
//!
//! Waybill stores no buckets. It gives those tools one for each measurement, and takes any that is not compressed.
//!
//! Invariant: what `pack` makes, `unpack` gives back byte for byte.

use std::collections::BTreeMap;

use bson::oid::ObjectId;
use bson::raw::{CStr, CString};
use bson::{DateTime, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_document::{Code, DOCUMENT_BYTES_MAX, Error, Result, field, storable};

#[derive(Clone)]
pub struct Buckets {
    time: String,
    meta: Option<CString>,
    /// MongoDB takes only a bucket that begins at a multiple of this.
    rounding_seconds: i64,
    next_serial: u64,
}

impl Buckets {
    /// Before the name of a time series.
    pub const PREFIX: &str = "system.buckets.";

    /// Absent unless they are those of a time series, as Waybill or MongoDB lists it.
    pub fn of_options(options: &RawDocument) -> Option<Self> {
        let series = options.get_document("timeseries").ok()?;
        let rounding_seconds = match (field(series, "bucketRoundingSeconds"), series.get_str("granularity")) {
            (Some(RawBsonRef::Int32(seconds)), _) => seconds.into(),
            (Some(RawBsonRef::Int64(seconds)), _) => seconds,
            (Some(RawBsonRef::Double(seconds)), _) => seconds as i64,
            (_, Ok("hours")) => 86_400,
            (_, Ok("minutes")) => 3600,
            _ => 60,
        };
        Some(Self {
            time: series.get_str("timeField").ok()?.to_owned(),
            meta: series.get_str("metaField").ok().and_then(|name| CString::try_from(name.to_owned()).ok()),
            rounding_seconds: rounding_seconds.max(1),
            next_serial: 0,
        })
    }

    /// Give a random number, so that the buckets of two dumps have different ids.
    pub fn numbered_from(self, next_serial: u64) -> Self {
        Self { next_serial, ..self }
    }

    /// A measurement that no bucket could hold stays as it is.
    pub fn pack(&mut self, measurement: &RawDocument) -> RawDocumentBuf {
        self.next_serial = self.next_serial.wrapping_add(1);
        let fits = |bucket: &RawDocumentBuf| {
            bucket.as_bytes().len() <= DOCUMENT_BYTES_MAX
                && storable(bucket, || ObjectId::from_bytes([0; 12])).is_ok()
                && self.unpack(bucket).is_ok()
        };
        self.bucket_of(measurement).filter(fits).unwrap_or_else(|| measurement.to_owned())
    }

    fn bucket_of(&self, measurement: &RawDocument) -> Option<RawDocumentBuf> {
        let seconds = measurement.get_datetime(&self.time).ok()?.timestamp_millis().div_euclid(1000);
        let start = seconds.checked_sub(seconds.rem_euclid(self.rounding_seconds))?;
        let start_date = RawBsonRef::DateTime(DateTime::from_millis(start.checked_mul(1000)?));
        let ([mut min, mut max, mut data], mut meta) = ([(); 3].map(|()| RawDocumentBuf::new()), None);
        for (place, (name, value)) in measurement.iter().flatten().enumerate() {
            if meta.is_none() && self.meta.as_ref().is_some_and(|it| it.as_str() == name.as_str()) {
                meta = Some((u16::try_from(place).ok()?, value));
                continue;
            }
            min.append(name, if name.as_str() == self.time { start_date } else { value });
            max.append(name, value);
            data.append(name, RawDocumentBuf::from_iter([(cstr!("0"), value)]));
        }
        // MongoDB asks only that an id begin with the time. A bucket has no other room for the place of its `meta`.
        let mut id = [0; 12];
        id[4..].copy_from_slice(&self.next_serial.to_be_bytes());
        id[..4].copy_from_slice(&(start as u32).to_be_bytes());
        id[4..6].copy_from_slice(&meta.map_or(0, |(place, _)| place).to_be_bytes());
        let mut bucket =
            rawdoc! { "_id": ObjectId::from_bytes(id), "control": { "version": 1, "min": min, "max": max } };
        meta.into_iter().for_each(|(_, value)| bucket.append(cstr!("meta"), value));
        bucket.append(cstr!("data"), data);
        Some(bucket)
    }

    /// What is no bucket is given as it is: dumps of release 0.3.0 have only measurements.
    pub fn unpack(&self, bucket: &RawDocument) -> Result<Vec<RawDocumentBuf>> {
        let data = bucket.get_document("data").ok().filter(|data| field(data, &self.time).is_some());
        let has_date = bucket.get_datetime(&self.time).is_ok() && (self.time != "meta" || data.is_none());
        let (Ok(control), false) = (bucket.get_document("control"), has_date) else {
            return Ok(vec![bucket.to_owned()]);
        };
        let (Some(data), Ok(1)) = (data, control.get_i32("version")) else {
            return Err(Error::unsupported("the compressed buckets of MongoDB's time series; use `waybill export`"));
        };
        let malformed = || Error::new(Code::BadValue, "a bucket's columns must be documents whose fields are numbers");
        let meta = self.meta.as_ref().map(AsRef::<CStr>::as_ref).zip(field(bucket, "meta"));
        let meta_bytes = RawDocumentBuf::from_iter(meta).as_bytes().len();
        let (mut rows, mut bytes) = (BTreeMap::<u32, Vec<_>>::new(), 0);
        for (name, column) in data.iter().flatten() {
            for (row, value) in column.as_document().ok_or_else(malformed)?.iter().flatten() {
                let row = rows.entry(row.as_str().parse().map_err(|_| malformed())?).or_default();
                // A bucket has its `meta` and each name only once, however many measurements it has.
                bytes += name.len() + size_of_val(&(name, value)) + if row.is_empty() { meta_bytes } else { 0 };
                if bytes > DOCUMENT_BYTES_MAX {
                    return Err(Error::new(Code::BSONObjectTooLarge, "a bucket's measurements are too large together"));
                }
                row.push((name, value));
            }
        }
        let id = bucket.get_object_id("_id").map_or([0; 12], |id| id.bytes());
        let measurement = |mut fields: Vec<_>| {
            let place = fields.len().min(u16::from_be_bytes([id[4], id[5]]).into());
            fields.splice(place..place, meta);
            RawDocumentBuf::from_iter(fields)
        };
        Ok(rows.into_values().map(measurement).collect())
    }

    /// The filter for the measurements of the buckets that match this one. mongodump allows it to name only `meta`.
    pub fn filter_of_measurements(&self, filter: &RawDocument) -> Result<RawDocumentBuf> {
        let mut rewritten = RawDocumentBuf::new();
        for (path, condition) in filter.iter().flatten() {
            let rest = path.as_str().strip_prefix("meta").filter(|rest| rest.is_empty() || rest.starts_with('.'));
            let Some((meta, rest)) = self.meta.as_ref().zip(rest) else {
                return Err(Error::unsupported("a filter of buckets by anything but their `meta`"));
            };
            rewritten.append(CString::try_from(format!("{}{rest}", meta.as_str()))?, condition);
        }
        Ok(rewritten)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_of_several_gives_each_its_own_fields() {
        let buckets = Buckets::of_options(&rawdoc! { "timeseries": { "timeField": "at", "metaField": "of" } }).unwrap();
        let [early, late] = [1, 2].map(DateTime::from_millis);
        let data = rawdoc! { "at": { "9": early, "10": late }, "n": { "10": 7 } };
        let bucket = |version| rawdoc! { "control": { "version": version }, "meta": "a", "data": data.clone() };
        let wanted = [rawdoc! { "of": "a", "at": early }, rawdoc! { "of": "a", "at": late, "n": 7 }];
        assert_eq!(buckets.unpack(&bucket(1)).unwrap(), wanted);
        assert!(buckets.unpack(&bucket(2)).is_err());
    }
}
