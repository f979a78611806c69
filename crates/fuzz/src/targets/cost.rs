//! Inputs that are short, and stand for costly ones. A fuzzer's few kilobytes never show a quadratic algorithm.

use bson::{Bson, Document, doc};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::language::question;
use crate::documents::{decode, join};

const INFLATIONS_MAX: usize = 4;
/// What one part may grow to.
const PART_BYTES: [usize; 3] = [4 << 10, 64 << 10, 1 << 20];

/// A question and its documents, in which a few lists, strings and paths are made long or deep.
pub(super) fn inflated(input: &[u8]) {
    let random = &mut SmallRng::seed_from_u64(crc32c::crc32c(input).into());
    let inflate_some = |mut document: Document| {
        for _ in 0..random.random_range(1..=INFLATIONS_MAX) {
            inflate_within(&mut document, random);
        }
        document
    };
    question(&join(&decode(input).into_iter().take(2).map(inflate_some).collect::<Vec<_>>()));
}

fn inflate_within(document: &mut Document, random: &mut SmallRng) {
    let place = random.random_range(0..document.len().max(1));
    let Some((name, value)) = document.iter_mut().nth(place) else { return };
    match random.random_range(0..10) {
        _ if name.starts_with('$') => inflate(value, random),
        0 => {
            let path =
                name.clone() + &[".0", ".a", ".$[]"][random.random_range(0..3)].repeat(random.random_range(1..170));
            let value = std::mem::take(value);
            document.insert(path, value);
        }
        1 => {
            let (name, value) = (name.clone(), value.clone());
            let count = copies(&value, random) / name.len().div_ceil(16).max(1);
            document.extend((0..count).map(|number| (format!("{name}{number}"), value.clone())));
        }
        _ => inflate(value, random),
    }
}

fn inflate(value: &mut Bson, random: &mut SmallRng) {
    match (value, random.random_range(0..8)) {
        (Bson::Document(document), 1..) => inflate_within(document, random),
        (Bson::Array(items), choice @ 1..) if !items.is_empty() => {
            let place = random.random_range(0..items.len());
            if choice > 4 {
                return inflate(&mut items[place], random);
            }
            let item = items[place].clone();
            items.extend((0..copies(&item, random)).map(|number| varied(&item, if choice > 2 { number } else { 0 })));
        }
        (Bson::String(text), 3..) => *text = text.repeat(part_bytes(random) / text.len().max(1)),
        (value, _) if random.random_bool(0.3) => {
            let name = ["0", "a"][random.random_range(0..2)];
            for _ in 0..random.random_range(1..40) {
                *value = Bson::Array(vec![Document::from_iter([(name.into(), std::mem::take(value))]).into()]);
            }
        }
        (value, _) => *value = (0..copies(value, random)).map(|number| varied(value, number)).collect(),
    }
}

fn part_bytes(random: &mut SmallRng) -> usize {
    PART_BYTES[random.random_range(0..PART_BYTES.len())]
}

fn copies(value: &Bson, random: &mut SmallRng) -> usize {
    (part_bytes(random) / (16 + join([&doc! {"": value}]).len())).max(1)
}

fn varied(value: &Bson, number: usize) -> Bson {
    match value {
        Bson::Int32(int) => int.wrapping_add(number as i32).into(),
        Bson::Double(double) => (double + number as f64).into(),
        Bson::String(text) if number > 0 => format!("{text}{number}").into(),
        other => other.clone(),
    }
}

const ATOMS: [&str; 32] = [
    "a",
    "b",
    "é",
    "ab",
    ".",
    "[ab]",
    "[^b]",
    r"\w",
    r"\d",
    r"\pL",
    r"\X",
    r"\R",
    r"\b",
    "^",
    "$",
    r"\1",
    r"\2",
    r"\g{-1}",
    "(?1)",
    "(?R)",
    r"\K",
    "|",
    "(?i)",
    "(?m)",
    "(?x) ",
    "(*SKIP)",
    "(*ACCEPT)",
    "(*THEN)",
    r"\Q{,\E",
    r"[\x{e0}-\x{2000}]",
    "(?<=a)",
    "(?<!.{1,200})",
];
const GROUPS: [&str; 10] = ["(", "(", "(?:", "(?>", "(?=", "(?!", "(?|", "(?(1)", "(*sr:", "(*napla:"];
const QUANTIFIERS: [&str; 16] =
    ["", "", "", "", "", "*", "+", "?", "*?", "+?", "*+", "{2}", "{,2}", "{3,50}", "{200}", "{9000,}"];
const TEXTS: [&str; 8] = ["a", "ab", "aaab", "é", "aé\n", "a 1", "🇳🇴", "a\u{301}"];

/// A text, from the first two bytes, and a pattern, from two bytes for each item.
pub(super) fn regex(input: &[u8]) {
    let [text, length, items @ ..] = input else { return };
    let text = TEXTS[usize::from(text % 8)].repeat(1 << (length % 21) >> 1) + ["", "b"][usize::from(text / 8 % 2)];
    let (mut pattern, mut depth) = (String::new(), 0);
    for item in items.chunks_exact(2).take(24) {
        let (choice, quantifier) = (usize::from(item[0]), QUANTIFIERS[usize::from(item[1] % 16)]);
        match choice {
            208.. => {
                depth += 1;
                pattern += GROUPS[choice % GROUPS.len()];
            }
            160.. if depth > 0 => {
                depth -= 1;
                pattern.extend([")", quantifier]);
            }
            _ => pattern.extend([ATOMS[choice % ATOMS.len()], quantifier]),
        }
    }
    pattern += &")".repeat(depth);
    let case = doc! {
        "filter": {"a": {"$regex": &pattern}},
        "projection": {"all": {"$regexFindAll": {"input": "$a", "regex": &pattern}}},
    };
    question(&join(&[case, doc! {"a": text}]));
}
