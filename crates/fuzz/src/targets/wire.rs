//! A client's bytes, cut into frames and given to a router that has no groups to reach.

use std::time::Duration;

use bytes::Bytes;
use waybill_protocol::{Instant, Now, Timestamp};
use waybill_router::{Config, Router};
use waybill_scram::{Opening, Verifier};
use waybill_wire::{ConnectionId, Effect, Frontend, Service, frame_length};

pub(super) fn frames(mut input: &[u8]) {
    log_in(input);
    let mut now = Now { instant: Instant::default(), wall: Timestamp::new(1_800_000_000, 0) };
    let worker = Router::new(Config::new(vec!["catalog:1".into()]), 1).worker(now);
    let (mut frontend, client) = (Frontend::new(&Service::default(), worker.clone()), ConnectionId(1));
    frontend.handle_opened(client, (std::net::Ipv4Addr::LOCALHOST, 0).into());
    while let Ok(Some(length)) = frame_length(input) {
        // A last frame that is too short is given its true length, so that mutations need not keep the two in step.
        let mut frame = input.split_off(..length.min(input.len())).unwrap_or_default().to_vec();
        let length = (frame.len() as u32).to_le_bytes();
        frame[..4].copy_from_slice(&length);
        if frame_length(&frame).is_ok() {
            let _ = frontend.handle_frame(client, Bytes::from(frame));
        }
    }
    for _ in 0..2 {
        worker.run(now);
        now.instant = now.instant + Duration::from_secs(40);
    }
    frontend.drain_effects(|_, effect| {
        if let Effect::Send { frame, .. } = effect {
            assert_eq!(frame_length(&frame), Ok(Some(frame.len())), "a reply has the wrong length");
        }
    });
    frontend.handle_closed(client);
    worker.run(now);
    worker.shut_down();
}

/// A stranger's two messages, one on each line. With no catalog, the router would never read the second.
fn log_in(input: &[u8]) {
    let mut lines = input.split(|&byte| byte == b'\n');
    if let (Some(Ok(opening)), Some(proof)) = (lines.next().map(Opening::parse), lines.next()) {
        assert!(opening.challenge(Verifier::decoy(b"salt"), "server").verify(proof).is_err());
    }
}
