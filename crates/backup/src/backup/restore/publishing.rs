//! Giving the parts their real names, and ending the restore.
//!
//! Invariant: all that a collection needs is done before it is opened, since it is then the applications'; see `opening`.
//! Every name is closed first, so no client sees one collection restored and then another not, and nothing more can commit in
//! what is replaced. The commits that this erases are marked then, so no later one is taken for erased.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use bson::rawdoc;

use super::UNFINISHED;
use super::comparison::Holdings;
use super::machines::note_finished;
use super::marker::{Loaded, in_staging};
use super::plan::{Part, Plan};
use super::staging::Staged;
use crate::backup::loading::LoadProgress;
use crate::backup::losses::Losses;
use crate::backup::manifest::{Balancer, plain};
use crate::backup::outcomes::Outcomes;
use crate::backup::users::{replace_role, replace_user, restore_roles, restore_users};
use crate::client::{ADMIN, Client, code_of};
use crate::definition::{Definition, NAMESPACE_EXISTS, STAGING, list_names, reopen_all_but};
use crate::problems::Problems;

pub(super) fn publish(client: &mut Client, plan: Plan, Staged { loaded, opened, losses }: Staged) -> Result<()> {
    let problems = Problems::default();
    let published = Publishing { plan, client, loaded, opened }.run(&losses, &problems);
    if published.is_err() && list_names(client, STAGING).is_ok_and(|names| names.is_empty()) {
        // Another has finished meanwhile, so nothing else would open the names that this one has closed since.
        reopen_all_but(client, &BTreeSet::new()).context(UNFINISHED)?;
    }
    published.context(UNFINISHED)?;
    problems.verdict().context("the restore has ended, but documents are MISSING")
}

struct Publishing<'a> {
    plan: Plan<'a>,
    client: &'a mut Client,
    loaded: Loaded,
    opened: usize,
}

impl<'a> Publishing<'a> {
    fn run(mut self, losses: &Losses, problems: &Problems) -> Result<()> {
        let (Plan { args, folder, manifest, sums }, run) = (self.plan, self.loaded.run.clone());
        let (outcomes, is_whole) = (Outcomes { folder, sums, manifest }, args.collection.is_empty());
        outcomes.restore(self.client, !is_whole).context("cannot restore the outcomes of transactions")?;
        let before = self.plan.holdings(self.client)?;
        if !self.loaded.has_opened_all {
            losses.check_none_since(self.client)?;
            self.put_in_place(&before, outcomes)?;
        }
        // A restore that this one overtook may have closed names until now, and have been killed.
        self.client.begin_changes(STAGING)?;
        let marker = self.loaded.marker();
        self.client
            .only_while(STAGING, vec![marker.name.clone()], |client| reopen_all_but(client, &BTreeSet::new()))?;
        if let Some(Balancer { stopped, range_mib, active_window }) = manifest.balancer.clone() {
            let mut command = rawdoc! {"restoreBalancer": 1, "stopped": stopped, "chunkSize": range_mib};
            self.client.change(ADMIN, &command)?;
            if let Some([start, stop]) = active_window {
                command.append(bson::cstr!("activeWindow"), rawdoc! {"start": start, "stop": stop});
                // A cluster that is being upgraded refuses it, which must not keep the users from being restored.
                if let Err(error) = self.client.change(ADMIN, &command) {
                    eprintln!("warning: the balancer's activeWindow was not restored: {error:#}");
                }
            }
        }
        let own_roles = restore_roles(self.client, &plain(&manifest.roles), args.replace_users)?;
        let own_account = restore_users(self.client, plain(&manifest.users), args.replace_users)?;

        self.compare_result(&run, &before)?;
        self.report_losses(&run, problems)?;
        if is_whole && problems.count() == 0 {
            outcomes.unmark_all(self.client)?;
        }
        let mut leftovers = list_names(self.client, STAGING)?;
        ensure!(leftovers.contains(&marker.name), "another restore has begun");
        note_finished(self.client, self.plan)?;
        leftovers.sort_by_key(|name| *name == marker.name);
        leftovers.into_iter().try_for_each(|name| in_staging(name).drop(self.client))?;
        own_roles.iter().try_for_each(|role| replace_role(self.client, role))?;
        own_account.map_or(Ok(()), |user| replace_user(self.client, &user))
    }

    fn put_in_place(&mut self, before: &Holdings, outcomes: Outcomes) -> Result<()> {
        let (run, replaces) = (self.loaded.run.clone(), self.plan.args.drop);
        let left = self.parts_left(&run).map(|part| Some((before.get(&part.staged)?, part.real)));
        let left = left.collect::<Option<Vec<_>>>().context("a part has gone meanwhile")?;
        let progress = LoadProgress::read(self.client, &run)?;
        // Release 0.3.0 notes nothing, and marks commits and starts expiry only after its last rename.
        let has_arrears = self.opened > 0 && progress.opening_as_of().is_none();
        // They are opened with the first collection.
        let mut views = self.plan.definitions();
        views.retain(|it| it.is_view() && self.opened == 0 && before.check(it).is_err());

        let displaced = Vec::from_iter(left.iter().map(|(_, real)| real).chain(&views).filter_map(|it| before.get(it)));
        // A lone rename to a free name is atomic by itself.
        let closes = replaces || self.plan.manifest.collections.len() > 1 || !displaced.is_empty();
        // An earlier run that has opened anything had marked the commits of all that it closed.
        let is_first = self.opened == 0;
        let is_unmarked = |it: &&Definition| !it.is_placeholder() && !it.is_view() && (is_first || !it.is_closed());
        let over_collections = views.iter().filter(|it| replaces && before.get(it).is_some_and(|it| !it.is_view()));
        let names = Vec::from_iter(left.iter().map(|(_, real)| real).chain(over_collections).filter(|_| closes));
        self.check_zones()?;
        self.close(&names, left.iter().map(|(part, _)| part.name.clone()).collect())?;
        let now = self.plan.holdings(self.client)?;
        let closed = Vec::from_iter(names.iter().filter_map(|name| now.get(name)));
        // An application has made it between the listing and the closing.
        let is_new = |it: &&Definition| !it.is_placeholder() && before.get(it).is_none_or(|was| was.uuid != it.uuid);
        if replaces && (has_arrears || displaced.iter().any(is_unmarked) || closed.iter().any(is_new)) {
            outcomes.mark_erased(self.client).context("cannot mark the transactions that the restore erases")?;
        }
        for part in self.plan.parts(&run).take(self.opened).filter(|_| has_arrears) {
            before.awaiting_expiry(&part.real).map_or(Ok(()), |it| it.start_expiry(self.client))?;
        }

        self.check_zones()?;
        progress.note_opening(self.client, self.plan.manifest.timestamp(), &closed)?;
        for view in &views {
            if replaces {
                if before.get(view).is_some_and(|old| old.is_view()) {
                    view.replace_view(self.client)?;
                    continue;
                }
                view.drop_unless_open(self.client)?;
            }
            view.create_as_it_was(self.client).with_context(|| format!("cannot create {}", view.namespace()))?;
        }
        for (part, real) in &left {
            let staged = Definition { database: part.database.clone(), name: part.name.clone(), ..real.clone() };
            (staged.start_expiry(self.client))
                .and_then(|()| match closes {
                    true => part.rename_over_closed(self.client, real),
                    false => part.rename(self.client, real, false),
                })
                .inspect_err(|error| {
                    if code_of(error) == Some(NAMESPACE_EXISTS) {
                        progress.note_queried(self.client).ok();
                    }
                })
                .with_context(|| cannot_place(real))?;
        }
        let earlier = self.loaded.marker();
        self.loaded.has_opened_all = true;
        self.loaded.enter_from(self.client, &earlier)
    }

    fn check_zones(&mut self) -> Result<()> {
        let is_as_loaded = self.opened > 0 || self.plan.still_suits(self.client, &self.loaded.run)?;
        ensure!(is_as_loaded, "a collection's zones have changed meanwhile, so the backup must be loaded again");
        Ok(())
    }

    /// It opens any others, and stops if a rival has taken away one of the `parts`.
    fn close(&mut self, names: &[&Definition], mut parts: Vec<String>) -> Result<()> {
        let replaces = self.plan.args.drop;
        parts.push(self.loaded.marker().name);
        self.client.only_while(STAGING, parts, |client| {
            for real in names {
                if replaces {
                    real.drop_if_view(client).with_context(|| cannot_place(real))?;
                }
                real.close(client, replaces).with_context(|| cannot_place(real))?;
            }
            reopen_all_but(client, &names.iter().map(|real| real.namespace()).collect())
        })
    }

    /// Fails unless all that this run has put in place is there. `before` is what the cluster held until then.
    fn compare_result(&mut self, run: &str, before: &Holdings) -> Result<()> {
        let holdings = self.plan.holdings(self.client)?;
        let ids = BTreeMap::from_iter(self.parts_left(run).map(|it| (it.real.namespace(), before.get(&it.staged))));
        for wanted in self.plan.definitions() {
            let found =
                holdings.check(&wanted).with_context(|| format!("{} is not as in the backup", wanted.namespace()));
            match (ids.get(&wanted.namespace()), found) {
                (None, Err(change)) if self.opened > 0 => {
                    eprintln!("warning: since an earlier run put it in place, {change:#}")
                }
                (None, found) => _ = found?,
                (Some(part), found) => {
                    ensure!(Some(&found?.uuid) == part.map(|it| &it.uuid), "a collection has been replaced meanwhile")
                }
            }
        }
        Ok(())
    }

    /// Applications may have changed the collections, so no comparison could show what a group has taken with it.
    fn report_losses(&mut self, run: &str, problems: &Problems) -> Result<()> {
        let restored = BTreeSet::from_iter(self.plan.parts(run).map(|part| part.real.namespace()));
        for (group, record) in LoadProgress::read(self.client, run)?.losses()?.records_since(self.client)? {
            if let Some(namespace) = restored.get(record.get_str("ns")?) {
                let advice = format!("Put them back with --lost-group {group} --collection {namespace}");
                problems.report(namespace, format_args!("{group} was lost with its documents meanwhile. {advice}"));
            }
        }
        Ok(())
    }

    fn parts_left(&self, run: &str) -> impl Iterator<Item = Part<'a>> + use<'a> {
        self.plan.parts(run).skip(self.opened)
    }
}

fn cannot_place(real: &Definition) -> String {
    format!("cannot put {} in place", real.namespace())
}
