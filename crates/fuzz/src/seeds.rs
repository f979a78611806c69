//! Where each target starts from.

use std::fs;
use std::io::Write;
use std::path::Path;

use bson::{Bson, Document, doc};
use flate2::{Compression, write::ZlibEncoder};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_sim::Testbed;

use crate::documents::{frame, join};
use crate::edit::EDIT_BYTES;
use crate::targets::call;

/// Each golden case, followed by two of the documents that it was asked of.
pub(crate) fn questions(repository: &Path) -> Vec<Vec<u8>> {
    let files = fs::read_dir(repository.join("crates/document/tests/golden")).expect("the golden cases are there");
    let (mut seeds, mut documents) = (Vec::new(), Vec::new());
    for file in files.flatten() {
        for case in fs::read_to_string(file.path()).unwrap_or_default().lines().filter_map(parse) {
            let Bson::Document(mut case) = case else { continue };
            if case.contains_key("documents") {
                documents = documents_in(case.get("documents"));
                continue;
            }
            case.remove("result");
            let on = case.remove("on").and_then(|on| on.as_i32()).unwrap_or(0) as usize;
            seeds.push(join([&case].into_iter().chain(documents.iter().skip(on).take(2))));
        }
    }
    seeds
}

pub(crate) fn conversations() -> Vec<Vec<Document>> {
    let commands = |line| documents_in(Some(&parse(line).expect("it is Extended JSON")));
    include_str!("commands.jsonl").lines().map(commands).collect()
}

/// The conversations in `commands.jsonl`, and every command that the router lists.
pub(crate) fn commands(_: &Path) -> Vec<Vec<u8>> {
    let mut seeds: Vec<_> = conversations().iter().map(join).collect();
    let listing = call(&mut Testbed::new(0), doc! {"listCommands": 1}).expect("the router answers");
    for name in listing.get_document("commands").expect("it lists its commands").keys() {
        seeds.push(join(&[
            doc! {name: "items"},
            doc! {name: 1, "$db": "admin"},
            doc! {name: "d.items", "$db": "admin"},
        ]));
    }
    seeds
}

/// Commands in every kind of envelope.
pub(crate) fn frames(repository: &Path) -> Vec<Vec<u8>> {
    let envelope = |opcode: u32, parts: &[&[u8]]| {
        let payload = parts.concat();
        [[16 + payload.len() as u32, 1, 0, opcode].map(u32::to_le_bytes).as_flattened(), &payload].concat()
    };
    let mut seeds = vec![format!("n,,n=a=2Cb,r=client\nc=biws,r=clientserver,p={}=", "A".repeat(43)).into_bytes()];
    for mut command in commands(repository).iter().flat_map(|seed| crate::documents::decode(seed)) {
        command.entry("$db").or_insert("d".into());
        let body = join([&command]);
        let plain = frame(&body);
        let (payload, mut zlib) = (&plain[16..], ZlibEncoder::new(Vec::new(), Compression::fast()));
        let squeezed = zlib.write_all(payload).and_then(|()| zlib.finish()).expect("it writes to memory");
        let sizes = [2013, payload.len() as u32].map(u32::to_le_bytes);
        let sequence_bytes = (14 + body.len() as u32).to_le_bytes();
        seeds.extend([
            envelope(2012, &[sizes.as_flattened(), &[0], payload]),
            envelope(2012, &[sizes.as_flattened(), &[2], &squeezed]),
            envelope(2013, &[payload, &[1], &sequence_bytes, b"documents\0", &body]),
            envelope(2004, &[&[0; 4], b"admin.$cmd\0", &[0; 8], &body]),
            plain,
        ]);
    }
    seeds
}

pub(crate) fn edits(_: &Path) -> Vec<Vec<u8>> {
    let mut random = SmallRng::seed_from_u64(0);
    (0..64).map(|count| (0..1 + count * EDIT_BYTES).map(|_| random.random()).collect()).collect()
}

fn parse(line: &str) -> Option<Bson> {
    serde_json::from_str::<serde_json::Value>(line).ok()?.try_into().ok()
}

fn documents_in(array: Option<&Bson>) -> Vec<Document> {
    array.and_then(Bson::as_array).into_iter().flatten().filter_map(Bson::as_document).cloned().collect()
}
