//! What happens in a scene. Most are random. Some follow an outline that chance would seldom hit on, with random
//! documents and a few random steps among its own.

use super::model::{CURSOR_LIMIT, Key, NOTES_SITE, Row, SITES, Statement};
use crate::dice::Dice;

/// A document's new version, or its deletion.
pub(super) type Write = (Key, Option<Row>);

pub(super) enum Step {
    Own(Statement),
    Rival(Vec<Write>),
    ReplaceNotes { keeps_documents: bool },
}

#[derive(Clone, Copy)]
enum Kind {
    Get,
    GetAny,
    Cursor,
    Set,
    Touch,
    TouchAny,
    Claim,
    Take,
}

pub(super) struct Plots {
    dice: Dice,
    /// The seed's choice of statements, sites and `_id`s.
    kinds: Vec<Kind>,
    sites: Vec<i32>,
    ids: i32,
    stamp: i32,
}

impl Plots {
    pub(super) fn new(mut dice: Dice) -> Self {
        use Kind::*;
        let mut kinds = vec![Set];
        kinds.extend((0..3).map(|_| dice.pick(&[Get, GetAny, Cursor, Touch, TouchAny, Claim, Take])));
        let sites = dice.pick(&[&[0, 1][..], &[0, NOTES_SITE], &[0, 1, NOTES_SITE]]).to_vec();
        Self { kinds, sites, ids: dice.within(2..=4), stamp: 0, dice }
    }

    pub(super) fn draw(&mut self) -> Vec<Step> {
        let mut steps = match self.dice.within(0..20) {
            0 => self.write_beside_a_cursor(),
            1 => self.empty_and_refill(),
            2 => self.share_after_a_replacement(),
            _ => return self.improvise(),
        };
        while self.dice.chance(0.3) {
            let step = if self.dice.chance(0.5) { Step::Own(self.statement()) } else { self.interference() };
            steps.insert(self.dice.within(1..=steps.len()), step);
        }
        steps
    }

    fn improvise(&mut self) -> Vec<Step> {
        let mut steps = vec![self.rival(4)];
        for _ in 0..self.dice.within(3..=7) {
            steps.push(Step::Own(self.statement()));
            if self.dice.chance(0.5) {
                steps.push(Step::Own(Statement::Finish));
            }
            while self.dice.chance(0.5) {
                steps.push(self.interference());
            }
        }
        steps
    }

    /// The write takes a match out of the cursor's way, so that it reaches one further.
    fn write_beside_a_cursor(&mut self) -> Vec<Step> {
        let (site, last) = (self.dice.pick(&self.sites), CURSOR_LIMIT as i32);
        vec![
            Step::Rival((0..=last).map(|id| self.stock((site, id), 5)).collect()),
            Step::Own(Statement::Open(site)),
            Step::Own(Statement::Set((site, last - 1), Row { ready: false, ..self.row() })),
            Step::Own(Statement::Finish),
            Step::Rival(vec![self.stock((site, last), 5)]),
            Step::Own(Statement::Set((site, last), self.row())),
        ]
    }

    /// The snapshot is drawn to a time when a shared increment's guard did not hold.
    fn empty_and_refill(&mut self) -> Vec<Step> {
        let (site, id) = (self.dice.within(0..SITES), self.dice.within(0..self.ids));
        let (shelf, refill, pick) = ((site, id), (site, id + 1), (1 - site, id));
        vec![
            Step::Rival([shelf, refill, pick, (site, id + 2)].map(|key| self.stock(key, 5)).into()),
            Step::Own(Statement::Get((site, id + 2))),
            Step::Rival(vec![self.stock(shelf, 0), self.stock(pick, 5)]),
            Step::Rival(vec![self.stock(shelf, 5), self.stock(refill, 5)]),
            Step::Own(Statement::Take(shelf)),
            Step::Own(Statement::Touch(pick)),
            Step::Own(Statement::Get(refill)),
        ]
    }

    /// The increment is shared, so the note must be pinned, but it is no longer where it was read.
    fn share_after_a_replacement(&mut self) -> Vec<Step> {
        let (note, shelf) = ((NOTES_SITE, self.dice.within(0..self.ids)), (self.dice.within(0..SITES), 0));
        vec![
            Step::Rival(vec![self.stock(note, 5), self.stock(shelf, 5)]),
            Step::Own(Statement::Get(note)),
            Step::ReplaceNotes { keeps_documents: self.dice.chance(0.5) },
            Step::Rival(vec![self.stock(note, 5), self.stock(shelf, 5)]),
            Step::Own(Statement::Take(shelf)),
        ]
    }

    fn statement(&mut self) -> Statement {
        let key @ (site, _) = self.key();
        match self.dice.pick(&self.kinds) {
            Kind::Get => Statement::Get(key),
            Kind::GetAny => Statement::GetAny(site),
            Kind::Cursor => Statement::Open(site),
            Kind::Set => Statement::Set(key, self.row()),
            Kind::Touch => Statement::Touch(key),
            Kind::TouchAny => Statement::TouchAny(site),
            Kind::Claim if site == NOTES_SITE => Statement::Claim { from: site, to: site },
            Kind::Claim => Statement::Claim { from: site, to: self.dice.within(0..SITES) },
            Kind::Take => Statement::Take(key),
        }
    }

    fn interference(&mut self) -> Step {
        if self.sites.contains(&NOTES_SITE) && self.dice.chance(0.25) {
            return Step::ReplaceNotes { keeps_documents: self.dice.chance(0.7) };
        }
        let writes = self.dice.within(1..=3);
        self.rival(writes)
    }

    fn rival(&mut self, writes: usize) -> Step {
        Step::Rival((0..writes).map(|_| (self.key(), Some(self.row()).filter(|_| self.dice.chance(0.8)))).collect())
    }

    fn stock(&mut self, key: Key, stock: i32) -> Write {
        (key, Some(Row { ready: true, stock, ..self.row() }))
    }

    fn key(&mut self) -> Key {
        (self.dice.pick(&self.sites), self.dice.within(0..self.ids))
    }

    fn row(&mut self) -> Row {
        self.stamp += 1;
        Row { ready: self.dice.chance(0.7), stock: self.dice.pick(&[0, 5]), stamp: self.stamp }
    }
}
