//! What each command may do, as a few atomic steps on four names that one thread owns.

use std::collections::BTreeMap;

use waybill_document::Code;
use waybill_protocol::Timestamp;

pub(super) const NAMES: [&str; 4] = ["d.a", "d.b", "d.c", "e.a"];
/// The names before this one are in the first database.
pub(super) const FIRST_DATABASE: usize = 3;

/// A place in `NAMES`.
pub(super) type Name = usize;
/// Each document that is inserted has a number of its own, which decides its other fields.
pub(super) type Number = i32;
/// The count in each document.
pub(super) type Counts = Vec<(Number, i32)>;

pub(super) fn breaks_validator(number: Number) -> bool {
    number % 5 == 0
}

/// Such documents have only two `_id`s between them.
pub(super) fn may_be_twin(number: Number) -> bool {
    number % 4 == 3
}

/// A TTL index deletes it while its count is zero.
pub(super) fn is_mortal(number: Number) -> bool {
    number % 8 == 2
}

#[derive(Clone, Debug)]
pub(super) enum Command {
    Write {
        name: Name,
        number: Number,
        write: Write,
        is_retryable: bool,
    },
    /// `updateMany` or `deleteMany`.
    WriteMany {
        name: Name,
        numbers: Vec<Number>,
        write: Write,
    },
    /// `$merge`: if the first document exists, copies its count to a new one, or increments an old one.
    Merge {
        from: (Name, Number),
        to: (Name, Number),
        inserts: bool,
    },
    Out {
        from: Name,
        to: Name,
    },

    Find {
        name: Name,
        is_filtered: bool,
        is_sorted: bool,
    },
    Count(Name),
    Union(Name, Name),
    /// Adds to each third document's count a thousand times that of the next number, plus one.
    Join(Name, Name),
    Snapshot(Name),
    SnapshotAgain(Name, Timestamp),
    Backup,
    /// `collStats`, or without a name `dbStats`.
    Figures(Option<Name>),

    /// Transactions, which wait this many round trips after each statement.
    InsertBoth {
        documents: [(Name, Number); 2],
        commits: bool,
        pause: u64,
    },
    IncrementBoth {
        documents: [(Name, Number); 2],
        pause: u64,
    },
    ReadBoth {
        names: [Name; 2],
        pause: u64,
    },

    Create(Name),
    Drop(Name),
    /// The one that has this name in it.
    DropDatabase(Name),
    Rename {
        from: Name,
        to: Name,
        replaces: bool,
    },
    DefineView {
        name: Name,
        source: Name,
        least: Number,
        replaces: bool,
    },
    Switch {
        name: Name,
        feature: Feature,
        is_on: bool,
    },
    Describe(Name),
    List,

    /// These may create the collection, and otherwise change nothing that the model has.
    Shard {
        name: Name,
        is_hashed: bool,
        is_unique: bool,
    },
    UniqueIndex {
        name: Name,
        is_on: bool,
    },
    /// These change nothing that the model has.
    Split {
        name: Name,
        key: i32,
    },
    Move {
        name: Name,
        key: Option<i32>,
        group: u32,
    },
    AbortMove(Name),
    RemoveGroup(u32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Write {
    Insert,
    Upsert,
    Increment,
    /// Its filter has the field of the global index.
    IncrementByIndex,
    IncrementAndRekey,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Feature {
    Validator,
    GlobalIndex,
    Expiry,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Answer {
    Done,
    Number(u64),
    Counts(Counts),
    Each(Vec<(Name, Counts)>),
    Sizes(Vec<(Name, usize)>),
    Names(Vec<Name>),
    /// By `Feature`.
    Features([bool; 3]),
    Refused(i32),
}

/// How far a command has got.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    Start,
    /// It has read these, and has yet to write.
    Holding(Counts),
    Writing {
        left: Vec<Number>,
        matched: u64,
    },
    Switching,
    Ended(Answer),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State([Thing; 4]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Thing {
    #[default]
    Missing,
    Collection(Collection),
    View {
        source: Name,
        least: Number,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Collection {
    counts: BTreeMap<Number, i32>,
    features: [Setting; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Setting {
    #[default]
    Off,
    On,
    /// Some groups may go by either.
    Switching,
}

type Steps = Vec<(State, Phase)>;

fn refused(code: Code) -> Answer {
    Answer::Refused(code.0)
}

impl State {
    /// What a `find` gives. A view's source has an earlier name, so there is no cycle.
    pub(super) fn read(&self, name: Name) -> Counts {
        match &self.0[name] {
            Thing::Missing => Vec::new(),
            Thing::Collection(it) => it.counts.iter().map(|(&number, &count)| (number, count)).collect(),
            Thing::View { source, least } => self.read(*source).into_iter().filter(|it| it.0 >= *least).collect(),
        }
    }

    /// What expiry could do next.
    pub(super) fn expiries(&self) -> Vec<Self> {
        let mut states = Vec::new();
        for (name, held) in self.collections().filter(|it| it.1.features[Feature::Expiry as usize] != Setting::Off) {
            for (number, _) in held.counts.iter().filter(|(number, count)| is_mortal(**number) && **count == 0) {
                states.push(self.changed(name, |it| _ = it.counts.remove(number)));
            }
        }
        states
    }

    pub(super) fn steps(&self, command: &Command, phase: &Phase) -> Steps {
        match (command, phase) {
            (_, Phase::Ended(_)) => Vec::new(),
            (&Command::Write { name, number, write, .. }, _) => self.write(name, number, write),
            (Command::WriteMany { name, numbers, write }, Phase::Start) => match self.0[*name] {
                Thing::View { .. } => self.ends(refused(Code::CommandNotSupportedOnView)),
                _ => self.write_one_of(*name, numbers, 0, *write),
            },
            (Command::WriteMany { name, write, .. }, Phase::Writing { left, matched }) => {
                self.write_one_of(*name, left, *matched, *write)
            }
            (&Command::Merge { from: (from, number), to: (to, _), .. }, Phase::Start) => {
                let found = self.read(from).into_iter().filter(|it| it.0 == number).collect();
                [vec![(self.clone(), Phase::Holding(found))], self.creates(to, phase)].concat()
            }
            (&Command::Merge { to, inserts, .. }, Phase::Holding(found)) => {
                [self.merge(found, to, inserts), self.creates(to.0, phase)].concat()
            }
            (Command::Out { from, .. }, Phase::Start) => vec![(self.clone(), Phase::Holding(self.read(*from)))],
            (&Command::Out { to, .. }, Phase::Holding(found)) if !self.is_view(to) => {
                self.changed(to, |it| it.counts = found.iter().copied().collect()).ends(Answer::Done)
            }
            (&Command::InsertBoth { documents, commits: true, .. }, _) => {
                if documents.iter().any(|it| self.is_view(it.0)) {
                    return Vec::new();
                }
                let insert = |state: Self, (name, number)| state.changed(name, |it| _ = it.counts.insert(number, 0));
                documents.into_iter().fold(self.clone(), insert).ends(Answer::Done)
            }
            // Under snapshot isolation a miss may be of an earlier time than the commit.
            (Command::IncrementBoth { documents, .. }, Phase::Start) => {
                let found = (0..).zip(documents).filter(|(_, it)| self.has(**it)).map(|(place, it)| (it.1, place));
                vec![(self.clone(), Phase::Holding(found.collect()))]
            }
            (Command::IncrementBoth { documents, .. }, Phase::Holding(found)) => {
                let mut state = self.clone();
                for &(name, number) in found.iter().map(|&(_, place)| &documents[place as usize]) {
                    if !state.has((name, number)) {
                        return Vec::new();
                    }
                    state = state.changed(name, |it| *it.counts.get_mut(&number).unwrap() += 1);
                }
                state.ends(Answer::Number(found.iter().map(|&(_, place)| 1 << place).sum()))
            }
            (&Command::Switch { name, feature, is_on }, _) => self.switch(name, feature, is_on, phase),
            (&Command::Shard { name, .. } | &Command::UniqueIndex { name, is_on: true }, _) => {
                self.creates(name, phase)
            }
            _ => [self.define(command), self.answers(command).into_iter().flat_map(|it| self.ends(it)).collect()]
                .concat(),
        }
    }

    /// For the commands that only read.
    fn answers(&self, command: &Command) -> Vec<Answer> {
        vec![match *command {
            Command::Find { name, .. } | Command::Snapshot(name) => Answer::Counts(self.read(name)),
            Command::Count(name) => Answer::Number(self.read(name).len() as u64),
            Command::Union(first, second) => {
                let mut both = [self.read(first), self.read(second)].concat();
                both.sort_unstable();
                Answer::Counts(both)
            }
            Command::Join(name, other) => {
                let others: BTreeMap<_, _> = self.read(other).into_iter().collect();
                let joined = |number: Number| others.get(&(number + 1)).map_or(0, |count| 1000 * (count + 1));
                let thirds = self.read(name).into_iter().filter(|it| it.0 % 3 == 1);
                Answer::Counts(thirds.map(|(number, count)| (number, count + joined(number))).collect())
            }
            Command::ReadBoth { names, .. } => Answer::Each(names.map(|name| (name, self.read(name))).into()),
            Command::Backup => {
                let in_use = self.collections().filter(|(_, it)| !it.counts.is_empty());
                Answer::Each(in_use.map(|(name, _)| (name, self.read(name))).collect())
            }
            Command::Figures(only) => {
                let meant = self.collections().filter(|it| only.map_or(it.0 < FIRST_DATABASE, |name| name == it.0));
                Answer::Sizes(meant.map(|(name, it)| (name, it.counts.len())).collect())
            }
            Command::List => {
                Answer::Names(self.collections().map(|it| it.0).filter(|&name| name < FIRST_DATABASE).collect())
            }
            Command::Describe(name) => match &self.0[name] {
                Thing::Missing => refused(Code::NamespaceNotFound),
                Thing::View { .. } => refused(Code::CommandNotSupportedOnView),
                Thing::Collection(held) => {
                    let shown = |bits: u8| [0, 1, 2].map(|place| bits >> place & 1 == 1);
                    let fits = |shown: &[bool; 3]| held.features.iter().zip(shown).all(|(it, &on)| it.may_be(on));
                    return (0..8).map(shown).filter(fits).map(Answer::Features).collect();
                }
            },
            _ => return Vec::new(),
        }]
    }

    /// For the commands that give a name another meaning.
    fn define(&self, command: &Command) -> Steps {
        match *command {
            Command::Create(name) => match self.0[name] {
                Thing::Missing => self.changed(name, |_| ()).ends(Answer::Number(1)),
                Thing::Collection(_) => self.ends(Answer::Number(0)),
                Thing::View { .. } => self.ends(refused(Code::CommandNotSupportedOnView)),
            },
            Command::Drop(name) => self.with(name, Thing::Missing).ends(Answer::Done),
            Command::DropDatabase(within) => {
                let names = if within < FIRST_DATABASE { 0..FIRST_DATABASE } else { FIRST_DATABASE..NAMES.len() };
                let left = names.filter(|&name| self.0[name] != Thing::Missing);
                let drops: Steps = left.map(|name| (self.with(name, Thing::Missing), Phase::Start)).collect();
                if drops.is_empty() { self.ends(Answer::Done) } else { drops }
            }
            Command::Rename { from, to, replaces } => match (&self.0[from], &self.0[to]) {
                (Thing::Missing, _) => self.ends(refused(Code::NamespaceNotFound)),
                (Thing::View { .. }, _) => self.ends(refused(Code::CommandNotSupportedOnView)),
                (_, Thing::View { .. }) => Vec::new(),
                (_, Thing::Collection(_)) if !replaces => Vec::new(),
                (renamed, _) => self.with(to, renamed.clone()).with(from, Thing::Missing).ends(Answer::Done),
            },
            Command::DefineView { name, source, least, replaces } => {
                let view = Thing::View { source, least };
                match &self.0[name] {
                    Thing::Collection(_) => self.ends(refused(Code::NamespaceExists)),
                    Thing::Missing if replaces => self.ends(refused(Code::NamespaceNotFound)),
                    held @ Thing::View { .. } if !replaces && *held != view => {
                        self.ends(refused(Code::NamespaceExists))
                    }
                    _ => self.with(name, view).ends(Answer::Done),
                }
            }
            _ => Vec::new(),
        }
    }

    fn write(&self, name: Name, number: Number, write: Write) -> Steps {
        let inserts = matches!(write, Write::Insert | Write::Upsert);
        let held = match &self.0[name] {
            Thing::View { .. } => return self.ends(refused(Code::CommandNotSupportedOnView)),
            Thing::Missing if inserts => return self.creates(name, &Phase::Start),
            Thing::Collection(held) if inserts || held.counts.contains_key(&number) => held,
            _ => return self.ends(Answer::Number(0)),
        };
        let is_checked = write != Write::Delete && breaks_validator(number);
        let validator = if is_checked { held.features[Feature::Validator as usize] } else { Setting::Off };
        let written = self.changed(name, |it| match write {
            Write::Insert => _ = it.counts.insert(number, 0),
            Write::Delete => _ = it.counts.remove(&number),
            _ => *it.counts.entry(number).or_default() += 1,
        });
        let mut steps = Vec::new();
        if validator.may_be(true) {
            steps.extend(self.ends(refused(Code::DocumentValidationFailure)));
        }
        if validator.may_be(false) {
            steps.extend(written.ends(Answer::Number((write != Write::Upsert).into())));
        }
        steps
    }

    /// So a document that is there throughout is written once, and any other at most once.
    fn write_one_of(&self, name: Name, left: &[Number], matched: u64, write: Write) -> Steps {
        let mut steps = if left.is_empty() { self.ends(Answer::Number(matched)) } else { Vec::new() };
        for &number in left {
            let left: Vec<_> = left.iter().copied().filter(|&other| other != number).collect();
            if !self.has((name, number)) {
                steps.push((self.clone(), Phase::Writing { left, matched }));
                continue;
            }
            let written =
                self.write(name, number, write).into_iter().filter(|it| it.1 == Phase::Ended(Answer::Number(1)));
            steps
                .extend(written.map(|(state, _)| (state, Phase::Writing { left: left.clone(), matched: matched + 1 })));
        }
        steps
    }

    fn merge(&self, found: &Counts, (name, number): (Name, Number), inserts: bool) -> Steps {
        match found.first() {
            Some(_) if self.is_view(name) => Vec::new(),
            Some(&(_, count)) if inserts => {
                self.changed(name, |it| _ = it.counts.insert(number, count)).ends(Answer::Done)
            }
            Some(_) if self.has((name, number)) => {
                self.changed(name, |it| *it.counts.get_mut(&number).unwrap() += 1).ends(Answer::Done)
            }
            _ => self.ends(Answer::Done),
        }
    }

    /// The collection may be renamed between the two steps. No two commands switch one feature at once.
    fn switch(&self, name: Name, feature: Feature, is_on: bool, phase: &Phase) -> Steps {
        if *phase == Phase::Switching {
            let mut state = self.clone();
            for (name, _) in self.collections().filter(|it| it.1.features[feature as usize] == Setting::Switching) {
                state = state
                    .changed(name, |it| it.features[feature as usize] = if is_on { Setting::On } else { Setting::Off });
            }
            return state.ends(Answer::Done);
        }
        match self.0[name] {
            Thing::Missing if is_on && feature != Feature::Validator => self.creates(name, phase),
            Thing::Missing => self.ends(refused(Code::NamespaceNotFound)),
            Thing::View { .. } => self.ends(refused(Code::CommandNotSupportedOnView)),
            Thing::Collection(_) => {
                vec![(self.changed(name, |it| it.features[feature as usize] = Setting::Switching), Phase::Switching)]
            }
        }
    }

    fn creates(&self, name: Name, phase: &Phase) -> Steps {
        Vec::from_iter((self.0[name] == Thing::Missing).then(|| (self.changed(name, |_| ()), phase.clone())))
    }

    fn ends(&self, answer: Answer) -> Steps {
        vec![(self.clone(), Phase::Ended(answer))]
    }

    fn collections(&self) -> impl Iterator<Item = (Name, &Collection)> {
        self.0.iter().enumerate().filter_map(|(name, thing)| match thing {
            Thing::Collection(collection) => Some((name, collection)),
            _ => None,
        })
    }

    fn is_view(&self, name: Name) -> bool {
        matches!(self.0[name], Thing::View { .. })
    }

    fn has(&self, (name, number): (Name, Number)) -> bool {
        matches!(&self.0[name], Thing::Collection(it) if it.counts.contains_key(&number))
    }

    fn with(&self, name: Name, thing: Thing) -> Self {
        let mut state = self.clone();
        state.0[name] = thing;
        state
    }

    /// Creates the collection if need be.
    fn changed(&self, name: Name, change: impl FnOnce(&mut Collection)) -> Self {
        let mut collection = match &self.0[name] {
            Thing::Collection(collection) => collection.clone(),
            _ => Collection::default(),
        };
        change(&mut collection);
        self.with(name, Thing::Collection(collection))
    }
}

impl Setting {
    fn may_be(self, is_on: bool) -> bool {
        self != if is_on { Self::Off } else { Self::On }
    }
}
