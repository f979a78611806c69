//! Holds every message and stored row to `golden.txt`, so that none can change under the same `FORMAT_VERSION`.
//!
//! The test here compares. The program accepts a change: it raises the version and rewrites the file.
//!
//! The file's first line has the version and a checksum of the rest. So it cannot be edited by hand, and two changes
//! that each raised the version always conflict, where they would otherwise merge into a third format with that number.

mod samples;
mod schema;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const GOLDEN: &str = "crates/formats/golden.txt";
const CODEC: &str = "crates/protocol/src/codec.rs";
const DECLARATION: &str = "pub const FORMAT_VERSION: u32 = ";

fn main() -> Result<()> {
    let (golden, present) = (Golden::read()?, describe()?);
    let version = golden.version + u32::from(golden.description != present);
    print!("{}", differences(&golden.description, &present));
    fs::write(root().join(GOLDEN), first_line(version, &present) + &present)?;
    if version != waybill_protocol::FORMAT_VERSION {
        let source = fs::read_to_string(root().join(CODEC))?;
        let (before, rest) = source.split_once(DECLARATION).context("FORMAT_VERSION has moved")?;
        let after = rest.trim_start_matches(|c: char| c.is_ascii_digit());
        fs::write(root().join(CODEC), format!("{before}{DECLARATION}{version}{after}"))?;
    }
    println!("FORMAT_VERSION is {version}. Commit {GOLDEN} and {CODEC}.");
    Ok(())
}

struct Golden {
    version: u32,
    description: String,
}

impl Golden {
    fn read() -> Result<Self> {
        let text = fs::read_to_string(root().join(GOLDEN))?;
        let parse = || {
            let (version, description) = (text.split(' ').nth(1)?.parse().ok()?, text.split_once('\n')?.1);
            text.starts_with(&first_line(version, description))
                .then(|| Self { version, description: description.to_owned() })
        };
        parse().with_context(|| format!("{GOLDEN} was edited or merged by hand. {}", remedy_for_a_conflict()))
    }
}

fn first_line(version: u32, description: &str) -> String {
    format!("version {version} checksum {:08x}\n", crc32c::crc32c(description.as_bytes()))
}

const ACCEPT: &str = "scripts/cargo run -p waybill-formats";

fn remedy_for_a_conflict() -> String {
    format!(
        "After a merge conflict, take main's side (in {CODEC}, either number will do) and accept again:\n\n    git checkout main -- {GOLDEN} && {ACCEPT}\n"
    )
}

fn root() -> PathBuf {
    // Read when it runs, so that a copied build does not describe the tree that it came from.
    let package = std::env::var_os("CARGO_MANIFEST_DIR").unwrap_or(env!("CARGO_MANIFEST_DIR").into());
    Path::new(&package).join("../..")
}

fn describe() -> Result<String> {
    Ok(samples::describe()? + &schema::describe(&root().join("crates"))?)
}

fn differences(old: &str, new: &str) -> String {
    similar::TextDiff::from_lines(old, new).unified_diff().context_radius(2).to_string()
}

#[test]
fn no_format_changes_without_a_new_version() {
    let (golden, present) = (Golden::read().unwrap_or_else(|error| panic!("{error}")), describe().unwrap());
    assert!(
        golden.description == present && golden.version == waybill_protocol::FORMAT_VERSION,
        "\n{}\nMessages or stored rows differ from those of format version {}. If that is meant, run this, which raises \
         the version and rewrites the golden file:\n\n    {ACCEPT}\n\n{}",
        differences(&golden.description, &present),
        golden.version,
        remedy_for_a_conflict(),
    );
}
