//! All of a collection but its documents: reading that from one cluster, and making it in another.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bson::spec::BinarySubtype;
use bson::{Binary, Bson, Document, RawDocument, RawDocumentBuf, cstr, doc, rawdoc};
pub(crate) use waybill_catalog::STAGING_DATABASE as STAGING;
use waybill_catalog::Sharding;
use waybill_document::{IndexSpec, MetaField, field};
use waybill_protocol::RESTORING_OPTION;

use crate::client::{ADMIN, Client, UNKNOWN_FIELD, code_of, documents, may_pass};

pub(crate) const LIFETIME: &str = "expireAfterSeconds";
pub(crate) const PREPARE_UNIQUE: &str = "prepareUnique";
/// With an ObjectId, or in MongoDB a UUID, the name of a collection in which `$out` gathers its results.
pub(crate) const OUT_STAGING: &str = "tmp.agg_out.";
pub(crate) const UNAUTHORIZED: i32 = 13;
const NAMESPACE_NOT_FOUND: i32 = 26;
const INDEX_NOT_FOUND: i32 = 27;
pub(crate) const NAMESPACE_EXISTS: i32 = 48;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Definition {
    pub(crate) database: String,
    pub(crate) name: String,
    /// `collection`, `timeseries` or `view`.
    pub(crate) kind: String,
    pub(crate) uuid: Option<Vec<u8>>,
    /// These stay as bytes, since a filter or a pipeline may repeat a field's name.
    pub(crate) options: RawDocumentBuf,
    pub(crate) indexes: Vec<RawDocumentBuf>,
    pub(crate) shard_key: Option<Sharding>,
    /// Whether a copy of one of Waybill's time series must keep its `metaField` as it is written, or must sort it.
    /// A backup's options say that themselves.
    pub(crate) keeps_meta_order: Option<bool>,
}

/// Those of a whole cluster, by namespace.
pub(crate) struct ShardKeys(BTreeMap<String, Sharding>);

impl ShardKeys {
    /// Absent if our roles do not allow it.
    pub(crate) fn list(client: &mut Client) -> Result<Option<Self>> {
        Self::matching(client, rawdoc! {})
    }

    /// `filter` is for `config.collections`.
    pub(crate) fn matching(client: &mut Client, filter: RawDocumentBuf) -> Result<Option<Self>> {
        let entries = match client.all("config", &rawdoc! {"find": "collections", "filter": filter}) {
            Err(error) if code_of(&error) == Some(UNAUTHORIZED) => return Ok(None),
            entries => entries.context("cannot list the shard keys")?,
        };
        let mut keys = BTreeMap::new();
        for entry in entries {
            if let (Ok(namespace), Some(key)) = (entry.get_str("_id"), Sharding::read(&entry, "key")?)
                // MongoDB gives a key to an unsharded collection that has been moved.
                && !entry.get_bool("unsplittable").unwrap_or(false)
            {
                keys.insert(namespace.to_owned(), key);
            }
        }
        Ok(Some(Self(keys)))
    }

    pub(crate) fn of(&self, collection: &Definition) -> Option<Sharding> {
        self.0.get(&collection.namespace()).cloned()
    }
}

impl Definition {
    /// It has only its name.
    pub(crate) fn named(namespace: &str) -> Self {
        let (database, name) = namespace.split_once('.').unwrap_or_default();
        Self { database: database.into(), name: name.into(), ..Self::default() }
    }

    /// A database's collections and views, or the one of this name. Their shard keys are left out.
    pub(crate) fn list(client: &mut Client, database: &str, name: Option<&str>) -> Result<Vec<Self>> {
        let filter = name.map_or(rawdoc! {}, |name| rawdoc! {"name": name});
        let mut definitions = Vec::new();
        for entry in client.all(database, &rawdoc! {"listCollections": 1, "filter": filter})? {
            let (name, kind) = (entry.get_str("name")?, entry.get_str("type")?);
            let indexes = match client.all(database, &rawdoc! {"listIndexes": name}) {
                Err(error) if kind == "view" || code_of(&error) == Some(NAMESPACE_NOT_FOUND) => Vec::new(),
                // Ordinary roles see only the names of these.
                Err(error) if name.starts_with("system.") && code_of(&error) == Some(UNAUTHORIZED) => Vec::new(),
                indexes => indexes?,
            };
            let mut definition = Self {
                uuid: (entry.get_document("info").and_then(|info| info.get_binary("uuid")).ok())
                    .map(|uuid| uuid.bytes.to_vec()),
                options: entry.get_document("options").map(ToOwned::to_owned).unwrap_or_default(),
                shard_key: None,
                database: database.to_owned(),
                name: name.to_owned(),
                kind: kind.to_owned(),
                indexes,
                keeps_meta_order: None,
            };
            if definition.is_time_series() && client.is_waybill()? {
                let keeps =
                    entry.get_document("info").is_ok_and(|it| field(it, MetaField::KEEP_ORDER.as_str()).is_some());
                definition.note_meta_order(Some(keeps));
            }
            definitions.push(definition);
        }
        Ok(definitions)
    }

    /// What the cluster has under this one's name.
    pub(crate) fn look_up(&self, client: &mut Client) -> Result<Option<Self>> {
        Ok(Self::list(client, &self.database, Some(&self.name))?.pop())
    }

    /// Exactly. Whoever may not read a collection may still be allowed to validate it, which takes longer.
    pub(crate) fn count(&self, client: &mut Client) -> Result<u64> {
        let name = self.name.as_str();
        let (reply, field) = match client.run(&self.database, &rawdoc! {"count": name}) {
            Err(error) if code_of(&error) == Some(UNAUTHORIZED) => {
                (client.run(&self.database, &rawdoc! {"validate": name})?, "nrecords")
            }
            reply => (reply?, "n"),
        };
        count_in(&reply, field)
    }

    /// Whoever may read a collection may ask this of a router, without the right to see its shard key.
    pub(crate) fn is_sharded(&self, client: &mut Client) -> Result<bool> {
        Ok(client.run(&self.database, &rawdoc! {"collStats": self.name.as_str()})?.get_bool("sharded")?)
    }

    /// How many documents it has, and their `Digest`. The role `restore` may ask this, though it may not read them.
    pub(crate) fn digest(&self, client: &mut Client) -> Result<(u64, String)> {
        let reply = client.run(&self.database, &rawdoc! {"validate": self.name.as_str(), "digest": true})?;
        Ok((count_in(&reply, "nrecords")?, reply.get_str("digest")?.to_owned()))
    }

    pub(crate) fn namespace(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }

    pub(crate) fn is_view(&self) -> bool {
        field(&self.options, "viewOn").is_some()
    }

    pub(crate) fn is_time_series(&self) -> bool {
        field(&self.options, "timeseries").is_some()
    }

    /// 0.3.0 sorted nothing, and listed a time series as a `collection`.
    pub(crate) fn note_meta_order(&mut self, is_said_to_be_kept: Option<bool>) {
        let keeps = if self.kind == "collection" { Some(true) } else { is_said_to_be_kept };
        self.keeps_meta_order = keeps.filter(|_| self.is_time_series());
    }

    pub(crate) fn create(&self, client: &mut Client) -> Result<()> {
        let mut command = self.creation();
        if let Some(keeps) = self.keeps_meta_order
            && client.is_waybill()?
        {
            command.append(MetaField::KEEP_ORDER, keeps);
        }
        client.change(&self.database, &command)
    }

    /// A time series begins with one, which may since have been dropped, or replaced.
    pub(crate) fn create_without_indexes(&self, client: &mut Client) -> Result<()> {
        self.create(client)?;
        if self.is_time_series() { self.drop_secondary_indexes(client) } else { Ok(()) }
    }

    pub(crate) fn creation(&self) -> RawDocumentBuf {
        let mut command = rawdoc! {"create": self.name.as_str()};
        self.options.iter().flatten().for_each(|(name, value)| command.append(name, value));
        command
    }

    /// Whether or not it can be used: a validator or a view may no longer parse, and views that were defined at the same
    /// moment may form a cycle, or too long a chain.
    pub(crate) fn create_as_it_was(&self, client: &mut Client) -> Result<()> {
        let mut command = self.creation();
        command.append(cstr!("checkNesting"), false);
        client.change(&self.database, &command)
    }

    /// As `create_as_it_was`, in one step over another view.
    pub(crate) fn replace_view(&self, client: &mut Client) -> Result<()> {
        let mut command = self.creation();
        command.append(cstr!("checkNesting"), false);
        command.append(cstr!("replaceView"), true);
        client.change(&self.database, &command)
    }

    pub(crate) fn secondary_indexes(&self) -> impl Iterator<Item = &RawDocumentBuf> {
        self.indexes
            .iter()
            .filter(|index| index.get_str("name").ok() != Some("_id_") && index.get_bool("clustered").is_err())
    }

    pub(crate) fn create_index(&self, client: &mut Client, index: &RawDocument) -> Result<()> {
        // Older versions of MongoDB list this, and nothing depends on it.
        let index = IndexSpec::to_make_again(&without(index, "ns"), &self.options);
        let command = rawdoc! {"createIndexes": self.name.as_str(), "indexes": [index]};
        client.change(&self.database, &command)
    }

    pub(crate) fn has_expiry(&self) -> bool {
        self.indexes.iter().chain([&self.options]).any(|it| field(it, LIFETIME).is_some())
    }

    /// Made from this, a collection expires nothing until `start_expiry`.
    pub(crate) fn without_expiry(&self) -> Self {
        let indexes = self.indexes.iter().map(|index| without(index, LIFETIME)).collect();
        Self { indexes, options: without(&self.options, LIFETIME), ..self.clone() }
    }

    pub(crate) fn start_expiry(&self, client: &mut Client) -> Result<()> {
        if let Some(lifetime) = field(&self.options, LIFETIME) {
            change(client, &self.database, doc! {"collMod": &self.name, LIFETIME: Bson::try_from(lifetime)?})?;
        }
        for index in self.secondary_indexes() {
            if let Some(lifetime) = field(index, LIFETIME) {
                let index = doc! {"name": index.get_str("name")?, LIFETIME: Bson::try_from(lifetime)?};
                change(client, &self.database, doc! {"collMod": &self.name, "index": index})?;
            }
        }
        Ok(())
    }

    /// Made from this, a collection takes the duplicates that are older than a `prepareUnique`, until `prepare_unique`.
    pub(crate) fn without_prepare_unique(&self) -> Self {
        Self { indexes: self.indexes.iter().map(|index| without(index, PREPARE_UNIQUE)).collect(), ..self.clone() }
    }

    pub(crate) fn prepare_unique(&self, client: &mut Client) -> Result<()> {
        for index in self.secondary_indexes().filter(|it| it.get_bool(PREPARE_UNIQUE).unwrap_or(false)) {
            let index = doc! {"name": index.get_str("name")?, PREPARE_UNIQUE: true};
            change(client, &self.database, doc! {"collMod": &self.name, "index": index})?;
        }
        Ok(())
    }

    /// A hashed key spreads an empty collection over all groups by itself.
    pub(crate) fn shard(&self, client: &mut Client) -> Result<()> {
        let Some(key) = self.shard_key.as_ref().filter(|_| client.is_sharded) else { return Ok(()) };
        let mut command = rawdoc! {"shardCollection": self.namespace()};
        // MongoDB remembers no earlier keys.
        if client.is_waybill()? { key.clone() } else { Sharding::by(key.key()) }.append_to(&mut command, cstr!("key"));
        // It will not assume this.
        if field(&self.options, "collation").is_some() {
            command.append(cstr!("collation"), rawdoc! {"locale": "simple"});
        }
        client.change(ADMIN, &command)
    }

    /// For a collection that has no index yet. The one that sharding makes may since have been dropped, or replaced.
    pub(crate) fn shard_without_index(&self, client: &mut Client) -> Result<()> {
        self.shard(client).and_then(|()| self.drop_secondary_indexes(client))
    }

    fn drop_secondary_indexes(&self, client: &mut Client) -> Result<()> {
        let indexes = client.all(&self.database, &rawdoc! {"listIndexes": self.name.as_str()})?;
        Self { indexes, ..Self::default() }.secondary_indexes().try_for_each(|index| self.drop_index(client, index))
    }

    pub(crate) fn drop_index(&self, client: &mut Client, index: &RawDocument) -> Result<()> {
        match change(client, &self.database, doc! {"dropIndexes": &self.name, "index": index.get_str("name")?}) {
            Err(error) if code_of(&error) == Some(INDEX_NOT_FOUND) => Ok(()),
            outcome => outcome,
        }
    }

    /// Gives each group an equal run of these ranges. If that is refused, the balancer spreads them later.
    pub(crate) fn spread(&self, client: &mut Client, boundaries: &[RawDocumentBuf]) -> Result<()> {
        let boundaries = &boundaries.iter().map(Document::try_from).collect::<Result<Vec<_>, _>>()?;
        if boundaries.is_empty() || self.shard_key.as_ref().is_none_or(Sharding::begins_with_hash) {
            return Ok(());
        }
        let listing = client.run(ADMIN, &rawdoc! {"listShards": 1})?;
        let mut groups = documents(&listing, "shards")?;
        groups.retain(|group| !group.get_bool("draining").unwrap_or(false));
        let (ranges, namespace) = (boundaries.len() + 1, self.namespace());
        let least: Document = boundaries[0].keys().map(|field| (field.clone(), Bson::MinKey)).collect();
        let greatest: Document = boundaries[0].keys().map(|field| (field.clone(), Bson::MaxKey)).collect();
        let bounds: Vec<_> = [&least].into_iter().chain(boundaries).chain([&greatest]).collect();
        for (place, group) in groups.iter().enumerate() {
            let (min, max) = (bounds[place * ranges / groups.len()], bounds[(place + 1) * ranges / groups.len()]);
            let command = doc! {"moveRange": &namespace, "min": min, "max": max, "toShard": group.get_str("_id")?};
            match (min != max).then(|| change(client, ADMIN, command)) {
                Some(Err(error)) if code_of(&error).is_some() => {}
                outcome => outcome.unwrap_or(Ok(()))?,
            }
        }
        Ok(())
    }

    /// For one that has been listed. A rename whose reply was lost fails when it is repeated, and is then told by its id.
    pub(crate) fn rename(&self, client: &mut Client, to: &Self, replaces: bool) -> Result<()> {
        self.rename_with(client, to, doc! {"dropTarget": replaces})
    }

    /// As `rename`, but it replaces only what has been closed.
    pub(crate) fn rename_over_closed(&self, client: &mut Client, to: &Self) -> Result<()> {
        self.rename_with(client, to, doc! {"dropTarget": true, "onlyIfClosed": true})
    }

    fn rename_with(&self, client: &mut Client, to: &Self, options: Document) -> Result<()> {
        let mut command = doc! {"renameCollection": self.namespace(), "to": to.namespace()};
        command.extend(options);
        change(client, ADMIN, command).or_else(|error| match to.look_up(client)? {
            Some(found) if found.uuid == self.uuid && self.uuid.is_some() => Ok(()),
            _ => Err(error),
        })
    }

    /// Makes every use of the name fail, until a rename replaces what it has. If it has nothing, it gets a placeholder.
    pub(crate) fn close(&self, client: &mut Client, replaces: bool) -> Result<()> {
        match change(client, &self.database, doc! {"create": &self.name, RESTORING_OPTION: "adding"}) {
            Err(error) if replaces && code_of(&error) == Some(NAMESPACE_EXISTS) => {
                change(client, &self.database, doc! {"collMod": &self.name, RESTORING_OPTION: "replacing"})
            }
            outcome => outcome,
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        field(&self.options, RESTORING_OPTION).is_some()
    }

    pub(crate) fn is_placeholder(&self) -> bool {
        self.options.get_str(RESTORING_OPTION).is_ok_and(|stage| stage == "adding")
    }

    /// For one that has been listed. False unless both are views, and this one now has the other's query. A refusal is no error:
    /// the user may lack the right, or the query may not yet suit the other views.
    pub(crate) fn try_redefine_view(&self, client: &mut Client, like: &Self) -> Result<bool> {
        if !self.is_view() || !like.is_view() || field(&self.options, "collation") != field(&like.options, "collation")
        {
            return Ok(false);
        } else if self.options == like.options {
            return Ok(true);
        }
        let mut command = rawdoc! {"collMod": self.name.as_str()};
        without(&like.options, "collation").iter().flatten().for_each(|(name, value)| command.append(name, value));
        match client.change(&self.database, &command) {
            Err(error) if !may_pass(code_of(&error)) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Frees the name, if the cluster has a view under it. A rename replaces only a collection.
    pub(crate) fn drop_if_view(&self, client: &mut Client) -> Result<()> {
        let filter = rawdoc! {"name": self.name.as_str(), "type": "view"};
        let views = client.all(&self.database, &rawdoc! {"listCollections": 1, "nameOnly": true, "filter": filter})?;
        if views.is_empty() {
            return Ok(());
        } else if !client.is_waybill()? {
            return self.drop(client);
        }
        // An application may have made it a collection since.
        change(client, &self.database, doc! {"drop": &self.name, "onlyIfView": true})
    }

    /// As `drop`, but even without a permit, a late copy spares a later collection of the name. That takes MongoDB 6.
    pub(crate) fn drop_as_it_is(&self, client: &mut Client) -> Result<()> {
        if client.is_waybill()? {
            return self.drop(client);
        }
        let Some(found) = self.look_up(client)? else { return Ok(()) };
        let Some(bytes) = found.uuid.clone().filter(|_| !found.is_time_series()) else { return self.drop(client) };
        let uuid = Binary { subtype: BinarySubtype::Uuid, bytes };
        match change(client, &self.database, doc! {"drop": &self.name, "collectionUUID": uuid}) {
            Err(error) if code_of(&error) == Some(UNKNOWN_FIELD) => self.drop(client),
            // An earlier copy has run.
            Err(error) if code_of(&error).is_some() && self.look_up(client)?.is_none() => Ok(()),
            outcome => outcome,
        }
    }

    /// Only a view, or a collection that has been closed.
    pub(crate) fn drop_unless_open(&self, client: &mut Client) -> Result<()> {
        self.drop_if_view(client)?;
        change(client, &self.database, doc! {"drop": &self.name, "onlyIfClosed": true})
    }

    pub(crate) fn drop(&self, client: &mut Client) -> Result<()> {
        match change(client, &self.database, doc! {"drop": &self.name}) {
            Err(error) if code_of(&error) == Some(NAMESPACE_NOT_FOUND) => Ok(()),
            outcome => outcome,
        }
    }
}

/// Whether Waybill gives such a name to the collection in which a `$out` gathers its results.
pub(crate) fn is_named_by_out(name: &str) -> bool {
    name.strip_prefix(OUT_STAGING).is_some_and(|id| bson::oid::ObjectId::parse_str(id).is_ok())
}

pub(crate) fn count_in(reply: &RawDocument, field: &str) -> Result<u64> {
    Ok(reply.get_i64(field).or(reply.get_i32(field).map(i64::from))?.try_into()?)
}

pub(crate) fn without(document: &RawDocument, unwanted: &str) -> RawDocumentBuf {
    document.iter().flatten().filter(|(name, _)| name.as_str() != unwanted).collect()
}

/// All but the one in which a server describes itself.
pub(crate) fn list_databases(client: &mut Client) -> Result<Vec<String>> {
    // Without `authorizedDatabases: false`, a user with too few rights would be shown some of them, and no error.
    let listing = client.run(ADMIN, &rawdoc! {"listDatabases": 1, "nameOnly": true, "authorizedDatabases": false})?;
    let names = documents(&listing, "databases")?.into_iter().map(|entry| Ok(entry.get_str("name")?.to_owned()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.retain(|name| name != "config");
    Ok(names)
}

/// Undoes `close` for every name but these namespaces.
pub(crate) fn reopen_all_but(client: &mut Client, kept: &BTreeSet<String>) -> Result<()> {
    let listing = rawdoc! {"listCollections": 1, "filter": {"options.restoring": {"$exists": true}}};
    for database in list_databases(client)? {
        for entry in client.all(&database, &listing)? {
            let (name, options) = (entry.get_str("name")?.to_owned(), entry.get_document("options")?.to_owned());
            let closed = Definition { database: database.clone(), name, options, ..Definition::default() };
            if kept.contains(&closed.namespace()) {
                continue;
            }
            eprintln!(
                "warning: an unfinished restore left {} closed. It is again as it was before that",
                closed.namespace()
            );
            if closed.is_placeholder() {
                change(client, &database, doc! {"drop": &closed.name, "ifPlaceholder": true})?;
            } else {
                change(client, &database, doc! {"collMod": &closed.name, RESTORING_OPTION: "off"})?;
            }
        }
    }
    Ok(())
}

/// Only names, which is all that some roles may see.
pub(crate) fn list_names(client: &mut Client, database: &str) -> Result<Vec<String>> {
    let entries = client.all(database, &rawdoc! {"listCollections": 1, "nameOnly": true})?;
    entries.iter().map(|entry| Ok(entry.get_str("name")?.to_owned())).collect()
}

pub(crate) fn change(client: &mut Client, database: &str, command: Document) -> Result<()> {
    client.change(database, &RawDocumentBuf::try_from(&command)?)
}
