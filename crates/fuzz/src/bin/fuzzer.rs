//! One target under libFuzzer; see `scripts/fuzz`. Run from the repository's root, with `FUZZ_TARGET` and `FUZZ_DIR`.
//!
//! A panic does not end the run, or the shallowest bug would hide the rest. The shortest input for each place that
//! panics is kept in `findings`.

#![no_main]

use std::backtrace::Backtrace;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs, panic};

use libfuzzer_sys::{Corpus, fuzz_crossover, fuzz_mutator, fuzz_target, fuzzer_mutate};
use waybill_document::WorkMeter;
use waybill_fuzz::{Mutator, TARGETS, Target};

/// For what is not the query engine's work, such as simulating a cluster.
const TIME_ALLOWED: Duration = Duration::from_secs(2);
/// One is usual, but this build counts its branches and checks its sums.
const NANOS_PER_WORK: u64 = 12;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("FUZZ_TARGET names a target")
});
static MUTATOR: LazyLock<Mutator> = LazyLock::new(|| Mutator::new(Path::new(".")));
/// Where the last panic was, as a file's name, and what it said.
static PANIC: Mutex<(String, String)> = Mutex::new((String::new(), String::new()));

fuzz_target!(init: start(), |input: &[u8]| -> Corpus {
    if panic::catch_unwind(|| run_in_time(input)).is_ok() {
        return Corpus::Keep;
    }
    let (place, message) = PANIC.lock().unwrap().clone();
    let path = directory("findings").join(place);
    if fs::metadata(&path).is_ok_and(|known| known.len() <= input.len() as u64) {
        return Corpus::Reject;
    }
    fs::write(&path, input).and_then(|()| fs::write(path.with_extension("txt"), message)).unwrap();
    Corpus::Reject
});

fuzz_mutator!(|input: &mut [u8], size: usize, size_max: usize, seed: u32| {
    if seed % 100 >= TARGET.structured_percent {
        return fuzzer_mutate(input, size, size_max);
    }
    let mutant = MUTATOR.mutate(&input[..size], seed.into());
    fill(&mut input[..size_max], &mutant).unwrap_or(size.min(size_max))
});

fuzz_crossover!(|input: &[u8], donor: &[u8], out: &mut [u8], seed: u32| {
    let child = match TARGET.structured_percent {
        0 => [input, donor.get(seed as usize % 64 * 7 + 1..).unwrap_or_default()].concat(),
        _ => MUTATOR.cross(input, donor, seed.into()),
    };
    fill(out, &child).unwrap_or(0)
});

/// Work that the budget does not count shows as time. A slow input is run again, in case the machine was busy.
#[allow(clippy::disallowed_methods, reason = "this is no core")]
fn run_in_time(input: &[u8]) {
    let is_in_time = |_| {
        let (meter, start) = (WorkMeter::start(), Instant::now());
        (TARGET.run)(input);
        start.elapsed() < TIME_ALLOWED + Duration::from_nanos(NANOS_PER_WORK * meter.read() as u64)
    };
    assert!((0..3).any(is_in_time), "it took far longer than the work that was counted");
}

fn start() {
    let seeds = directory("seeds");
    for (number, seed) in (TARGET.seeds)(Path::new(".")).iter().enumerate() {
        fs::write(seeds.join(number.to_string()), seed).unwrap();
    }
    panic::set_hook(Box::new(|panic| {
        let place = panic.location().map(|place| format!("{}-{}", place.file(), place.line())).unwrap_or_default();
        let mut parts: Vec<_> = place.split('/').filter(|part| *part != "src").rev().take(2).collect();
        parts.reverse();
        *PANIC.lock().unwrap() =
            (parts.join("-").replace(".rs", "").replace('.', "_"), format!("{panic}\n{}", Backtrace::force_capture()));
    }));
}

fn directory(name: &str) -> PathBuf {
    let path = Path::new(&env::var("FUZZ_DIR").expect("FUZZ_DIR is set")).join(TARGET.name).join(name);
    fs::create_dir_all(&path).unwrap();
    path
}

fn fill(out: &mut [u8], bytes: &[u8]) -> Option<usize> {
    out.get_mut(..bytes.len())?.copy_from_slice(bytes);
    Some(bytes.len())
}
