//! Warehouses, items and pallets: where the skew comes from.
//!
//! A move picks a pallet uniformly, so an item is as busy as it has pallets. Each item is stocked at five warehouses,
//! two of them among the three hubs, which therefore receive 40% of moves. In the stress workloads there is one item,
//! stocked everywhere, and every move enters or leaves warehouse 0.

use rand::Rng;
use rand::rngs::SmallRng;

use super::schema::{Collection, DocumentId};
use super::{scramble, zipf};
use crate::Workload;

pub(crate) struct Network {
    pub(crate) items: u32,
    pub(crate) sites_per_item: u32,
    pub(crate) pallets: u64,
    /// The warehouse that is in every move, if there is one.
    pub(crate) bottleneck: Option<u32>,
    /// An item's share of the pallets falls as one over this plus its number.
    popularity_scale: f64,
    units_per_item: Vec<i64>,
}

pub(crate) const WAREHOUSES: u32 = 200;
pub(crate) const ITEMS: u32 = 2000;
const HUBS: u32 = 3;
/// Gives the first of 2,000 items 1.8% of the pallets, and so each of its stock documents 0.7% of moves.
const POPULARITY_SCALE: f64 = 10.0;

impl Network {
    pub(crate) fn new(workload: Workload, pallets: u64) -> Self {
        let (items, sites_per_item, bottleneck) = match workload {
            Workload::Peak => (ITEMS, 5, None),
            Workload::Hot | Workload::Contended => (1, WAREHOUSES, Some(0)),
        };
        let network =
            Self { items, sites_per_item, pallets, bottleneck, popularity_scale: 0.0, units_per_item: vec![] };
        network.with_popularity_scale(POPULARITY_SCALE)
    }

    /// Steepens or flattens the items' popularity until the first has `share` of the pallets.
    pub(crate) fn with_busiest_share(self, share: f64) -> Self {
        let share_at = |scale: f64| (1.0 / scale).ln_1p() / (f64::from(self.items) / scale).ln_1p();
        let (mut steep, mut flat) = (1e-6f64, 1e7);
        for _ in 0..64 {
            let middle = (steep * flat).sqrt();
            *(if share_at(middle) > share { &mut steep } else { &mut flat }) = middle;
        }
        self.with_popularity_scale(flat)
    }

    fn with_popularity_scale(mut self, scale: f64) -> Self {
        (self.popularity_scale, self.units_per_item) = (scale, vec![0; self.items as usize]);
        for pallet in 0..self.pallets {
            let item = self.item_on(pallet);
            self.units_per_item[item as usize] += units_on(pallet);
        }
        self
    }

    /// Every pallet, in the order in which to try them: those of the same item first, so that an item whose moves are
    /// queueing is offered no fewer until all its pallets are in one.
    pub(crate) fn pallets_like(&self, wanted: u64) -> impl Iterator<Item = u64> {
        let item = self.item_on(wanted);
        let is_like = move |&pallet: &u64| self.item_on(pallet) == item;
        let (later, earlier) = (wanted..self.pallets, 0..wanted);
        later.clone().take_while(is_like).chain(earlier.clone().rev().take_while(is_like)).chain(later).chain(earlier)
    }

    pub(crate) fn item_on(&self, pallet: u64) -> u32 {
        zipf((pallet as f64 + 0.5) / self.pallets as f64, self.items.into(), self.popularity_scale) as u32
    }

    /// What no move changes: the item's units over all its warehouses.
    pub(crate) fn units_of(&self, item: u32) -> i64 {
        self.units_per_item[item as usize]
    }

    /// One of the warehouses that stock `item`.
    pub(crate) fn site(&self, item: u32, index: u32) -> u32 {
        match index {
            _ if self.bottleneck.is_some() => index,
            0 | 1 => (item + index) % HUBS,
            _ => HUBS + (item * 3 + index) % (WAREHOUSES - HUBS),
        }
    }

    pub(crate) fn stock_of(&self, item: u32) -> impl Iterator<Item = DocumentId> {
        (0..self.sites_per_item).map(move |index| stock(item, self.site(item, index)))
    }

    pub(crate) fn first_warehouse(&self, pallet: u64) -> u32 {
        match self.bottleneck {
            Some(bottleneck) if pallet.is_multiple_of(2) => bottleneck,
            _ => self.site(self.item_on(pallet), (scramble(!pallet) % u64::from(self.sites_per_item)) as u32),
        }
    }

    pub(crate) fn draw_destination(&self, item: u32, from: u32, random: &mut SmallRng) -> u32 {
        if let Some(bottleneck) = self.bottleneck.filter(|&bottleneck| bottleneck != from) {
            return bottleneck;
        }
        loop {
            let to = self.site(item, random.random_range(0..self.sites_per_item));
            if to != from {
                return to;
            }
        }
    }

    /// The units in each stock document, by its number, if the pallets are where `warehouse_of` says.
    pub(crate) fn stock_levels(&self, warehouse_of: impl Fn(u64) -> u32) -> Vec<i64> {
        let mut levels = vec![0; (self.items * WAREHOUSES) as usize];
        for pallet in 0..self.pallets {
            levels[stock(self.item_on(pallet), warehouse_of(pallet)).number as usize] += units_on(pallet);
        }
        levels
    }
}

/// The warehouse for a random number: a hub, two times in five.
pub(crate) fn busy_warehouse(random: u32) -> u32 {
    if random % 5 < 2 { random / 5 % HUBS } else { HUBS + random / 5 % (WAREHOUSES - HUBS) }
}

pub(crate) fn units_on(pallet: u64) -> i64 {
    1 + (scramble(pallet) % 48) as i64
}

pub(crate) fn stock(item: u32, warehouse: u32) -> DocumentId {
    Collection::Stock.document((item * WAREHOUSES + warehouse).into())
}

pub(crate) fn item_and_warehouse(stock: DocumentId) -> (u32, u32) {
    (stock.number as u32 / WAREHOUSES, stock.number as u32 % WAREHOUSES)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const MOVES: u32 = 400_000;

    /// The share of moves that end at a hub, and each stock document's share of moves, largest first.
    fn shares(workload: Workload) -> (f64, Vec<f64>) {
        let network = Network::new(workload, 20_000);
        let mut random = SmallRng::seed_from_u64(1);
        let mut at: Vec<_> = (0..network.pallets).map(|pallet| network.first_warehouse(pallet)).collect();
        let (mut to_hubs, mut touches) = (0, vec![0u32; (network.items * WAREHOUSES) as usize]);
        for _ in 0..MOVES {
            let pallet = random.random_range(0..network.pallets);
            let (item, from) = (network.item_on(pallet), at[pallet as usize]);
            let to = network.draw_destination(item, from, &mut random);
            at[pallet as usize] = to;
            to_hubs += u32::from(to < HUBS);
            touches[stock(item, from).number as usize] += 1;
            touches[stock(item, to).number as usize] += 1;
        }
        touches.sort_by(|a, b| b.cmp(a));
        let share = |count| f64::from(count) / f64::from(MOVES);
        (share(to_hubs), touches.into_iter().map(share).collect())
    }

    #[test]
    fn the_peak_hour_has_the_stated_skew() {
        let (hubs, stock) = shares(Workload::Peak);
        assert!((0.39..0.41).contains(&hubs), "{hubs}");
        assert!((0.005..0.01).contains(&stock[0]), "{}", stock[0]);
    }

    #[test]
    fn the_stress_variant_has_exactly_one_hot_document() {
        let (_, stock) = shares(Workload::Hot);
        assert_eq!(stock[0], 1.0);
        assert!(stock[1] < 0.01);
    }
}
