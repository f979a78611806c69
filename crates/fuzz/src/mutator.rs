//! Changes to BSON that leave it well formed, so that they reach past the parser.

use std::fs;
use std::path::Path;

use bson::spec::BinarySubtype;
use bson::{Binary, Bson, DateTime, Document, Regex, Timestamp, bson, doc};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::documents::{decode, join};

pub struct Mutator {
    /// Every word that the source quotes, in order. An option's name is seldom far from its command's.
    words: Vec<String>,
}

const NEARBY_WORDS: usize = 16;
const TEXTS: &[&str] = &[
    "",
    "a",
    "b",
    "c",
    "_id",
    "a.b",
    "a.0",
    "a.$",
    "a.$[]",
    "a.$[i]",
    "$a",
    "$b",
    "$c",
    "$a.b",
    "$",
    "$$",
    "$$ROOT",
    "$$this",
    "$$value",
    ".",
    "a.",
    "é1ü",
    "items",
    "plain",
    "d.items",
    "d.plain",
    "admin",
    "g0",
    "g1",
    "%Y-%m-%d",
    "(a*)*\\1b",
    "-1e400",
    "Europe/Oslo",
    "+01:00",
];

impl Mutator {
    pub fn new(repository: &Path) -> Self {
        let mut words = Vec::new();
        for name in ["document", "catalog", "router", "wire"] {
            harvest(&repository.join("crates").join(name).join("src"), &mut words);
        }
        Self { words }
    }

    pub fn mutate(&self, input: &[u8], seed: u64) -> Vec<u8> {
        let (mut documents, random) = (decode(input), &mut SmallRng::seed_from_u64(seed));
        if documents.is_empty() {
            documents.push(Document::new());
        }
        let place = random.random_range(0..documents.len());
        match random.random_range(0..20) {
            0 => drop(documents.remove(place)),
            1 => documents.insert(random.random_range(0..documents.len()), documents[place].clone()),
            _ => self.change_document(&mut documents[place], "", random),
        }
        join(&documents)
    }

    /// Grafts a document, or a part of one, from `donor`.
    pub fn cross(&self, input: &[u8], donor: &[u8], seed: u64) -> Vec<u8> {
        let (mut documents, random) = (decode(input), &mut SmallRng::seed_from_u64(seed));
        let Some(graft) = decode(donor).choose(random).cloned() else { return input.to_vec() };
        let place = random.random_range(0..=documents.len());
        match documents.get_mut(place).filter(|_| random.random_bool(0.7)) {
            Some(document) => {
                let mut host = Bson::from(std::mem::take(document));
                match (part(&mut host, random), part(&mut graft.into(), random).clone()) {
                    (Bson::Document(fields), Bson::Document(more)) => fields.extend(more),
                    (Bson::Array(items), item) => items.insert(random.random_range(0..=items.len()), item),
                    (value, other) => *value = other,
                }
                *document = host.as_document().cloned().unwrap_or_default();
            }
            None => documents.insert(place, graft),
        }
        join(&documents)
    }

    fn change_document(&self, document: &mut Document, parent: &str, random: &mut SmallRng) {
        let mut fields: Vec<_> = std::mem::take(document).into_iter().collect();
        let place = random.random_range(0..fields.len().max(1));
        let near = fields.get(place).filter(|_| random.random_bool(0.6)).map_or(parent, |field| &field.0).to_owned();
        match (fields.get_mut(place), random.random_range(0..12)) {
            (None, _) | (_, 0 | 1) => fields.push((self.word(&near, random), self.value(&near, random))),
            (Some(_), 2) => drop(fields.remove(place)),
            (Some((name, _)), 3) => *name = self.word(&near, random),
            (Some((name, value)), _) => self.change(value, name, random),
        }
        *document = fields.into_iter().collect();
    }

    fn change(&self, value: &mut Bson, near: &str, random: &mut SmallRng) {
        match (value, random.random_range(0..12)) {
            (value, 0) => *value = bson!({ self.word(near, random): value.clone() }),
            (value, 1) => *value = bson!({ self.word(near, random): [value.clone(), self.value(near, random)] }),
            (Bson::Document(document), 3..) => self.change_document(document, near, random),
            (Bson::Array(items), 3) => items.push(self.value(near, random)),
            (Bson::Array(items), 4) => drop(items.pop()),
            (Bson::Array(items), 5..) if !items.is_empty() => {
                let place = random.random_range(0..items.len());
                self.change(&mut items[place], near, random);
            }
            (Bson::String(text), 2) => text.push_str(&self.word(near, random)),
            (Bson::String(text), 3..8) => *text = self.word(text, random),
            (value, _) => *value = self.value(near, random),
        }
    }

    fn word(&self, near: &str, random: &mut SmallRng) -> String {
        let places: Vec<_> = (0..self.words.len()).filter(|&place| self.words[place] == near).collect();
        let choices = match places.choose(random).filter(|_| random.random_bool(0.7)) {
            Some(place) => &self.words[place.saturating_sub(NEARBY_WORDS)..self.words.len().min(place + NEARBY_WORDS)],
            None => &self.words[..],
        };
        match choices.choose(random).filter(|_| random.random_bool(0.7)) {
            Some(word) => word.clone(),
            None => TEXTS[random.random_range(0..TEXTS.len())].to_owned(),
        }
    }

    fn value(&self, near: &str, random: &mut SmallRng) -> Bson {
        let extreme = [i64::MAX, i64::MIN][random.random_range(0..2)] >> [0, 1, 10, 31, 32][random.random_range(0..5)];
        match random.random_range(0..20) {
            0..3 => random.random_range(-2..5).into(),
            3 => (extreme as i32).into(),
            4 | 5 => extreme.into(),
            6 => [f64::NAN, f64::INFINITY, -0.0, 0.5, -1e308, 5e-324, extreme as f64][random.random_range(0..7)].into(),
            7 => {
                let text = ["NaN", "-Inf", "1E+6144", "1E-6176", "-0", "2.5", "9223372036854775808"].choose(random);
                text.and_then(|text| text.parse().ok()).map_or(Bson::Null, Bson::Decimal128)
            }
            8 => DateTime::from_millis(extreme).into(),
            9 => Timestamp { time: (extreme >> 32) as u32, increment: extreme as u32 }.into(),
            10 => random.random_bool(0.5).into(),
            11 => [Bson::Null, Bson::Undefined, Bson::MinKey, Bson::MaxKey][random.random_range(0..4)].clone(),
            12 => Binary { subtype: BinarySubtype::from(random.random_range(0..6)), bytes: vec![7; 16] }.into(),
            13 => match (self.word(near, random).try_into(), "i".try_into()) {
                (Ok(pattern), Ok(options)) => Regex { pattern, options }.into(),
                _ => Bson::Null,
            },
            14 => (0..random.random_range(0..3)).map(|_| self.value(near, random)).collect(),
            15 => doc! {}.into(),
            16 => bson!({ self.word(near, random): self.value(near, random) }),
            _ => self.word(near, random).into(),
        }
    }
}

fn part<'a>(value: &'a mut Bson, random: &mut SmallRng) -> &'a mut Bson {
    let children = value.as_document().map(Document::len).or(value.as_array().map(Vec::len)).unwrap_or(0);
    if children == 0 || random.random_bool(0.25) {
        return value;
    }
    let place = random.random_range(0..children);
    match value {
        Bson::Document(fields) => part(fields.iter_mut().nth(place).expect("it was counted").1, random),
        Bson::Array(items) => part(&mut items[place], random),
        leaf => leaf,
    }
}

fn harvest(path: &Path, words: &mut Vec<String>) {
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        harvest(&entry.path(), words);
    }
    let is_word = |text: &&str| text.len() > 1 && text.chars().all(|c| c.is_ascii_alphanumeric() || "$_.".contains(c));
    words.extend(fs::read_to_string(path).unwrap_or_default().split('"').filter(is_word).map(str::to_owned));
}
