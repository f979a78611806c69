//! Sends a read or a write by a route, and brings the group or the route up to date if they disagree.

use std::sync::Arc;

use waybill_catalog::Route;
use waybill_protocol::{Failure, GroupId, Page, Read, Reply, Request, Write, Written};

use crate::Operation;
use crate::error::{Fault, unexpected_reply};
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
                Err(Failure::Overloaded) => return Err(unexpected_reply().into()),
                Err(Failure::UnknownCollection) => {
                    self.call(group, Request::Install(route.entry().install())).await.reply()?;
                }
                Err(Failure::StaleRouting) => {
                    let later = self.worker.route_after(&route).await?;
                    route = later.filter(|later| later.places_like(&route)).ok_or(Fault::Moved)?;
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
