//! `waybill restore`.
//!
//! Invariant: no collection has its real name until every collection is whole, and the staging database is there from
//! the first change to the last. An empty collection in it names the stage:
//!
//! 1. `loading.RUN`. Documents go into collections of the staging database. Another run drops them and starts afresh.
//! 2. `publishing.BACKUP`. They take their real names, users are added, and expiry starts. Another run carries on.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use bson::raw::CStr;
use bson::{RawDocument, RawDocumentBuf, cstr, doc, rawdoc};
use waybill_bench::Deployment;

use super::checksums::Sums;
use super::manifest::{DataFile, MANIFEST, Manifest, plain};
use super::rehearsal::rehearse;
use super::verify::read_file;
use crate::client::{ADMIN, Batch, Client, InsertMode, Target, code_of, documents};
use crate::definition::{Definition, STAGING, change, list_names};
use crate::local_path::local_path;
use crate::progress::{Progress, positive};
use crate::threads::{Failure, share};

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    target: Target,
    /// What `waybill backup` made
    #[arg(long, alias = "dir", alias = "in", value_name = "DIR", value_parser = local_path())]
    from: PathBuf,
    /// Only verify that the backup is whole and can be restored; no cluster is needed
    #[arg(long, visible_alias = "dry-run")]
    check: bool,
    /// Replace collections that the cluster has already. They stay as they are until the whole backup is loaded
    #[arg(long)]
    drop: bool,
    /// Give users that the cluster has already the passwords and roles that they have in the backup
    #[arg(long)]
    replace_users: bool,
    /// How many files to load at once
    #[arg(long, default_value_t = 8)]
    jobs: u16,
    /// Load no faster than this
    #[arg(long, value_parser = positive)]
    mib_per_s: Option<f64>,
}

const PUBLISHING: &str = "publishing.";
const USER_EXISTS: i32 = 51003;
/// A document that was stored may break a validator that came later, or share its `_id` with one from another group.
const AS_STORED: InsertMode = InsertMode { ordered: false, validated: false, restores: true };

struct Restore<'a> {
    args: &'a RestoreArgs,
    deployment: Deployment,
    client: Client,
    manifest: Manifest,
    sums: Sums,
}

impl RestoreArgs {
    pub fn run(self) -> Result<()> {
        let refused = || format!("the backup in {} is refused, and nothing was changed", self.from.display());
        let sums = Sums::read(&self.from).with_context(refused)?;
        let manifest = Manifest::read(&self.from, &sums).with_context(refused)?;
        rehearse(&self.from, &sums, &manifest, self.jobs).with_context(refused)?;
        let summary = manifest.summary();
        if self.check {
            println!("The backup is whole: {summary}");
            return Ok(());
        }
        let deployment = self.target.connect()?;
        Restore { args: &self, client: Client::new(&deployment, 0)?, deployment, manifest, sums }.run()?;
        println!("Restored {summary}");
        Ok(())
    }
}

impl Restore<'_> {
    fn run(mut self) -> Result<()> {
        self.client.begin_changes(STAGING).context("nothing was changed")?;
        let backup = &self.sums.0[MANIFEST][..16];
        let (staged, backup) = (list_names(&mut self.client, STAGING)?, backup.to_owned());
        let resumed = staged.iter().find_map(|name| name.strip_prefix(PUBLISHING)?.strip_prefix(&backup));
        let unfinished = "the restore is UNFINISHED; run it again to finish it";
        let run_name = match resumed {
            Some(run_name) => run_name.trim_start_matches('.').to_owned(),
            None => {
                self.check_room().context("nothing was changed")?;
                let run_name = bson::oid::ObjectId::new().to_hex();
                self.load(&run_name).context(unfinished)?;
                let (from, to) = (format!("loading.{run_name}"), format!("{PUBLISHING}{backup}.{run_name}"));
                self.rename(&from, STAGING, &to).context("another restore may have begun").context(unfinished)?;
                run_name
            }
        };
        self.publish(&run_name).context(unfinished)
    }

    fn check_room(&mut self) -> Result<()> {
        let mut definitions = self.definitions();
        definitions.retain(|_| !self.args.drop);
        for same_database in definitions.chunk_by(|a, b| a.database == b.database) {
            let names = list_names(&mut self.client, &same_database[0].database)?;
            if let Some(taken) = same_database.iter().find(|definition| names.contains(&definition.name)) {
                bail!("the cluster already has {}; give --drop to replace it", taken.namespace());
            }
        }
        Ok(())
    }

    fn load(&mut self, run_name: &str) -> Result<()> {
        change(&mut self.client, STAGING, doc! {"dropDatabase": 1})?;
        change(&mut self.client, STAGING, doc! {"create": format!("loading.{run_name}")})?;
        let mut files = Vec::new();
        for (place, collection) in self.manifest.collections.iter().enumerate() {
            let real = collection.definition();
            if real.is_view() {
                continue;
            }
            let staged = Definition { database: STAGING.into(), name: staged_name(run_name, place), ..real.clone() };
            let client = &mut self.client;
            (staged.create(client))
                .and_then(|()| staged.shard_without_index(client))
                .and_then(|()| {
                    staged.secondary_indexes().try_for_each(|index| staged.create_index_without_expiry(client, index))
                })
                .and_then(|()| staged.spread(client, &plain(&collection.boundaries)))
                .with_context(|| format!("cannot create {}", real.namespace()))?;
            files.extend(collection.files.iter().map(|file| (real.namespace(), staged.name.clone(), file)));
        }
        let progress = Progress::new(self.manifest.bytes(), self.args.mib_per_s);
        let Self { args, deployment, sums, .. } = &*self;
        let load = |client: &mut Client, (namespace, name, file): &(String, String, &DataFile), failure: &Failure| {
            let mut batch = Batch::default();
            let mut send = |batch: Batch| {
                failure.check()?;
                insert(client, name, &batch).map(|()| progress.add(batch.documents.len() as u64, batch.bytes()))
            };
            let read = read_file(&args.from, sums, file, |document| {
                if !batch.has_room_for(&document) {
                    send(std::mem::take(&mut batch))?;
                }
                batch.push(document);
                Ok(())
            });
            read.and_then(|()| send(batch)).with_context(|| format!("cannot load {namespace}"))
        };
        let connect = |number| {
            let mut client = Client::new(deployment, number)?;
            client.join_changes(STAGING).map(|()| client)
        };
        progress.show_during("Restoring", || share(&files, args.jobs, connect, load)).map(drop)
    }

    fn publish(&mut self, run_name: &str) -> Result<()> {
        let (definitions, staged) = (self.definitions(), list_names(&mut self.client, STAGING)?);
        for (place, definition) in definitions.iter().enumerate() {
            let name = staged_name(run_name, place);
            if staged.contains(&name) {
                let what = || format!("cannot put {} in place", definition.namespace());
                if self.args.drop {
                    definition.drop_if_view(&mut self.client).with_context(what)?;
                }
                self.rename(&name, &definition.database, &definition.name).with_context(what)?;
            }
        }
        let views = || definitions.iter().filter(|definition| definition.is_view());
        views().filter(|_| self.args.drop).try_for_each(|view| view.drop(&mut self.client))?;
        views().try_for_each(|view| view.create_view_as_it_was(&mut self.client))?;
        definitions.iter().try_for_each(|definition| definition.start_expiry(&mut self.client))?;
        let own_account = self.restore_users()?;
        let marker = staged.iter().find(|name| name.starts_with(PUBLISHING) && name.ends_with(run_name));
        ensure!(marker.is_some(), "another restore has begun");
        change(&mut self.client, STAGING, doc! {"dropDatabase": 1})?;
        own_account.map_or(Ok(()), |user| send_user(&mut self.client, cstr!("updateUser"), &user))
    }

    /// Returns our own user, if that is to be replaced. It must come last, since it may end our rights.
    fn restore_users(&mut self) -> Result<Option<RawDocumentBuf>> {
        let status = self.client.run(ADMIN, &rawdoc! {"connectionStatus": 1})?;
        let own = documents(status.get_document("authInfo")?, "authenticatedUsers")?.pop();
        let mut own_account = None;
        for user in plain(&self.manifest.users) {
            let (name, database) = (user.get_str("user")?, user.get_str("db")?);
            let is_own = own
                .is_some_and(|own| (own.get_str("user").ok(), own.get_str("db").ok()) == (Some(name), Some(database)));
            match send_user(&mut self.client, cstr!("createUser"), &user) {
                Err(error) if code_of(&error) != Some(USER_EXISTS) => return Err(error),
                Err(_) if !self.args.replace_users => {
                    eprintln!("The cluster already has {name}@{database}, who is kept.")
                }
                Err(_) if is_own => own_account = Some(user),
                Err(_) => send_user(&mut self.client, cstr!("updateUser"), &user)?,
                Ok(()) => {}
            }
        }
        Ok(own_account)
    }

    /// A rename whose reply was lost fails when it is repeated, and is then told from the names.
    fn rename(&mut self, name: &str, database: &str, to: &str) -> Result<()> {
        let (from, target) = (format!("{STAGING}.{name}"), format!("{database}.{to}"));
        let command = rawdoc! {"renameCollection": from, "to": target, "dropTarget": self.args.drop};
        self.client.change(ADMIN, &command).or_else(|error| {
            let staged = list_names(&mut self.client, STAGING)?;
            let is_done = staged.iter().any(|it| it.starts_with(PUBLISHING))
                && !staged.iter().any(|it| it == name)
                && list_names(&mut self.client, database)?.iter().any(|it| it == to);
            if is_done { Ok(()) } else { Err(error) }
        })
    }

    fn definitions(&self) -> Vec<Definition> {
        self.manifest.collections.iter().map(|collection| collection.definition()).collect()
    }
}

fn send_user(client: &mut Client, verb: &CStr, user: &RawDocument) -> Result<()> {
    let (name, database) = (user.get_str("user")?, user.get_str("db")?);
    let mut command = RawDocumentBuf::new();
    command.append(verb, name);
    let kept =
        user.iter().flatten().filter(|(field, _)| matches!(field.as_str(), "credentials" | "roles" | "customData"));
    kept.for_each(|(field, value)| command.append(field, value));
    client.change(database, &command).with_context(|| format!("cannot restore the user {name}@{database}"))
}

fn insert(client: &mut Client, collection: &str, batch: &Batch) -> Result<()> {
    if batch.documents.is_empty() {
        return Ok(());
    }
    let refusals = client.insert((STAGING, collection), batch, AS_STORED)?;
    refusals.into_iter().next().map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
}

fn staged_name(run_name: &str, place: usize) -> String {
    format!("part.{run_name}.{place}")
}
