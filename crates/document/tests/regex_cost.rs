//! Regular expressions that would hold a primary for seconds are refused, and ordinary ones work on the longest text.

use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use waybill_document::{Code, Filter};

fn matches(filter: RawDocumentBuf, text: &str) -> Result<bool, Code> {
    Filter::parse(&filter).and_then(|filter| filter.matches(&rawdoc! { "a": text })).map_err(|error| error.code)
}

fn on(pattern: &str) -> RawDocumentBuf {
    rawdoc! { "a": { "$regex": pattern } }
}

fn noise(length: usize) -> String {
    (0..length as u64).map(|place| ['a', 'b'][xxhash_rust::xxh3::xxh3_64(&place.to_le_bytes()) as usize % 2]).collect()
}

#[test]
fn costly_patterns_are_refused() {
    let many = |count, pattern: &str| rawdoc! { "$or": (0..count).map(|_| on(pattern)).collect::<RawArrayBuf>() };
    let find_all = rawdoc! { "$expr": { "$regexFindAll": { "input": "$a", "regex": ".*x|a" } } };
    let cases = [
        (on(r"(a*)*\1c"), "a".repeat(40)),
        (on("[ab]*a[ab]{30}c"), noise(8 << 20)),
        (on("(.{100}){100}x"), noise(1 << 20)),
        (on("((a{1000}){1000}){1000}"), String::new()),
        (on("(?=.*x)a"), noise(900_000)),
        (on("(?:(?=.*b).)*x"), noise(900_000)),
        (many(100_000, r"\pL{20}x"), String::new()),
        (many(1000, "a[ab]+x"), noise(8 << 20)),
        (find_all, "a".repeat(1 << 20)),
    ];
    for (place, (filter, text)) in cases.into_iter().enumerate() {
        assert_eq!(matches(filter, &text), Err(Code(51156)), "case {place}");
    }
}

#[test]
fn ordinary_patterns_work_on_long_text_and_in_numbers() {
    let text = "pallet 17 left Oslo for Riga. ".repeat(500_000) + "Crate 9 lost";
    for (pattern, expected) in [(r"(?i)crate \d+ lost$", true), (r"\bCrate\b.*lost", true), (r"^\w+@\w+\.com", false)] {
        assert_eq!(matches(on(pattern), &text), Ok(expected), "{pattern}");
    }
    assert_eq!(matches(on(r"\bRiga\w+"), &"Tromsø Riga ".repeat(50_000)), Ok(false));
    assert_eq!(matches(on("^(?!.*Bergen).*Riga"), &text[..5000]), Ok(true));
    assert_eq!(matches(on("^((?!Oslo).)*$"), &text[..3000]), Ok(false));
    assert_eq!(matches(on(r"(\w+) \1\b"), &text[..1000]), Ok(false));
    let names = (0..2000).map(|number| on(&format!("^customer-{number}$"))).collect::<RawArrayBuf>();
    assert_eq!(matches(rawdoc! { "$or": names }, "customer-1999"), Ok(true));
}
