//! The paths that these commands are given.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::builder::{PathBufValueParser, TypedValueParser};

pub(crate) fn local_path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| check_local(&path).map(|()| path))
}

/// Refuses a URL. Taken as a path, `s3://bucket/monday` would be a local folder named `s3:`.
pub(crate) fn check_local(path: &Path) -> Result<()> {
    if let Some(scheme) = scheme_of(&path.to_string_lossy()) {
        bail!(
            "{scheme}:// and other URLs are not supported: give a local path, and copy to or from it with another tool"
        );
    }
    Ok(())
}

/// One slash will do, since scripts that join paths often drop the other.
fn scheme_of(text: &str) -> Option<&str> {
    let (scheme, _) = text.split_once(":/")?;
    let is_legal = |letter: char| letter.is_ascii_alphanumeric() || "+-.".contains(letter);
    (scheme.starts_with(|letter: char| letter.is_ascii_alphabetic()) && scheme.chars().all(is_legal)).then_some(scheme)
}
