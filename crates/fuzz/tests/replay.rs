//! Runs every input that once made a target panic, and a small corpus, with no fuzzer. `FUZZ_INPUTS` names another
//! directory of inputs, which has a folder for each target.

use std::path::{Path, PathBuf};
use std::{env, fs, thread};

use waybill_fuzz::{Mutator, TARGETS};

#[test]
fn no_finding_comes_back() {
    replay(&env::var_os("FUZZ_INPUTS").map_or_else(|| here().join("findings"), PathBuf::from));
}

#[test]
fn the_corpus_runs() {
    assert!(replay(&here().join("corpus")) > 0);
}

#[test]
fn seeds_and_their_mutants_run() {
    let repository = here().join("../..");
    let mutator = Mutator::new(&repository);
    for target in TARGETS.iter().filter(|target| target.structured_percent > 0) {
        for (number, seed) in (0..).zip((target.seeds)(&repository)).take(100) {
            (target.run)(&seed);
            (target.run)(&mutator.mutate(&seed, number));
        }
    }
}

fn here() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
}

/// Returns how many inputs there were.
fn replay(directory: &Path) -> usize {
    let (mut count, mut failed) = (0, Vec::new());
    for target in TARGETS {
        for path in fs::read_dir(directory.join(target.name)).into_iter().flatten().map(|file| file.unwrap().path()) {
            let input = fs::read(&path).unwrap();
            let thread = thread::Builder::new().name(path.display().to_string()).stack_size(8 << 20);
            count += 1;
            if thread.spawn(move || (target.run)(&input)).unwrap().join().is_err() {
                failed.push(path);
            }
        }
    }
    assert!(failed.is_empty(), "{failed:#?}");
    count
}
