//! Sends a read or a write by a route, and brings the group or the route up to date if they disagree.

use std::sync::Arc;

use waybill_catalog::Route;
use waybill_document::Code;
use waybill_protocol::{Failure, GroupId, Page, Read, ReadTime, Reply, Request, Timestamp, Write, Written};

use crate::Operation;
use crate::error::{Cause, Fault, unexpected_reply};
use crate::runtime::Answer;

impl Operation {
    pub(crate) async fn ask_read(&self, route: &Arc<Route>, group: GroupId, read: Read) -> Result<Page, Fault> {
        match self.ask(route, group, Request::Read(read)).await? {
            Reply::Page(page) => Ok(page),
            _ => Err(unexpected_reply().into()),
        }
    }

    pub(crate) async fn ask_write(&self, route: &Arc<Route>, group: GroupId, write: Write) -> Result<Written, Fault> {
        match self.ask(route, group, Request::Write(write)).await? {
            Reply::Written(written) => Ok(written),
            _ => Err(unexpected_reply().into()),
        }
    }

    async fn ask(&self, route: &Arc<Route>, group: GroupId, request: Request) -> Result<Reply, Fault> {
        match self.call(group, request).await {
            Answer { result: Ok(reply), .. } => Ok(reply),
            answer => Box::pin(self.ask_again(route.clone(), group, answer)).await,
        }
    }

    async fn ask_again(&self, mut route: Arc<Route>, group: GroupId, mut answer: Answer) -> Result<Reply, Fault> {
        loop {
            let Answer { mut request, result } = answer;
            match result {
                Ok(reply) => return Ok(reply),
                Err(Failure::Error(cause)) => return Err(cause.into()),
                Err(Failure::Overloaded | Failure::Congested) => return Err(unexpected_reply().into()),
                Err(Failure::UnknownCollection) => {
                    self.call(group, Request::Install(route.entry().install())).await.reply()?;
                }
                Err(Failure::StaleRouting) => {
                    if self.worker.0.links.borrow().is_gone(group) && !route.groups().contains(&group) {
                        let message = "the group that held the documents of that time has been removed";
                        return Err(Cause::new(Code::SnapshotUnavailable, message).into());
                    }
                    // A scan's groups have all answered at its time, so any later move is later than that too.
                    let goes_on = matches!(&request, Request::Read(read) if read.resume.is_some());
                    let fits = |later: &Arc<Route>| {
                        later.places_like(&route)
                            || goes_on
                                && later.entry().id == route.entry().id
                                && later.entry().placed_at <= read_time(&request)
                    };
                    let later = self.worker.route_after(&route).await?;
                    route = later.filter(|later| fits(later) && !self.needs_same_definition).ok_or(Fault::Moved)?;
                    if let Request::Read(Read { collection, .. }) | Request::Write(Write { collection, .. }) =
                        &mut request
                    {
                        *collection = route.reference();
                    }
                }
            }
            answer = self.call(group, request).await;
        }
    }

    fn call(&self, group: GroupId, request: Request) -> impl Future<Output = Answer> {
        self.worker.call(group, request, self.transaction().and_then(|transaction| transaction.watch(group)))
    }
}

fn read_time(request: &Request) -> Timestamp {
    match request {
        Request::Read(Read { time: ReadTime::At(time), .. }) => *time,
        _ => Timestamp::ZERO,
    }
}
