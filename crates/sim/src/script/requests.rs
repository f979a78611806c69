//! A script's commands for clients. Each is sent once, with none of a driver's retries.
//!
//! | Command | Does |
//! |---|---|
//! | `put KEY VALUE [in=NAME]`, `get KEY [in=NAME]` | Writes or reads, alone or in a transaction, which its first use starts. |
//! | `swap KEY VALUE [in=NAME]` | Writes, and gives the value that was there. |
//! | `find VALUE [in=NAME]` | Gives the `_id` of each document that has a value. |
//! | `index FIELD`, `make-global FIELD`, `drop-index FIELD` | Builds a local index, makes it global, or drops it. |
//! | `fill GROUP COUNT` | Writes that many other documents. |
//! | `count GROUP` | Counts the documents whose keys begin with that group's name, wherever they now are. |
//! | `move GROUP to GROUP` | Moves the range that the first group had at the start. |
//! | `commit NAME`, `abort NAME`, `status NAME` | Ends a transaction, or asks for its status. |
//! | `replies` | Waits for the requests that have had no reply yet. |
//!
//! They take `via=N` to choose a router other than 0, and `wait=SPAN` to move on if no reply has come by then.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bson::{Document, doc};
use goldenscript::ArgumentConsumer;

use super::{LIMIT, Result, group, next, span};
use crate::client::{ADMIN, DATABASE, Driver, Reply, Transaction, ask_status};
use crate::history::Outcome;
use crate::violation::{Promise, Violation, ensure};
use crate::workload::place_sites;
use crate::world::{ClientId, MEMBERS, World};

const COLLECTION: &str = "freight";

#[derive(Default)]
pub(super) struct Requests {
    transactions: BTreeMap<String, SharedTransaction>,
    unanswered: Vec<Pending>,
}

type SharedTransaction = Rc<RefCell<Option<Transaction>>>;

struct Pending {
    title: String,
    client: ClientId,
    answer: Rc<RefCell<String>>,
}

enum Request {
    Statement(Document),
    Admin(Document),
    Fill { site: i32, count: u32 },
    End(&'static str),
    Status,
}

pub(super) fn create_collection(world: &mut World) -> std::result::Result<(), Violation> {
    let (groups, namespace) = (world.shape.groups, format!("{DATABASE}.{COLLECTION}"));
    let installer = world.spawn(world.patient_lock_predictor(), async move |mut driver| {
        let shard = doc! {"shardCollection": &namespace, "key": {"site": 1}};
        for command in [shard].into_iter().chain(place_sites(&namespace, groups)) {
            let reply = driver.call(ADMIN, command).await?;
            ensure!(reply.success().is_some(), Promise::Progress, "creating the collection: {reply:?}");
        }
        Ok(())
    });
    world.finish(&[installer], LIMIT, "creating the collection")
}

impl Requests {
    pub(super) fn run(
        &mut self,
        world: &mut World,
        command: &str,
        arguments: &mut ArgumentConsumer<'_>,
    ) -> Result<String> {
        if command == "replies" {
            let replies =
                std::mem::take(&mut self.unanswered).into_iter().map(|pending| self.attend(world, pending, LIMIT));
            return Ok(replies.collect::<Result<Vec<_>>>()?.join("\n"));
        }
        let subject = next(arguments)?;
        let (request, within) = match command {
            "put" => {
                let update = doc! {"q": filter(subject)?, "u": {"$set": {"value": next(arguments)?}}, "upsert": true};
                (Request::Statement(doc! {"update": COLLECTION, "updates": [update]}), arguments.take_key("in"))
            }
            "swap" => {
                let update = doc! {"$set": {"value": next(arguments)?}};
                let command = doc! {"findAndModify": COLLECTION, "query": filter(subject)?, "update": update};
                (Request::Statement(command), arguments.take_key("in"))
            }
            "get" => {
                (Request::Statement(doc! {"find": COLLECTION, "filter": filter(subject)?}), arguments.take_key("in"))
            }
            "index" => {
                let index = doc! {"key": {subject: 1}, "name": subject};
                (Request::Statement(doc! {"createIndexes": COLLECTION, "indexes": [index]}), None)
            }
            "make-global" => {
                let pin = doc! {"name": subject, "global": true};
                (Request::Statement(doc! {"collMod": COLLECTION, "index": pin}), None)
            }
            "drop-index" => (Request::Statement(doc! {"dropIndexes": COLLECTION, "index": subject}), None),
            "find" => {
                let pipeline = vec![
                    doc! {"$match": {"value": subject}},
                    doc! {"$sort": {"_id": 1}},
                    doc! {"$project": {"value": "$_id"}},
                ];
                (
                    Request::Statement(doc! {"aggregate": COLLECTION, "pipeline": pipeline, "cursor": {}}),
                    arguments.take_key("in"),
                )
            }
            "fill" => (Request::Fill { site: site(subject)?, count: next(arguments)?.parse()? }, None),
            "count" => {
                let pipeline = vec![
                    doc! {"$match": {"site": site(subject)?}},
                    doc! {"$count": "value"},
                    doc! {"$project": {"value": {"$toString": "$value"}}},
                ];
                (Request::Statement(doc! {"aggregate": COLLECTION, "pipeline": pipeline, "cursor": {}}), None)
            }
            "move" => {
                let (namespace, _to) = (format!("{DATABASE}.{COLLECTION}"), next(arguments)?);
                let command = doc! {"moveChunk": namespace, "find": {"site": site(subject)?}, "to": next(arguments)?};
                (Request::Admin(command), None)
            }
            "commit" => (Request::End("commitTransaction"), Some(subject)),
            "abort" => (Request::End("abortTransaction"), Some(subject)),
            "status" => (Request::Status, Some(subject)),
            _ => return Err(format!("no command is called {command}").into()),
        };
        let router = arguments.take_key("via").unwrap_or("0").parse()?;
        let wait = arguments.take_key("wait").map_or(Ok(LIMIT), span)?;
        let transaction = within.map(|name| self.transactions.entry(name.to_owned()).or_default().clone());

        let answer = Rc::<RefCell<String>>::default();
        let slot = answer.clone();
        let client = world.spawn(world.patient_lock_predictor(), async move |mut driver| {
            driver.router = router;
            slot.replace(send(driver, request, transaction).await?);
            Ok(())
        });
        self.attend(world, Pending { title: format!("{command} {subject}"), client, answer }, wait)
    }

    fn attend(&mut self, world: &mut World, pending: Pending, wait: std::time::Duration) -> Result<String> {
        if world.run_until(wait, |world| world.has_finished(pending.client))? {
            return Ok(format!("{}: {}", pending.title, pending.answer.borrow()));
        }
        let line = format!("{}: no reply yet", pending.title);
        self.unanswered.push(pending);
        Ok(line)
    }
}

async fn send(
    mut driver: Driver,
    request: Request,
    shared: Option<SharedTransaction>,
) -> std::result::Result<String, Violation> {
    let mut transaction =
        shared.as_ref().map(|shared| shared.borrow().clone().unwrap_or_else(|| driver.start_transaction()));
    transaction.iter().for_each(|transaction| driver.join(transaction));
    let reply = match (request, &mut transaction) {
        (Request::Statement(command), None) => driver.call(DATABASE, command).await?,
        (Request::Statement(command), Some(transaction)) => driver.statement(transaction, command).await?,
        (Request::Admin(command), _) => driver.call(ADMIN, command).await?,
        (Request::End(name), Some(transaction)) => driver.call(ADMIN, transaction.ending(name)).await?,
        (Request::Status, Some(transaction)) => {
            return Ok(match ask_status(&mut driver, transaction.id, None).await? {
                Some(Outcome::Committed) => "committed",
                Some(Outcome::Aborted) => "aborted",
                None => "pending",
            }
            .to_owned());
        }
        (Request::Fill { site, count }, _) => {
            let mut reply = Reply(None);
            for _ in 0..count {
                let document = doc! {"site": site, "value": "ballast ".repeat(20)};
                reply = driver.call(DATABASE, doc! {"insert": COLLECTION, "documents": [document]}).await?;
                if reply.success().is_none() {
                    break;
                }
            }
            reply
        }
        (Request::End(_) | Request::Status, None) => unreachable!("these always name a transaction"),
    };
    shared.inspect(|shared| drop(shared.replace(transaction)));
    Ok(describe(&reply))
}

fn describe(reply: &Reply) -> String {
    if let Some(code) = reply.error() {
        let labels = ["TransientTransactionError", "UnknownTransactionCommitResult"];
        let label = labels.into_iter().find(|label| reply.has_label(label));
        return code.name() + &label.map(|label| format!(" ({label})")).unwrap_or_default();
    }
    let Some(body) = reply.success() else { return "the connection broke".to_owned() };
    if let Ok(old) = body.get_document("value").and_then(|document| document.get_str("value")) {
        return format!("was {old}");
    }
    let Ok(batch) = body.get_document("cursor").and_then(|cursor| cursor.get_array("firstBatch")) else {
        return "ok".to_owned();
    };
    let values: Vec<_> = batch.iter().filter_map(|document| document.as_document()?.get_str("value").ok()).collect();
    if values.is_empty() { "absent".to_owned() } else { values.join(", ") }
}

fn filter(key: &str) -> Result<Document> {
    let (group, name) = key.split_once('/').ok_or("expected a key, such as g0/pallet")?;
    Ok(doc! {"site": site(group)?, "_id": name})
}

fn site(group_name: &str) -> Result<i32> {
    Ok((group(group_name)? / MEMBERS) as i32)
}
