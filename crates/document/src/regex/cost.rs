//! What PCRE2's work costs.
//!
//! Its own match limit bounds nothing: the count starts again at each place in the text, and one counted step can read
//! the whole text. So it calls back before each item of the pattern, and pays for the step and for how far the last one
//! moved. An item that can read far and then fail, having moved nowhere, pays for that beforehand.

use super::pcre::{Compiled, Progress};
use crate::work;

const STEP_WORK: usize = 16;
/// A longer item is a class, whose list is read through for each character that is not ASCII.
const SHORT_ITEM_BYTES: usize = 32;

/// Names and references are looked up in lists, and a range that ignores case is gone through letter by letter.
pub(super) fn of_compiling(pattern: &str) -> usize {
    let is_wide = !pattern.is_ascii() || [r"\x{", r"\o{", r"\N{"].iter().any(|escape| pattern.contains(escape));
    let ranges = if is_wide { pattern.matches('-').count() } else { 0 };
    2_000 + 100 * pattern.len() + pattern.len().pow(2) / 16 + 100_000 * ranges
}

/// The prices that are the same for every text.
#[derive(Debug)]
pub(super) struct Prices {
    /// As it was compiled.
    pattern: String,
    step: usize,
    /// Checking a script run, or a recursion, goes back over the match so far.
    steps_reread: bool,
    has_graphemes: bool,
}

impl Prices {
    pub(super) fn of(pattern: String, compiled: &Compiled) -> Self {
        let is_call = |rest: &str| rest.starts_with(|first: char| first.is_ascii_digit() || "R&+P".contains(first));
        let recurses = pattern.split("(?").skip(1).any(|rest| is_call(rest) && !rest.starts_with("P<"))
            || [r"\g<", r"\g'"].iter().any(|call| pattern.contains(call));
        Self {
            step: STEP_WORK + compiled.frame_bytes() / 16 + compiled.lookbehind_max(),
            steps_reread: recurses || pattern.contains("sr:") || pattern.contains("script_run:"),
            has_graphemes: pattern.contains(r"\X"),
            pattern,
        }
    }
}

/// Charges for the searches of one text.
pub(super) struct Meter<'a> {
    prices: &'a Prices,
    text_bytes: usize,
    is_ascii: bool,
    /// Each half of a flag counts those before it, to see whether it ends a grapheme.
    flag_work: usize,
    position: usize,
    /// For the item that is being tried.
    work_per_byte: usize,
}

impl<'a> Meter<'a> {
    pub(super) fn new(prices: &'a Prices, text: &str) -> Self {
        let is_flag = |character: &char| ('\u{1F1E6}'..='\u{1F1FF}').contains(character);
        let flags = if prices.has_graphemes { text.chars().filter(is_flag).count() } else { 0 };
        work::charge(if prices.has_graphemes { text.len() } else { 0 } + 200);
        let (text_bytes, is_ascii) = (text.len(), text.is_ascii());
        Self {
            prices,
            text_bytes,
            is_ascii,
            flag_work: (flags * flags).min(work::WORK_MAX),
            position: 0,
            work_per_byte: 1,
        }
    }

    /// PCRE2 first skims the text for where a match could start.
    pub(super) fn begin(&mut self, start: usize) {
        work::charge(100 + (self.text_bytes - start) / 64);
        (self.position, self.work_per_byte) = (start, 1);
    }

    /// Pays for skimming on from the last step.
    pub(super) fn end(&self) {
        work::charge((self.text_bytes - self.position) * 2 / 3);
    }

    /// Returns whether the search may go on.
    pub(super) fn step(&mut self, progress: &Progress) -> bool {
        let item = self.prices.pattern.as_bytes().get(progress.item()).unwrap_or_default();
        let rest = self.text_bytes.saturating_sub(progress.position);
        let mut work = self.prices.step + progress.position.saturating_sub(self.position) * self.work_per_byte;
        if self.prices.steps_reread {
            work += 2 * progress.position.abs_diff(progress.start);
        }
        (self.position, self.work_per_byte) = (progress.position, 2);
        if item.len() < 2 {
            return work::try_charge(work);
        }
        if item.len() > SHORT_ITEM_BYTES && !self.is_ascii {
            self.work_per_byte = item.len() / 8;
            // Nothing can stop a repetition once it has begun.
            if !item.ends_with(b"]") && rest * self.work_per_byte > work::remaining() {
                return false;
            }
        }
        let unit_bytes = match item {
            [b'\\', b'1'..=b'9' | b'g' | b'k', ..] | [b'(', b'?', b'P', b'=', ..] => 1 + progress.longest_capture(),
            [b'\\', b'X', ..] => {
                work += self.flag_work;
                if self.is_ascii || item.len() == 2 { 2 } else { rest }
            }
            _ => 1,
        };
        work += item.len() / 2 + rest.min(unit_bytes * least_repeats(item)) * self.work_per_byte;
        work::try_charge(work.min(work::WORK_MAX))
    }
}

/// The `n` of a final `{n}` or `{n,m}`, or else 1.
fn least_repeats(item: &[u8]) -> usize {
    let count = |open: usize| {
        let digits = item[open + 1..].iter().skip_while(|byte| byte.is_ascii_whitespace() || **byte == b'0');
        let digits = digits.take_while(|byte| byte.is_ascii_digit()).take(5);
        digits.fold(0, |count, digit| count * 10 + usize::from(digit - b'0'))
    };
    // A comment may follow the quantifier, so every brace is tried, but for those of `\x{...}`.
    let opens = (1..item.len()).filter(|&at| item[at] == b'{' && !matches!(item[..at], [.., b'\\', b'x' | b'o']));
    opens.map(count).fold(1, usize::max)
}
