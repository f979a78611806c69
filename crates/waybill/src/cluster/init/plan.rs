//! Where each process runs, and how far each group has come.
//!
//! Invariant: a group's three members are in three zones, and no two processes of a machine share a port. Once a group's
//! founding has begun, a member of it moves only to replace a machine. A group's stage never goes back.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use waybill_protocol::Membership;

use super::topology::Topology;

pub(super) const FORMAT: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Plan {
    pub format: u32,
    pub cluster: String,
    pub insecure: bool,
    pub routers: Vec<Endpoint>,
    /// The catalog comes first.
    pub groups: Vec<Group>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Group {
    pub name: String,
    pub stage: Stage,
    pub members: Vec<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Stage {
    /// No member has been told that the group is new.
    Planned,
    Founding,
    /// The group may hold data, so it is never founded again.
    Formed,
    Removed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Member {
    #[serde(flatten)]
    pub at: Endpoint,
    pub zone: String,
    pub data_dir: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<String>,
}

/// A process has this port, and the next for HTTP.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Endpoint {
    pub machine: String,
    pub port: u16,
}

impl Endpoint {
    pub(super) fn address(&self) -> String {
        self.with_port(self.port)
    }

    pub(super) fn http_address(&self) -> String {
        self.with_port(self.port + 1)
    }

    fn with_port(&self, port: u16) -> String {
        let machine = &self.machine;
        if machine.contains(':') { format!("[{machine}]:{port}") } else { format!("{machine}:{port}") }
    }
}

impl Group {
    pub(super) fn addresses(&self) -> Vec<String> {
        self.members.iter().map(|member| member.at.address()).collect()
    }
}

impl Plan {
    pub(super) const CATALOG: usize = 0;

    pub(super) fn empty(topology: &Topology) -> Self {
        let (cluster, insecure) = (topology.cluster.clone(), topology.insecure);
        Self { format: FORMAT, cluster, insecure, routers: Vec::new(), groups: Vec::new() }
    }

    /// Those that have not been removed, with their places in `groups`.
    pub(super) fn live_groups(&self) -> impl Iterator<Item = (usize, &Group)> {
        self.groups.iter().enumerate().filter(|(_, group)| group.stage != Stage::Removed)
    }

    /// The plan for this topology that keeps all that it can of this one.
    pub(super) fn revised(&self, topology: &Topology) -> anyhow::Result<Self> {
        ensure!(
            self.cluster == topology.cluster,
            "this directory is for the cluster {:?}, and a cluster cannot be renamed; give another --out",
            self.cluster
        );
        ensure!(self.insecure == topology.insecure, "`insecure` cannot be changed here; see docs/operate/security.md");
        let router = |machine: &String| {
            let known = self.routers.iter().find(|router| router.machine == *machine).cloned();
            known.unwrap_or(Endpoint { machine: machine.clone(), port: topology.router_port })
        };
        let mut plan = Self { routers: topology.routers.iter().map(router).collect(), ..self.clone() };
        if let Some(count) = topology.groups {
            while plan.groups.len() > count + 1 {
                let Group { name, stage, .. } = plan.groups.pop().expect("there are more than none");
                ensure!(
                    stage == Stage::Planned,
                    "`groups` is {count}, but the cluster has had {name}. It counts removed groups too, so leave it at {}, \
                     and shrink the cluster with `waybill cluster remove-group`",
                    plan.groups.len()
                );
            }
        }
        let mut placer = Placer::new(topology, &plan)?;
        for group in plan.groups.iter_mut().filter(|group| group.stage != Stage::Removed) {
            (0..group.members.len()).try_for_each(|member| placer.follow_machine(group, member))?;
        }
        if plan.groups.is_empty() {
            plan.groups.push(placer.place_catalog()?);
        }
        while topology.groups.map_or_else(|| placer.has_idle_machines(), |count| plan.groups.len() <= count) {
            plan.groups.push(placer.place_group(format!("g{}", plan.groups.len() - 1))?);
        }
        for group in &plan.groups {
            let zones = BTreeSet::from_iter(group.members.iter().map(|member| &member.zone));
            assert_eq!(zones.len(), Membership::FOUNDERS, "{group:?} must be in three zones");
        }
        Ok(plan)
    }

    /// Machines of the topology that hold no node.
    pub(super) fn idle_machines<'a>(&self, topology: &'a Topology) -> Vec<&'a str> {
        let members = self.live_groups().flat_map(|(_, group)| &group.members);
        let used = BTreeSet::from_iter(members.map(|member| member.at.machine.as_str()));
        topology.machines().map(|(machine, _)| machine).filter(|machine| !used.contains(machine)).collect()
    }
}

const CATALOG_NAME: &str = "catalog";

/// What each machine has been given so far. Removed groups still count, so that a repeat does not fill their places.
struct Placer<'a> {
    topology: &'a Topology,
    zones: BTreeMap<&'a str, &'a str>,
    /// The catalog has little to do, and is not counted.
    loads: BTreeMap<String, usize>,
    ports: BTreeSet<(String, u16)>,
}

impl<'a> Placer<'a> {
    fn new(topology: &'a Topology, plan: &Plan) -> anyhow::Result<Self> {
        let (zones, loads, ports) = (topology.machines().collect(), BTreeMap::new(), BTreeSet::new());
        let mut placer = Self { topology, zones, loads, ports };
        for group in &plan.groups {
            group.members.iter().for_each(|member| placer.note(&group.name, &member.at));
        }
        for router in &plan.routers {
            let (machine, port) = (&router.machine, router.port);
            ensure!(placer.is_free(machine, port), "a node on {machine} has port {port}; choose another `router_port`");
            placer.ports.extend([port, port + 1].map(|port| (machine.clone(), port)));
        }
        Ok(placer)
    }

    fn note(&mut self, group: &str, at: &Endpoint) {
        *self.loads.entry(at.machine.clone()).or_default() += usize::from(group != CATALOG_NAME);
        self.ports.extend([at.port, at.port + 1].map(|port| (at.machine.clone(), port)));
    }

    fn is_free(&self, machine: &str, port: u16) -> bool {
        [port, port + 1].iter().all(|&port| !self.ports.contains(&(machine.to_owned(), port)))
    }

    fn load(&self, machine: &str) -> usize {
        self.loads.get(machine).copied().unwrap_or(0)
    }

    /// Whether a group would fit on machines that have none.
    fn has_idle_machines(&self) -> bool {
        let zones = self.topology.zones.values().filter(|machines| machines.iter().any(|it| self.load(it) == 0));
        zones.count() >= Membership::FOUNDERS
    }

    /// The last machines of their zones are the last to be given groups.
    fn place_catalog(&mut self) -> anyhow::Result<Group> {
        let machines = self.topology.zones.values().filter_map(|machines| machines.last()).take(Membership::FOUNDERS);
        let members = machines.map(|machine| self.seat(CATALOG_NAME, machine)).collect::<anyhow::Result<_>>()?;
        Ok(Group { name: CATALOG_NAME.into(), stage: Stage::Planned, members })
    }

    fn place_group(&mut self, name: String) -> anyhow::Result<Group> {
        let mut members = Vec::new();
        while members.len() < Membership::FOUNDERS {
            let machine = self.least_loaded(&members.iter().collect::<Vec<_>>());
            members.push(self.seat(&name, machine)?);
        }
        members.sort_by(|one, other| one.zone.cmp(&other.zone));
        Ok(Group { name, stage: Stage::Planned, members })
    }

    /// Chooses outside these members' zones. Of zones that tie, the one with most such machines goes first, or it would be left
    /// with more than the others could match.
    fn least_loaded(&self, others: &[&Member]) -> &'a str {
        let zones = self.topology.zones.iter().filter(|(zone, _)| others.iter().all(|other| other.zone != **zone));
        let candidates = zones.filter_map(|(_, machines)| {
            let machine = machines.iter().min_by_key(|machine| self.load(machine))?;
            let alike = machines.iter().filter(|other| self.load(other) == self.load(machine)).count();
            Some(((self.load(machine), std::cmp::Reverse(alike)), machine))
        });
        candidates.min_by_key(|(order, _)| *order).expect("a topology has three zones").1
    }

    /// The first two ports are kept for the catalog on every machine.
    fn seat(&mut self, group: &str, machine: &str) -> anyhow::Result<Member> {
        let mut ports = (self.topology.node_port..u16::MAX).step_by(2).skip(usize::from(group != CATALOG_NAME));
        let port = ports.find(|&port| self.is_free(machine, port));
        let port = port.with_context(|| format!("{machine} has no port left for {group}; lower `node_port`"))?;
        let at = Endpoint { machine: machine.to_owned(), port };
        self.note(group, &at);
        let (zone, data_dir) = (self.zones[machine].to_owned(), self.topology.data_dir(machine, group));
        Ok(Member { at, zone, data_dir, replaces: None })
    }

    /// Deals with a member whose machine has left the topology, or its zone.
    fn follow_machine(&mut self, group: &mut Group, place: usize) -> anyhow::Result<()> {
        let (name, Member { at, zone, .. }) = (&group.name, &group.members[place]);
        let (machine, listed_in) = (&at.machine, self.zones.get(at.machine.as_str()));
        if listed_in == Some(&zone.as_str()) {
            return Ok(());
        }
        let others = Vec::from_iter(group.members.iter().filter(|other| other.at != *at));
        if group.stage == Stage::Planned {
            *self.loads.entry(machine.clone()).or_default() -= usize::from(name != CATALOG_NAME);
            let machine = self.successor(machine).filter(|it| others.iter().all(|other| other.zone != self.zones[it]));
            group.members[place] = self.seat(name, machine.unwrap_or_else(|| self.least_loaded(&others)))?;
            return Ok(());
        }
        if let Some(now) = listed_in {
            bail!(
                "{machine} holds a member of {name} in zone {zone:?}, and is now listed in zone {now:?}. Nothing that exists is \
                 moved, so list it in zone {zone:?} again. If it has really moved, replace it under another name"
            );
        }
        let Some(successor) = self.successor(machine) else {
            bail!(
                "{machine} holds a member of {name}, and is no longer listed. List it in zone {zone:?} again; or name the \
                 machine that takes over, as \"{machine}\" = \"NEW\" under [replaced]; or first remove {name} with \
                 `waybill cluster remove-group`"
            );
        };
        let new_zone = self.zones[successor];
        ensure!(
            others.iter().all(|other| other.zone != new_zone),
            "{successor} cannot replace {machine}: {name} already has a member in zone {new_zone:?}"
        );
        group.members[place] = Member { replaces: Some(at.address()), ..self.seat(name, successor)? };
        Ok(())
    }

    /// The listed machine that has replaced this one, perhaps by way of others.
    fn successor(&self, machine: &str) -> Option<&'a str> {
        let replaced = &self.topology.replaced;
        let chain = std::iter::successors(replaced.get(machine), |next| replaced.get(*next));
        chain.take(replaced.len()).map(String::as_str).find(|next| self.zones.contains_key(next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn topology(top: &str, zones: &str) -> Topology {
        Topology::parse(format!("cluster = 'freight'\nrouters = ['a1']\n{top}\n[zones]\n{zones}").as_bytes()).unwrap()
    }

    fn planned(topology: &Topology) -> Plan {
        Plan::empty(topology).revised(topology).unwrap()
    }

    fn formed(topology: &Topology) -> Plan {
        let mut plan = planned(topology);
        plan.groups.iter_mut().for_each(|group| group.stage = Stage::Formed);
        plan
    }

    fn loads(plan: &Plan) -> BTreeSet<usize> {
        let mut loads = BTreeMap::<_, usize>::new();
        for member in plan.groups[1..].iter().flat_map(|group| &group.members) {
            *loads.entry(&member.at.machine).or_default() += 1;
        }
        loads.into_values().collect()
    }

    const SIX: &str = "a = ['a[1-2]']\nb = ['b[1-2]']\nc = ['c[1-2]']";

    #[test]
    fn members_are_dealt_evenly_and_no_port_is_shared() {
        let cases = [
            ("groups = 60\nrouter_port = 7403", "a = ['a[1-20]']\nb = ['b[1-20]']\nc = ['c[1-20]']", 60, 3),
            ("groups = 8", "a = ['a[1-3]']\nb = ['b[1-3]']\nc = ['c[1-3]']\nd = ['d[1-3]']", 8, 2),
            ("", "a = ['a1']\nb = ['b1']\nc = ['c[1-2]']\nd = ['d[1-2]']", 2, 1),
        ];
        for (top, zones, groups, load) in cases {
            let plan = planned(&topology(top, zones));
            assert_eq!((plan.groups.len() - 1, loads(&plan)), (groups, [load].into()), "{zones}");
            let members = plan.groups.iter().flat_map(|group| &group.members).map(|member| &member.at);
            let ports = Vec::from_iter(members.chain(&plan.routers).flat_map(|at| [at.address(), at.http_address()]));
            assert_eq!(BTreeSet::from_iter(&ports).len(), ports.len());
        }
    }

    #[test]
    fn a_longer_list_in_any_order_only_adds() {
        let before = formed(&topology("", SIX));
        assert_eq!(before.revised(&topology("", SIX)).unwrap(), before);
        let longer =
            topology("data_dir = '/srv'", "a = ['a0', 'a2', 'a1']\nb = ['b[1-3]']\nc = ['c[1-2]']\nd = ['d1']");
        let after = before.revised(&longer).unwrap();
        assert_eq!(after.groups[..3], before.groups);
        assert_eq!(after.groups[3].addresses(), ["a0:7402", "b3:7402", "d1:7402"]);
        assert_eq!(after.groups.len(), 4);
    }

    #[test]
    fn what_exists_is_never_moved() {
        let before = formed(&topology("", SIX));
        let cases = [
            ("", SIX.replace("a[1-2]", "a2"), "a1 holds a member of g0, and is no longer listed"),
            ("", "a = ['a2']\nb = ['b[1-2]', 'a1']\nc = ['c[1-2]']".into(), "now listed in zone \"b\""),
            ("groups = 1", SIX.into(), "leave it at 2"),
            ("insecure = true", SIX.into(), "cannot be changed"),
            ("replaced = { a1 = 'b2' }", SIX.replace("a[1-2]", "a2"), "already has a member in zone \"b\""),
        ];
        for (top, zones, expected) in cases {
            let error = before.revised(&topology(top, &zones)).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn a_replacement_takes_over_and_adds_no_group() {
        let replaced = topology("replaced = { a2 = 'a8', a8 = 'a9' }", &SIX.replace("'a[1-2]'", "'a1', 'a9'"));
        let after = formed(&topology("", SIX)).revised(&replaced).unwrap();
        let firsts = after.groups.iter().map(|it| (it.members[0].at.address(), it.members[0].replaces.as_deref()));
        let expected = [("a9:7400", Some("a2:7400")), ("a1:7402", None), ("a9:7402", Some("a2:7402"))];
        assert_eq!(Vec::from_iter(firsts), expected.map(|(address, old)| (address.to_owned(), old)));
        assert_eq!(after.revised(&replaced).unwrap(), after);
    }

    #[test]
    fn a_mistyped_machine_can_be_corrected_until_its_group_is_founded() {
        let mistyped = planned(&topology("", &SIX.replace("'a[1-2]'", "'a11', 'a2'")));
        assert_eq!(mistyped.revised(&topology("", SIX)).unwrap(), planned(&topology("", SIX)));
    }

    #[test]
    fn a_removed_groups_machines_may_go_or_stay_idle() {
        let mut before = formed(&topology("", SIX));
        before.groups[1].stage = Stage::Removed;
        for zones in [SIX, "a = ['a2']\nb = ['b2']\nc = ['c2']"] {
            assert_eq!(before.revised(&topology("", zones)).unwrap(), before);
        }
    }
}
