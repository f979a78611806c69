//! Forming the cluster, once its processes run. Each step looks at what is there, so it may be repeated from any point.
//!
//! Invariant: no group that may have held data is told that it is new. A data group holds none until the catalog lists it,
//! and no data group is founded until the catalog has been. So the catalog is the evidence for a data group, and the data groups
//! and the routers are the evidence for the catalog. The evidence is read after the runs that are to be told, and only
//! those runs take the word. The plan's record and the nodes' marks are further evidence. `model/founding.rs` checks this.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bson::doc;
use waybill_server::{ADMIN_PASSWORD_VARIABLE, DiskState, FoundingStatus, NodeState, admin_password};

use super::output::Output;
use super::plan::{Group, Plan, Stage};
use super::remote::{Listing, Remote, Router, Stranger};
use crate::cluster::remote::Survey;
use crate::cluster::wait::{CHECK_EVERY, Patience, in_parallel};

/// Spreading begins about five seconds after a member has caught up, and then moves a primary every second or so.
const SPREAD_AT_REST_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Forming<'a> {
    pub plan: Plan,
    pub output: &'a Output,
    pub remote: &'a Remote,
}

/// None of those that were asked is missing.
struct Answers<T>(Vec<T>);

/// An answer with the router that gave it, or else what is waited for.
type Asked<T> = Result<(T, Router), Vec<String>>;

type Members = Answers<FoundingStatus>;

impl Members {
    fn any(&self, disk: DiskState) -> bool {
        self.0.iter().any(|member| member.disk == disk)
    }

    fn are_empty(&self) -> bool {
        self.0.iter().all(|member| matches!(member.disk, DiskState::Blank | DiskState::Emptied))
    }
}

impl Forming<'_> {
    pub(super) fn run(&mut self, patience: &mut Patience) -> anyhow::Result<()> {
        patience.wait_until(|| self.form_catalog())?;
        if !self.plan.insecure {
            patience.wait_until(|| self.create_first_user())?;
        }
        patience.wait_until(|| {
            let complaints = self.form_groups()?;
            Ok(if complaints.is_empty() { self.check_health() } else { complaints })
        })?;
        self.await_spread(patience)
    }

    fn form_catalog(&mut self) -> anyhow::Result<Vec<String>> {
        let (catalog, mut complaints) = (&self.plan.groups[Plan::CATALOG], Vec::new());
        if catalog.stage == Stage::Formed {
            return Ok(complaints);
        }
        let answers = self.remote.ask_members(&[catalog]).remove(0);
        if answers.iter().flatten().any(|member| member.disk == DiskState::Used) {
            return self.advance([Plan::CATALOG], Stage::Formed).map(|()| complaints);
        }
        let members = gather(answers, &mut complaints)?;
        if members.as_ref().is_some_and(|members| members.any(DiskState::Emptied)) {
            bail!(lost(catalog, EMPTIED));
        }
        self.check_that_all_else_is_new(&mut complaints)?;
        match members {
            Some(members) if complaints.is_empty() => {
                if !self.plan.insecure {
                    first_password()?;
                }
                self.found(&[(Plan::CATALOG, members)])
            }
            _ => Ok(complaints),
        }
    }

    /// Any process that is silent may be the one that remembers, so each gets a complaint.
    fn check_that_all_else_is_new(&self, complaints: &mut Vec<String>) -> anyhow::Result<()> {
        let (catalog, groups) = (&self.plan.groups[Plan::CATALOG], Vec::from_iter(&self.plan.groups[1..]));
        for (group, answers) in groups.iter().zip(self.remote.ask_members(&groups)) {
            let is_blank =
                |answer: &anyhow::Result<FoundingStatus>| answer.as_ref().is_ok_and(|it| it.disk == DiskState::Blank);
            if let Some(place) = answers.iter().position(|answer| answer.is_ok() && !is_blank(answer)) {
                let address = group.members[place].at.address();
                bail!(lost(catalog, &format!("{} at {address} has been part of a cluster of this name", group.name)));
            }
            gather(answers, complaints)?;
        }
        let routers = self.remote.ask_routers();
        if let Some((router, _)) = routers.iter().flatten().find(|(_, groups)| *groups > 1) {
            bail!(lost(catalog, &format!("the router at {router} remembers its groups")));
        }
        gather(routers, complaints)?;
        Ok(())
    }

    fn create_first_user(&self) -> anyhow::Result<Vec<String>> {
        let (users, router) = match self.ask_catalog(|it| it.run(doc! { "usersInfo": { "forAllDBs": true } }))? {
            Ok(found) => found,
            Err(complaints) => return Ok(complaints),
        };
        if !users.get_array("users")?.is_empty() {
            return Ok(Vec::new());
        }
        let created = router.run(doc! { "createUser": "admin", "pwd": first_password()?, "roles": ["root"] });
        Ok(Vec::from_iter(created.err().map(|error| format!("the user admin: {error:#}"))))
    }

    fn form_groups(&mut self) -> anyhow::Result<Vec<String>> {
        let (places, groups): (Vec<_>, Vec<_>) = self.plan.live_groups().skip(1).unzip();
        let answers = self.remote.ask_members(&groups);
        let (listing, router) = match self.ask_catalog(Router::list)? {
            Ok(found) => found,
            Err(complaints) => return Ok(complaints),
        };
        self.note(&listing)?;

        let (mut complaints, mut new, mut ready) = (Vec::new(), Vec::new(), Vec::new());
        for (place, answers) in places.into_iter().zip(answers) {
            let (group, mut own) = (&self.plan.groups[place], Vec::new());
            if group.stage == Stage::Removed {
                continue;
            }
            let (members, is_serving) = (gather(answers, &mut own)?, listing.serving.contains(&group.name));
            match members {
                // If another command has formed it since its members answered, they now answer otherwise.
                Some(members) if group.stage == Stage::Formed && members.are_empty() => {
                    let again = gather(self.remote.ask_members(&[group]).remove(0), &mut own)?;
                    if again.is_some_and(|members| members.are_empty()) {
                        bail!(lost(group, "it has been added to the cluster"));
                    }
                }
                _ if is_serving => continue,
                None => {}
                Some(members) if members.0.iter().all(|member| member.status.is_ready()) => ready.push(place),
                Some(members) if group.stage == Stage::Formed || members.any(DiskState::Used) => {
                    own.extend(waits(group, &members));
                }
                Some(members) if members.any(DiskState::Emptied) => bail!(lost(group, EMPTIED)),
                Some(members) => new.push((place, members)),
            }
            complaints.extend(own);
        }
        complaints.extend(self.found(&new)?);
        for place in ready {
            let (name, members) = (&self.plan.groups[place].name, self.plan.groups[place].addresses().join(","));
            if let Err(error) = router.run(doc! { "addShard": format!("{name}/{members}") }) {
                complaints.push(format!("{name} to be added: {error:#}"));
                break;
            }
            eprintln!("Added {name}, at {members}.");
            self.advance([place], Stage::Formed)?;
        }
        Ok(complaints)
    }

    /// Tells each blank member of these groups, in the run that answered, that its group is new. Returns what is then waited for.
    fn found(&mut self, groups: &[(usize, Members)]) -> anyhow::Result<Vec<String>> {
        let (mut complaints, mut words, mut begun) = (Vec::new(), Vec::new(), Vec::new());
        for (place, members) in groups {
            let group = &self.plan.groups[*place];
            assert!(group.stage < Stage::Formed, "{} has been formed, and must not be founded", group.name);
            let answers = || group.members.iter().zip(&members.0);
            if let Some((member, _)) = answers().find(|(_, answer)| answer.status.members != group.addresses()) {
                let remedy = "it has other members in its settings; copy its machine's files again, and restart it";
                complaints.push(format!("{} at {}: {remedy}", group.name, member.at.address()));
                continue;
            }
            let blank = answers().filter(|(_, answer)| answer.disk == DiskState::Blank);
            words.extend(blank.map(|(member, answer)| (group.name.clone(), member.at.clone(), answer.run)));
            begun.push(*place);
        }
        self.advance(begun.iter().copied(), Stage::Founding)?;
        let told = in_parallel(&words, |(name, at, run)| {
            self.remote.found(at, *run).with_context(|| format!("{name} at {}", at.address()))
        });
        complaints.extend(told.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")));
        complaints.extend(begun.iter().map(|&place| {
            let name = &self.plan.groups[place].name;
            format!(
                "{name} to form, for which its members must reach each other: {}",
                self.plan.groups[place].addresses().join(", ")
            )
        }));
        Ok(complaints)
    }

    /// Records what the catalog says. A group that it lists may hold data, whoever added it.
    pub(super) fn note(&mut self, listing: &Listing) -> anyhow::Result<()> {
        let names = self.plan.groups.iter().map(|group| &group.name).enumerate();
        let (removed, others): (Vec<_>, Vec<_>) = names.partition(|(_, name)| listing.removed.contains(*name));
        let listed =
            others.into_iter().filter(|(_, it)| listing.serving.contains(*it) || listing.joining.contains(*it));
        let listed = Vec::from_iter(listed.map(|(place, _)| place));
        self.advance(Vec::from_iter(removed.into_iter().map(|(place, _)| place)), Stage::Removed)?;
        self.advance(listed, Stage::Formed)
    }

    fn advance(&mut self, places: impl IntoIterator<Item = usize>, stage: Stage) -> anyhow::Result<()> {
        let behind = Vec::from_iter(places.into_iter().filter(|&place| self.plan.groups[place].stage < stage));
        behind.iter().for_each(|&place| self.plan.groups[place].stage = stage);
        if behind.is_empty() { Ok(()) } else { self.output.save(&self.plan) }
    }

    /// Asks a router something that needs the catalog. It gives complaints in place of an answer that may yet come, and fails if the
    /// catalog is lost. The catalog's members are asked first, since they say at once what a router would only time out on.
    pub(super) fn ask_catalog<T>(&self, ask: impl FnOnce(&Router) -> anyhow::Result<T>) -> anyhow::Result<Asked<T>> {
        let (catalog, mut complaints) = (&self.plan.groups[Plan::CATALOG], Vec::new());
        let answers = self.remote.ask_members(&[catalog]).remove(0);
        let may_serve = answers.iter().flatten().any(|member| member.status.is_ready());
        if let Some(members) = gather(answers, &mut complaints)? {
            if members.are_empty() {
                bail!(lost(catalog, "this directory records that it was formed"));
            }
            complaints.extend(waits(catalog, &members));
        }
        if !may_serve {
            return Ok(Err(complaints));
        }
        let answer = self.remote.find_router().and_then(|router| Ok((ask(&router)?, router)));
        Ok(answer.map_err(|error| [format!("{error:#}")].into_iter().chain(complaints).collect()))
    }

    fn check_health(&self) -> Vec<String> {
        let mut complaints = self.remote.router_complaints();
        let survey = match self.remote.find_router().and_then(|router| router.survey()) {
            Ok(survey) => survey,
            Err(error) => return vec![format!("{error:#}")],
        };
        complaints.extend(survey.complaints());
        for (_, group) in self.plan.live_groups() {
            let found = survey.groups.iter().filter(|it| it.name == group.name).flat_map(|it| &it.members);
            let found = Vec::from_iter(found.map(|member| member.address.as_str()));
            for member in &group.members {
                if let Some(old) = member.replaces.as_deref().filter(|old| found.contains(old)) {
                    complaints.push(format!("{} at {}: it has yet to replace {old}", group.name, member.at.address()));
                }
            }
        }
        complaints
    }

    /// Uneven primaries are no failure: a zone may be preferred, or the machines may allow nothing better.
    fn await_spread(&self, patience: &mut Patience) -> anyhow::Result<()> {
        let (mut last, mut changed_at) = (None, Instant::now());
        loop {
            let survey = patience.retry(|| self.remote.find_router()?.survey())?;
            let spread = Spread::of(&survey);
            if last.replace(spread.clone()).as_ref() != Some(&spread) {
                changed_at = Instant::now();
            }
            if spread.is_even() || changed_at.elapsed() >= SPREAD_AT_REST_AFTER || patience.has_run_out() {
                self.warn_of_strays(&survey);
                let zones = Vec::from_iter(spread.zones.iter().map(|(zone, count)| format!("{count} in zone {zone}")));
                eprintln!("The cluster is formed. Its groups' primaries: {}.", zones.join(", "));
                return Ok(());
            }
            std::thread::sleep(2 * CHECK_EVERY);
        }
    }

    fn warn_of_strays(&self, survey: &Survey) {
        for (_, group) in self.plan.live_groups() {
            let found = survey.groups.iter().filter(|it| it.name == group.name).flat_map(|it| &it.members);
            let found = Vec::from_iter(found.map(|member| member.address.clone()));
            if let Some(address) = group.addresses().iter().find(|address| !found.contains(address)) {
                let (name, found) = (&group.name, found.join(","));
                eprintln!(
                    "warning: the cluster has {name} at {found}, so do not use the file for {name} at {address}."
                );
            }
        }
    }
}

/// How many data groups each zone and each machine leads.
#[derive(Clone, Default, PartialEq)]
struct Spread {
    zones: BTreeMap<String, usize>,
    machines: BTreeMap<String, usize>,
}

impl Spread {
    fn of(survey: &Survey) -> Self {
        let mut spread = Self::default();
        for member in survey.groups.iter().filter(|group| group.name != "catalog").flat_map(|group| &group.members) {
            let leads = usize::from(member.status.state == NodeState::Primary);
            *spread.zones.entry(member.zone.clone()).or_default() += leads;
            *spread.machines.entry(member.machine.clone()).or_default() += leads;
        }
        spread
    }

    fn is_even(&self) -> bool {
        [&self.zones, &self.machines]
            .iter()
            .all(|counts| counts.values().max() <= counts.values().min().map(|it| it + 1).as_ref())
    }
}

/// Gives the answers if all are there, and otherwise adds complaints. It fails if another process answers in one's place.
fn gather<T>(answers: Vec<anyhow::Result<T>>, complaints: &mut Vec<String>) -> anyhow::Result<Option<Answers<T>>> {
    let (count, mut members) = (answers.len(), Vec::new());
    for answer in answers {
        match answer {
            Ok(member) => members.push(member),
            Err(error) if error.is::<Stranger>() => return Err(error),
            Err(error) => complaints.push(format!("{error:#}")),
        }
    }
    Ok((members.len() == count).then_some(Answers(members)))
}

fn waits<'a>(group: &'a Group, members: &'a Members) -> impl Iterator<Item = String> + 'a {
    let unready = group.members.iter().zip(&members.0).filter(|(_, answer)| !answer.status.is_ready());
    unready.map(|(member, answer)| {
        format!("{} at {}: it waits for {}", group.name, member.at.address(), answer.status.wait().unwrap_or_default())
    })
}

const EMPTIED: &str = "a member's mark shows that it has had another disk";

fn lost(group: &Group, evidence: &str) -> String {
    format!(
        "{} has empty disks at {}, but it is not new: {evidence}. It was not founded again, since that would give up its data. \
         Put its disks back, or see docs/operate/disasters.md. \
         To start over with no data at all, give the cluster another name",
        group.name,
        group.addresses().join(", ")
    )
}

pub(super) fn first_password() -> anyhow::Result<String> {
    admin_password()?.with_context(|| format!("set {ADMIN_PASSWORD_VARIABLE} to the password of the first user, admin"))
}
