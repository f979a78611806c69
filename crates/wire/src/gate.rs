//! Which commands pass through the router's gate, and what it is told of them.

use waybill_router::{Arrival, Context, Heading, Place, Result};

use crate::call::Call;
use crate::commands::{CONFIG_DATABASE, Command, Kind};
use crate::outline::Outline;

/// Only new reads and writes of documents wait. A `getMore` has memory and versions kept for it, and an operator's commands must work under overload.
pub(crate) async fn pass(command: &'static Command, call: &Call<'_>, context: &mut Context) -> Result<Option<Place>> {
    if !is_for_documents(command, call) {
        return Ok(None);
    }
    let (tenant, collection) = (call.connection.tenant(), call.subject.peek().as_str().unwrap_or(""));
    let heading = || {
        let outline = Outline::of_call(command, call);
        let inserted = || outline.first_statement().filter(|_| command.name == "insert").map(Heading::Insert);
        outline.filter().map(Heading::Filter).or_else(inserted).unwrap_or(Heading::Unknown)
    };
    let arrival = Arrival { tenant, command: command.name, database: call.database, collection };
    call.worker().admit(context, arrival, heading).await
}

pub(crate) fn is_for_documents(command: &Command, call: &Call<'_>) -> bool {
    let is_read = matches!(command.name, "find" | "aggregate" | "count" | "distinct");
    command.kind == Kind::Write || is_read && !["admin", CONFIG_DATABASE].contains(&call.database)
}
