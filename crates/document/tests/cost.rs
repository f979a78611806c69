//! Input that would hold a primary for seconds is answered cheaply or refused, and ordinary input works at the largest
//! sizes. With `--nocapture`, each case shows how long a unit of work took, which is how the prices are set.

// The crate reads no clock, but a measurement must.
#![allow(clippy::disallowed_methods)]

mod memory_host;

use std::time::Instant;

use bson::{Bson, DateTime, Decimal128, Document, RawDocumentBuf, Timestamp, bson, doc};
use waybill_document::*;

const REGEX: Code = Code(51156);
const BUDGET: Code = Code::ExceededMemoryLimit;

fn raw(document: &Document) -> RawDocumentBuf {
    document.try_into().unwrap()
}

fn measured<T>(task: impl FnOnce() -> Result<T>) -> Result<T, Code> {
    let (meter, start) = (WorkMeter::start(), Instant::now());
    let result = task().map_err(|error| error.code);
    let (time, work) = (start.elapsed(), meter.read());
    println!(
        "{time:>10.1?} {work:>10} units, {:>6.2} ns a unit, {:?}",
        time.as_nanos() as f64 / work as f64,
        result.as_ref().err()
    );
    result
}

fn matches(filter: Document, a: impl Into<Bson>) -> Result<bool, Code> {
    let (filter, document) = (raw(&filter), raw(&doc! { "a": a.into() }));
    measured(|| Filter::parse(&filter)?.matches(&document))
}

fn updated(statement: Document, a: impl Into<Bson>) -> Result<RawDocumentBuf, Code> {
    let (statement, document) = (raw(&statement), raw(&doc! { "a": a.into() }));
    let context = UpdateContext { now: DateTime::MIN, timestamp: Timestamp { time: 1, increment: 1 } };
    measured(|| Update::parse(&statement)?.apply(&document, &Filter::default(), &context))
}

fn on(pattern: &str) -> Document {
    doc! { "a": { "$regex": pattern } }
}

fn noise(length: usize) -> String {
    (0..length as u64).map(|place| ['a', 'b'][xxhash_rust::xxh3::xxh3_64(&place.to_le_bytes()) as usize % 2]).collect()
}

fn names(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("n{number}")).collect()
}

fn fields(count: usize, value: impl Into<Bson>) -> Document {
    let value = value.into();
    names(count).into_iter().map(|name| (name, value.clone())).collect()
}

fn numbers(count: i32) -> Vec<i32> {
    (0..count).map(|number| number.wrapping_mul(1_000_003)).collect()
}

#[test]
fn patterns_mean_what_they_do_in_mongodb() {
    assert_eq!(matches(on(r"(?:(a\1?)b){2}"), "abab"), Ok(true));
    assert_eq!(matches(on("a{,2}"), "zzz"), Ok(false));
    assert_eq!(matches(on("a{,2}"), "a{,2}"), Ok(true));
    assert_eq!(matches(on(r"^(\((?1)*\))$"), "(()())"), Ok(true));
    assert_eq!(matches(on(r"s\b"), "Tromsø"), Ok(true));
    assert_eq!(matches(on(r"a++a"), "aaa"), Ok(false));
    assert_eq!(matches(on(r"^a{1, 2}\Q{,1}\E\{,1}b{1,}$"), "a{1, 2}{,1}{,1}bb"), Ok(true));
    assert_eq!(matches(on(""), ""), Ok(true));
    assert_eq!(matches(doc! { "$expr": { "$regexMatch": { "input": "$a", "regex": "(?i)é?" } } }, ""), Ok(true));
}

#[test]
fn costly_patterns_are_refused() {
    let many = |count, pattern: &str| doc! { "$or": vec![on(pattern); count] };
    let find_all = doc! { "$expr": { "$regexFindAll": { "input": "$a", "regex": ".*x|a" } } };
    let cases = [
        (on(r"(a*)*\1c"), "a".repeat(40) + "bc"),
        (on("[ab]*a[ab]{30}[cd]"), noise(8 << 20)),
        (on("(.{100}){100}[xy]"), noise(1 << 20)),
        (on("(?=.*[xy])a"), noise(900_000)),
        (on("(?:(?=.*b).)*[xy]"), noise(900_000)),
        (on("a{60000}"), ("a".repeat(59_999) + "b").repeat(100)),
        (on(r"(?i)^(a*)\1{9}[xy]"), "a".repeat(1 << 20)),
        (on(r"(?<=\d.{60000})."), "é".repeat(1 << 20)),
        (on(r"\X+\d"), "🇳🇴".repeat(1 << 19)),
        (on(r"(*sr:.*)\d"), noise(1 << 20)),
        (on(r"^(a(?1)?)\d"), "a".repeat(1 << 20)),
        (on(&format!(r"[{}é]*\d", r"\p{Nd}\p{Lu}".repeat(1000))), "é".repeat(4 << 20)),
        (on(&format!(r"{}(?:a|b)*\d", "()".repeat(2000))), noise(1 << 20)),
        (many(100_000, r"\pL{20}x"), String::new()),
        (many(100, &format!("(?i){}", r"[\x{100}-\x{10ffff}]".repeat(500))), String::new()),
        (many(1000, "a[ab]+[xy]"), noise(8 << 20)),
        (many(1000, "[xy]"), noise(8 << 20)),
        (find_all, "a".repeat(1 << 20)),
    ];
    for (place, (filter, text)) in cases.into_iter().enumerate() {
        let outcome = matches(filter, text);
        assert!(matches!(outcome, Err(REGEX | BUDGET)), "case {place}: {outcome:?}");
    }
    assert_eq!(matches(on("((a{1000}){1000}){1000}"), ""), Err(Code(51091)));
}

#[test]
fn ordinary_patterns_work_on_long_text_and_in_numbers() {
    let text = "pallet 17 left Oslo for Riga. ".repeat(500_000) + "Crate 9 lost";
    for (pattern, expected) in [(r"(?i)crate \d+ lost$", true), (r"\bCrate\b.*lost", true), (r"^\w+@\w+\.com", false)] {
        assert_eq!(matches(on(pattern), &text), Ok(expected), "{pattern}");
    }
    assert_eq!(matches(on(r"\bRiga\w+"), "Tromsø Riga ".repeat(50_000)), Ok(false));
    assert_eq!(matches(on("^(?!.*Bergen).*Riga"), &text[..1 << 20]), Ok(true));
    assert_eq!(matches(on("^((?!Bergen).)*$"), &text[..50_000]), Ok(true));
    assert_eq!(matches(on(r"(\w+) \1\b"), &text[..100_000]), Ok(false));
    let customers: Vec<_> = (0..2000).map(|number| on(&format!("^customer-{number}$"))).collect();
    assert_eq!(matches(doc! { "$or": customers }, "customer-1999"), Ok(true));
    assert_eq!(matches(on(&format!("^({})$", names(1200).join("|"))), "n1000"), Ok(true));
}

#[test]
fn a_path_of_numbers_is_not_exponential() {
    let nested = (0..80).fold(bson!(1), |inner, _| bson!([{ "0": inner }]));
    for (steps, value, expected) in [(120, 1, true), (120, 2, false), (79, 1, false)] {
        let meter = WorkMeter::start();
        assert_eq!(matches(doc! { format!("a{}", ".0".repeat(steps)): value }, nested.clone()), Ok(expected));
        assert!(meter.read() < WORK_MAX / 50);
    }
}

#[test]
fn long_lists_are_not_quadratic() {
    let (all, wanted) = (names(30_000), &names(30_000)[18_000..]);
    assert_eq!(matches(doc! { "a": { "$all": wanted } }, all.clone()), Ok(true));
    let lacking: Vec<_> = all.iter().filter(|name| *name != "n20000").collect();
    assert_eq!(matches(doc! { "a": { "$all": wanted } }, lacking), Ok(false));
    let within: Vec<_> = all.chunks(7).map(|names| doc! { "b": names }).collect();
    assert_eq!(matches(doc! { "a.b": { "$all": wanted } }, within), Ok(true));
    assert_eq!(matches(doc! { "a": { "$elemMatch": { "$all": vec![1.0; 20] } } }, vec![0, 1]), Ok(true));
    let kept = updated(doc! { "u": { "$pullAll": { "a": wanted } } }, all.clone());
    assert!(kept == Ok(raw(&doc! { "a": &all[..18_000] })));
    let trim = doc! { "$trim": { "input": "$a", "chars": "b".repeat(1 << 20) + "é" } };
    assert_eq!(matches(doc! { "$expr": { "$eq": [trim, "x"] } }, "é".repeat(1 << 20) + "x"), Ok(true));
    let schema = doc! { "properties": { "a": { "items": { "enum": &all } } } };
    assert_eq!(matches(doc! { "$jsonSchema": schema }, all), Ok(true));
}

#[test]
fn the_longest_arrays_can_be_searched_and_changed() {
    assert_eq!(matches(doc! { "a": -5 }, numbers(1_200_000)), Ok(false));
    assert_eq!(matches(doc! { "a": { "$in": numbers(400_000) } }, 0), Ok(true));
    assert_eq!(matches(doc! { "$expr": { "$map": { "input": "$a", "in": 1 } } }, numbers(1_200_000)), Ok(true));
    assert!(updated(doc! { "u": { "$pull": { "a": { "$lt": 0 } } } }, numbers(1_200_000)).is_ok());
    assert!(updated(doc! { "u": { "$addToSet": { "a": { "$each": [1, 2] } } } }, numbers(1_200_000)).is_ok());
    assert!(updated(doc! { "u": { "$push": { "a": { "$each": [1], "$sort": 1 } } } }, numbers(400_000)).is_ok());
    assert!(updated(doc! { "u": { "$inc": { "a.$[]": 0 } } }, numbers(200_000)).is_ok());
}

#[test]
fn costly_filters_are_refused() {
    let each = |count: usize, test: Bson| doc! { "$or": vec![doc! { "a": test }; count] };
    let mask = bson::Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: vec![0xFF; 1 << 18] };
    let cases = [
        (each(10_000, bson!(-1)), bson!(numbers(100_000))),
        (doc! { "$nor": [each(10_000, bson!(-1))] }, bson!(numbers(100_000))),
        (doc! { "$or": vec![doc! { "a.x": 1 }; 10_000] }, bson!(fields(100_000, 1))),
        (each(1000, bson!("1E-300".parse::<Decimal128>().unwrap())), bson!(vec![1.1e-300; 100_000])),
        (doc! { "a": { "$bitsAnySet": mask } }, bson!(vec![0; 100_000])),
        (doc! { "a": { "$type": vec![2; 100_000] } }, bson!(numbers(100_000))),
        (doc! { format!("a.{}", "b".repeat(1 << 20)): 1 }, bson!(vec![doc! {}; 100_000])),
        (doc! { "$jsonSchema": { "properties": { "a": { "required": names(50_000) } } } }, bson!(fields(50_000, 1))),
        (
            doc! { "$jsonSchema": { "properties": { "a": { "properties": fields(50_000, doc! {}) } } } },
            bson!(fields(50_000, 1)),
        ),
    ];
    for (place, (filter, value)) in cases.into_iter().enumerate() {
        assert_eq!(matches(filter, value).err(), Some(BUDGET), "case {place}");
    }
}

#[test]
fn costly_expressions_are_refused() {
    let decimal = |text: &str| bson!(text.parse::<Decimal128>().unwrap());
    let (text, list, date) = (bson!("aé".repeat(100_000)), bson!(numbers(100_000)), bson!(DateTime::from_millis(0)));
    let cases = [
        (bson!({ "$add": [1, 2] }), bson!(1)),
        (bson!("$a"), bson!("a".repeat(15 << 20))),
        (bson!({ "$concat": ["$a", "$a", "$a"] }), bson!("a".repeat(15 << 20))),
        (bson!({ "$substrCP": ["$a", 1, 1_000_000] }), text.clone()),
        (bson!({ "$split": ["$a", "a"] }), text.clone()),
        (bson!({ "$replaceAll": { "input": "$a", "find": "", "replacement": "b" } }), text.clone()),
        (bson!({ "$indexOfCP": ["$a", "b", 199_999] }), text.clone()),
        (bson!({ "$regexFindAll": { "input": "$a", "regex": "(.)" } }), text),
        (bson!({ "$regexMatch": { "input": "b", "regex": "$a" } }), bson!("(a|b)+c")),
        (bson!({ "$sortArray": { "input": "$a", "sortBy": 1 } }), list.clone()),
        (bson!({ "$setUnion": ["$a", "$a"] }), list.clone()),
        (bson!({ "$zip": { "inputs": ["$a", "$a"] } }), list.clone()),
        (bson!({ "$sum": "$a" }), list),
        (bson!({ "$mergeObjects": ["$a", "$a"] }), bson!(fields(100_000, 1))),
        (
            bson!({ "$dateToString": { "date": "$a", "timezone": "Europe/Oslo", "format": "%G%V".repeat(99) } }),
            date.clone(),
        ),
        (bson!({ "$dateTrunc": { "date": "$a", "unit": "month", "timezone": "Europe/Oslo" } }), date),
        (bson!({ "$toDate": "$a" }), bson!("2020-01-01T00:00:00Z")),
        (bson!({ "$toString": "$a" }), bson!(1.1e-300)),
        (bson!({ "$round": ["$a", 20] }), bson!(1.1e-300)),
        (bson!({ "$toDouble": "$a" }), decimal("1.234567890123456789012345678901234E-300")),
        (bson!({ "$mod": ["$a", decimal("7E-6000")] }), decimal("1E+6000")),
        (bson!({ "$pow": ["$a", "$a"] }), decimal("1.234567890123456789012345678901234")),
        (bson!({ "$ln": "$a" }), decimal("1.234567890123456789012345678901234E+6000")),
        (bson!({ "$log10": "$a" }), decimal("1.234567890123456789012345678901234")),
        (bson!({ "$exp": "$a" }), decimal("1234.567890123456789012345678901234")),
        (bson!({ "$sqrt": "$a" }), decimal("1234.567890123456789012345678901234")),
    ];
    // The document comes by way of the item, or else the body would be evaluated only once.
    let repeated = |body| {
        let current = doc! { "CURRENT": { "$cond": ["$$this", "$$CURRENT", "$$CURRENT"] } };
        let body = doc! { "$let": { "vars": current, "in": body } };
        bson!({ "$reduce": { "input": { "$range": [0, 10_000] }, "initialValue": 0, "in": body } })
    };
    for (place, (body, value)) in cases.into_iter().enumerate() {
        print!("{place:>2}");
        assert_eq!(matches(doc! { "$expr": repeated(repeated(body)) }, value), Err(BUDGET), "case {place}");
    }
}

#[test]
fn joining_and_gathering_arrays_is_not_quadratic() {
    const COUNT: i32 = 30_000;
    let lines: Vec<_> = (0..COUNT).map(|n| doc! { "sku": format!("n{}", n * 7 % COUNT), "kg": n }).collect();
    let each = |body: Bson| bson!({ "$sum": { "$map": { "input": "$a", "as": "line", "in": body } } });
    let matching = |test: Bson| each(bson!({ "$size": { "$filter": { "input": "$a", "cond": test } } }));
    let gathered = |start: Bson, body: Bson| bson!({ "$reduce": { "input": "$a", "initialValue": start, "in": body } });
    let size = |array: Bson| bson!({ "$size": array });
    let (same, append) =
        (bson!({ "$eq": ["$$this.sku", "$$line.sku"] }), bson!({ "$concatArrays": ["$$value", ["$$this.sku"]] }));
    let window = bson!({ "$and": [{ "$gte": ["$$this.kg", "$$line.kg"] }, { "$lt": ["$$this.kg", { "$add": ["$$line.kg", 1] }] }] });
    let by_sku = bson!({ "$mergeObjects": ["$$value", { "$arrayToObject": [[["$$this.sku", "$$this.kg"]]] }] });
    let counts = [
        matching(same.clone()),
        matching(bson!({ "$and": [{ "$ne": ["$$this.kg", -1] }, same] })),
        matching(window),
        each(bson!({ "$toInt": { "$in": ["$$line.sku", "$a.sku"] } })),
        each(
            bson!({ "$toInt": { "$eq": [{ "$arrayElemAt": ["$a", { "$indexOfArray": ["$a.sku", "$$line.sku"] }] }, "$$line"] } }),
        ),
        each(bson!({ "$toInt": { "$lte": ["$$line.kg", { "$max": "$a.kg" }] } })),
        size(gathered(bson!([]), bson!({ "$setUnion": ["$$value", ["$$this.sku"]] }))),
        size(gathered(bson!([]), bson!({ "$concatArrays": [["$$this"], "$$value"] }))),
        size(gathered(bson!([]), bson!({ "$cond": [{ "$in": ["$$this.sku", "$$value"] }, "$$value", append] }))),
        size(bson!({ "$objectToArray": gathered(bson!({}), by_sku) })),
        bson!({ "$strLenBytes": gathered(bson!(""), bson!({ "$concat": ["$$value", { "$substrBytes": ["$$this.sku", 0, 1] }] })) }),
    ];
    for (place, count) in counts.into_iter().enumerate() {
        assert_eq!(matches(doc! { "$expr": { "$eq": [count, COUNT] } }, lines.clone()), Ok(true), "case {place}");
    }

    // These are quadratic, and are refused in the end.
    let running = bson!({
        "kg": { "$add": ["$$value.kg", "$$this.kg"] },
        "sums": { "$concatArrays": ["$$value.sums", ["$$value.kg"]] },
    });
    let either = bson!({ "$or": [{ "$eq": ["$$this.kg", "$$line.kg"] }, { "$eq": ["$$this.sku", "$$line.sku"] }] });
    let quadratic = [
        (matching(bson!({ "$lt": ["$$this.kg", "$$line.kg"] })), 2100),
        (gathered(bson!({ "kg": 0, "sums": [] }), running), 2500),
        (matching(either), 700),
    ];
    for (place, (expression, count)) in quadratic.into_iter().enumerate() {
        assert_eq!(matches(doc! { "$expr": &expression }, &lines[..count]), Ok(true), "case {place}");
        assert_eq!(matches(doc! { "$expr": expression }, lines.clone()), Err(BUDGET), "case {place}");
    }
}

#[test]
fn a_window_costs_little_more_for_being_wide() {
    let input: Vec<_> = (0..6000).map(|n| raw(&doc! { "t": n, "v": n * 7919 % 6000 })).collect();
    let work = |function: &Document, window: Document| {
        let mut output = function.clone();
        output.insert("window", window);
        let stages = raw(&doc! { "": [{ "$setWindowFields": { "sortBy": { "t": 1 }, "output": { "o": output } } }] });
        let meter = WorkMeter::start();
        assert_eq!(memory_host::aggregate(stages.get_array("").unwrap(), &input, 64 << 10).unwrap().len(), input.len());
        meter.read()
    };
    let functions = [
        doc! { "$avg": "$v" },
        doc! { "$stdDevPop": "$v" },
        doc! { "$max": "$v" },
        doc! { "$last": "$v" },
        doc! { "$addToSet": { "$mod": ["$v", 2] } },
        doc! { "$integral": { "input": "$v" } },
        doc! { "$bottomN": { "output": "$t", "sortBy": { "v": 1 }, "n": 2 } },
        doc! { "$median": { "input": "$v", "method": "approximate" } },
    ];
    for function in &functions {
        let narrow = work(function, doc! { "documents": [-1, 1] });
        for window in
            [doc! { "documents": [-2000, 2000] }, doc! { "range": [-2000, 0] }, doc! { "documents": [0, "unbounded"] }]
        {
            assert!(work(function, window.clone()) < 2 * narrow, "{function} over {window}");
        }
    }
}

#[test]
fn costly_updates_and_stages_are_refused() {
    let filters: Vec<_> = names(50_000).into_iter().map(|name| doc! { name: 1 }).collect();
    assert_eq!(updated(doc! { "u": { "$set": { "b": 1 } }, "arrayFilters": filters }, 1).err(), Some(BUDGET));
    let long = doc! { "u": { "$unset": { format!("a.$[].{}", "b".repeat(1 << 20)): 1 } } };
    assert_eq!(updated(long, vec![doc! {}; 100_000]).err(), Some(BUDGET));
    let renames: Document = names(50_000).iter().map(|name| (format!("a.{name}"), bson!(name))).collect();
    assert_eq!(updated(doc! { "u": { "$rename": renames } }, fields(50_000, 1)).err(), Some(BUDGET));
    let stages = vec![doc! { "$set": { "b": 1 } }; 1000];
    assert_eq!(updated(doc! { "u": stages }, "a".repeat(15 << 20)).err(), Some(BUDGET));

    let stages = raw(&doc! { "stages": [{ "$project": { "a": fields(9000, 1) } }] });
    let input = [raw(&doc! { "a": vec![doc! { "x": 1 }; 500_000] })];
    let outcome = measured(|| memory_host::aggregate(stages.get_array("stages")?, &input, 1 << 20));
    assert_eq!(outcome.err(), Some(BUDGET));
}

#[test]
fn a_validator_that_is_too_much_work_neither_accepts_nor_refuses() {
    for rule in [doc! { "$nor": vec![doc! { "a": "x" }; 10_000] }, doc! { "b": { "$not": { "$regex": "^(a+)+$" } } }] {
        let options = raw(&doc! { "validator": rule, "validationLevel": "moderate" });
        let validator = Validator::parse(&options).unwrap().unwrap();
        let document = raw(&doc! { "a": numbers(100_000), "b": "a".repeat(50) + "b" });
        assert_eq!(measured(|| validator.allows(Some(&document), &document)), Err(BUDGET));
    }
}

#[test]
fn planning_is_bounded() {
    let filter = Filter::parse(&raw(&doc! { "a": "x".repeat(4 << 20), "b": { "$in": numbers(100_000) } })).unwrap();
    let spec = IndexSpec::parse(&raw(&doc! { "key": { "a": 1, "b": 1 } })).unwrap();
    let candidates = [Candidate::without_arrays(&spec)];
    assert_eq!(measured(|| plan(&filter, None, None, &candidates)).unwrap().ranges.len(), 1);
    assert_eq!(spec.pattern().ranges(&filter).len(), 1);
    assert_eq!(measured(|| plan(&filter, None, None, &[candidates[0]; 64])).err(), Some(BUDGET));

    let filter = Filter::parse(&raw(&doc! { "a": { "$in": numbers(900_000) } })).unwrap();
    assert_eq!(spec.pattern().ranges(&filter), [KeyRange::full()]);
}

#[test]
fn a_repeated_partial_filter_is_compiled_once() {
    let work = |times| {
        let mut spec = raw(&doc! { "key": { "a": 1 } });
        let filter = raw(&doc! { "a": { "$in": (0..1000).collect::<Vec<i32>>() } });
        (0..times).for_each(|_| spec.append(bson::cstr!("partialFilterExpression"), filter.clone()));
        let meter = waybill_document::WorkMeter::start();
        IndexSpec::parse(&spec).unwrap();
        meter.read()
    };
    assert!(work(20) < 2 * work(1));
}

fn tiny_decimals(count: usize) -> Vec<Decimal128> {
    vec!["1.1E-300".parse().unwrap(); count]
}

#[test]
fn no_way_to_make_a_key_escapes_the_budget() {
    let document = raw(&doc! { "a": { "b": tiny_decimals(60_000) } });
    let (value, pattern) = (field(&document, "a").unwrap(), KeyPattern::parse(&raw(&doc! { "a": 1 })).unwrap());
    assert_eq!(measured(|| encode_id(value)).err(), Some(BUDGET));
    assert_eq!(measured(|| pattern.shard_key(&document)).err(), Some(BUDGET));
    assert_eq!(measured(|| pattern.bound_of(&document)).err(), Some(BUDGET));
    let index = waybill_document::IndexSpec::parse(&raw(&doc! { "key": { "a": 1 } })).unwrap();
    assert_eq!(measured(|| Plan::of_id(Vec::new()).confine(&index, Some(&document), None)).err(), Some(BUDGET));

    // The longest `_id` that may be stored is well within it.
    let longest = raw(&doc! { "a": { "b": tiny_decimals(2400) } });
    assert!(measured(|| encode_id(field(&longest, "a").unwrap())).is_ok());
}

#[test]
fn joins_and_groups_make_their_keys_within_the_budget() {
    let run = |stage: Document, input: &[RawDocumentBuf], stage_bytes_max| {
        let stages = raw(&doc! { "stages": [stage] });
        measured(|| memory_host::aggregate(stages.get_array("stages")?, input, stage_bytes_max)).err()
    };
    let input = [raw(&doc! { "_id": 1, "a": tiny_decimals(60_000), "b": 1 })];
    for start in ["$a", "$b"] {
        let walk = doc! { "from": "c", "startWith": start, "connectFromField": "a", "connectToField": "b", "as": "x" };
        assert_eq!(run(doc! { "$graphLookup": walk }, &input, 1 << 30), Some(BUDGET));
    }
    let mut sums = fields(5000, doc! { "$sum": "$a" });
    sums.insert("_id", Bson::Null);
    let input = [raw(&doc! { "a": 1.1e-300 }), raw(&doc! { "a": tiny_decimals(1)[0] })];
    assert_eq!(run(doc! { "$group": sums }, &input, 1 << 30), Some(BUDGET));
}

/// Every other corner is `inner` degrees from the centre, and the rest ten.
fn star(corners: i32, inner: f64, turn: f64) -> Vec<Bson> {
    let corner = |number: i32| {
        let angle = turn + std::f64::consts::TAU * f64::from(number % corners) / f64::from(corners);
        let reach = if number % 2 == 0 { 10.0 } else { inner };
        bson!([turn + reach * angle.cos(), reach * angle.sin()])
    };
    (0..=corners).map(corner).collect()
}

fn keyed(spec: Document, a: impl Into<Bson>) -> Result<usize, Code> {
    let (spec, document) = (IndexSpec::parse(&raw(&spec)).unwrap(), raw(&doc! { "a": a.into() }));
    measured(|| Ok(spec.keys(&document)?.keys.len()))
}

#[test]
fn shapes_draw_on_the_budget() {
    let polygon = |corners, inner, turn| doc! { "type": "Polygon", "coordinates": [star(corners, inner, turn)] };
    let line = |corners, inner| doc! { "type": "LineString", "coordinates": star(corners, inner, 0.5) };
    let test = |operator: &str, shape| doc! { "a": { operator: { "$geometry": shape } } };
    assert_eq!(matches(test("$geoWithin", polygon(10_000, 10.0, 0.0)), vec![0, 0]), Ok(true));
    assert_eq!(matches(test("$geoWithin", polygon(10_000, 0.001, 0.0)), vec![0, 0]), Ok(true));
    assert_eq!(matches(test("$geoWithin", polygon(100_000, 10.0, 0.0)), vec![0, 0]), Err(BUDGET));
    assert_eq!(matches(test("$geoWithin", polygon(400, 0.001, 0.0)), polygon(400, 0.001, 0.0)), Ok(true));
    assert_eq!(matches(test("$geoIntersects", polygon(3000, 9.99, 0.0)), polygon(3000, 9.99, 0.5)), Ok(true));
    assert_eq!(matches(test("$geoIntersects", line(50_000, 9.0)), line(50_000, 8.0)), Ok(true));
    let circle = |radius: f64| {
        let turns = (0..50_000).map(|at| (f64::from(at) / 8000.0).sin_cos());
        doc! { "type": "LineString", "coordinates": Vec::from_iter(turns.map(|(y, x)| vec![radius * x, radius * y])) }
    };
    assert_eq!(matches(test("$geoIntersects", circle(9.0)), circle(8.0)), Err(BUDGET));
    assert!(keyed(doc! { "key": { "a": "2dsphere" } }, polygon(10_000, 10.0, 0.0)).is_ok());
    assert!(keyed(doc! { "key": { "a": "2dsphere" } }, line(10_000, 10.0)).is_ok());
}

/// Long edges that zigzag from one meridian to another, each a little north of the last.
fn comb(teeth: i32, gap: f64, place: fn([f64; 2]) -> [f64; 2]) -> Document {
    let zigzag = (0..2 * teeth).map(|at| [f64::from(at % 2 * 10) + f64::from(at / 2) / 1e4, f64::from(at + 1) * gap]);
    let ring = zigzag.chain([[15.0, 5.0], [-5.0, 5.0], [-5.0, 0.0], [0.0, gap]]);
    doc! { "type": "Polygon", "coordinates": [Vec::from_iter(ring.map(|at| place(at).to_vec()))] }
}

#[test]
fn shapes_pay_for_their_worst_cases() {
    let key = |shape: Document| keyed(doc! { "key": { "a": "2dsphere" } }, shape).map(drop);
    let polygon = |rings: Vec<Vec<Bson>>| doc! { "type": "Polygon", "coordinates": rings };
    assert_eq!(key(polygon(vec![star(50_000, 10.0, 0.0)])), Ok(()));
    assert_eq!(key(comb(3000, 1e-4, |at| at)), Ok(()));
    assert_eq!(key(comb(3000, 1e-30, |at| at)), Ok(()));
    assert_eq!(key(comb(3000, 1e-30, |[x, y]| [y, x])), Ok(()));
    assert_eq!(key(comb(3000, 1e-305, |at| at)), Err(BUDGET));

    let corners = star(2500, 10.0, 0.0);
    let tangle = (0..=2500).map(|at| corners[at * 1249 % 2500].clone()).collect();
    assert_eq!(key(polygon(vec![tangle])), Err(Code(16755)));

    let hole = |at: i32| {
        let (x, y) = (f64::from(at % 50) / 10.0, f64::from(at / 50) / 10.0);
        vec![bson!([x, y]), bson!([x + 0.05, y]), bson!([x, y + 0.05]), bson!([x, y])]
    };
    assert_eq!(key(polygon([star(100, 10.0, 0.0)].into_iter().chain((0..1500).map(hole)).collect())), Ok(()));

    let petals = star(200, 10.0, 0.0);
    let holes = petals.chunks_exact(2).map(|it| vec![bson!([0, 0]), it[0].clone(), it[1].clone(), bson!([0, 0])]);
    let frame = [[-20, -20], [20, -20], [20, 20], [-20, 20], [-20, -20]].map(|[x, y]| bson!([x, y])).to_vec();
    assert_eq!(key(polygon([frame].into_iter().chain(holes).collect())), Ok(()));

    // Every pair of edges is in line, to within rounding.
    let shuttle = |from: f64| {
        let stops = (0..3000).map(|at| bson!([from, f64::from(at % 2 * 10) + f64::from(at) / 1e4]));
        doc! { "type": "LineString", "coordinates": Vec::from_iter(stops) }
    };
    assert_eq!(
        matches(doc! { "a": { "$geoIntersects": { "$geometry": shuttle(1e-300) } } }, shuttle(2e-300)),
        Err(BUDGET)
    );
}

#[test]
fn what_an_earlier_release_indexed_can_lose_its_entries() {
    let index = bson::rawdoc! { "key": { "a": 1 }, "name": "a", "collation": { "locale": "sv" } };
    let (index, document) =
        (IndexSpec::parse(&index).unwrap(), bson::rawdoc! { "a": ["tea", "oranges and tea ".repeat(750_000)] });
    assert_eq!(index.keys(&document).map(drop).map_err(|error| error.code), Err(BUDGET));
    assert_eq!(index.keys_of_indexed(&document).unwrap().keys.len(), 2);
}

/// Whether a write may store it, under so many indexes like this.
fn admitted(spec: Document, indexes: usize, a: impl Into<Bson>) -> Result<(), Code> {
    let (spec, document) = (IndexSpec::parse(&raw(&spec)).unwrap(), raw(&doc! { "a": a.into() }));
    measured(|| {
        let (keys, mut entries) = (spec.keys(&document)?, waybill_document::EntryBytes::new(b"id"));
        (0..indexes).try_for_each(|_| entries.add(&keys))
    })
}

#[test]
fn text_that_format_30_indexed_is_still_indexed() {
    let hungarian = || doc! { "key": { "a": 1 }, "collation": { "locale": "hu" } };
    assert_eq!(admitted(hungarian(), 1, "csomagok ".repeat(1_000_000)), Ok(()));
    assert_eq!(admitted(hungarian(), 8, "csomagok ".repeat(110_000)), Ok(()));
    assert_eq!(admitted(hungarian(), 10, "csomagok ".repeat(110_000)), Err(BUDGET));
}

#[test]
fn shapes_that_format_30_indexed_are_still_indexed_and_so_are_larger_ones() {
    let admitted = |shape| admitted(doc! { "key": { "a": "2dsphere" } }, 1, shape);
    let shuttle = |stops: i32, place: fn(f64) -> [f64; 2]| {
        let stops = (0..stops).map(|at| place(f64::from(1 + at % 2 * 10) + f64::from(at) / 1e5).to_vec());
        doc! { "type": "LineString", "coordinates": Vec::from_iter(stops) }
    };
    assert_eq!(admitted(shuttle(3500, |x| [x, 0.0])), Ok(()));
    assert_eq!(admitted(shuttle(3500, |y| [0.0, y])), Ok(()));
    assert_eq!(admitted(shuttle(3500, |y| [45.0, y])), Ok(()));
    assert_eq!(admitted(comb(200, 1e-305, |at| at)), Ok(()));
    let circle = |corners| doc! { "type": "Polygon", "coordinates": [star(corners, 10.0, 0.0)] };
    assert_eq!(admitted(circle(10_500)), Ok(()));
    assert_eq!(admitted(circle(11_000)), Ok(()));
}

#[test]
fn a_long_list_of_decimals_is_compared_with_a_double() {
    let prices = vec![Bson::Decimal128("0.99".parse().unwrap()); 600_000];
    assert_eq!(matches(doc! { "a": { "$lt": 0.99 } }, prices), Ok(false));
}

#[test]
fn words_and_collations_draw_on_the_budget() {
    let (text, collated) =
        (doc! { "key": { "a": "text" } }, doc! { "key": { "a": 1 }, "collation": { "locale": "vi" } });
    assert_eq!(keyed(text.clone(), names(100_000).join("ingly ")), Ok(100_000));
    assert_eq!(keyed(text.clone(), "ay".repeat(1 << 20)), Ok(1));
    assert_eq!(keyed(text.clone(), ("ay".repeat(500) + " ").repeat(10_000)), Err(BUDGET));
    assert_eq!(keyed(text, "éΣ ".repeat(2 << 20)), Err(BUDGET));
    assert_eq!(keyed(collated.clone(), "Ålesund ".repeat(1 << 17)), Ok(1));
    assert_eq!(keyed(collated.clone(), "\u{fdfa}".repeat(1 << 17)), Ok(1));
    assert_eq!(keyed(collated.clone(), format!("a{}", "\u{301}\u{323}".repeat(1 << 10))), Ok(1));
    assert_eq!(keyed(collated, "\u{f71}".repeat(1 << 15)), Err(BUDGET));
    let hungarian = doc! { "key": { "a": 1 }, "collation": { "locale": "hu" } };
    assert_eq!(keyed(hungarian.clone(), "D".repeat(1 << 20)), Ok(1));
    assert_eq!(keyed(hungarian, "D".repeat(16_000_000)), Err(BUDGET));
    let numeric = doc! { "key": { "a": 1 }, "collation": { "locale": "en", "numericOrdering": true } };
    assert_eq!(keyed(numeric, "1".repeat(1 << 20)), Ok(1));
    assert_eq!(keyed(doc! { "key": { "$**": 1 } }, fields(100_000, 1)), Ok(100_000));
}

#[test]
fn comparisons_draw_on_the_allowance_as_their_documents_size_calls_for() {
    let spanish = doc! { "locale": "es" };
    let matches = |filter: Document, lines: Vec<String>| {
        let filter = Collation::parse(&raw(&spanish)).unwrap().unwrap().attach(&raw(&filter));
        let document = raw(&doc! { "a": lines });
        measured(|| Filter::parse(&filter)?.matches(&document))
    };
    let lines = |start: &str, count| vec![format!("{start} {}", "de limones frescos ".repeat(5)); count];
    assert_eq!(matches(doc! { "a": "naranjas" }, lines("caja", 140_000)), Ok(false));
    assert_eq!(matches(doc! { "a": "12 naranjas" }, lines("13", 70_000)), Ok(false));
    let many = doc! { "$or": Vec::from_iter((0..30).map(|it| doc! { "a": { "$lt": format!("0{it}") } })) };
    assert_eq!(matches(many.clone(), lines("13", 1000)), Err(BUDGET));
    let partial = doc! { "key": { "b": 1 }, "collation": &spanish, "partialFilterExpression": many };
    assert_eq!(keyed(partial, lines("13", 1000)), Ok(0));
}

#[test]
fn a_long_list_is_sorted_within_the_budget_where_letters_contract() {
    let spanish = Collation::parse(&raw(&doc! { "locale": "es" })).unwrap().unwrap();
    let ids = Vec::from_iter(
        (0..15_000_u32).map(|it| format!("{:032x}-end", xxhash_rust::xxh3::xxh3_128(&it.to_le_bytes()))),
    );
    let (listed, unlisted) = (raw(&doc! { "a": &ids[7] }), raw(&doc! { "a": "5" }));
    for filter in [doc! { "a": { "$in": &ids } }, doc! { "$expr": { "$in": ["$a", &ids] } }] {
        let filter = measured(|| Filter::parse(&spanish.attach(&raw(&filter)))).unwrap();
        assert_eq!([&listed, &unlisted].map(|it| measured(|| filter.matches(it))), [Ok(true), Ok(false)]);
    }
    let context = UpdateContext { now: DateTime::MIN, timestamp: Timestamp { time: 1, increment: 1 } };
    let (filter, document) = (spanish.attach(&raw(&doc! {})), raw(&doc! { "a": [&ids[7]] }));
    for update in [doc! { "$pullAll": { "a": &ids } }, doc! { "$addToSet": { "a": { "$each": &ids } } }] {
        let update = || Update::of_query(&raw(&doc! { "u": update }), &filter);
        measured(|| update()?.apply(&document, &Filter::parse(&filter)?, &context)).unwrap();
    }
}

#[test]
fn a_long_array_is_sorted_and_searched_within_the_budget_where_letters_contract() {
    let spanish = Collation::parse(&raw(&doc! { "locale": "es" })).unwrap().unwrap();
    let ids = |numbers: std::ops::Range<u32>| {
        Vec::from_iter(numbers.map(|it| format!("{:032x}-end", xxhash_rust::xxh3::xxh3_128(&it.to_le_bytes()))))
    };
    let (document, listed) = (raw(&doc! { "a": ids(0..8000) }), ids(8000..16_000));
    let matches = |filter| measured(|| Filter::parse(&spanish.attach(&raw(&filter)))?.matches(&document));
    assert_eq!(matches(doc! { "a": { "$in": &listed } }), Ok(false));
    assert_eq!(matches(doc! { "a": { "$all": ids(0..8000) } }), Ok(true));
    for sorted in [doc! { "$sortArray": { "input": "$a", "sortBy": -1 } }, doc! { "$maxN": { "input": "$a", "n": 9 } }]
    {
        assert_eq!(matches(doc! { "$expr": { "$isArray": sorted } }), Ok(true));
    }
    let context = UpdateContext { now: DateTime::MIN, timestamp: Timestamp { time: 1, increment: 1 } };
    let filter = spanish.attach(&raw(&doc! {}));
    for update in [
        doc! { "$pullAll": { "a": &listed } },
        doc! { "$addToSet": { "a": { "$each": &listed } } },
        doc! { "$push": { "a": { "$each": ["5"], "$sort": 1 } } },
    ] {
        let update = || Update::of_query(&raw(&doc! { "u": update }), &filter);
        measured(|| update()?.apply(&document, &Filter::parse(&filter)?, &context)).unwrap();
    }
}

#[test]
fn records_are_sorted_without_reading_the_texts_that_follow_their_first_difference() {
    let japanese = Collation::parse(&raw(&doc! { "locale": "ja" })).unwrap().unwrap();
    let reviews = Vec::from_iter((0..1000).map(|it| doc! { "stars": it * 7919 % 1000, "text": "あ漢字".repeat(150) }));
    let sorted = doc! { "$sortArray": { "input": "$a", "sortBy": 1 } };
    let filter = japanese.attach(&raw(&doc! { "$expr": { "$isArray": [vec![sorted; 8]] } }));
    assert_eq!(measured(|| Filter::parse(&filter)?.matches(&raw(&doc! { "a": reviews }))), Ok(true));
}

#[test]
fn records_that_begin_alike_are_sorted_within_the_budget_and_ties_keep_their_order() {
    let spanish = Collation::parse(&raw(&doc! { "locale": "es", "strength": 1 })).unwrap().unwrap();
    let holds = |test: Document, records: Vec<Document>| {
        let filter = spanish.attach(&raw(&doc! { "$expr": test }));
        measured(|| Filter::parse(&filter)?.matches(&raw(&doc! { "a": records })))
    };
    let sorted = doc! { "$sortArray": { "input": "$a", "sortBy": 1 } };
    let id = |it: u32| format!("{:032x}", xxhash_rust::xxh3::xxh3_128(&it.to_le_bytes()));
    let parcels = (0..4000).map(|it| doc! { "kind": "parcel", "id": id(it), "note": "x".repeat(200) });
    assert_eq!(holds(doc! { "$isArray": [&sorted] }, parcels.collect()), Ok(true));

    let ties = ["é", "e"].repeat(20).into_iter().map(|it| doc! { "n": 1, "text": it.repeat(60) });
    let lengths = |input: Document| doc! { "$map": { "input": input, "in": { "$strLenBytes": "$$this.text" } } };
    assert_eq!(
        holds(doc! { "$eq": [lengths(sorted), lengths(doc! { "$ifNull": ["$a", 0] })] }, ties.collect()),
        Ok(true)
    );
}
