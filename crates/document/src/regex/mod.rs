//! MongoDB's regular expressions are PCRE's. They run here on `fancy_regex`, within a budget. Where the two dialects
//! read the same text differently, the pattern is rewritten first.

mod budget;
mod engine;
mod shape;

use std::fmt::Write;
use std::sync::Arc;

use crate::{Result, value::Value};
pub(crate) use budget::RegexBudget;
use engine::Engine;

#[derive(Clone, Debug)]
pub(crate) struct Regex {
    pattern: String,
    options: String,
    compiled: Arc<Engine>,
}

const PATTERN_BYTES_MAX: usize = 32764;

impl Regex {
    /// For `is_match` alone.
    pub(crate) fn new(pattern: &str, options: &str) -> Result<Self> {
        // PCRE's `$` also matches before a final newline. Taking that newline in avoids a look-ahead.
        Self::compile(pattern, options, r"(?:\n?\z)")
    }

    pub(crate) fn with_captures(pattern: &str, options: &str) -> Result<Self> {
        Self::compile(pattern, options, r"(?=\n?\z)")
    }

    fn compile(pattern: &str, options: &str, end: &str) -> Result<Self> {
        ensure!(pattern.len() <= PATTERN_BYTES_MAX, BadValue, "Regular expression is too long");
        ensure!(!pattern.contains('\0'), BadValue, "Regular expression cannot contain an embedded null byte");
        let mut source = String::new();
        for option in options.chars() {
            match option {
                'i' | 'm' | 's' | 'x' => source.extend(['(', '?', option, ')']),
                'u' => {}
                _ => bail!(51108, "invalid flag in regex options: {option}"),
            }
        }
        let multiline = options.contains('m') || has_inline_multiline(pattern);
        // Between lines, PCRE's `^` does not match after a final newline.
        translate(pattern, if multiline { [r"(?:\A|^(?!\z))", "$"] } else { ["^", end] }, &mut source);
        Ok(Self { pattern: pattern.into(), options: options.into(), compiled: Arc::new(Engine::compile(source)?) })
    }

    pub(crate) fn is_match(&self, text: &str) -> Result<bool> {
        self.compiled.is_match(text)
    }

    pub(crate) fn captures<'t>(&self, text: &'t str, start: usize) -> Result<Option<fancy_regex::Captures<'t>>> {
        self.compiled.captures(text, start)
    }

    /// Whether a stored regular expression is this one.
    pub(crate) fn is(&self, value: Value) -> bool {
        value.regex() == Some((&self.pattern, &self.options))
    }

    /// Text that every match starts with; perhaps none.
    pub(crate) fn prefix(&self) -> String {
        let anchored = match self.pattern.strip_prefix('^') {
            Some(rest) if !self.options.contains('m') => Some(rest),
            _ => self.pattern.strip_prefix(r"\A"),
        };
        let mut prefix = String::new();
        let Some(rest) = anchored.filter(|rest| !rest.contains('|') && !self.options.contains(['i', 'x'])) else {
            return prefix;
        };
        let mut characters = rest.chars().peekable();
        while let Some(character) = characters.next() {
            match character {
                '\\' if characters.peek().is_some_and(char::is_ascii_punctuation) => prefix.extend(characters.next()),
                '^' | '$' | '.' | '[' | '+' => break,
                // These can make the last character optional, the last two by way of a comment or an empty quotation.
                '*' | '?' | '{' | '(' | '\\' => {
                    prefix.pop();
                    break;
                }
                literal => prefix.push(literal),
            }
        }
        prefix
    }
}

impl PartialEq for Regex {
    fn eq(&self, other: &Self) -> bool {
        (&self.pattern, &self.options) == (&other.pattern, &other.options)
    }
}

fn has_inline_multiline(pattern: &str) -> bool {
    pattern
        .split("(?")
        .skip(1)
        .any(|rest| rest.chars().take_while(|flag| "imsx".contains(*flag)).any(|flag| flag == 'm'))
}

fn translate(pattern: &str, [start, end]: [&str; 2], out: &mut String) {
    const WORD: &str = "[0-9A-Za-z_]";
    let mut rest = pattern;
    let mut in_class = false;
    while let Some(character) = take(&mut rest) {
        match character {
            '\\' => match take(&mut rest) {
                Some('Q') => {
                    let (quoted, after) = rest.split_once(r"\E").unwrap_or((rest, ""));
                    quoted.chars().for_each(|character| literal(character, out));
                    rest = after;
                }
                Some('E') => {}
                // PCRE's classes are ASCII.
                Some('d') => out.push_str("[0-9]"),
                Some('D') => out.push_str("[^0-9]"),
                Some('w') => out.push_str(WORD),
                Some('W') => out.push_str("[^0-9A-Za-z_]"),
                Some('s') => out.push_str(r"[\t-\r\x20]"),
                Some('S') => out.push_str(r"[^\t-\r\x20]"),
                Some('h') => out.push_str(r"[\t\p{Zs}]"),
                Some('H') => out.push_str(r"[^\t\p{Zs}]"),
                Some('Z') => out.push_str(r"(?=\n?\z)"),
                Some(other) if !other.is_ascii_alphanumeric() => literal(other, out),
                other => out.extend(std::iter::once('\\').chain(other)),
            },
            '[' if !in_class => {
                in_class = true;
                out.push('[');
                if let Some(after) = rest.strip_prefix('^') {
                    out.push('^');
                    rest = after;
                }
                if let Some(after) = rest.strip_prefix(']') {
                    literal(']', out);
                    rest = after;
                }
            }
            '[' => match rest.split_once(":]").filter(|_| rest.starts_with(':')) {
                Some((name, after)) => {
                    out.extend(["[", name, ":]"]);
                    rest = after;
                }
                None => literal('[', out),
            },
            ']' if in_class => {
                in_class = false;
                out.push(']');
            }
            '&' | '~' | ' ' | '#' if in_class => literal(character, out),
            '^' if !in_class => out.push_str(start),
            '$' if !in_class => out.push_str(end),
            other => out.push(other),
        }
    }
}

fn take(text: &mut &str) -> Option<char> {
    let character = text.chars().next()?;
    *text = &text[character.len_utf8()..];
    Some(character)
}

fn literal(character: char, out: &mut String) {
    write!(out, r"\x{{{:X}}}", u32::from(character)).expect("a string accepts any write");
}
