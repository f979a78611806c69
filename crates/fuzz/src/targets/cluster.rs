//! Attacks on a whole simulated cluster: a router, two groups and the catalog, all on the real cores.

use std::time::Duration;

use bson::{Bson, Document, doc};
use waybill_document::validate;
use waybill_sim::Testbed;

use super::log::edit_records;
use crate::documents::{decode, frame};
use crate::edit::Edit;
use crate::seeds::conversations;

const COMMANDS_MAX: usize = 12;
/// Each input's first byte picks one of this many runs, and the rest are edits to it.
const RUNS: u8 = 16;
/// About as many messages as a run sends on each channel.
const MESSAGES: usize = 512;
const MOMENT: Duration = Duration::from_millis(300);

/// Commands from a client. Then a primary is killed, so that its successor must load what they left behind.
pub(super) fn commands(input: &[u8]) {
    let mut cluster = Testbed::new(0);
    assert!(stock(&mut cluster), "the collections were not made");
    converse(&mut cluster, decode(input));
    cluster.replace_primary(false, false);
    call(&mut cluster, doc! {"find": "items"});
}

fn stock(cluster: &mut Testbed) -> bool {
    let documents: Vec<_> = (0..6).map(|n| doc! {"_id": n, "a": n, "b": [n % 3, "x"], "c": 5}).collect();
    let commands = [
        doc! {"shardCollection": "d.items", "key": {"a": "hashed"}, "$db": "admin"},
        doc! {"createIndexes": "items", "indexes": [{"key": {"b": 1}, "name": "b"}]},
        doc! {"insert": "items", "documents": &documents},
        doc! {"insert": "plain", "documents": &documents},
    ];
    commands.into_iter().all(|command| call(cluster, command).and_then(|reply| reply.get_f64("ok").ok()) == Some(1.0))
}

fn converse(cluster: &mut Testbed, commands: Vec<Document>) {
    let mut cursor = None;
    for mut command in commands.into_iter().take(COMMANDS_MAX) {
        if let (Some(Bson::Int64(id)), Some(open)) = (command.get_mut("getMore"), cursor) {
            *id = open;
        }
        let opened = call(cluster, command).and_then(|reply| reply.get_document("cursor").ok()?.get_i64("id").ok());
        cursor = opened.or(cursor);
    }
}

/// Forged messages from routers, nodes and members, during work, an election and a resync; or, in half of the runs,
/// during one of the conversations that use what the workload does not.
pub(super) fn messages(input: &[u8]) {
    let Some((run, edits)) = input.split_first() else { return };
    let (mut cluster, edits, mut counts) = (Testbed::new((run % RUNS).into()), Edit::parse_all(edits), [0; 3]);
    let conversation = run.checked_sub(128).map(|choice| {
        stock(&mut cluster);
        let mut all = conversations();
        all.swap_remove(usize::from(choice) % all.len())
    });
    let period = if conversation.is_some() { MESSAGES / 16 } else { MESSAGES };
    cluster.forge(Box::new(move |channel, message| {
        let count = &mut counts[channel as usize];
        *count += 1;
        let applies = |edit: &&Edit| edit.subject % 3 == channel as u8 && edit.item % period == *count % period;
        let mut chosen = edits.iter().filter(applies).peekable();
        let mut forgery = chosen.peek().map(|_| message.to_vec())?;
        chosen.for_each(|edit| edit.apply(&mut forgery));
        Some(forgery)
    }));
    if let Some(commands) = conversation {
        converse(&mut cluster, commands);
        return cluster.run_for(MOMENT);
    }
    cluster.start_workload();
    cluster.run_for(MOMENT);
    cluster.replace_primary(run % 8 == 7, run % 2 == 0);
    cluster.run_for(3 * MOMENT);
}

/// A group restarts on edited logs. An edit may be made to all three, like an entry that a primary got wrong.
pub(super) fn restart(input: &[u8]) {
    let Some((run, edits)) = input.split_first() else { return };
    let (mut cluster, edits) = (Testbed::new((run % RUNS).into()), Edit::parse_all(edits));
    cluster.start_workload();
    cluster.run_for(MOMENT);
    cluster.edit_logs(|member, files| {
        let applies = |edit: &&Edit| edit.subject % 6 >= 3 || usize::from(edit.subject % 6) == member;
        edits.iter().filter(applies).for_each(|edit| edit_records(files, edit));
    });
    cluster.run_for(6 * MOMENT);
}

pub(crate) fn call(cluster: &mut Testbed, mut command: Document) -> Option<Document> {
    command.entry("$db").or_insert("d".into());
    let reply = cluster.call(frame(&command.to_vec().ok()?).into())?;
    validate(&reply[21..]).expect("a reply is well formed").try_into().ok()
}
