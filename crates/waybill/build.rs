//! Names the commit for `--version`, and refuses a build that would link the system's PCRE2.
//!
//! Both are done in this crate because nothing depends on it, so a new commit recompiles no other.

use std::path::Path;
use std::process::Command;

const CHECKOUT: &str = "../..";

fn main() {
    insist_on_bundled_pcre2();
    println!("cargo::rustc-env=WAYBILL_COMMIT={}", commit().as_deref().unwrap_or("unknown"));
}

/// Versions of PCRE2 read some patterns differently, and every node must give the same answer. `pcre2-sys` prefers the
/// system's copy, and heeds only the environment. `.cargo/config.toml` sets that, but `cargo install --git` ignores the file.
fn insist_on_bundled_pcre2() {
    println!("cargo::rerun-if-env-changed=PCRE2_SYS_STATIC");
    let is_forced = std::env::var("PCRE2_SYS_STATIC").is_ok_and(|value| value == "1");
    if !is_forced && pkg_config::Config::new().cargo_metadata(false).probe("libpcre2-8").is_ok() {
        println!("cargo::error=this build would use the system's PCRE2; run it again with PCRE2_SYS_STATIC=1");
    }
}

fn commit() -> Option<String> {
    // `git archive` fills this file in.
    let archived = include_str!("COMMIT").trim();
    if !archived.starts_with('$') {
        return Some(archived.to_owned());
    }
    let branch = git(&["rev-parse", "--symbolic-full-name", "HEAD"])?;
    // A packed branch has no file of its own, but the reflog still grows.
    for name in ["HEAD", "logs/HEAD", &branch] {
        let path = Path::new(CHECKOUT).join(git(&["rev-parse", "--git-path", name])?);
        // Cargo would take a missing file for a change, at every build.
        if path.exists() {
            println!("cargo::rerun-if-changed={}", path.display());
        }
    }
    git(&["rev-parse", "--short=8", "HEAD"])
}

/// Naming the repository keeps git from finding another, around a copy of the source that has none.
fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").current_dir(CHECKOUT).arg("--git-dir=.git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
