//! Regular expressions, which run on PCRE2 as MongoDB's do, and draw on the budget at every step.

mod cost;
mod pcre;

use std::sync::Arc;

use pcre2_sys::{PCRE2_CASELESS, PCRE2_DOTALL, PCRE2_ERROR_CALLOUT, PCRE2_EXTENDED, PCRE2_MULTILINE};

use self::{
    cost::{Meter, Prices},
    pcre::{Compiled, Groups, Matcher},
};
use crate::{Error, Result, value::Value, work};

#[derive(Clone, Debug)]
pub(crate) struct Regex {
    pattern: Arc<str>,
    options: Arc<str>,
    compiled: Arc<(Compiled, Prices)>,
}

/// Any number of searches of one text.
pub(crate) struct Searcher<'a> {
    text: &'a str,
    matcher: Matcher<'a>,
    meter: Meter<'a>,
}

const PATTERN_BYTES_MAX: usize = 32764;

thread_local! {
    static COMPILED_BYTES: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Measures the patterns that this thread compiles, for whoever keeps them: a few bytes can compile to 64 KiB.
pub struct PatternMeter(usize);

impl PatternMeter {
    pub fn start() -> Self {
        Self(COMPILED_BYTES.get())
    }

    pub fn bytes(&self) -> usize {
        COMPILED_BYTES.get() - self.0
    }
}

impl Regex {
    pub(crate) fn new(pattern: &str, options: &str) -> Result<Self> {
        ensure!(pattern.len() <= PATTERN_BYTES_MAX, BadValue, "Regular expression is too long");
        ensure!(!pattern.contains('\0'), BadValue, "Regular expression cannot contain an embedded null byte");
        let mut flags = 0;
        for option in options.chars() {
            flags |= match option {
                'i' => PCRE2_CASELESS,
                'm' => PCRE2_MULTILINE,
                's' => PCRE2_DOTALL,
                'x' => PCRE2_EXTENDED,
                'u' => 0,
                _ => bail!(51108, "invalid flag in regex options: {option}"),
            };
        }
        work::charge(cost::of_compiling(pattern));
        // It reads text without moving through it, and is newer than any MongoDB's PCRE.
        if pattern.contains("(*scs:") || pattern.contains("(*scan_substring:") {
            return Err(Error::unsupported("scan_substring in a regular expression"));
        }
        if may_fold_case_property(pattern, options) {
            return Err(Error::unsupported(r"\p{Lu}, \p{Ll} or \p{Lt} in a regular expression that ignores case"));
        }
        let source = with_literal_braces(pattern);
        let compiled = Compiled::new(&source, flags)
            .map_err(|error| error!(51091, "Regular expression is invalid: {}", pcre::message(error)))?;
        // A counted group is written out that many times.
        work::charge(16 * compiled.bytes());
        COMPILED_BYTES.set(COMPILED_BYTES.get() + compiled.bytes());
        let prices = Prices::of(source, &compiled);
        Ok(Self { pattern: pattern.into(), options: options.into(), compiled: Arc::new((compiled, prices)) })
    }

    pub(crate) fn is_match(&self, text: &str) -> Result<bool> {
        let Searcher { mut matcher, mut meter, .. } = self.searcher(text);
        meter.begin(0);
        let found = matcher.find(text, 0, &mut |progress| meter.step(progress)).map_err(gave_up)?;
        meter.end();
        Ok(found)
    }

    pub(crate) fn searcher<'a>(&'a self, text: &'a str) -> Searcher<'a> {
        let (compiled, prices) = &*self.compiled;
        Searcher { text, meter: Meter::new(prices, text), matcher: compiled.matcher() }
    }

    /// Whether a stored regular expression is this one.
    pub(crate) fn is(&self, value: Value) -> bool {
        value.regex() == Some((&*self.pattern, &*self.options))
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

impl Searcher<'_> {
    /// The first match from `start` on, and then each of its groups.
    pub(crate) fn captures(&mut self, start: usize) -> Result<Option<Groups>> {
        self.meter.begin(start);
        let found = self.matcher.capture(self.text, start, &mut |progress| self.meter.step(progress));
        found.map_err(gave_up)
    }
}

/// Since version 10.43 PCRE2 takes `{,2}` and `{1, 2}` for quantifiers. To MongoDB's they are plain text.
fn with_literal_braces(pattern: &str) -> String {
    let (mut source, mut rest) = (String::with_capacity(pattern.len()), pattern);
    while let Some(at) = rest.find(['\\', '{']) {
        source.push_str(&rest[..at]);
        rest = &rest[at..];
        let length = match rest.as_bytes() {
            [b'\\', b'Q', ..] => rest.find(r"\E").unwrap_or(rest.len()),
            [b'\\', b'x' | b'o' | b'g' | b'c', b'{', ..] | [b'\\', b'c', b'\\', ..] => 3,
            [b'\\', ..] => rest.ceil_char_boundary(2),
            _ => {
                let after = rest[1..].trim_start_matches(|it| matches!(it, '0'..='9' | ',' | ' ' | '\t'));
                let inside = &rest[1..rest.len() - after.len()];
                if after.starts_with('}') && (inside.starts_with(',') || inside.contains([' ', '\t'])) {
                    source.push('\\');
                }
                1
            }
        };
        source.push_str(&rest[..length]);
        rest = &rest[length..];
    }
    source + rest
}

/// Since 10.45, PCRE2 takes each of these properties for any cased letter when it ignores case. MongoDB's does not.
fn may_fold_case_property(pattern: &str, options: &str) -> bool {
    let names_case = |rest: &str| {
        let name = rest.bytes().filter(|byte| !b"^ \t_-".contains(byte)).take(3).map(|byte| byte.to_ascii_lowercase());
        matches!(name.collect::<Vec<_>>()[..], [b'l', b'u' | b'l' | b't', b'}'])
    };
    let sets_option = |rest: &str| {
        rest.bytes().take_while(|&byte| byte.is_ascii_alphabetic() || byte == b'^').any(|byte| byte == b'i')
    };
    [r"\p{", r"\P{"].iter().any(|start| pattern.split(start).skip(1).any(names_case))
        && (options.contains('i') || pattern.split("(?").skip(1).any(sets_option))
}

fn gave_up(error: i32) -> Error {
    work::exhaust();
    match error {
        PCRE2_ERROR_CALLOUT => {
            error!(51156, "The regular expressions take too long: use fewer, simpler ones, or shorter strings")
        }
        _ => error!(51156, "Error occurred while executing the regular expression: {}", pcre::message(error)),
    }
}
