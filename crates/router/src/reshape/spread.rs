//! Spreading primaries evenly: over zones first, and then over machines.
//!
//! Each primary says where it is, and where its steady secondaries are. A router looks for a chain of handovers that makes
//! the spread strictly more even, so an even cluster is left alone and nothing moves back and forth. Routers do not
//! confer: with the same view they choose the same chain, and each waits for its view to stop changing.
//!
//! If an operator prefers a zone, every group that can be is led from there, and only the rest are spread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use bson::rawdoc;
use waybill_document::Code;
use waybill_protocol::{GroupId, Instant, Lead, MemberId, Place, RouterMessage};

use super::{Balancer, BalancerCommand, Chore};
use crate::ddl::DdlCommand;
use crate::error::{Cause, Result};
use crate::runtime::lock;

/// Two rounds of pings, by when every router has the same view.
const STEADY_FOR: Duration = Duration::from_millis(500);
/// A group that is electing still counts where it was, for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(3);
/// It is read every second.
const PREFERENCE_TRUSTED_FOR: Duration = Duration::from_secs(5);
/// A new primary's cache is cold, so only one group in so many is moved at a time.
const GROUPS_PER_CHAIN: usize = 16;

#[derive(Default)]
pub(crate) struct Spread(Mutex<View>);

#[derive(Default)]
struct View {
    leads: BTreeMap<GroupId, (Lead, Instant)>,
    changed_at: Instant,
    /// With when it was read. A router that has just started, or cannot reach the catalog, would undo the others' work.
    preferred_zone: Option<(Option<u32>, Instant)>,
}

type Leads = BTreeMap<GroupId, Lead>;

#[derive(Clone, Copy, Debug)]
struct Move {
    group: GroupId,
    successor: MemberId,

    to: Place,
}

impl BalancerCommand<'_> {
    /// With `None`, primaries are spread over all zones again.
    pub async fn set_primary_zone(&mut self, zone: Option<String>) -> Result<()> {
        DdlCommand::of(self.operation)
            .change("", async move |worker, _| match zone {
                Some(zone) if !Balancer::of(worker).knows_zone(&zone) => Err(Cause::new(
                    Code::BadValue,
                    format!("no group has a member in the zone `{zone}`, and others elsewhere"),
                )),
                Some(zone) => worker.change_settings(rawdoc! { "primaryZone": zone }).await,
                None => worker.change_settings(rawdoc! { "primaryZone": null }).await,
            })
            .await
    }
}

impl Balancer {
    fn knows_zone(&self, name: &str) -> bool {
        let (view, zone) = (lock(&self.process().spread.0), Place::named(name, "").zone);
        view.leads.values().any(|(lead, _)| lead.place.zone == zone || lead.backups_zones.contains(&zone))
    }

    /// A group whose members are all in one place has none.
    pub(super) fn zones_of_primaries(&self) -> Vec<(GroupId, u32)> {
        lock(&self.process().spread.0).leads.iter().map(|(&group, (lead, _))| (group, lead.place.zone)).collect()
    }

    pub(crate) fn handle_lead(&self, group: GroupId, lead: Lead) {
        let (mut view, now) = (lock(&self.process().spread.0), self.now().instant);
        match view.leads.get(&group) {
            Some((known, _)) if known.term > lead.term => return,
            Some((known, _)) if *known == lead => {}
            _ => view.changed_at = now,
        }
        view.leads.insert(group, (lead, now));
    }

    pub(crate) fn spread_primaries(&self) {
        let (mut view, now) = (lock(&self.process().spread.0), self.now().instant);
        view.leads.retain(|_, (_, heard_at)| now < *heard_at + REMEMBERED_FOR);
        if view.leads.is_empty() {
            return;
        }
        self.start_chore(Chore::ReadPrimaryZone, async |worker| {
            let read_at = worker.now().instant;
            let zone = worker.balancer_settings().await?.primary_zone;
            lock(&worker.process().spread.0).preferred_zone =
                Some((zone.map(|name| Place::named(&name, "").zone), read_at));
            Ok(())
        });
        view.preferred_zone.take_if(|(_, read_at)| now >= *read_at + PREFERENCE_TRUSTED_FOR);
        let Some((preferred_zone, _)) = view.preferred_zone.filter(|_| now >= view.changed_at + STEADY_FOR) else {
            return;
        };
        let leads: Leads = view.leads.iter().map(|(group, (lead, _))| (*group, lead.clone())).collect();
        drop(view);
        for Move { group, successor, .. } in plan(leads.clone(), preferred_zone) {
            self.tell(group, RouterMessage::HandOver { term: leads[&group].term, successor });
        }
    }
}

/// The catalog has little work, so it is placed last, and never displaces another group.
fn plan(mut leads: Leads, preferred_zone: Option<u32>) -> Vec<Move> {
    if let Some(zone) = preferred_zone {
        let inward = leads.iter().filter(|(_, lead)| lead.place.zone != zone).filter_map(|(&group, lead)| {
            lead.successors.iter().find(|(_, to)| to.zone == zone).map(|&(successor, to)| Move { group, successor, to })
        });
        let inward: Vec<_> = inward.take(leads.len().div_ceil(GROUPS_PER_CHAIN)).collect();
        if !inward.is_empty() {
            return inward;
        }
        let inside = leads.values_mut().filter(|lead| lead.place.zone == zone);
        inside.for_each(|lead| lead.successors.retain(|(_, to)| to.zone == zone));
    }
    let catalog = leads.remove(&GroupId::CATALOG);
    let mut moves = Vec::new();
    for _ in 0..leads.len().div_ceil(GROUPS_PER_CHAIN) {
        for step in best_chain(&leads) {
            leads.entry(step.group).and_modify(|lead| (lead.place, lead.successors) = (step.to, Vec::new()));
            moves.push(step);
        }
    }
    if let Some(catalog) = catalog.filter(|_| moves.is_empty()) {
        leads.values_mut().for_each(|lead| lead.successors.clear());
        leads.insert(GroupId::CATALOG, catalog);
        return best_chain(&leads);
    }
    moves
}

/// A chain takes one primary from its first machine, gives one to its last, and leaves those between as they were.
fn best_chain(leads: &Leads) -> Vec<Move> {
    let (mut in_zone, mut on_machine) = (BTreeMap::<u32, i64>::new(), BTreeMap::<Place, i64>::new());
    let mut exits = BTreeMap::<Place, Vec<Move>>::new();
    for (&group, Lead { place, successors, .. }) in leads {
        *in_zone.entry(place.zone).or_default() += 1;
        *on_machine.entry(*place).or_default() += 1;
        let moves = successors.iter().map(|&(successor, to)| Move { group, successor, to });
        exits.entry(*place).or_default().extend(moves);
    }
    // Half the fall in the sum of the squares of the counts.
    let gain = |from: Place, to: Place| {
        let zones = in_zone[&from.zone] - in_zone.get(&to.zone).unwrap_or(&0) - 1;
        (if from.zone == to.zone { 0 } else { zones }, on_machine[&from] - on_machine.get(&to).unwrap_or(&0) - 1)
    };
    let mut best = ((0, 0), Vec::new());
    for &first in exits.keys() {
        let (mut seen, mut frontier) = (BTreeSet::from([first]), VecDeque::from([(first, Vec::new())]));
        while let Some((last, chain)) = frontier.pop_front() {
            for &step in exits.get(&last).into_iter().flatten().filter(|step| seen.insert(step.to)) {
                let longer = [&chain[..], &[step]].concat();
                let gained = gain(first, step.to);
                // Each handover is a disturbance, so of the chains that help, a shorter one is better.
                if gained > (0, 0) && (best.1.is_empty() || (best.1.len(), gained) > (longer.len(), best.0)) {
                    best = (gained, longer.clone());
                }
                frontier.push_back((step.to, longer));
            }
        }
    }
    if !best.1.is_empty() {
        return best.1;
    }
    // Machines that share no groups are joined by no chain. Two of them can still trade, leaving the zones as they were.
    let steps =
        || exits.iter().flat_map(|(&from, steps)| steps.iter().map(move |&step| (from, step, gain(from, step.to).1)));
    let trade = steps().filter(|&(.., gained)| gained > 0).find_map(|(from, out, gained)| {
        let is_return = |other: Place, to: Place| {
            (other.zone, to.zone) == (out.to.zone, from.zone) && other != out.to && to != from
        };
        let (_, back, _) = steps().find(|&(other, back, more)| is_return(other, back.to) && gained + more > 0)?;
        (from.zone != out.to.zone).then(|| vec![out, back])
    });
    trade.unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use waybill_protocol::Term;

    use super::*;

    fn settle(groups: &[[Place; 3]], primaries: Vec<usize>) -> (usize, Vec<Place>) {
        settle_preferring(None, groups, primaries)
    }

    /// Follows plans until there is none. Returns the handovers made, and where the primaries end.
    fn settle_preferring(zone: Option<u32>, groups: &[[Place; 3]], mut primaries: Vec<usize>) -> (usize, Vec<Place>) {
        let mut handovers = 0;
        loop {
            let lead = |(places, &primary): (&[Place; 3], &usize)| {
                let others = (0..3).filter(|member| *member != primary);
                let successors = others.map(|member| (MemberId(member as u64), places[member])).collect();
                Lead { term: Term(1), place: places[primary], successors, backups_zones: Vec::new() }
            };
            let leads: Leads = (0..).map(GroupId).zip(groups.iter().zip(&primaries).map(lead)).collect();
            let moves = plan(leads.clone(), zone);
            if moves.is_empty() {
                return (handovers, leads.values().map(|lead| lead.place).collect());
            }
            handovers += moves.len();
            assert!(handovers <= 2 * groups.len(), "it flaps");
            moves.iter().for_each(|step| primaries[step.group.0 as usize] = step.successor.0 as usize);
        }
    }

    fn count(places: &[Place], is_here: impl Fn(&Place) -> bool) -> usize {
        places.iter().filter(|place| is_here(place)).count()
    }

    #[test]
    fn sixty_groups_end_even_over_three_zones_of_five_machines() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..50 {
            // Each machine has twelve members, of groups drawn at random.
            let mut machines = [0; 3].map(|_| (0..60).map(|group| group % 5).collect::<Vec<u32>>());
            machines.iter_mut().for_each(|zone| rand::seq::SliceRandom::shuffle(&mut zone[..], &mut random));
            let places = |group: usize| [0, 1, 2].map(|zone| Place { zone, machine: machines[zone as usize][group] });
            let groups: Vec<_> = (0..60).map(places).collect();
            // As after the third zone's outage.
            let (_, ends) = settle(&groups, (0..60).map(|_| random.random_range(0..2)).collect());
            assert!(groups.iter().flatten().all(|machine| count(&ends, |place| place == machine) == 4), "{ends:?}");
        }
    }

    #[test]
    fn machines_that_share_no_groups_end_even_too() {
        let mut random = SmallRng::seed_from_u64(0);
        let groups: Vec<_> = (0..60).map(|group| [0, 1, 2].map(|zone| Place { zone, machine: group % 20 })).collect();
        for _ in 0..50 {
            let (_, ends) = settle(&groups, (0..60).map(|_| random.random_range(0..3)).collect());
            assert!(groups.iter().flatten().all(|machine| count(&ends, |place| place == machine) == 1), "{ends:?}");
        }
    }

    #[test]
    fn a_chain_is_found_where_no_single_handover_helps() {
        let on = |machines: [u32; 3]| machines.map(|machine| Place { zone: 0, machine });
        let (handovers, ends) = settle(&[on([0, 0, 1]), on([0, 0, 0]), on([1, 1, 2])], vec![0; 3]);
        assert_eq!((handovers, ends), (2, on([1, 0, 2]).to_vec()));
    }

    #[test]
    fn a_preferred_zone_leads_all_that_it_can_and_the_rest_are_spread() {
        let across = |zones: [u32; 3]| zones.map(|zone| Place { zone, machine: 0 });
        let groups = [vec![across([0, 1, 2]); 30], vec![across([1, 2, 3]); 30]].concat();
        let (_, ends) = settle_preferring(Some(0), &groups, vec![1; 60]);
        assert_eq!([0, 1, 2, 3].map(|zone| count(&ends, |place| place.zone == zone)), [30, 10, 10, 10]);
    }

    #[test]
    fn an_even_cluster_is_left_alone() {
        let zones = [0, 1, 2].map(|zone| Place { zone, machine: 0 });
        assert_eq!(settle(&[zones; 4], vec![2, 0, 2, 1]).0, 0);
        assert_eq!(settle(&[[zones[0]; 3]; 4], vec![0; 4]).0, 0);
    }
}
