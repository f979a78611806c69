//! Which roles come with which.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use waybill_document::WorkMeter;

use super::{CustomRole, Privileges, Role, RoleName};

/// All that comes with some granted roles.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inherited {
    /// Only those that come through a custom role.
    pub(super) built_in: Vec<Role>,
    /// With those that were granted.
    pub custom: Vec<Arc<CustomRole>>,
    digest: u64,
}

/// Custom roles, and those that they name. It is walked for each user, so it links them by number.
#[derive(Debug, Default)]
pub(super) struct RoleGraph {
    numbers: BTreeMap<RoleName, usize>,
    nodes: Vec<Node>,
}

#[derive(Debug)]
enum Node {
    BuiltIn(Role),
    Custom { role: Arc<CustomRole>, digest: u64, parents: Vec<usize> },
}

/// Of copying a role's name, or merging and listing one resource.
const ITEM_WORK: usize = 1000;
const LINK_WORK: usize = 4;

impl RoleGraph {
    /// Each role comes with the bytes that it was read from, and names no custom role that is not among them.
    pub(super) fn new(roles: Vec<(CustomRole, &[u8])>) -> Self {
        let mut numbers: BTreeMap<_, _> = roles.iter().map(|(role, _)| role.name.clone()).zip(0..).collect();
        let (count, mut nodes, mut built_in) = (roles.len(), Vec::new(), Vec::new());
        for (role, bytes) in roles {
            let number = |parent: &Role| {
                *numbers.entry(parent.name.clone()).or_insert_with(|| {
                    built_in.push(Node::BuiltIn(parent.clone()));
                    count + built_in.len() - 1
                })
            };
            let (parents, mut digest) = (role.roles.iter().map(number).collect(), DefaultHasher::new());
            digest.write(bytes);
            nodes.push(Node::Custom { role: Arc::new(role), digest: digest.finish(), parents });
        }
        nodes.extend(built_in);
        Self { numbers, nodes }
    }

    pub(super) fn custom_role(&self, name: &RoleName) -> Option<&CustomRole> {
        match &self.nodes[*self.numbers.get(name)?] {
            Node::Custom { role, .. } => Some(role),
            Node::BuiltIn(_) => None,
        }
    }

    /// In the order of their names.
    pub(super) fn custom_roles(&self) -> impl Iterator<Item = &CustomRole> {
        self.numbers.keys().filter_map(|name| self.custom_role(name))
    }

    /// Two grants that race can make a cycle, which does no harm.
    pub(super) fn reached_from(&self, granted: &[Role]) -> Inherited {
        let custom = granted.iter().filter(|role| !role.is_built_in());
        let mut waiting = Vec::from_iter(custom.filter_map(|role| self.numbers.get(&role.name).copied()));
        let (mut reached, mut all) = (Inherited::default(), DefaultHasher::new());
        let mut is_reached = vec![false; if waiting.is_empty() { 0 } else { self.nodes.len() }];
        while let Some(number) = waiting.pop() {
            match &self.nodes[number] {
                _ if std::mem::replace(&mut is_reached[number], true) => {}
                Node::BuiltIn(role) => reached.built_in.push(role.clone()),
                Node::Custom { role, digest, parents } => {
                    WorkMeter::note(LINK_WORK * (parents.len() + 1));
                    reached.custom.push(role.clone());
                    all.write_u64(*digest);
                    waiting.extend(parents);
                }
            }
        }
        WorkMeter::note(ITEM_WORK * (granted.len() + reached.built_in.len()));
        Inherited { digest: all.finish(), ..reached }
    }
}

impl Inherited {
    /// It takes no time, however large the roles are.
    pub fn differs_from(&self, other: &Self) -> bool {
        self.digest != other.digest
    }

    /// Every role that comes with `granted`, which this was reached from.
    pub fn roles(&self, granted: &[Role]) -> Vec<Role> {
        let all = granted.iter().chain(&self.built_in).cloned().chain(self.custom.iter().map(|role| role.as_role()));
        BTreeMap::from_iter(all.map(|role| (role.name.clone(), role))).into_values().collect()
    }

    /// All that those allow.
    pub fn privileges(&self, granted: &[Role]) -> Privileges {
        let mut all = Privileges::default();
        let mut grant = |more: &Privileges| {
            WorkMeter::note(ITEM_WORK * more.resources().len());
            all.grant(more);
        };
        granted.iter().chain(&self.built_in).for_each(|role| grant(&role.built_in_privileges()));
        self.custom.iter().for_each(|role| grant(&role.privileges));
        all
    }
}
