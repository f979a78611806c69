//! Holds every message and stored row to the files in `golden/`, so that none changes unnoticed, or under the
//! `FORMAT_VERSION` of a release, or in a way that the last release could not run beside; see `rolling`.
//!
//! The tests here compare. The program accepts a change: it rewrites the files, and raises the version if that has been
//! released. With `--release` it records the present format as released. Each area has a file, so that changes can merge.

mod rolling;
mod samples;
mod schema;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use waybill_protocol::{FIRST_ROLLING_FORMAT, FORMAT_VERSION};

const GOLDEN: &str = "crates/formats/golden";
const RELEASED: &str = "crates/formats/released.txt";
const RELEASED_SHAPES: &str = "crates/formats/released-shapes.txt";
const GATES: &str = "crates/formats/gates.txt";
const CODEC: &str = "crates/protocol/src/codec.rs";
const DECLARATION: &str = "pub const FORMAT_VERSION: u32 = ";

fn main() -> Result<()> {
    let present = Description::of_the_source()?;
    print!("{}", Description::golden()?.differences(&present));
    Release::last()?.check_successor(&present)?;
    present.write()?;
    let version = Release::last()?.version_for(&present).max(FORMAT_VERSION);
    if version != FORMAT_VERSION {
        let source = fs::read_to_string(root().join(CODEC))?;
        let (before, rest) = source.split_once(DECLARATION).context("FORMAT_VERSION has moved")?;
        let after = rest.trim_start_matches(|c: char| c.is_ascii_digit());
        fs::write(root().join(CODEC), format!("{before}{DECLARATION}{version}{after}"))?;
    }
    if std::env::args().any(|argument| argument == "--release") {
        Release { version, checksum: present.checksum() }.write()?;
        fs::write(root().join(RELEASED_SHAPES), present.text())?;
        let gates = fs::read_to_string(root().join(GATES))?;
        fs::write(root().join(GATES), String::from_iter(gates.split_inclusive('\n').filter(|it| it.starts_with('#'))))?;
    }
    println!("FORMAT_VERSION is {version}. Commit crates/formats and {CODEC}.");
    Ok(())
}

/// The text of each area's file.
#[derive(PartialEq)]
struct Description(BTreeMap<String, String>);

impl Description {
    fn of_the_source() -> Result<Self> {
        let mut files = BTreeMap::from([("samples.txt".to_owned(), samples::describe()?)]);
        for (shape, area) in schema::describe(&root().join("crates"))? {
            files.entry(format!("{area}.txt")).or_default().extend([&shape, "\n"]);
        }
        Ok(Self(files))
    }

    fn golden() -> Result<Self> {
        let read =
            |entry: fs::DirEntry| Ok((entry.file_name().display().to_string(), fs::read_to_string(entry.path())?));
        Ok(Self(fs::read_dir(root().join(GOLDEN))?.map(|entry| read(entry?)).collect::<Result<_>>()?))
    }

    fn write(&self) -> Result<()> {
        let directory = root().join(GOLDEN);
        fs::remove_dir_all(&directory)?;
        fs::create_dir(&directory)?;
        self.0.iter().try_for_each(|(name, text)| Ok(fs::write(directory.join(name), text)?))
    }

    fn text(&self) -> String {
        self.0.iter().map(|(name, text)| format!("== {name}\n{text}")).collect()
    }

    fn checksum(&self) -> u32 {
        crc32c::crc32c(self.text().as_bytes())
    }

    fn differences(&self, new: &Self) -> String {
        similar::TextDiff::from_lines(&self.text(), &new.text()).unified_diff().context_radius(2).to_string()
    }
}

struct Release {
    version: u32,
    checksum: u32,
}

impl Release {
    fn last() -> Result<Self> {
        let text = fs::read_to_string(root().join(RELEASED))?;
        let ["version", version, "checksum", checksum] = text.split_whitespace().collect::<Vec<_>>()[..] else {
            anyhow::bail!("{RELEASED} was edited by hand");
        };
        Ok(Self { version: version.parse()?, checksum: u32::from_str_radix(checksum, 16)? })
    }

    fn write(&self) -> Result<()> {
        Ok(fs::write(root().join(RELEASED), format!("version {} checksum {:08x}\n", self.version, self.checksum))?)
    }

    fn check_successor(&self, description: &Description) -> Result<()> {
        if self.version < FIRST_ROLLING_FORMAT {
            return Ok(());
        }
        let read = |path: &'static str| fs::read_to_string(root().join(path)).context(path);
        let released = read(RELEASED_SHAPES)?;
        ensure!(crc32c::crc32c(released.as_bytes()) == self.checksum, "{RELEASED_SHAPES} was edited by hand");
        let gates = rolling::gates_in_use(&root().join("crates"), self.version + 1)?;
        let breaches = rolling::breaches(&released, &description.text(), &read(GATES)?, &gates).join("\n");
        ensure!(
            breaches.is_empty(),
            "format {} could not run beside this; see CONTRIBUTING.md\n{breaches}",
            self.version
        );
        Ok(())
    }

    /// The lowest that a build of this description may have.
    fn version_for(&self, description: &Description) -> u32 {
        self.version + u32::from(self.checksum != description.checksum())
    }
}

fn root() -> PathBuf {
    // Read when it runs, so that a copied build does not describe the tree that it came from.
    let package = std::env::var_os("CARGO_MANIFEST_DIR").unwrap_or(env!("CARGO_MANIFEST_DIR").into());
    Path::new(&package).join("../..")
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCEPT: &str = "scripts/cargo run -p waybill-formats";

    #[test]
    fn no_format_changes_unnoticed() {
        let (golden, present) = (Description::golden().unwrap(), Description::of_the_source().unwrap());
        assert!(
            golden == present,
            "\n{}\nMessages or stored rows have changed. What a release stored must still decode. If it does, run:\n\n    {ACCEPT}\n",
            golden.differences(&present),
        );
    }

    #[test]
    fn the_last_release_can_run_beside_this_build() {
        Release::last().unwrap().check_successor(&Description::of_the_source().unwrap()).unwrap();
    }

    #[test]
    fn a_released_format_never_changes() {
        let lowest = Release::last().unwrap().version_for(&Description::of_the_source().unwrap());
        assert!(FORMAT_VERSION >= lowest, "format {FORMAT_VERSION} has been released, so run:\n\n    {ACCEPT}\n");
    }
}
