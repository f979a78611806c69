//! The frontend on a real router core that has no groups to reach: framing, ordering, back-pressure and hostile input.

use std::time::Duration;

use bson::{RawDocumentBuf, rawdoc};
use bytes::Bytes;
use proptest::prelude::*;
use waybill_protocol::{Instant, Now, Timestamp};
use waybill_router::{Config, Router, Worker};
use waybill_wire::{ConnectionId, Effect, Frontend, Leaving, MESSAGE_BYTES_MAX, Service, frame_length};

const CLIENT: ConnectionId = ConnectionId(1);
const OP_COMPRESSED: i32 = 2012;
const OP_MSG: i32 = 2013;
const EXHAUST_ALLOWED: i32 = 1 << 16;
const TURN: Duration = Duration::from_micros(1);

struct Rig {
    worker: Worker,
    frontend: Frontend,
    now: Now,
}

impl Rig {
    fn new() -> Self {
        Self::of(&Service::default())
    }

    fn of(service: &Service) -> Self {
        Self::with(service, Config::new(vec!["catalog:1".into()]))
    }

    fn with(service: &Service, config: Config) -> Self {
        let now = Now { instant: Instant::default(), wall: Timestamp::new(1_800_000_000, 0) };
        let worker = Router::new(config, 1).worker(now);
        let mut frontend = Frontend::new(service, worker.clone());
        frontend.handle_opened(CLIENT, (std::net::Ipv4Addr::LOCALHOST, 0).into());
        Self { worker, frontend, now }
    }

    fn send(&mut self, frame: Vec<u8>) -> bool {
        self.frontend.handle_frame(CLIENT, Bytes::from(frame))
    }

    fn run_for(&mut self, span: Duration) -> Vec<Effect> {
        self.worker.run(self.now);
        self.now.instant = self.now.instant + span;
        self.worker.run(self.now);
        // As a driver does, come back at once for work that has only given way.
        while let Some(due) = self.worker.poll_timeout().filter(|due| *due <= self.now.instant + TURN) {
            self.now.instant = self.now.instant.max(due);
            self.worker.run(self.now);
        }
        self.effects()
    }

    fn next_effect(&mut self) -> Effect {
        (0..10_000).find_map(|_| self.run_for(Duration::from_millis(10)).pop()).expect("nothing happened")
    }

    fn effects(&mut self) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.frontend.drain_effects(|_, effect| effects.push(effect));
        effects
    }

    fn command(&mut self, body: &RawDocumentBuf) -> RawDocumentBuf {
        assert!(self.send(message(0, body)));
        document(&self.run_for(Duration::ZERO)[0])
    }

    /// A `hello` that the router holds for a second.
    fn awaiting_hello(&mut self) -> RawDocumentBuf {
        let hello = self.command(&rawdoc! { "hello": 1, "$db": "admin" });
        let version = hello.get_document("topologyVersion").unwrap().to_owned();
        rawdoc! { "hello": 1, "topologyVersion": version, "maxAwaitTimeMS": 1000, "$db": "admin" }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.worker.shut_down();
    }
}

fn frame(opcode: i32, payload: &[u8]) -> Vec<u8> {
    [[16 + payload.len() as i32, 7, 0, opcode].map(i32::to_le_bytes).as_flattened(), payload].concat()
}

fn message(flags: i32, body: &RawDocumentBuf) -> Vec<u8> {
    frame(OP_MSG, &[&flags.to_le_bytes()[..], &[0], body.as_bytes()].concat())
}

fn document(effect: &Effect) -> RawDocumentBuf {
    let Effect::Send { frame, .. } = effect else { panic!("expected a reply, not {effect:?}") };
    assert_eq!(frame_length(frame), Ok(Some(frame.len())));
    waybill_document::validate(&frame[21..]).unwrap().to_owned()
}

fn ping() -> Vec<u8> {
    message(0, &rawdoc! { "ping": 1, "$db": "admin" })
}

#[test]
fn a_frames_length_is_bounded() {
    assert_eq!(frame_length(&[16, 0, 0]), Ok(None));
    assert_eq!(frame_length(&16_i32.to_le_bytes()), Ok(Some(16)));
    for length in [-1, 0, 15, MESSAGE_BYTES_MAX as i32 + 1] {
        assert!(frame_length(&length.to_le_bytes()).is_err(), "{length}");
    }
}

#[test]
fn a_client_that_runs_ahead_is_paused_and_answered_in_order() {
    let mut rig = Rig::new();
    let hello = rig.awaiting_hello();
    assert!(rig.send(message(0, &hello)));
    assert!(rig.run_for(Duration::ZERO).is_empty());
    let pings = (1..1000).find(|_| !rig.send(ping())).expect("the backlog has a bound");
    assert!(rig.run_for(Duration::from_millis(999)).is_empty());

    let effects = rig.run_for(Duration::from_millis(10));
    let (resumes, replies): (Vec<_>, Vec<_>) =
        effects.iter().partition(|effect| matches!(effect, Effect::Resume { .. }));
    assert_eq!((resumes.len(), replies.len()), (1, 1 + pings));
    assert_eq!(document(replies[0]).get_str("msg").unwrap(), "isdbgrid");
    assert!(rig.send(ping()));
}

#[test]
fn a_flood_of_new_commands_holds_up_neither_open_transactions_nor_another_tenant() {
    const FLOOD: u64 = 2000;
    let mut rig = Rig::new();
    // Each fails as soon as it starts, and so needs no group.
    let new = rawdoc! { "find": "c", "unknown": 1, "$db": "d" };
    let mut continuing = rawdoc! { "find": "c", "txnNumber": 1_i64, "autocommit": false, "$db": "d" };
    continuing.append(bson::cstr!("lsid"), rawdoc! { "id": bson::Binary::from_uuid(bson::Uuid::from_bytes([7; 16])) });
    let flood = std::iter::repeat_n((1, &new), FLOOD as usize);
    for (id, (host, body)) in (10..).map(ConnectionId).zip(flood.chain([(2, &new), (1, &continuing)])) {
        rig.frontend.handle_opened(id, ([10, 0, 0, host], 0).into());
        assert!(rig.frontend.handle_frame(id, message(0, body).into()));
    }
    let turn = |rig: &mut Rig| {
        rig.worker.run(rig.now);
        Vec::from_iter(rig.effects().into_iter().map(|effect| match effect {
            Effect::Send { connection, .. } => connection.0 - 10,
            other => panic!("{other:?}"),
        }))
    };
    let first = turn(&mut rig);
    assert!(first.len() < 500 && rig.worker.knows_session(waybill_protocol::SessionId([7; 16])));
    let second = turn(&mut rig);
    assert!(second.len() < 500 && second.contains(&FLOOD));
    let all = first.into_iter().chain(second).chain((0..20).flat_map(|_| turn(&mut rig)));
    assert!(all.filter(|&client| client < FLOOD).eq(0..FLOOD));
}

#[test]
fn the_wait_to_start_counts_towards_a_time_limit() {
    let mut rig = Rig::new();
    let find = message(0, &rawdoc! { "find": "c", "maxTimeMS": 100, "$db": "d" });
    for id in (10..2010).map(ConnectionId) {
        rig.frontend.handle_opened(id, ([10, 0, 0, 1], 0).into());
        assert!(rig.frontend.handle_frame(id, find.clone().into()));
    }
    // Some start at once, some after this, and the rest never.
    assert!(rig.run_for(Duration::from_millis(60)).is_empty());
    let replies = rig.run_for(Duration::from_millis(60));
    assert_eq!(replies.len(), 2000);
    assert!(replies.iter().all(|reply| document(reply).get_i32("code").unwrap() == 50));
}

#[test]
fn frames_that_come_together_take_turns_with_other_clients() {
    let (mut rig, other) = (Rig::new(), ConnectionId(2));
    rig.frontend.handle_opened(other, (std::net::Ipv4Addr::LOCALHOST, 0).into());
    (0..20).for_each(|_| assert!(rig.send(ping())));
    rig.worker.run(rig.now);
    assert_eq!(rig.effects().len(), 1);

    assert!(rig.frontend.handle_frame(other, ping().into()));
    let effects = rig.run_for(Duration::ZERO);
    assert!(matches!(effects[0], Effect::Send { connection, .. } if connection == other));
    assert_eq!(effects.len(), 20);
}

fn handshake(driver: &str, extra: &RawDocumentBuf) -> RawDocumentBuf {
    let mut hello = rawdoc! { "hello": 1, "client": { "driver": { "name": driver } }, "$db": "admin" };
    extra.iter().flatten().for_each(|(name, value)| hello.append(name, value));
    hello
}

#[test]
fn a_router_that_is_leaving_seems_slow_to_a_new_driver_but_not_to_its_pool() {
    for (driver, extra, millis) in [
        ("PyMongo|c", rawdoc! {}, 200..1000),
        ("PyMongo|c", rawdoc! { "compression": [] }, 0..15),
        ("nodejs", rawdoc! { "compression": [] }, 40..80),
        ("mongo-java-driver|sync", rawdoc! {}, 200..1000),
        ("nodejs", rawdoc! { "saslSupportedMechs": "admin.clerk" }, 0..15),
        ("nodejs", rawdoc! { "loadBalanced": true }, 0..15),
    ] {
        let service = Service::default();
        let mut rig = Rig::of(&service);
        service.leave(Leaving::Steering);
        assert!(rig.send(message(0, &handshake(driver, &extra))));
        assert_eq!(document(&rig.next_effect()).get_str("msg").unwrap(), "isdbgrid");
        assert!(millis.contains(&rig.now.instant.0.as_millis()), "{driver} with {extra:?} took {:?}", rig.now.instant);
    }
}

#[test]
fn a_driver_that_polls_is_steered_only_by_its_next_hello() {
    let service = Service::default();
    let mut rig = Rig::of(&service);
    let poll = rawdoc! { "hello": 1, "$db": "admin" };
    rig.command(&handshake("nodejs", &rawdoc! {}));
    rig.command(&poll);
    let detached = rig.frontend.detach(CLIENT);
    rig.frontend.attach(CLIENT, detached);
    service.leave(Leaving::Steering);
    assert!(rig.send(message(0, &poll)));
    assert!(rig.run_for(Duration::from_millis(100)).is_empty() && rig.frontend.has_unsteered_driver(Duration::ZERO));
    rig.next_effect();
    assert!(!rig.frontend.has_unsteered_driver(Duration::ZERO));
}

#[test]
fn a_driver_that_streams_is_steered_for_two_of_its_heartbeats() {
    let service = Service::default();
    let mut rig = Rig::of(&service);
    let version = rig.command(&handshake("nodejs", &rawdoc! {})).get_document("topologyVersion").unwrap().to_owned();
    service.leave(Leaving::Steering);
    let hello = rawdoc! { "hello": 1, "topologyVersion": version, "maxAwaitTimeMS": 10_000, "$db": "admin" };
    assert!(rig.send(message(0, &hello)));
    rig.next_effect();
    assert!(rig.frontend.has_unsteered_driver(Duration::from_secs(20)));
    assert!(!rig.frontend.has_unsteered_driver(Duration::from_secs(21)));
}

#[test]
fn a_closing_router_seems_slow_to_a_new_driver_unless_it_may_be_a_held_ones_pool() {
    for (driver, has_held, is_slow) in [("PyMongo", true, true), ("nodejs", false, true), ("nodejs", true, false)] {
        let service = Service::default();
        let [mut held, mut new] = [(); 2].map(|()| Rig::of(&service));
        service.leave(Leaving::Closing);
        assert!(!has_held || held.send(ping()) && held.run_for(Duration::ZERO).is_empty());
        assert!(new.send(message(0, &handshake(driver, &rawdoc! {}))));
        assert_eq!(new.run_for(Duration::from_millis(20)).is_empty(), is_slow, "{driver}, {has_held}");
    }
}

#[test]
fn a_command_that_a_closing_router_held_is_told_to_go_elsewhere() {
    let service = Service::default();
    let mut rig = Rig::of(&service);
    service.leave(Leaving::Closing);
    assert!(rig.send(ping()));
    assert!(rig.run_for(Duration::from_millis(100)).is_empty());
    service.leave(Leaving::Closed);
    assert_eq!(document(&rig.next_effect()).get_str("codeName").unwrap(), "ShutdownInProgress");
    assert!(rig.send(message(0, &rawdoc! { "hello": 1, "$db": "admin" })));
    assert!(rig.run_for(Duration::from_secs(1)).is_empty(), "its driver would try here again");
}

#[test]
fn a_router_that_is_cut_off_rids_itself_of_load_balanced_clients() {
    let mut rig = Rig::new();
    rig.command(&handshake("nodejs", &rawdoc! { "loadBalanced": true }));
    let lsid = rawdoc! { "id": bson::Binary::from_uuid(bson::Uuid::from_bytes([7; 16])) };
    let insert = rawdoc! { "insert": "c", "documents": [{}], "lsid": lsid, "txnNumber": 1_i64, "$db": "d" };
    // The first is waiting when the router finds that it is cut off, and the second comes afterwards.
    for _ in 0..2 {
        assert!(rig.send(message(0, &insert)));
        let reply = document(&rig.next_effect());
        assert_eq!(reply.get_str("codeName").unwrap(), "ShutdownInProgress");
        assert_eq!(reply.get_array("errorLabels").unwrap().get_str(0).unwrap(), "RetryableWriteError");
    }
    assert!(rig.send(message(0, &rawdoc! { "find": "c", "$db": "d" })));
    assert!(matches!(rig.next_effect(), Effect::Close { cause: None, .. }));
}

#[test]
fn each_router_of_a_rolling_restart_seems_slower_than_the_last_but_only_once() {
    for (earlier_drains, millis) in [(0, 500), (1, 1000), (20, 1500)] {
        let service = Service::default();
        let mut rig = Rig::of(&service);
        rig.command(&handshake("nodejs", &rawdoc! {}));
        service.note_earlier_drains(earlier_drains);
        service.leave(Leaving::Steering);
        for millis in [millis, millis / 5] {
            assert!(rig.send(message(0, &rawdoc! { "hello": 1, "$db": "admin" })));
            assert!(rig.run_for(Duration::from_millis(millis - 20)).is_empty(), "{earlier_drains}, {millis}");
            assert_eq!(rig.run_for(Duration::from_millis(40)).len(), 1, "{earlier_drains}, {millis}");
        }
    }
}

const DRIVERS: [&str; 4] = ["PyMongo|c", "nodejs|Mongoose", "mongo-java-driver|sync", "mongo-go-driver"];
/// The one code that makes a driver leave a router and keep its pool.
const NOT_TO_BE_CHOSEN: i32 = 11602;

impl Rig {
    fn ask(&mut self, command: &RawDocumentBuf) -> RawDocumentBuf {
        assert!(self.send(message(0, command)));
        document(&self.next_effect())
    }

    fn cut_off() -> Self {
        let mut rig = Rig::new();
        while !rig.worker.is_cut_off() {
            rig.run_for(Duration::from_millis(250));
        }
        rig
    }
}

fn labels(reply: &RawDocumentBuf) -> Vec<&str> {
    reply.get_array("errorLabels").into_iter().flatten().flatten().filter_map(|label| label.as_str()).collect()
}

fn numbered(mut command: RawDocumentBuf) -> RawDocumentBuf {
    let lsid = rawdoc! { "id": bson::Binary::from_uuid(bson::Uuid::from_bytes([7; 16])) };
    command.append(bson::cstr!("lsid"), lsid);
    command.append(bson::cstr!("txnNumber"), 1_i64);
    command
}

fn insert() -> RawDocumentBuf {
    rawdoc! { "insert": "c", "documents": [{}], "$db": "d" }
}

#[test]
fn a_router_that_is_cut_off_turns_a_driver_away_and_leaves_it_its_pool() {
    for driver in DRIVERS {
        let (mut monitor, mut pooled) = (Rig::cut_off(), Rig::cut_off());
        let began = monitor.now.instant;
        let version = monitor.ask(&handshake(driver, &rawdoc! {})).get_document("topologyVersion").unwrap().to_owned();
        let took = monitor.now.instant - began;
        assert!(took > Duration::from_millis(45), "{driver} would go on choosing it");
        assert!(took < Duration::from_millis(100), "{driver} would prefer a router that is draining");
        let hello = rawdoc! { "hello": 1, "topologyVersion": version, "maxAwaitTimeMS": 10_000, "$db": "admin" };
        assert_eq!(monitor.ask(&hello).get_f64("ok").unwrap(), 1.0, "{driver}");
        assert!(monitor.now.instant - began > Duration::from_secs(10), "{driver} would choose it again at once");

        assert_eq!(pooled.ask(&handshake(driver, &rawdoc! { "compression": [] })).get_f64("ok").unwrap(), 1.0);
        let refusal = pooled.ask(&numbered(insert()));
        assert_eq!(
            (refusal.get_i32("code").unwrap(), labels(&refusal)),
            (NOT_TO_BE_CHOSEN, vec!["RetryableWriteError"])
        );
    }
    assert_eq!(Rig::cut_off().ask(&handshake("waybill-bench", &rawdoc! {})).get_i32("code").unwrap(), 6);
}

#[test]
fn a_router_that_is_cut_off_keeps_its_clients_for_a_while_if_no_other_is_better() {
    let mut rig = Rig::new();
    rig.worker.router().keep_clients(true);
    rig.command(&handshake("PyMongo", &rawdoc! {}));
    assert!(rig.send(message(0, &numbered(insert()))));
    assert!((0..100).all(|_| rig.run_for(Duration::from_millis(250)).is_empty()) && rig.worker.is_cut_off());
    assert!((0..40).any(|_| rig.run_for(Duration::from_millis(250)).len() == 1), "the write waits for ever");
    (0..20).for_each(|_| drop(rig.run_for(Duration::from_millis(250))));
    assert!(rig.worker.is_giving_up(), "what it knows of the others may be out of date");
}

#[test]
fn a_router_that_is_stopping_leaves_a_driver_its_pool_and_serves_those_who_wait_for_it() {
    let bulk = rawdoc! { "bulkWrite": 1, "ops": [{ "insert": 0, "document": {} }], "nsInfo": [{ "ns": "d.c" }], "$db": "admin" };
    let merge = rawdoc! { "aggregate": "c", "pipeline": [{ "$merge": "e" }], "cursor": {}, "$db": "d" };
    let resent = vec!["SystemOverloadedError", "RetryableError"];
    for driver in DRIVERS {
        let service = Service::default();
        let mut rig = Rig::of(&service);
        service.leave(Leaving::Closed);
        rig.ask(&handshake(driver, &rawdoc! { "compression": [] }));
        for (command, expected) in [
            (numbered(insert()), vec!["RetryableWriteError"]),
            (insert(), resent.clone()),
            (merge.clone(), resent.clone()),
            (bulk.clone(), vec!["SystemOverloadedError"]),
        ] {
            let refusal = rig.ask(&command);
            assert_eq!(
                (refusal.get_i32("code").unwrap(), labels(&refusal)),
                (NOT_TO_BE_CHOSEN, expected),
                "{command:?}"
            );
        }
    }
}

#[test]
fn only_a_known_driver_is_told_to_rerun_a_transaction_that_could_not_be_claimed() {
    for driver in DRIVERS.into_iter().chain(["a proxy"]) {
        let mut rig = Rig::new();
        rig.command(&handshake(driver, &rawdoc! {}));
        let first = numbered(rawdoc! { "find": "c", "autocommit": false, "startTransaction": true, "$db": "d" });
        assert!(rig.send(message(0, &first)));
        match rig.next_effect() {
            Effect::Close { .. } => assert_eq!(driver, "a proxy"),
            reply => assert!(driver != "a proxy" && labels(&document(&reply)) == ["TransientTransactionError"]),
        }
    }
}

#[test]
fn a_change_stream_that_cannot_open_in_an_outage_is_resumable() {
    for (stage, is_resumable) in [(rawdoc! { "$changeStream": {} }, true), (rawdoc! { "$match": {} }, false)] {
        let mut rig = Rig::new();
        assert!(rig.send(message(0, &rawdoc! { "aggregate": "c", "pipeline": [stage], "cursor": {}, "$db": "d" })));
        let reply = document(&rig.next_effect());
        let label = reply.get_array("errorLabels").ok().map(|labels| labels.get_str(0).unwrap());
        assert_eq!(label, is_resumable.then_some("ResumableChangeStreamError"), "{reply:?}");
    }
}

#[test]
fn a_stream_ends_with_its_connection() {
    let mut rig = Rig::new();
    let hello = rig.awaiting_hello();
    assert!(rig.send(message(EXHAUST_ALLOWED, &hello)));
    for _ in 0..3 {
        assert_eq!(rig.run_for(Duration::from_millis(1010)).len(), 1);
    }
    rig.frontend.handle_closed(CLIENT);
    assert!(rig.run_for(Duration::from_secs(5)).is_empty());
}

#[test]
fn transaction_fields_must_make_sense_together() {
    let lsid = || rawdoc! { "id": bson::Binary::from_uuid(bson::Uuid::from_bytes([7; 16])) };
    let mut rig = Rig::new();
    for body in [
        rawdoc! { "find": "c", "txnNumber": 1_i64, "autocommit": false, "$db": "d" },
        rawdoc! { "find": "c", "lsid": lsid(), "autocommit": false, "$db": "d" },
        rawdoc! { "find": "c", "lsid": lsid(), "txnNumber": 1_i64, "startTransaction": true, "$db": "d" },
        rawdoc! { "find": "c", "lsid": lsid(), "txnNumber": 1_i64, "autocommit": true, "$db": "d" },
        rawdoc! { "commitTransaction": 1, "lsid": lsid(), "txnNumber": 1_i64, "$db": "admin" },
    ] {
        assert_eq!(rig.command(&body).get_i32("code").unwrap(), 72, "{body:?}");
    }
}

fn sound_frames() -> Vec<Vec<u8>> {
    let update = rawdoc! {
        "update": "c",
        "updates": [{ "q": { "_id": 1 }, "u": { "$inc": { "n": 1 } }, "hint": "n_1", "upsert": true }],
        "writeConcern": { "w": 1 },
        "readConcern": { "level": "local" },
        "maxTimeMS": 100,
        "lsid": { "id": bson::Binary::from_uuid(bson::Uuid::from_bytes([7; 16])) },
        "txnNumber": 1_i64,
        "autocommit": false,
        "$db": "d",
    };
    let plain = message(0, &update);
    let payload = &plain[16..];
    let compressed = |id: u8, packed: Vec<u8>| {
        frame(
            OP_COMPRESSED,
            &[[OP_MSG, payload.len() as i32].map(i32::to_le_bytes).as_flattened(), &[id], &packed].concat(),
        )
    };
    let sequence = [&[1, 19, 0, 0, 0][..], b"documents\0", rawdoc! {}.as_bytes()].concat();
    let insert = message(0, &rawdoc! { "insert": "c", "$db": "d" });
    vec![
        compressed(1, snap::raw::Encoder::new().compress_vec(payload).unwrap()),
        compressed(3, zstd::bulk::compress(payload, 1).unwrap()),
        frame(OP_MSG, &[&insert[16..], &sequence].concat()),
        frame(2004, &[&[0; 4][..], b"admin.$cmd\0", &[0; 8], rawdoc! { "isMaster": 1 }.as_bytes()].concat()),
        plain,
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_damaged_frame_harms_no_other_connection(
        mut frame in prop::sample::select(sound_frames()),
        damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        for (place, byte) in damage {
            *place.get_mut(&mut frame) = byte;
        }
        let mut rig = Rig::new();
        rig.frontend.handle_opened(ConnectionId(2), (std::net::Ipv4Addr::LOCALHOST, 0).into());
        let _ = rig.frontend.handle_frame(ConnectionId(2), frame.into());
        prop_assert!(rig.run_for(Duration::from_secs(600)).len() <= 1);
        prop_assert_eq!(rig.command(&rawdoc! { "ping": 1, "$db": "admin" }).get_f64("ok").unwrap(), 1.0);
    }
}

#[test]
fn one_clients_many_connections_take_turns_with_other_clients() {
    let numbers = rawdoc! { "$range": ["$$this", 100_000] };
    let costly = rawdoc! { "$map": { "input": { "$range": [0, 3] }, "in": { "$size": numbers } } };
    let find = message(0, &rawdoc! { "find": "things", "let": { "x": costly }, "misspelt": 1, "$db": "shop" });
    let large = message(0, &rawdoc! { "ping": 1, "comment": "x".repeat(8 << 20), "$db": "admin" });
    for frame in [find, large] {
        let mut rig = Rig::new();
        let crowd: Vec<_> = (2..6).map(ConnectionId).collect();
        for id in &crowd {
            rig.frontend.handle_opened(*id, ([127, 0, 0, 2], 0).into());
        }
        rig.worker.run(rig.now);
        for id in &crowd {
            assert!(rig.frontend.handle_frame(*id, frame.clone().into()));
        }
        rig.worker.run(rig.now);
        let mut effects = rig.effects();
        assert_eq!(effects.len(), 1);

        assert!(rig.send(ping()));
        effects.extend(rig.run_for(Duration::ZERO));
        let answered = effects.iter().map(|effect| match effect {
            Effect::Send { connection, .. } => *connection,
            _ => panic!("expected a reply, not {effect:?}"),
        });
        assert_eq!(answered.collect::<Vec<_>>(), [crowd[0], crowd[1], CLIENT, crowd[2], crowd[3]]);
    }
}

#[test]
fn an_unauthenticated_client_may_queue_little() {
    let long = message(0, &rawdoc! { "ping": 1, "comment": "x".repeat(10_000), "$db": "admin" });
    for (frame, count, is_closed) in [(ping(), 8, false), (ping(), 100, true), (long, 2, true)] {
        let mut config = Config::new(vec!["catalog:1".into()]);
        config.access.is_enforced = true;
        let mut rig = Rig::with(&Service::default(), config);
        (0..count).for_each(|_| _ = rig.send(frame.clone()));
        assert_eq!(rig.effects().iter().any(|effect| matches!(effect, Effect::Close { .. })), is_closed, "{count}");
    }
}
