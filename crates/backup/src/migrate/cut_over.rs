//! The end of a migration: comparing both sides, starting expiry, and saying that it is done.
//!
//! Invariant: it says so only if the source has not changed since before the comparison, and nothing here has changed the
//! target since, but for its expiry and `prepareUnique`. Until then the saved state is one from which any run resumes.

use std::collections::BTreeSet;
use std::thread;

use anyhow::{Context, Result, ensure};
use waybill_client::Deployment;

use super::MigrateArgs;
use super::comparison::summarise;
use super::schema::{Outlines, named, outlines};
use super::state::{Carried, Exact, StateFile};
use super::stream::{Stream, Touched, present};
use super::survey::{SCRATCH, Selection};
use crate::client::Client;
use crate::definition::Definition;
use crate::key_zones::ZoneRanges;

const DONE: &str = "The migration is done. Start the applications on the target.";

/// A source that must no longer change. It carries nothing.
pub(super) struct Watch {
    pub(super) source: Client,
    /// All its events so far have been carried.
    pub(super) stream: Stream,
    pub(super) selection: Selection,
    /// Those that the target was last given.
    pub(super) outlines: Outlines,
}

#[derive(Debug, thiserror::Error)]
#[error("the source is still changing, in {0}. Stop whatever writes there, its expiry included, and run this again")]
struct SourceChanged(String);

pub(super) fn finish(
    args: &MigrateArgs,
    sides: [&Deployment; 2],
    file: &mut StateFile,
    definitions: &[Definition],
    mut watch: Watch,
    mut target: Client,
) -> Result<()> {
    eprintln!("Caught up. Comparing both sides.");
    // The comparison finds what an earlier loss has taken.
    target.join_changes(SCRATCH)?;
    target.stop_at_losses(true);
    let (held, is_for_waybill) = (outlines_in(&mut target, definitions)?, target.is_waybill()?);
    let collections = Vec::from_iter(definitions.iter().filter(|it| !it.is_view()));
    let summaries = watch.during(|| summarise(&collections, sides, args.counts_only, args.threads))?;
    watch.confirm(is_for_waybill)?;

    let mut differing = Vec::new();
    for (collection, [source, target]) in collections.iter().zip(&summaries).filter(|(_, [one, other])| one != other) {
        differing.push(format!("{} ({} documents, and {} in the target)", collection.namespace(), source.0, target.0));
        file.state.collections.insert(collection.namespace(), Carried::default());
    }
    file.save()?;
    ensure!(differing.is_empty(), "these differ, and the next run copies them again: {}", differing.join(", "));
    let redefined = differences(&held, &outlines_in(&mut target, definitions)?);
    ensure!(redefined.is_empty(), "something else has changed {} in the target; run this again", listed(redefined));

    if !is_for_waybill {
        definitions.iter().try_for_each(|definition| definition.prepare_unique(&mut target))?;
    }
    if start_expiry(file, definitions, &mut target)? {
        watch.confirm(is_for_waybill)?;
    }
    target.join_changes(SCRATCH).context("the target may lack documents; run this again")?;
    file.state.collections.clear();
    file.state.token = Some(Exact(watch.stream.token().clone()));
    (file.state.is_cut_over, file.state.compared) = (true, Some(watch.outlines));
    file.save()?;
    let documents: u64 = summaries.iter().map(|[source, _]| source.0).sum();
    let what = if args.counts_only { "count" } else { "hold the same" };
    println!("Both sides {what} {documents} documents, in {} collections.\n{DONE}", collections.len());
    Ok(())
}

/// For a migration that has been cut over. It only reads.
pub(super) fn confirm_again(file: &StateFile, source: &Deployment, target: &Deployment) -> Result<()> {
    let confirm = || {
        let (mut source, selection) = (Client::new(source, 0)?, file.selection().clone());
        let stream = Stream::open(&mut source, file.state.token.as_ref().map(|token| &*token.0))?;
        let mut watch = Watch { source, stream, selection, outlines: file.state.compared.clone().unwrap_or_default() };
        match file.state.compared {
            Some(_) => watch.confirm(Client::new(target, 0)?.is_waybill()?),
            None => watch.catch_up(),
        }
    };
    let explained = |error: anyhow::Error| match error.downcast() {
        Ok(SourceChanged(names)) => anyhow::anyhow!(
            "the source has since changed, in {names}; \
             unless applications have used the target, begin again with a new --state and --drop"
        ),
        Err(error) => error,
    };
    confirm().map_err(explained).context("this migration has been cut over, and carries no more")?;
    println!("{DONE}");
    Ok(())
}

impl Watch {
    /// Keeps reading the stream, lest the source forget its cursor or its place.
    fn during<T: Send>(&mut self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        thread::scope(|scope| {
            let work = scope.spawn(work);
            while !work.is_finished() {
                self.read_on()?;
            }
            work.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Fails if the source had acknowledged any change before this call.
    fn confirm(&mut self, is_for_waybill: bool) -> Result<()> {
        let definitions = self.selection.list(&mut self.source, is_for_waybill)?;
        let now = outlines(&definitions, &self.selection.zone_ranges(&mut self.source)?)?;
        check_untouched(differences(&self.outlines, &now))?;
        self.catch_up()
    }

    fn catch_up(&mut self) -> Result<()> {
        let goal = present(&mut self.source)?;
        while self.stream.time()? <= goal {
            self.read_on()?;
        }
        Ok(())
    }

    fn read_on(&mut self) -> Result<()> {
        let events = self.stream.next(&mut self.source, true)?.into_iter();
        let touched = events.map(|(Touched::Document(namespace, _) | Touched::Name(namespace))| namespace);
        check_untouched(touched.filter(|namespace| self.selection.includes(&named(namespace))).collect())
    }
}

/// Says whether there was any.
fn start_expiry(file: &mut StateFile, definitions: &[Definition], target: &mut Client) -> Result<bool> {
    let expiring = Vec::from_iter(definitions.iter().filter(|it| it.has_expiry()));
    // If this run gets no further, the next stops their expiry, and puts back what it has taken.
    for definition in &expiring {
        let carried = file.state.collections.entry(definition.namespace()).or_default();
        (carried.copied_to, carried.copied, carried.is_copied) = (None, 0, false);
    }
    file.save()?;
    expiring.iter().try_for_each(|definition| definition.start_expiry(target))?;
    Ok(!expiring.is_empty())
}

/// Of what the target has under these names.
fn outlines_in(target: &mut Client, definitions: &[Definition]) -> Result<Outlines> {
    let held = definitions.iter().filter_map(|it| it.look_up(target).transpose()).collect::<Result<Vec<_>>>()?;
    outlines(&held, &ZoneRanges::new())
}

fn differences(one: &Outlines, other: &Outlines) -> BTreeSet<String> {
    one.keys().chain(other.keys()).filter(|name| one.get(*name) != other.get(*name)).cloned().collect()
}

fn check_untouched(touched: BTreeSet<String>) -> Result<()> {
    ensure!(touched.is_empty(), SourceChanged(listed(touched)));
    Ok(())
}

fn listed(names: BTreeSet<String>) -> String {
    Vec::from_iter(names).join(", ")
}
