//! The paths that these commands are given.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};

/// Refuses a URL. Taken as a path, `s3://bucket/monday` would be a local folder named `s3:`.
pub(crate) fn local_path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match scheme_of(&path.to_string_lossy()) {
        Some(scheme) => Err(format!(
            "{scheme}:// and other URLs are not supported: give a local path, and copy to or from it with another tool"
        )),
        None => Ok(path),
    })
}

/// One slash will do, since scripts that join paths often drop the other.
fn scheme_of(text: &str) -> Option<&str> {
    let (scheme, _) = text.split_once(":/")?;
    let is_legal = |letter: char| letter.is_ascii_alphanumeric() || "+-.".contains(letter);
    (scheme.starts_with(|letter: char| letter.is_ascii_alphabetic()) && scheme.chars().all(is_legal)).then_some(scheme)
}
