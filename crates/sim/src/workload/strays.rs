//! Clients that do what no driver should: they send one transaction's commands to any router, start its number again,
//! and commit it though a statement has failed. Several work on the same few IDs at once.
//!
//! Each statement inserts a ticket of its own, so the tickets that are left show what became of each ID.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bson::{Document, doc};
use waybill_document::Code;
use waybill_protocol::{SessionId, TransactionId};

use super::{Client, Sharding};
use crate::client::{ADMIN, Reply, Transaction, ask_status};
use crate::coverage::Path;
use crate::dice::millis;
use crate::history::Outcome;
use crate::violation::{Promise, Violation, ensure};

pub(crate) const TICKETS: &str = "tickets";

const STATEMENTS_MAX: i32 = 100;
const STORIES_MAX: usize = 150;

pub(crate) type Stories = Rc<RefCell<Vec<Story>>>;

/// All that has been said of one ID.
#[derive(Debug)]
pub(crate) struct Story {
    id: TransactionId,
    /// Most of its commands go here, so that some transactions get as far as a commit.
    home: usize,
    token: Option<Document>,
    statements: i32,
    /// The tickets of the statements that succeeded.
    accepted: BTreeSet<i32>,
    is_commit_sent: bool,
    /// Replies after which it must never commit.
    dooms: Vec<String>,
    is_told_committed: bool,
}

impl Client {
    pub(crate) async fn set_up_tickets(mut self) -> Result<(), Violation> {
        self.shard(TICKETS, Sharding::HashedId).await
    }

    pub(crate) async fn stray(mut self, stories: Stories) -> Result<(), Violation> {
        while !self.closing() {
            let pause = self.driver.dice.span(millis(1)..=millis(200));
            self.driver.port.sleep(pause).await;
            let place = self.pick_story(&mut stories.borrow_mut());
            let is_new = stories.borrow()[place].statements == 0;
            let steps = if is_new { self.driver.dice.within(1..=3) } else { 1 };
            for step in 0..steps {
                self.send_statement(&stories, place, step == 0).await?;
            }
            match self.driver.dice.within(0..10) {
                0..6 => self.send_ending(&stories, place, "commitTransaction").await?,
                6 => self.send_ending(&stories, place, "abortTransaction").await?,
                7 => drop(self.ask_of_story(&stories, place).await?),
                _ => {}
            }
        }
        Ok(())
    }

    /// Once the strays have stopped.
    pub(crate) async fn check_stories(mut self, stories: Stories) -> Result<(), Violation> {
        let count = stories.borrow().len();
        for place in 0..count {
            while !self.ask_of_story(&stories, place).await? {
                self.driver.back_off().await;
            }
        }
        let tickets = loop {
            match self.read_whole(doc! {"find": TICKETS, "batchSize": 100_000}).await? {
                Some(tickets) => break tickets,
                None => self.driver.back_off().await,
            }
        };
        let tickets: BTreeSet<_> = tickets.iter().filter_map(|ticket| ticket.get_i32("_id").ok()).collect();
        for (first, story) in (0..).step_by(STATEMENTS_MAX as usize).zip(stories.borrow().iter()) {
            let kept: BTreeSet<_> = tickets.range(first..first + STATEMENTS_MAX).copied().collect();
            if kept.is_empty() {
                let is_lost = story.is_told_committed && !story.accepted.is_empty();
                ensure!(!is_lost, Promise::Durable, "nothing is left of {story:?}");
            } else {
                ensure!(story.dooms.is_empty(), Promise::AbortedIsInvisible, "{kept:?} are left of {story:?}");
                ensure!(story.accepted.is_subset(&kept), Promise::Snapshot, "only {kept:?} are left of {story:?}");
                self.count(Path::StrayCommitted);
            }
        }
        Ok(())
    }

    fn pick_story(&mut self, stories: &mut Vec<Story>) -> usize {
        let dice = &mut self.driver.dice;
        if !stories.is_empty() && (stories.len() == STORIES_MAX || dice.chance(0.6)) {
            let first = if dice.chance(0.6) { stories.len().saturating_sub(2) } else { 0 };
            return dice.within(first..stories.len());
        }
        let id = match stories.last().filter(|_| dice.chance(0.3)) {
            Some(Story { id, .. }) => TransactionId { number: id.number + 1, ..*id },
            None => TransactionId { session: SessionId(dice.bytes()), number: 1 },
        };
        let (home, (token, statements, accepted, dooms)) =
            (dice.within(0..self.driver.lock_predictor.routers), Default::default());
        stories.push(Story {
            id,
            home,
            token,
            statements,
            accepted,
            is_commit_sent: false,
            dooms,
            is_told_committed: false,
        });
        stories.len() - 1
    }

    /// Points the driver at the story's session, and at some router.
    fn take_up(&mut self, story: &Story, is_started: bool) -> Transaction {
        let driver = &mut self.driver;
        let transaction =
            Transaction::resumed(story.id, story.token.clone().filter(|_| driver.dice.chance(0.5)), is_started);
        driver.start_operation();
        driver.join(&transaction);
        if driver.dice.chance(0.7) {
            driver.router = story.home;
        }
        transaction
    }

    async fn send_statement(&mut self, stories: &Stories, place: usize, may_start: bool) -> Result<(), Violation> {
        let sent = stories.borrow()[place].statements;
        if sent == STATEMENTS_MAX {
            return Ok(());
        }
        stories.borrow_mut()[place].statements += 1;
        let (ticket, starts) =
            (place as i32 * STATEMENTS_MAX + sent, may_start && (sent == 0 || self.driver.dice.chance(0.7)));
        let mut transaction = self.take_up(&stories.borrow()[place], !starts);
        let command = match self.driver.dice.chance(0.03) {
            true => doc! {"insert": TICKETS, "documents": []},
            false => doc! {"insert": TICKETS, "documents": [{"_id": ticket}]},
        };
        let reply = self.driver.statement(&mut transaction, command).await?;
        let story = &mut stories.borrow_mut()[place];
        if reply.success().is_some() {
            story.accepted.insert(ticket);
            story.token = transaction.recovery_token;
        } else if reply.0.is_some() && (!story.is_commit_sent || is_transient(&reply)) {
            story.dooms.push(format!("ticket {ticket} got {:?}", reply.error()));
        }
        if reply.error() == Some(Code::ConflictingOperationInProgress) {
            self.count(Path::SecondRunRefused);
        }
        Ok(())
    }

    async fn send_ending(&mut self, stories: &Stories, place: usize, name: &str) -> Result<(), Violation> {
        let (commits, transaction) = (name == "commitTransaction", self.take_up(&stories.borrow()[place], true));
        stories.borrow_mut()[place].is_commit_sent |= commits;
        let reply = self.driver.call(ADMIN, transaction.ending(name)).await?;
        let story = &mut stories.borrow_mut()[place];
        if commits && reply.success().is_some() {
            story.is_told_committed = true;
        } else if reply.success().is_some() || reply.error() == Some(Code::NoSuchTransaction) {
            story.dooms.push(format!("{name} got {:?}", reply.error()));
        }
        Ok(())
    }

    /// Says whether it is settled.
    async fn ask_of_story(&mut self, stories: &Stories, place: usize) -> Result<bool, Violation> {
        let Transaction { id, recovery_token, .. } = self.take_up(&stories.borrow()[place], true);
        let status = ask_status(&mut self.driver, id, recovery_token.as_ref()).await?;
        let story = &mut stories.borrow_mut()[place];
        story.is_told_committed |= status == Some(Outcome::Committed);
        story.dooms.extend((status == Some(Outcome::Aborted)).then(|| "its status was aborted".to_owned()));
        Ok(status.is_some())
    }
}

fn is_transient(reply: &Reply) -> bool {
    reply.has_label("TransientTransactionError")
}
