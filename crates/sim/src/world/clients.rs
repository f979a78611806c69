//! Runs clients, and carries their frames to routers and back.
//!
//! A client's connection never repeats or reorders, but it may break at any point, even with the request still on its
//! way. The client then retries elsewhere while the first copy runs.

use std::time::Duration;

use bson::doc;
use bytes::Bytes;
use waybill_protocol::GroupId;
use waybill_wire::ConnectionId;

use super::routers::Input;
use super::{Event, MEMBERS, World};
use crate::client::{ADMIN, Driver, LockPredictor, Port, Task, Wait, frame};
use crate::dice::{millis, seconds};
use crate::violation::{Promise, Violation, ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClientId(usize);

impl ClientId {
    pub(super) fn connection(self, wait: u64) -> ConnectionId {
        ConnectionId((self.0 as u64) << 32 | wait)
    }

    pub(super) fn of_connection(ConnectionId(id): ConnectionId) -> (Self, u64) {
        (Self((id >> 32) as usize), u64::from(id as u32))
    }
}

pub(super) struct ClientHost {
    task: Option<Task>,
    /// Counts its waits, so that a late end to an earlier one is ignored.
    wait: u64,
    call: Option<Call>,
}

/// One request on a connection of its own.
struct Call {
    router: usize,
    run: u32,
    arrives: Duration,
    /// When it must have been answered, and what it was.
    due: Option<(Duration, Bytes)>,
}

impl World {
    pub(crate) fn spawn<F>(&mut self, lock_predictor: LockPredictor, client: impl FnOnce(Driver) -> F) -> ClientId
    where
        F: Future<Output = Result<(), Violation>> + 'static,
    {
        let port = Port::default();
        let task = Task::new(port.clone(), client(Driver::new(port, self.dice.fork(), lock_predictor)));
        let client = ClientId(self.clients.len());
        self.clients.push(ClientHost { task: Some(task), wait: 0, call: None });
        self.agenda.after(Duration::ZERO, Event::ToClient { client, wait: 0, reply: None });
        client
    }

    pub(crate) fn has_finished(&self, client: ClientId) -> bool {
        self.clients[client.0].task.is_none()
    }

    pub(crate) fn patient_lock_predictor(&self) -> LockPredictor {
        LockPredictor {
            meets_reshaping: self.shape.router.balancer_period.is_some(),
            strays: false,
            stores_dates: self.stores_dates,
            prefers_secondaries: self.prefers_secondaries,
            routers: self.routers.len(),
            causal: true,
            timeout: seconds(30),
            retries: 3,
            time_limit_max: None,
        }
    }

    /// Runs the clients to their end, which must come within `limit`.
    pub(crate) fn finish(&mut self, clients: &[ClientId], limit: Duration, what: &str) -> Result<(), Violation> {
        let finished = self.run_until(limit, |world| clients.iter().all(|&client| world.has_finished(client)))?;
        let statuses =
            || self.nodes.iter().map(|host| format!("\n  {}: {}", host.name(), host.summary())).collect::<String>();
        ensure!(finished, Promise::Progress, "{what} took more than {limit:?}{}", statuses());
        Ok(())
    }

    /// Tells the catalog about the first groups, as `waybill cluster up` does.
    pub(crate) fn register_groups(&mut self, groups: u32) -> Result<(), Violation> {
        let operator = self.spawn(self.patient_lock_predictor(), async move |mut driver| {
            for group in 0..groups {
                let members = Self::addresses(GroupId(group)).join(",");
                let reply = driver.call(ADMIN, doc! {"addShard": format!("g{group}/{members}")}).await?;
                ensure!(reply.success().is_some(), Promise::Progress, "addShard got {reply:?}");
            }
            Ok(())
        });
        self.finish(&[operator], seconds(10) * groups.div_ceil(60).max(1), "forming the cluster")
    }

    /// Of the group's founders.
    pub(crate) fn addresses(group: GroupId) -> Vec<String> {
        (1..=MEMBERS).map(|member| Self::address(group, member)).collect()
    }

    pub(super) fn address(group: GroupId, member: usize) -> String {
        let number = if group == GroupId::CATALOG { 255 } else { group.0 + u32::from(group.0 >= 255) };
        format!("127.{}.{}.{member}:7000", number / 256, number % 256)
    }

    pub(super) fn resume_client(&mut self, client: ClientId, wait: u64, reply: Option<Bytes>) -> Result<(), Violation> {
        if self.clients[client.0].wait != wait {
            return Ok(());
        }
        if let Some(Call { router, run, arrives, due }) = self.clients[client.0].call.take() {
            if let Some((due, request)) = due {
                let is_in_time = self.now() < due;
                ensure!(is_in_time, Promise::Progress, "router-{router} never answered {}", show(Some(&request)));
            }
            self.record(reply.as_deref().unwrap_or_default(), |_| {
                format!("router-{router} > {client:?}: {}", show(reply.as_deref()))
            });
            if reply.is_none() {
                let noticed = arrives.max(self.now()) + self.dice.span(millis(0)..=millis(500));
                self.agenda.at(noticed, Event::ToRouter { router, run, input: Input::HangUp { client, wait } });
            }
        }
        let (now, host) = (self.agenda.now(), &mut self.clients[client.0]);
        host.wait += 1;
        let wait = host.wait;
        match host.task.as_mut().map_or(Ok(None), |task| task.resume(now, reply))? {
            None => host.task = None,
            Some(Wait::Sleep(span)) => self.agenda.after(span, Event::ToClient { client, wait, reply: None }),
            Some(Wait::Reply { router, frame, timeout }) => self.call(client, wait, router, frame, timeout),
        }
        self.watch_acknowledged()
    }

    fn call(&mut self, client: ClientId, wait: u64, router: usize, frame: Bytes, mut timeout: Duration) {
        self.record(&frame, |_| format!("{client:?} > router-{router}: {}", show(Some(&frame))));
        let mut arrives = self.now() + self.shape.client_latency.unwrap_or_else(|| self.network.latency());
        let mut limit = self.patience.answer_limit(&frame);
        if !self.routers[router].is_running() {
            limit = None;
            timeout = self.dice.span(millis(1)..=millis(100));
        } else {
            if self.dice.chance(self.client_trouble) {
                limit = None;
                timeout = self.dice.span(millis(0)..=millis(20));
                arrives += if self.dice.chance(0.3) { self.dice.span(millis(1)..=seconds(2)) } else { Duration::ZERO };
            }
            let (run, input) = (self.routers[router].machine.run, Input::Frame { client, wait, frame: frame.clone() });
            self.agenda.at(arrives, Event::ToRouter { router, run, input });
        }
        let due = limit.map(|limit| (self.now() + limit, frame));
        self.clients[client.0].call = Some(Call { router, run: self.routers[router].machine.run, arrives, due });
        self.agenda.after(limit.unwrap_or(timeout), Event::ToClient { client, wait, reply: None });
    }

    pub(super) fn answer(&mut self, client: ClientId, wait: u64, reply: Option<Bytes>) {
        let latency = self.shape.client_latency.unwrap_or_else(|| self.network.latency());
        self.agenda.after(latency, Event::ToClient { client, wait, reply });
    }

    pub(super) fn break_calls_to(&mut self, router: usize) {
        for client in 0..self.clients.len() {
            if self.clients[client].call.as_ref().is_some_and(|call| call.router == router) {
                self.answer(ClientId(client), self.clients[client].wait, None);
            }
        }
    }
}

fn show(frame: Option<&[u8]>) -> String {
    frame.and_then(frame::decode).map_or_else(|| "nothing".to_owned(), |(_, body)| body.to_string())
}
