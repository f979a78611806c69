//! Stored keys that libraries make. If this fails after an upgrade, indexes on disk would be searched by keys that they do not
//! hold: see "Keys that libraries make" in CONTRIBUTING.md.

use bson::{RawDocumentBuf, rawdoc};
use waybill_document::{Collation, Filter, IndexSpec, Sort};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const GOLDEN: &str = include_str!("library_keys.txt");
const LETTERS: &str = "aAáäåbcChHdeéEiıIİlLnñoöøsSßuüvwyzæ019 -_.$\0\u{301}\u{323}αЖйאبकกあア中가";
const ENDINGS: &str =
    "s es ed ing ly ation ness en ern heit ene ement euse zione mente ción ções ului ssa ban lar ами ость";

/// The same on every run.
fn draw(seed: &mut u64, below: usize) -> usize {
    *seed = xxh3_64(&seed.to_le_bytes());
    *seed as usize % below
}

fn strings(count: usize) -> Vec<String> {
    let (letters, seed) = (Vec::from_iter(LETTERS.chars()), &mut 1);
    (0..count).map(|_| (0..draw(seed, 6)).map(|_| letters[draw(seed, letters.len())]).collect()).collect()
}

fn collations() -> impl Iterator<Item = RawDocumentBuf> {
    (0..80).map(|it| {
        let (alternate, case_first) = (["non-ignorable", "shifted"][it & 1], ["off", "upper"][it >> 1 & 1]);
        rawdoc! {
            "locale": "en", "alternate": alternate, "caseFirst": case_first, "caseLevel": it & 2 > 0,
            "numericOrdering": it & 4 > 0, "backwards": it & 8 > 0 && it >= 16, "strength": 1 + it as i32 / 16,
        }
    })
}

fn shapes(is_flat: bool) -> Vec<RawDocumentBuf> {
    let seed = &mut 1;
    let shape = |number: usize| {
        let (x, y) = (draw(seed, 3400) as f64 / 10.0 - 175.0, draw(seed, 1600) as f64 / 10.0 - 85.0);
        let side = 0.5_f64.powi(draw(seed, 16) as i32);
        match number % 3 {
            1 if !is_flat => rawdoc! { "a": { "type": "LineString", "coordinates": [[x, y], [x + side, y + side]] } },
            2 if !is_flat => {
                rawdoc! { "a": { "type": "Polygon", "coordinates": [[[x, y], [x + side, y], [x, y + side], [x, y]]] } }
            }
            _ => rawdoc! { "a": [x, y] },
        }
    };
    (0..900).map(shape).collect()
}

/// Of all the keys that such an index gives a fixed set of documents.
fn digest(kind: &str, name: &str) -> u64 {
    let every = |step, apart| {
        let characters = Vec::from_iter(('\u{1}'..'\u{3400}').chain(('\u{3400}'..'\u{20000}').step_by(step)));
        Vec::from_iter(
            characters.chunks(200).map(|some| some.iter().map(|it| format!("{it}{apart}")).collect::<String>()),
        )
    };
    let holding = |texts: Vec<String>| Vec::from_iter(texts.into_iter().map(|text| rawdoc! { "a": text }));
    let collated = |collation| rawdoc! { "key": { "a": 1 }, "collation": collation };
    let (specs, documents) = match kind {
        "locale" => (vec![collated(rawdoc! { "locale": name })], holding([every(37, ""), strings(500)].concat())),
        "options" => (collations().map(collated).collect(), holding(strings(300))),
        "text" | "text-2" => {
            let listed = stop_words::lookup(name.replace("nb", "no")).unwrap_or_default();
            let inflect = |word| ENDINGS.split(' ').map(|ending| format!("{word} {word}{word}{ending} ")).collect();
            let texts = if name == "none" { every(1, "x ") } else { listed.iter().map(inflect).collect() };
            let version = if kind == "text" { 1 } else { 2 };
            (vec![rawdoc! { "key": { "a": "text" }, "default_language": name, "keyVersion": version }], holding(texts))
        }
        _ => (vec![rawdoc! { "key": { "a": name } }], shapes(name == "2d")),
    };
    let mut digest = Xxh3::new();
    for spec in specs.iter().map(|spec| IndexSpec::parse(spec).unwrap()) {
        documents.iter().flat_map(|document| spec.keys(document).unwrap().keys).for_each(|key| digest.update(&key));
    }
    digest.digest()
}

#[test]
fn keys_are_those_of_their_version() {
    let now = |line: &str| {
        let [kind, name, _] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        format!("{kind} {name} {:016x}", digest(kind, name))
    };
    let changed = Vec::from_iter(GOLDEN.lines().filter_map(|line| Some(now(line)).filter(|now| now != line)));
    assert!(GOLDEN.lines().count() > 100 && changed.is_empty(), "these have changed:\n{}", changed.join("\n"));
}

/// Or an answer would depend on whether an index gave it.
#[test]
fn keys_order_strings_as_comparing_them_does() {
    let (texts, seed) = (strings(2000), &mut 2);
    let locales = GOLDEN.lines().filter_map(|line| line.strip_prefix("locale ")?.split(' ').next());
    for given in collations().chain(locales.map(|locale| rawdoc! { "locale": locale })) {
        let collation = Collation::parse(&given).unwrap().unwrap();
        let sort = Sort::of_query(&rawdoc! { "a": 1 }, &collation.attach(&rawdoc! {}), false).unwrap();
        for _ in 0..2000 {
            let [start, a, b, end] = [(); 4].map(|()| &texts[draw(seed, texts.len())]);
            let [a, b] = [a, b].map(|middle| format!("{start}{middle:.2}{end}"));
            let [a_key, b_key] = [&a, &b].map(|text| sort.key(&rawdoc! { "a": text.as_str() }).unwrap());
            let is_less = Filter::parse(&collation.attach(&rawdoc! { "a": { "$lt": b.as_str() } })).unwrap();
            assert_eq!(is_less.matches(&rawdoc! { "a": a.as_str() }), Ok(a_key < b_key), "{a:?} {b:?} {collation:?}");
            assert_eq!(a_key.iter().position(|byte| *byte == 0), Some(a_key.len() - 1), "{a:?} {collation:?}");
        }
    }
}
