//! Picks commands. Each seed leaves some kinds out and favours others, so that rare meetings become common.

use super::model::*;
use super::oracle::Oracle;
use super::perform::KEYS;
use crate::jitter::Dice;

pub(super) const GROUPS: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Insert,
    Upsert,
    Increment,
    Delete,
    WriteMany,
    Merge,
    Out,
    Find,
    Figures,
    Join,
    Snapshot,
    Backup,
    InsertBoth,
    IncrementBoth,
    ReadBoth,
    Create,
    Drop,
    Rename,
    DefineView,
    Switch,
    Describe,
    Shard,
    Split,
    Move,
    RemoveGroup,
}

pub(super) struct Workload {
    /// Each as often as it is to be picked.
    kinds: Vec<Kind>,
    names: u64,
    /// A join or a `$merge` can then not know a document's shard key.
    changes_keys: bool,
    has_twins: bool,
    last_number: Number,
    removals: u32,
}

impl Workload {
    pub(super) fn new(dice: &mut Dice) -> Self {
        use Kind::*;
        let common =
            [Upsert, Increment, Delete, WriteMany, Merge, Find, Find, Figures, Join, Snapshot, InsertBoth, ReadBoth];
        let rare = [
            Backup,
            IncrementBoth,
            Create,
            DefineView,
            Switch,
            Switch,
            Describe,
            Shard,
            Split,
            Move,
            Move,
            RemoveGroup,
        ];
        let is_mostly_sharded = dice.one_in(2);
        let mut kinds = vec![Insert; 10];
        for kind in [&common[..], &common, &rare, &[Out, Drop, Rename]].concat() {
            let weight_max = if is_mostly_sharded && matches!(kind, Out | Drop | Rename) { 1 } else { 6 };
            kinds.extend(vec![kind; dice.pick(&[0, 0, 1, 1, 3, 6]).min(weight_max)]);
        }
        if is_mostly_sharded {
            kinds.extend([Shard, Shard, Split, Move, Move, Switch].repeat(3));
        }
        let (names, changes_keys, has_twins) = (2 + dice.below(3), !dice.one_in(3), dice.one_in(2));
        Self { kinds, names, changes_keys, has_twins, last_number: 0, removals: 0 }
    }

    pub(super) fn pick(&mut self, dice: &mut Dice, oracle: &Oracle) -> Option<Command> {
        let [name, other] = [(); 2].map(|()| dice.below(self.names) as Name);
        let [old, other_old] = [name, other].map(|name| self.loss_watermark(dice, oracle, name));
        let (coin, key, group) = (dice.one_in(2), dice.below(KEYS as u64) as i32, dice.below(GROUPS.into()) as u32);
        let pause = dice.below(3) * dice.below(8);
        let write = |number, write| Command::Write { name, number, write, is_retryable: coin };
        let is_one_database = name.max(other) < FIRST_DATABASE;
        Some(match dice.pick(&self.kinds) {
            Kind::Insert => write(self.new_number(|_| true), Write::Insert),
            Kind::Upsert => write(self.new_number(|_| true), Write::Upsert),
            Kind::Increment if self.changes_keys && dice.one_in(2) => write(old, Write::IncrementAndRekey),
            Kind::Increment => write(old, dice.pick(&[Write::Increment, Write::IncrementByIndex])),
            Kind::Delete => write(old, Write::Delete),
            Kind::WriteMany => {
                let mut numbers =
                    vec![old, self.loss_watermark(dice, oracle, name), self.loss_watermark(dice, oracle, name)];
                numbers.sort_unstable();
                numbers.dedup();
                Command::WriteMany {
                    name,
                    numbers,
                    write: if dice.one_in(4) { Write::Delete } else { Write::Increment },
                }
            }
            Kind::Merge => {
                let inserts = coin || self.changes_keys || may_be_twin(other_old);
                let is_plain = |number| !breaks_validator(number) && !may_be_twin(number);
                let number = if inserts { self.new_number(is_plain) } else { other_old };
                Command::Merge { from: (name, old), to: (other, number), inserts }
            }
            Kind::Out => Command::Out { from: name, to: other },
            Kind::Find if dice.one_in(5) => Command::Count(name),
            Kind::Find => Command::Find { name, is_filtered: coin, is_sorted: dice.one_in(2) },
            Kind::Figures => Command::Figures(dice.one_in(3).then_some(name)),
            Kind::Join if is_one_database && self.changes_keys => Command::Union(name, other),
            Kind::Join if is_one_database => Command::Join(name, other),
            Kind::Snapshot => Command::Snapshot(name),
            Kind::Backup => Command::Backup,
            Kind::InsertBoth => {
                let documents = [name, other].map(|name| (name, self.new_number(|number| !breaks_validator(number))));
                Command::InsertBoth { documents, commits: !dice.one_in(4), pause }
            }
            Kind::IncrementBoth if name != other => {
                Command::IncrementBoth { documents: [(name, old), (other, other_old)], pause }
            }
            Kind::ReadBoth => Command::ReadBoth { names: [name, other], pause },
            Kind::Create if coin => Command::Create(name),
            Kind::Create => Command::UniqueIndex { name, is_on: !dice.one_in(3) },
            Kind::Drop if dice.one_in(3) => Command::DropDatabase(name),
            Kind::Drop => Command::Drop(name),
            Kind::Rename if name != other => Command::Rename { from: name, to: other, replaces: coin },
            Kind::DefineView if is_one_database && other < name => {
                Command::DefineView { name, source: other, least: old, replaces: coin }
            }
            Kind::Switch => {
                let feature = dice.pick(&[Feature::Validator, Feature::GlobalIndex, Feature::Expiry]);
                if oracle.running().any(|it| matches!(it, Command::Switch { feature: other, .. } if *other == feature))
                {
                    return None;
                }
                Command::Switch { name, feature, is_on: !dice.one_in(3) }
            }
            Kind::Describe if coin => Command::Describe(name),
            Kind::Describe => Command::List,
            Kind::Shard => Command::Shard { name, is_hashed: dice.one_in(4), is_unique: dice.one_in(5) },
            Kind::Split => Command::Split { name, key },
            Kind::Move if dice.one_in(12) => Command::AbortMove(name),
            Kind::Move => Command::Move { name, key: (!dice.one_in(4)).then_some(key), group },
            Kind::RemoveGroup if self.removals < 2 && dice.one_in(3) => {
                self.removals += 1;
                Command::RemoveGroup(group)
            }
            _ => return None,
        })
    }

    fn new_number(&mut self, fits: impl Fn(Number) -> bool) -> Number {
        let fits = |&number: &Number| fits(number) && (self.has_twins || !may_be_twin(number));
        self.last_number = (self.last_number + 1..).find(fits).unwrap();
        self.last_number
    }

    /// Mostly of a document that is there, often a twin, and sometimes of one that may be on its way.
    fn loss_watermark(&self, dice: &mut Dice, oracle: &Oracle, name: Name) -> Number {
        let mut likely = oracle.likely_numbers(name);
        if likely.iter().copied().any(may_be_twin) && dice.one_in(2) {
            likely.retain(|&number| may_be_twin(number));
        }
        match likely.is_empty() || dice.one_in(4) {
            true => (self.last_number - dice.below(4) as Number).max(1),
            false => dice.pick(&likely),
        }
    }
}
