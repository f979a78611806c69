//! Sends the model's commands to a router.

use std::collections::BTreeSet;

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_document::{Code, trusted};
use waybill_protocol::{Document, Timestamp, TransactionId};
use waybill_router::*;

use super::model::*;
use crate::client::*;

/// A shard key has one of this many values at first.
pub(super) const KEYS: i32 = 20;
/// By `Feature`.
const INDEX_NAMES: [&str; 3] = ["", "global", "expiry"];

/// One command, as a driver would send it again.
#[derive(Clone)]
pub(super) struct Sending {
    pub(super) command: Command,
    pub(super) id: TransactionId,
    /// The cluster time that the client had seen.
    pub(super) seen: (Timestamp, Option<Signature>),
    pub(super) padding: usize,
}

impl Sending {
    /// Also gives the time that a `Snapshot` read at.
    pub(super) async fn send(&self, mut client: Client) -> Result<(Answer, Timestamp)> {
        let (time, signature) = (self.seen.0, self.seen.1.as_ref().map(|signature| &signature[..]));
        client.context.client_time = time;
        if !client.worker.try_observe(time, signature) {
            client.worker.observe(time, signature, client.context).await?;
        }
        let snapshot = |at| client.in_mode(self.id.session, Mode::Snapshot { at });
        let client = match self.command {
            Command::InsertBoth { pause, .. }
            | Command::IncrementBoth { pause, .. }
            | Command::ReadBoth { pause, .. } => {
                return Ok((self.transact(&client, pause).await?, Timestamp::ZERO));
            }
            Command::Write { is_retryable: true, .. } => client.retryable(self.id),
            Command::Snapshot(_) => snapshot(None),
            Command::SnapshotAgain(_, time) => snapshot(Some(time)),
            Command::Backup => snapshot(Some(client.begin().await?.admin().hold_snapshot().await?)),
            _ => client.clone(),
        };
        let mut operation = client.begin().await?;
        operation.tenant = Some(std::net::IpAddr::from([10, 0, 0, 1]).into());
        if let Command::Snapshot(name) = self.command {
            let batch = operation.find(NAMES[name], find(rawdoc! {}), in_pairs()).await?;
            let time = operation.read_time();
            return Ok((Answer::Counts(drain(&mut operation, name, batch).await?), time));
        }
        Ok((self.perform(&mut operation).await?, Timestamp::ZERO))
    }

    async fn transact(&self, client: &Client, pause: u64) -> Result<Answer> {
        let (mut found, mut matched, mut token) = (Vec::new(), 0, None);
        for place in 0..2 {
            let mode = Mode::Transaction { number: self.id.number, start: place == 0, at: None };
            let mut operation = client.in_mode(self.id.session, mode).begin().await?;
            match self.command {
                Command::InsertBoth { documents, .. } => {
                    _ = self.write(&mut operation, documents[place], Write::Insert).await?
                }
                Command::IncrementBoth { documents, .. } => {
                    let write = [Write::Increment, Write::IncrementByIndex][place];
                    matched += self.write(&mut operation, documents[place], write).await? << place;
                }
                Command::ReadBoth { names, .. } => {
                    found.push((names[place], read(&mut operation, names[place], place == 1, false).await?));
                }
                _ => unreachable!(),
            }
            token = operation.succeed();
            for _ in 0..pause {
                _ = async { client.begin().await?.count("z.z", query(rawdoc! {}), 0, None).await }.await;
            }
        }
        if let Command::InsertBoth { commits: false, .. } = self.command {
            _ = client.worker.abort_transaction(self.id, token, None).await;
            return Ok(Answer::Done);
        }
        let committed = client.worker.commit_transaction(self.id, token, None).await;
        match self.command {
            Command::ReadBoth { .. } => Ok(Answer::Each(found)),
            Command::IncrementBoth { .. } => committed.map(|()| Answer::Number(matched)),
            _ => committed.map(|()| Answer::Done),
        }
    }

    async fn perform(&self, it: &mut Operation) -> Result<Answer> {
        Ok(match self.command {
            Command::Write { name, number, write, .. } => Answer::Number(self.write(it, (name, number), write).await?),
            Command::WriteMany { name, ref numbers, write } => {
                let filter = rawdoc! { "n": { "$in": numbers.iter().copied().collect::<RawArrayBuf>() } };
                Answer::Number(write_one(it, name, statement(filter, write, true)).await?)
            }
            Command::Merge { from, to, inserts } => {
                let mut document = fields(to.1);
                document.append(bson::cstr!("v"), "$v");
                let merge = match inserts {
                    true => rawdoc! { "into": destination(to.0) },
                    false => rawdoc! {
                        "into": destination(to.0),
                        "whenMatched": [{ "$set": { "v": { "$add": ["$v", 1] } } }],
                        "whenNotMatched": "discard",
                    },
                };
                let stages = [rawdoc! { "$match": { "n": from.1 } }, rawdoc! { "$replaceWith": document }];
                aggregate(it, from.0, [&stages[..], &[rawdoc! { "$merge": merge }]].concat())
                    .await
                    .map(|_| Answer::Done)?
            }
            Command::Out { from, to } => {
                aggregate(it, from, vec![rawdoc! { "$out": destination(to) }]).await.map(|_| Answer::Done)?
            }
            Command::Find { name, is_filtered, is_sorted } => {
                Answer::Counts(read(it, name, is_filtered, is_sorted).await?)
            }
            Command::SnapshotAgain(name, time) => {
                Answer::Counts(read(it, name, time.0 & 1 == 1, time.0 & 2 == 2).await?)
            }
            Command::Count(name) => Answer::Number(it.count(NAMES[name], query(rawdoc! { "g": 1 }), 0, None).await?),
            Command::Union(name, other) => {
                Answer::Counts(aggregate(it, name, vec![rawdoc! { "$unionWith": short(other) }]).await?)
            }
            Command::Join(name, other) => Answer::Counts(aggregate(it, name, join(other)).await?),
            Command::Backup => back_up(it).await?,
            Command::Figures(name) => {
                let measured = it
                    .admin()
                    .figures(name.map_or(Extent::Database("d"), |name| Extent::Collection(NAMES[name])))
                    .await?;
                let size = |(info, sizes): &(CollectionInfo, Vec<GroupSize>)| {
                    Some((name_of(info)?, sizes.iter().map(|size| size.tally.documents as usize).sum()))
                };
                Answer::Sizes(measured.collections.iter().filter_map(size).collect())
            }
            Command::Create(name) => Answer::Number(it.ddl().create_collection(NAMES[name]).await?.into()),
            Command::List => {
                Answer::Names(it.ddl().list_collections(Some("d")).await?.iter().filter_map(name_of).collect())
            }
            Command::Describe(name) => match it.ddl().describe_collection(NAMES[name]).await? {
                None => Answer::Refused(Code::NamespaceNotFound.0),
                Some(info) => {
                    let has = |name| info.indexes.iter().any(|spec| trusted(spec).get_str("name").unwrap() == name);
                    let mut features = INDEX_NAMES.map(has);
                    features[Feature::Validator as usize] = trusted(&info.options).get_document("validator").is_ok();
                    Answer::Features(features)
                }
            },
            _ => self.change(it).await.map(|()| Answer::Done)?,
        })
    }

    async fn change(&self, it: &mut Operation) -> Result<()> {
        match self.command {
            Command::Drop(name) => it.ddl().drop_collection(NAMES[name]).await.map(drop),
            Command::DropDatabase(name) => it.ddl().drop_database(&NAMES[name][..1]).await.map(drop),
            Command::Rename { from, to, replaces } => {
                it.ddl().rename_collection(NAMES[from], NAMES[to], replaces).await
            }
            Command::DefineView { name, source, least, replaces } => {
                let stages = vec![bytes(rawdoc! { "$match": { "n": { "$gte": least } } })];
                let change = if replaces { ViewChange::Replace } else { ViewChange::Create };
                it.ddl().define_view(NAMES[name], View::new(short(source), stages), change).await
            }
            Command::Switch { name, feature, is_on } => switch(it, NAMES[name], feature, is_on).await,
            Command::Shard { name, is_hashed, is_unique } => {
                let key = if is_hashed {
                    rawdoc! { "k": "hashed" }
                } else {
                    rawdoc! { "k": 1 }
                };
                it.ddl().shard_collection(NAMES[name], bytes(key), is_unique && !is_hashed).await.map(drop)
            }
            Command::UniqueIndex { name, is_on: true } => {
                let spec = rawdoc! { "key": { "k": 1 }, "name": "k_1", "unique": true };
                it.ddl().create_indexes(NAMES[name], vec![bytes(spec)]).await.map(drop)
            }
            Command::UniqueIndex { name, .. } => {
                it.ddl().drop_indexes(NAMES[name], IndexChoice::Names(vec!["k_1".into()])).await.map(drop)
            }
            Command::Split { name, key } => it.ddl().split(NAMES[name], bytes(rawdoc! { "k": key })).await.map(drop),
            Command::Move { name, key, group } => {
                let range =
                    key.map_or(RangeChoice::Everything, |key| RangeChoice::Holding(bytes(rawdoc! { "k": key })));
                it.ddl().move_range(NAMES[name], range, &format!("g{group}")).await.map(drop)
            }
            Command::AbortMove(name) => it.ddl().abort_move(NAMES[name]).await.map(drop),
            Command::RemoveGroup(group) => it.balancer().remove_group(&format!("g{group}")).await.map(drop),
            _ => unreachable!(),
        }
    }

    async fn write(&self, it: &mut Operation, (name, number): (Name, Number), write: Write) -> Result<u64> {
        let mut document = fields(number);
        let statement = match write {
            Write::Insert => {
                document.append(bson::cstr!("v"), 0);
                document.append(bson::cstr!("padding"), "x".repeat(self.padding));
                insert(document)
            }
            Write::Upsert => statement(document, write, false),
            Write::IncrementByIndex => statement(rawdoc! { "_id": id_of(number), "n": number, "g": 1 }, write, false),
            _ => statement(rawdoc! { "_id": id_of(number), "n": number }, write, false),
        };
        write_one(it, name, statement).await
    }
}

/// Once all is calm, a collection's indexes and tallies agree with its documents, and a unique index is enforced.
pub(super) async fn check_soundness(it: &mut Operation, name: Name) -> Result<()> {
    let Ok(Some(info)) = it.ddl().describe_collection(NAMES[name]).await else { return Ok(()) };
    switch(it, NAMES[name], Feature::Expiry, false).await?;
    let found = it.admin().validate(NAMES[name], false).await?.unwrap();
    assert_eq!(found.errors, [""; 0]);
    assert_eq!(it.admin().tally(&info).await?.iter().map(|size| size.tally.documents).sum::<u64>(), found.documents);
    let is_unique = info.indexes.iter().any(|spec| trusted(spec).get_bool("unique").is_ok());
    let keys = it.distinct(NAMES[name], "k", query(rawdoc! {})).await?.into_iter().count() as u64;
    assert!(!is_unique || keys == found.documents);
    for key in [-1, 1000] {
        write_one(it, name, insert(rawdoc! { "n": 1, "k": key })).await?;
        assert_eq!(write_one(it, name, insert(rawdoc! { "n": 1, "k": key })).await.is_err(), is_unique);
    }
    Ok(())
}

fn id_of(number: Number) -> i32 {
    if may_be_twin(number) { -1 - number / 4 % 2 } else { number }
}

/// All but the count, `v`. The shard key is `k`, and the global index is on `g`.
fn fields(number: Number) -> RawDocumentBuf {
    let mut fields = rawdoc! { "_id": id_of(number), "n": number, "k": number * 7 % KEYS, "g": 1 };
    if is_mortal(number) {
        fields.append(bson::cstr!("at"), bson::DateTime::from_millis(0));
    }
    fields
}

fn statement(filter: RawDocumentBuf, write: Write, multi: bool) -> WriteOp {
    match write {
        Write::Delete => WriteOp::Delete { query: query(filter), multi, image: false },
        Write::IncrementAndRekey => update(filter, rawdoc! { "$inc": { "v": 1, "k": 7 } }, false, multi),
        _ => update(filter, rawdoc! { "$inc": { "v": 1 } }, write == Write::Upsert, multi),
    }
}

async fn write_one(it: &mut Operation, name: Name, write: WriteOp) -> Result<u64> {
    Ok(it.write(NAMES[name], vec![write], true).await?.remove(0).result?.matched)
}

async fn switch(it: &mut Operation, namespace: &str, feature: Feature, is_on: bool) -> Result<()> {
    let name = INDEX_NAMES[feature as usize];
    let spec = match feature {
        Feature::Validator => {
            let validator = if is_on {
                rawdoc! { "n": { "$not": { "$mod": [5, 0] } } }
            } else {
                rawdoc! {}
            };
            let options = bytes(rawdoc! { "validator": validator });
            return it
                .ddl()
                .modify_collection(namespace, Modification { read_only: None, options, index: None })
                .await
                .map(drop);
        }
        _ if !is_on => {
            return match it.ddl().drop_indexes(namespace, IndexChoice::Names(vec![name.into()])).await {
                Err(error) if error.cause.code != Code::IndexNotFound => Err(error),
                _ => Ok(()),
            };
        }
        Feature::GlobalIndex => rawdoc! { "key": { "g": 1 }, "name": name, "global": true },
        Feature::Expiry => {
            rawdoc! { "key": { "at": 1 }, "name": name, "expireAfterSeconds": 1, "partialFilterExpression": { "v": 0 } }
        }
    };
    it.ddl().create_indexes(namespace, vec![bytes(spec)]).await.map(drop)
}

/// By the shard key, so that each search goes to one group.
fn join(other: Name) -> Vec<RawDocumentBuf> {
    let is_next = rawdoc! { "$match": { "$expr": { "$eq": ["$n", "$$next"] } } };
    vec![
        rawdoc! { "$match": { "n": { "$mod": [3, 1] } } },
        rawdoc! { "$set": { "key": { "$mod": [{ "$multiply": [{ "$add": ["$n", 1] }, 7] }, KEYS] } } },
        rawdoc! { "$lookup": {
            "from": short(other), "localField": "key", "foreignField": "k",
            "let": { "next": { "$add": ["$n", 1] } }, "pipeline": [is_next], "as": "joined",
        } },
        rawdoc! { "$set": { "plus": { "$add": [{ "$sum": "$joined.v" }, { "$size": "$joined" }] } } },
        rawdoc! { "$project": { "n": 1, "v": { "$add": ["$v", { "$multiply": [1000, "$plus"] }] } } },
    ]
}

async fn back_up(it: &mut Operation) -> Result<Answer> {
    let mut each = Vec::new();
    for info in it.admin().list_snapshot().await?.collections {
        let mut documents = Vec::new();
        for group in info.ranges.iter().map(|range| &range.group).collect::<BTreeSet<_>>() {
            let mut page = it.admin().read_snapshot(&info.namespace, group, None).await?;
            documents.append(&mut page.documents);
            while page.resume.is_some() {
                page = it.admin().read_snapshot(&info.namespace, group, page.resume).await?;
                documents.append(&mut page.documents);
            }
        }
        each.extend(name_of(&info).filter(|_| !documents.is_empty()).map(|name| (name, counts(&documents))));
    }
    Ok(Answer::Each(each))
}

async fn read(it: &mut Operation, name: Name, is_filtered: bool, is_sorted: bool) -> Result<Counts> {
    let mut find = find(if is_filtered {
        rawdoc! { "g": 1 }
    } else {
        rawdoc! {}
    });
    find.query.sort = is_sorted.then(|| bytes(rawdoc! { "k": 1 }));
    let batch = it.find(NAMES[name], find, in_pairs()).await?;
    drain(it, name, batch).await
}

async fn aggregate(it: &mut Operation, name: Name, stages: Vec<RawDocumentBuf>) -> Result<Counts> {
    let batch = it.aggregate(NAMES[name], &Vec::from_iter(stages.into_iter().map(bytes)), None, in_pairs()).await?;
    drain(it, name, batch).await
}

async fn drain(it: &mut Operation, name: Name, mut batch: Batch) -> Result<Counts> {
    let mut documents = std::mem::take(&mut batch.documents);
    while let Some(cursor) = batch.cursor {
        batch = it.get_more(NAMES[name], cursor, Some(2)).await?;
        documents.append(&mut batch.documents);
    }
    Ok(counts(&documents))
}

fn in_pairs() -> Batching {
    Batching { size: Some(2), ..Batching::default() }
}

fn counts(documents: &[Document]) -> Counts {
    let mut counts: Counts = numbers(documents, "n").into_iter().zip(numbers(documents, "v")).collect();
    counts.sort_unstable();
    counts
}

/// `None` for what an `$out` is filling.
fn name_of(info: &CollectionInfo) -> Option<Name> {
    NAMES.iter().position(|name| *name == info.namespace)
}

fn short(name: Name) -> &'static str {
    &NAMES[name][2..]
}

fn destination(name: Name) -> RawDocumentBuf {
    rawdoc! { "db": &NAMES[name][..1], "coll": short(name) }
}
