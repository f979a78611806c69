//! Whose each link is. A router has one for each thread that its load has started, and counts once however many those are.

use std::collections::{BTreeMap, BTreeSet};

use waybill_protocol::{LinkId, RouterId};
use waybill_replica::RouterLinks;

use crate::tunnels::Tunnels;

#[derive(Default)]
pub(crate) struct Routers {
    by_link: BTreeMap<LinkId, RouterId>,
    /// Those with a link that is no tunnel.
    direct: BTreeSet<RouterId>,
}

impl Routers {
    /// A router pings as soon as it has a link.
    pub(crate) fn handle_ping(&mut self, link: LinkId, router: RouterId) {
        self.by_link.insert(link, router);
        self.direct.extend((!Tunnels::owns(link)).then_some(router));
    }

    pub(crate) fn close(&mut self, link: LinkId) {
        if let Some(router) = self.by_link.remove(&link)
            && !self.by_link.iter().any(|(&link, &other)| other == router && !Tunnels::owns(link))
        {
            self.direct.remove(&router);
        }
    }

    pub(crate) fn count(&self, tunnels: &Tunnels) -> RouterLinks {
        let relayed = BTreeSet::from_iter(tunnels.in_use().filter_map(|link| self.by_link.get(&link)));
        RouterLinks { direct: self.direct.len() as u32, relayed: relayed.len() as u32 }
    }
}
