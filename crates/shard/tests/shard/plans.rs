//! A wrong plan is never a wrong answer. Random queries go through every index that could serve them, through the
//! planner's own choice and through a plain scan, with writes between their pages, and each must agree with a plain map.
//!
//! `WAYBILL_SEEDS` asks for a longer run.

use std::collections::{BTreeMap, BTreeSet};

use bson::{Bson, RawBsonRef, RawDocumentBuf, bson, doc};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use waybill_document::{Filter, FirstOfEach, IndexSpec, Projection, field, key, trusted};
use waybill_protocol::*;
use waybill_shard::ShardConfig;
use waybill_storage::{Batch, IndexEntry, Mutation, Scan, Store, Table};

use crate::primary::*;

type Model = BTreeMap<i32, Document>;

const PATHS: [&str; 8] = ["a", "a", "b", "b", "c", "s.x", "s.y", "_id"];

fn raw(document: &bson::Document) -> RawDocumentBuf {
    document.try_into().unwrap()
}

/// Draws documents and queries. A field's values get wilder with its level, so that most indexes have some field that has
/// never held an array, or a second type of number.
struct Dice {
    rng: SmallRng,
    levels: BTreeMap<&'static str, u32>,
}

impl Dice {
    fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    fn several<T, C: FromIterator<T>>(&mut self, counts: std::ops::Range<u32>, draw: impl Fn(&mut Self) -> T) -> C {
        (0..self.rng.random_range(counts)).map(|_| draw(self)).collect()
    }

    fn value(&mut self, level: u32) -> Bson {
        let number = self.rng.random_range(-1..3);
        match self.rng.random_range(0..=2 * level) {
            1 => self.pick(&[bson!("p"), bson!("pq"), bson!(""), bson!(true), bson::DateTime::from_millis(-5).into()]),
            3 => self.pick(&[Bson::Null, bson!({ "k": [number, "p"] }), Bson::MinKey, Bson::MaxKey]),
            5 => self.pick(&[f64::from(number).into(), i64::from(number).into(), bson!(0.5), f64::NAN.into()]),
            7 | 8 => Bson::Array(self.several(0..4, |dice| dice.value(level - 2))),
            9 => self.pick(&[Bson::Undefined, Bson::Symbol("p".into()), bson!(-0.0), bson!([[1]])]),
            _ => number.into(),
        }
    }

    fn fields(&mut self, names: &[&'static str]) -> bson::Document {
        let mut fields = Vec::new();
        for &name in names {
            let level = self.levels[name];
            let value = match name {
                _ if level >= 1 && self.rng.random_ratio(1, 8) => continue,
                "s" if level >= 4 && self.rng.random_ratio(1, 5) => self.value(4),
                "s" if level >= 2 => Bson::Array(self.several(0..4, |dice| dice.fields(&["x", "y"]).into())),
                "s" => self.fields(&["x", "y"]).into(),
                _ => self.value(level),
            };
            fields.push((name.to_owned(), value));
        }
        if self.levels["order"] >= 4 {
            fields.shuffle(&mut self.rng);
        }
        fields.into_iter().collect()
    }

    fn test(&mut self) -> bson::Document {
        self.several(1..3, |dice| {
            let name = dice.pick(&["$gt", "$gte", "$lt", "$lte", "$ne", "$nin", "$in", "rare"]);
            let (name, operand) = match name {
                "$in" | "$nin" => (name, Bson::Array(dice.several(0..4, |dice| dice.value(3)))),
                "rare" => dice.pick(&[
                    ("$exists", bson!(true)),
                    ("$exists", bson!(false)),
                    ("$type", bson!("int")),
                    ("$regex", bson!("^p")),
                    ("$ne", Bson::Null),
                    ("$eq", Bson::Null),
                    ("$all", bson!([0, 1])),
                    ("$not", bson!({ "$gt": 0 })),
                    ("$not", bson!({ "$gte": 0, "$lt": 2 })),
                    ("$elemMatch", bson!({ "$gte": 0, "$ne": 1 })),
                ]),
                _ => (name, dice.value(4)),
            };
            (name.to_owned(), operand)
        })
    }

    fn condition(&mut self) -> Bson {
        match self.rng.random_range(0..5) {
            0 | 1 => self.value(0),
            2 => bson!({ "$in": [self.value(0), self.value(0), self.value(2)] }),
            _ => self.test().into(),
        }
    }

    /// Mostly on the leading paths of an index.
    fn conjunction(&mut self, paths: &[String]) -> bson::Document {
        let mut filter = doc! {};
        for path in &paths[..self.rng.random_range(0..=paths.len())] {
            if !self.rng.random_ratio(1, 6) {
                filter.insert(path, self.condition());
            }
        }
        if filter.contains_key("s.x") && self.rng.random() {
            let item = ["x", "y"].map(|name| Some((name.to_owned(), filter.remove(format!("s.{name}"))?)));
            filter.insert("s", doc! { "$elemMatch": bson::Document::from_iter(item.into_iter().flatten()) });
        }
        if self.rng.random_ratio(1, 3) {
            filter.insert(self.pick(&PATHS), self.condition());
        }
        filter
    }

    fn pattern(&mut self) -> bson::Document {
        self.several(1..4, |dice| (dice.pick(&PATHS).to_owned(), dice.pick(&[1, -1]).into()))
    }

    fn query(&mut self, patterns: &[bson::Document]) -> (bson::Document, Option<bson::Document>, Vec<String>) {
        let paths_of = |pattern: &bson::Document| Vec::from_iter(pattern.keys().cloned());
        let pattern = self.pick(patterns);
        let mut filter = self.conjunction(&paths_of(&pattern));
        if self.rng.random_ratio(1, 3) {
            let branches: Vec<_> = self.several(2..4, |dice| {
                let paths = paths_of(&dice.pick(patterns));
                let mut branch = dice.conjunction(&paths);
                branch.insert(&paths[0], dice.condition());
                branch
            });
            filter = if self.rng.random() { filter } else { bson::Document::new() };
            filter.insert("$or", branches);
        }
        let (sign, skipped) = (self.pick(&[1, -1]), self.rng.random_range(0..=pattern.len()));
        let tail = pattern.clone().into_iter().chain(doc! { "_id": 1 }).skip(skipped).take(self.pick(&[1, 2, 3]));
        let tail = tail.map(|(path, order)| (path, (sign * order.as_i32().unwrap()).into())).collect();
        let any = self.pattern();
        (filter, self.pick(&[None, Some(&tail), Some(&tail), Some(&any)]).cloned(), paths_of(&pattern))
    }
}

struct World {
    seed: u64,
    primary: Primary,
    dice: Dice,
    /// Those still to be built too.
    specs: Vec<IndexSpec>,
    model: Model,
}

/// What one query is checked against.
struct Snapshot<'a> {
    model: &'a Model,
    time: Timestamp,
    indexes: usize,
    transaction: Option<&'a Transaction>,
}

impl World {
    fn change(&mut self, model: &mut Model) -> Change {
        let id = self.dice.rng.random_range(0..40);
        let mut document = match model.get(&id) {
            Some(old) if self.dice.rng.random() => bson::Document::try_from(trusted(old)).unwrap(),
            _ => doc! { "_id": id }.into_iter().chain(self.dice.fields(&["b", "s", "a", "c"])).collect(),
        };
        let changed = self.dice.pick(&["a", "b", "c"]);
        document.extend(self.dice.fields(&[changed]));
        if self.specs.iter().any(|spec| spec.keys(&raw(&document)).is_err()) {
            return self.change(model);
        }
        match model.insert(id, bytes(raw(&document))) {
            None => Change::Insert(bytes(raw(&document))),
            Some(_) if self.dice.rng.random_ratio(1, 5) => (model.remove(&id), delete(raw(&doc! { "_id": id }))).1,
            Some(_) => update(raw(&doc! { "_id": id }), raw(&document)),
        }
    }

    fn write(&mut self) {
        let mut model = std::mem::take(&mut self.model);
        let change = self.change(&mut model);
        let result = self.primary.write(change);
        assert!(matches!(result, StatementResult::Done { matched: true, .. }), "{result:?}");
        self.model = model;
    }

    /// Reads as a router does. Returns the rows, the number of matches, and whether they came in order.
    fn read(&mut self, mut read: Read) -> (Vec<Document>, u64, bool) {
        let (mut rows, mut matched) = (Vec::new(), 0);
        loop {
            read.page_documents_max = self.dice.pick(&[1, 4, 100]);
            let page = page(self.primary.call(Request::Read(read.clone())));
            rows.extend(page.documents);
            matched += page.matched;
            read.limit = read.limit.map(|limit| limit.saturating_sub(if page.ordered { page.matched } else { 0 }));
            read.resume = page.resume;
            if read.resume.is_none() {
                return (rows, matched, page.ordered);
            } else if read.transaction.is_none() && self.dice.rng.random_ratio(1, 8) {
                self.write();
            }
        }
    }

    fn check(&mut self, at: &Snapshot) {
        let patterns: Vec<_> = self.specs.iter().map(|it| it.pattern().as_document().try_into().unwrap()).collect();
        let (written, order, paths) = self.dice.query(&patterns);
        let (filter, path) = (Filter::parse(&raw(&written)).unwrap(), self.dice.pick(&paths));
        let matches: Vec<_> = at.model.values().filter(|it| filter.matches(trusted(it)).unwrap()).cloned().collect();
        let mut fields = doc! { "_id": self.dice.pick(&[0, 1]) };
        fields.extend(paths.iter().chain(order.iter().flat_map(|it| it.keys())).map(|path| (path.clone(), bson!(1))));
        let fields = bytes(raw(&fields));
        let first = FirstOfEach { path: path.clone(), count: 1, is_of_items: true }.into();
        let distinct = Yield::Distinct { projection: Some(bytes(raw(&doc! { "_id": 0, &path: 1 }))), first };
        let first = FirstOfEach { path: path.clone(), count: self.dice.pick(&[1, 2]), is_of_items: false }.into();
        let firsts = Yield::Distinct { projection: None, first };
        let yields = self.dice.pick(&[Yield::Documents, Yield::Projected(fields), Yield::Total, distinct, firsts]);
        let has_rows = !matches!(yields, Yield::Total | Yield::Distinct { projection: Some(_), .. });
        let query = Query { sort: order.as_ref().filter(|_| has_rows).map(raw).map(bytes), ..query(raw(&written)) };
        let sort = query.parsed_sort().unwrap();
        let sort_key = |document: &Document| sort.as_ref().map(|sort| sort.key(trusted(document))).transpose();
        if matches.iter().any(|document| sort_key(document).is_err()) {
            return;
        }
        let limit = self
            .dice
            .pick(&[None, None, Some(1), Some(5)])
            .filter(|_| matches!(yields, Yield::Documents | Yield::Projected(_)));
        let shape = |document: &Document| match &yields {
            Yield::Projected(it) => {
                bytes(Projection::parse(trusted(it)).unwrap().apply(trusted(document), &filter).unwrap())
            }
            _ => document.clone(),
        };
        let expected: Vec<_> = matches.iter().map(shape).collect();

        // A hint is obeyed even if its index leaves matches out.
        let whole = self.specs[..at.indexes].iter().filter(|it| !it.is_sparse() && it.partial_filter().is_none());
        let hints: Vec<_> =
            whole.map(|it| Some(bson!(it.name()))).chain([None, Some(bson!({ "$natural": 1 }))]).collect();
        for hint in hints {
            let case =
                format!("seed {}: {written} by {order:?}, {limit:?}, {hint:?} of {patterns:?}, {yields:?}", self.seed);
            let query = Query { hint: hint.map(|hint| bytes(raw(&doc! { "hint": hint }))), ..query.clone() };
            let read = self.primary.read_request(query, ReadTime::At(at.time), at.transaction);
            let (rows, matched, ordered) = self.read(Read { yields: yields.clone(), limit, ..read });
            if let Yield::Distinct { projection: Some(_), .. } = yields {
                assert_eq!(values_at(&path, &rows), values_at(&path, &matches), "{case}");
            } else if has_rows {
                let mut left = expected.clone();
                for row in &rows {
                    let place = left.iter().position(|it| it == row);
                    left.swap_remove(place.unwrap_or_else(|| panic!("{case} gave {:?}", trusted(row))));
                }
                let [mut found, mut wanted] =
                    [&rows, &expected].map(|rows| Vec::from_iter(rows.iter().map(|row| sort_key(row).unwrap())));
                // A projection of a part of an array's items may change how they sort.
                if matches.iter().map(|it| sort_key(it).unwrap()).ne(wanted.iter().cloned()) {
                    continue;
                }
                assert!(!ordered || found.is_sorted(), "{case}");
                if let Yield::Distinct { first, .. } = &yields {
                    let precedes = |row: &Document, other: &Document| {
                        let [ours, theirs] = [row, other].map(|it| values_at(&path, std::slice::from_ref(it)));
                        (ours == theirs || ours.is_empty() || theirs.is_empty())
                            && sort_key(row).unwrap() <= sort_key(other).unwrap()
                    };
                    let is_spare = |it| rows.iter().filter(|row| precedes(row, it)).count() as u64 >= first.count;
                    assert!(left.iter().all(is_spare), "{case}");
                    continue;
                }
                for keys in [&mut found, &mut wanted] {
                    keys.sort();
                    keys.truncate(limit.unwrap_or(u64::MAX) as usize);
                }
                assert_eq!(found, wanted, "{case}");
            } else {
                assert_eq!(matched, matches.len() as u64, "{case}");
            }
        }
    }

    /// Its entries had no time of birth, and its indexes no record of their contents.
    fn go_back_to_format_29(&mut self) {
        let mut batch = Batch::default();
        for (table, start, end) in [(Table::Indexes, &[0], &[1]), (Table::Records, b"i", b"j")] {
            let mut rows = self.primary.store.scan(Scan { table, start, end, reverse: false, one_document: false });
            while rows.advance().unwrap() {
                let (key, value) = (rows.key(), &IndexEntry::Live.encode());
                match (table, IndexEntry::decode(rows.value())) {
                    (Table::Indexes, IndexEntry::LiveSince(_)) => batch.push(Mutation::Put { table, key, value }),
                    (Table::Records, _) if key.len() == 10 => batch.push(Mutation::Delete { table, key }),
                    _ => {}
                }
            }
        }
        self.primary.store.apply_entry(&batch.into_entry()).unwrap();
        self.primary.fail_over();
    }

    fn transact(&mut self) {
        let (mut transaction, mut draft) = (self.primary.begin(), self.model.clone());
        for _ in 0..3 {
            let change = self.change(&mut draft);
            self.primary.write_in(&mut transaction, change);
        }
        let (time, indexes) = (transaction.snapshot, self.primary.collection.indexes.len());
        self.check(&Snapshot { model: &draft, time, indexes, transaction: Some(&transaction) });
        let Vote::Prepared { participant_list, time } = self.primary.prepare(&transaction, &[GROUP, GroupId(1)]) else {
            panic!("refused")
        };
        self.primary
            .call(request::Decide { attempt: participant_list.attempt, decision: Decision::Commit(time) })
            .unwrap();
        self.primary.tell(RouterMessage::Forget { attempt: participant_list.attempt });
        self.model = draft;
    }
}

/// The keys of what `distinct` would give.
fn values_at(path: &str, documents: &[Document]) -> BTreeSet<Vec<u8>> {
    let mut values: Vec<RawBsonRef> = documents.iter().map(|document| trusted(document).into()).collect();
    for name in path.split('.') {
        let found = values.iter().filter_map(|value| field(value.as_document()?, name));
        values =
            found.flat_map(|it| it.as_array().map_or(vec![it], |all| all.into_iter().flatten().collect())).collect();
    }
    let encode = |value| {
        let mut encoded = Vec::new();
        key::encode(value, &mut encoded).unwrap();
        encoded
    };
    values.into_iter().map(encode).collect()
}

fn run(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (cache_bytes, rows_per_turn) = (rng.random_range(0..20_000), rng.random_range(4..100));
    let primary = Primary::new(ShardConfig { cache_bytes, rows_per_turn, ..ShardConfig::default() });
    let names = ["a", "b", "c", "s", "x", "y", "order"];
    let mut dice = Dice { levels: names.map(|name| (name, rng.random_range(0..6))).into(), rng };
    let specs = ["p", "q", "r", "t"].map(|name| {
        let options = [doc! { "sparse": true }, doc! { "partialFilterExpression": { "b": { "$gte": 0 } } }];
        let mut spec = options.get(dice.rng.random_range(0..10)).cloned().unwrap_or_default();
        spec.extend(doc! { "key": dice.pattern(), "name": name });
        IndexSpec::parse(&raw(&spec)).unwrap()
    });
    let mut world = World { seed, primary, dice, specs: specs.into(), model: Model::new() };
    let (mut model, mut time, mut indexes) = (Model::new(), world.primary.begin().snapshot, 0);
    for step in 0..100 {
        let built = world.primary.collection.indexes.len();
        match world.dice.rng.random_range(0..40) {
            0..8 if built < world.specs.len() => {
                let ready = world.primary.add_index(world.specs[built].to_document());
                world.write();
                world.primary.call(ready).unwrap();
            }
            _ if step < 40 => world.write(),
            8 => world.primary.store.compact(),
            9 => world.primary.fail_over(),
            10 => {
                let name = world.dice.pick(&names);
                world.dice.levels.entry(name).and_modify(|level| *level = (*level + 1).min(5));
            }
            15 if seed.is_multiple_of(4) => world.go_back_to_format_29(),
            11..15 => world.transact(),
            turn => {
                if turn < 32 || model.is_empty() {
                    (model, time, indexes) = (world.model.clone(), world.primary.begin().snapshot, built);
                }
                world.check(&Snapshot { model: &model, time, indexes, transaction: None });
            }
        }
    }
}

#[test]
fn every_plan_gives_what_a_plain_scan_gives_while_writes_go_on() {
    (0..std::env::var("WAYBILL_SEEDS").map_or(200, |seeds| seeds.parse().unwrap())).for_each(run);
}
