//! `configureFailPoint`, for MongoDB's `failCommand` and for the points at which the router can hold commits.
//!
//! `{configureFailPoint: "holdAfterVotes", mode: "alwaysOn", data: {namespace: "db.collection"}}` parks commits until
//! the same point is set to `"off"`. `serverStatus` counts those that wait at each point, under `parked`.

use bson::RawBsonRef;
use waybill_document::{Code, Error};
use waybill_router::{HoldPoint, Result};

use crate::arguments::Arguments;
use crate::call::Call;
use crate::fail_point::{Fault, Schedule};

const ALWAYS: Schedule = Schedule { skip: 0, times: u64::MAX };

pub(super) async fn configure_fail_point(call: &mut Call<'_>) -> Result<()> {
    let name: &str = call.subject()?;
    let schedule = schedule(&mut call.arguments)?;
    let data = call.arguments.document_or_empty("data")?;
    let mut data = Arguments::of("data", &data)?;
    call.finish_arguments()?;

    if matches!(name, "failCommand" | "failGetMoreAfterCursorCheckout") {
        let read = if name == "failCommand" { Fault::read } else { Fault::read_for_get_more };
        let fault = schedule.map(|schedule| read(data).map(|fault| (schedule, fault))).transpose()?;
        call.connection.host.shared.fail_points.arm(fault);
        return Ok(());
    }
    let point = HoldPoint::ALL.into_iter().find(|point| point.name() == name);
    let point = point.ok_or_else(|| Error::unsupported(format_args!("the fail point '{name}'")))?;
    let namespace = data.optional::<&str>("namespace")?.map(str::to_owned);
    data.finish()?;
    let router = call.worker().router();
    call.reply.count("count", router.parked(point));
    match schedule {
        None => router.lift(point),
        Some(ALWAYS) => router.hold(point, namespace)?,
        Some(_) => return Err(Error::new(Code::BadValue, format!("{name} is either alwaysOn or off")).into()),
    }
    Ok(())
}

fn schedule(arguments: &mut Arguments) -> Result<Option<Schedule>, Error> {
    match arguments.required("mode")? {
        RawBsonRef::String("off") => Ok(None),
        RawBsonRef::String("alwaysOn") => Ok(Some(ALWAYS)),
        mode => {
            let mut mode = arguments.nested("mode", arguments.convert("mode", mode)?)?;
            let (skip, times) = (mode.optional("skip")?, mode.optional("times")?);
            mode.finish()?;
            Ok(Some(Schedule { skip: skip.unwrap_or(ALWAYS.skip), times: times.unwrap_or(ALWAYS.times) }))
        }
    }
}
