//! `find`, `count` and `insert` on `system.buckets.NAME`, by which mongodump and mongorestore reach a time series.

use waybill_catalog::{Action, Buckets};
use waybill_document::{Code, Error, trusted};
use waybill_protocol::Document;
use waybill_router::{Find, Operation, Result};

use crate::call::{BATCH_WRITES_MAX, Call};
use crate::frame::MESSAGE_BYTES_MAX;

/// Each needs its right on the time series, and must call `Series::named_by`.
pub(crate) const COMMANDS: [&str; 3] = ["find", "count", "insert"];

pub(super) struct Series {
    pub(super) namespace: String,
    pub(super) buckets: Buckets,
}

impl Series {
    /// The one whose buckets are the command's subject. If there is none, the name is like any other reserved one.
    pub(super) async fn named_by(
        call: &Call<'_>,
        operation: &mut Operation,
        action: Action,
    ) -> Result<Option<Box<Self>>> {
        let subject = call.subject.peek().as_str().unwrap_or_default();
        let Some(name) = subject.strip_prefix(Buckets::PREFIX) else { return Ok(None) };
        call.namespace()?;
        let namespace = [call.database, ".", name].concat();
        let found = Box::pin(operation.ddl().describe_collection(&namespace)).await?;
        let buckets = found.and_then(|found| Buckets::of_options(trusted(&found.options)));
        call.require(|user| buckets.is_some() || user.may_use(action, call.database, subject))?;
        Ok(buckets.map(|buckets| Box::new(Self { namespace, buckets })))
    }

    /// Makes a query of the buckets one of the measurements.
    pub(super) fn translate(&self, find: &mut Find) -> Result<(), Error> {
        if find.projection.is_some() || find.query.sort.is_some() {
            return Err(Error::unsupported("sorting or projecting the buckets of a time series"));
        }
        find.query.filter = self.buckets.filter_of_measurements(trusted(&find.query.filter))?.into_bytes().into();
        Ok(())
    }

    /// The measurements, and the place of each one's bucket.
    pub(super) fn unpack(&self, buckets: &[Document]) -> Result<(Vec<Document>, Vec<usize>), Error> {
        let (mut measurements, mut places, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (place, bucket) in buckets.iter().enumerate() {
            for measurement in self.buckets.unpack(trusted(bucket))? {
                bytes += measurement.as_bytes().len();
                measurements.push(measurement.into_bytes().into());
                places.push(place);
            }
            if bytes > MESSAGE_BYTES_MAX || places.len() > BATCH_WRITES_MAX {
                return Err(Error::new(Code::InvalidLength, "these buckets hold too much for one insert; send fewer"));
            }
        }
        Ok((measurements, places))
    }
}
