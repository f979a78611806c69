//! Which commands pass through the router's gate, and what it is told of them.

use bson::RawDocument;
use waybill_document::field;
use waybill_router::{Arrival, Context, Heading, Place, Result};

use crate::call::Call;
use crate::commands::{CONFIG_DATABASE, Command, Kind};
use crate::outline::Outline;

/// Only new reads and writes of documents wait. A `getMore` has memory and versions kept for it, and an operator's commands must work under overload.
pub(crate) async fn pass(command: &'static Command, call: &Call<'_>, context: &mut Context) -> Result<Option<Place>> {
    if !is_for_documents(command, call) {
        return Ok(None);
    }
    let bulk = (command.name == "bulkWrite").then(|| first_of_bulk(Outline::of_call(command, call))).flatten();
    let named = || (call.database, call.subject.peek().as_str().unwrap_or(""));
    let (tenant, (database, collection)) = (call.connection.tenant(), bulk.map_or_else(named, |(names, _)| names));
    let heading = || {
        if let Some((_, write)) = bulk {
            let part = |name| field(write, name)?.as_document();
            let inserted = || part("document").map(Heading::Insert);
            return part("filter").map(Heading::Filter).or_else(inserted).unwrap_or(Heading::Unknown);
        }
        let outline = Outline::of_call(command, call);
        let inserted = || outline.first_statement().filter(|_| command.name == "insert").map(Heading::Insert);
        outline.filter().map(Heading::Filter).or_else(inserted).unwrap_or(Heading::Unknown)
    };
    let arrival = Arrival { tenant, command: command.name, database, collection };
    call.worker().admit(context, arrival, heading).await
}

/// A `bulkWrite`'s first write, after its database and collection. Drivers list those in the order of their first use.
fn first_of_bulk(outline: Outline<'_>) -> Option<((&str, &str), &RawDocument)> {
    let (write, namespace) = (outline.first_of("ops")?, field(outline.first_of("nsInfo")?, "ns")?.as_str()?);
    let place = ["insert", "update", "delete"].into_iter().find_map(|verb| field(write, verb))?;
    let is_first = place.as_i32() == Some(0) || place.as_i64() == Some(0);
    Some((namespace.split_once('.')?, write)).filter(|_| is_first)
}

pub(crate) fn is_for_documents(command: &Command, call: &Call<'_>) -> bool {
    let is_read = matches!(command.name, "find" | "aggregate" | "count" | "distinct");
    command.kind == Kind::Write || is_read && !["admin", CONFIG_DATABASE].contains(&call.database)
}

#[cfg(test)]
mod tests {
    use bson::rawdoc;

    use super::*;
    use crate::frame::Message;

    #[test]
    fn a_bulk_write_goes_by_its_first_write_or_else_is_bound_for_no_known_collection() {
        for (place, names) in [(0, Some(("freight", "stock.old"))), (1, None)] {
            let write = rawdoc! { "update": place, "filter": { "site": 1 } };
            let namespaces = bson::rawbson!([{ "ns": "freight.stock.old" }, { "ns": "freight.other" }]);
            let body = rawdoc! { "bulkWrite": 1, "ops": [write.clone()], "nsInfo": namespaces, "$db": "admin" };
            let message = Message { body: body.into_bytes().into(), sequences: Default::default() };
            assert_eq!(first_of_bulk(Outline::of(&message)), names.map(|names| (names, &*write)));
        }
    }
}
