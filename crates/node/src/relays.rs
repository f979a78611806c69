//! How a secondary slows both ends of what it relays. Neither can see the link on its far side, so it tells each.
//!
//! The word is repeated while a link is behind, and its hearer forgets it after `RELAY_NEWS_LIFETIME`. So one that is
//! lost costs a second at most.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_protocol::{Instant, LinkId, MemberId, RELAY_NEWS_LIFETIME};

const STEP_BYTES: usize = 8 << 20;
/// A router pings four times a second through a relay that it uses.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// By the router's link.
#[derive(Default)]
pub(crate) struct Relays(BTreeMap<LinkId, Relay>);

#[derive(Debug, PartialEq)]
pub(crate) enum News {
    ForRouter { link: LinkId, is_full: bool },
    ForPrimary { link: LinkId, to: MemberId, unsent_bytes: usize },
}

#[derive(Default)]
struct Relay {
    to: MemberId,
    heard_at: Instant,
    router: Told,
    primary: Told,
}

#[derive(Default)]
struct Told {
    steps: usize,
    at: Instant,
}

impl Relays {
    pub(crate) fn hear(&mut self, now: Instant, link: LinkId, to: MemberId) {
        let relay = self.0.entry(link).or_default();
        (relay.to, relay.heard_at) = (to, now);
    }

    /// Takes the bytes that are unsent to each router and member.
    pub(crate) fn review(
        &mut self,
        now: Instant,
        to_router: impl Fn(LinkId) -> usize,
        to_member: impl Fn(MemberId) -> usize,
    ) -> Vec<News> {
        self.0.retain(|_, relay| now - relay.heard_at < SILENCE_MAX);
        let mut news = Vec::new();
        for (&link, relay) in &mut self.0 {
            let (is_full, steps) = (to_member(relay.to) >= STEP_BYTES, to_router(link) / STEP_BYTES);
            if relay.router.is_to_hear(now, is_full.into()) {
                news.push(News::ForRouter { link, is_full });
            }
            if relay.primary.is_to_hear(now, steps) {
                news.push(News::ForPrimary { link, to: relay.to, unsent_bytes: steps * STEP_BYTES });
            }
        }
        news
    }
}

impl Told {
    fn is_to_hear(&mut self, now: Instant, steps: usize) -> bool {
        let is_due = steps != self.steps || steps > 0 && now - self.at >= RELAY_NEWS_LIFETIME / 4;
        if is_due {
            *self = Self { steps, at: now };
        }
        is_due
    }
}

#[test]
fn each_end_hears_of_the_far_link_when_it_changes_and_while_it_is_behind() {
    let (mut relays, link, to) = (Relays::default(), LinkId(1), MemberId(2));
    relays.hear(Instant::default(), link, to);
    let mut review = |milliseconds, router_mib: usize, member_mib: usize| {
        relays.review(Instant(Duration::from_millis(milliseconds)), |_| router_mib << 20, |_| member_mib << 20)
    };
    let for_router = |is_full| News::ForRouter { link, is_full };
    let for_primary = |mib: usize| News::ForPrimary { link, to, unsent_bytes: mib << 20 };
    assert_eq!(review(300, 1, 1), []);
    assert_eq!(review(301, 1, 15), [for_router(true)]);
    assert_eq!(review(302, 20, 30), [for_primary(16)]);
    assert_eq!(review(600, 20, 30), [for_router(true), for_primary(16)]);
    assert_eq!(review(601, 0, 0), [for_router(false), for_primary(0)]);
    assert_eq!(review(2000, 20, 30), []);
}
