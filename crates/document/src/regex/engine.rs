//! Runs a pattern within the budget, by whichever means has a bound that fits.
//!
//! An automaton's worst case is the pattern's size times the text's length. That is far above the usual, so a long text
//! gets a DFA, whose cost is the length alone. Backtracking can only be told how many steps it may take, and does not
//! say how many it took, so it is tried with limits that rise fourfold.

use std::sync::OnceLock;

use fancy_regex::{Captures, RegexBuilder, RuntimeError};
use regex_automata::dfa::{Automaton, dense};
use regex_automata::nfa::thompson;
use regex_automata::{Input, meta};

use super::budget::{charge, check, is_slight};
use super::shape::Shape;
use crate::Result;

const COMPILE_COST: usize = 30_000;
const COMPILE_COST_PER_STATE: usize = 1_500;
const COST_PER_STATE_AND_BYTE: usize = 8;
const DFA_BYTES_MAX: usize = 1 << 20;
const DFA_COMPILE_COST: usize = 40_000_000;
const DFA_COST_PER_BYTE: usize = 3;
const BACKTRACK_COST: usize = 40;
const BACKTRACK_LIMITS: [usize; 8] = [1 << 6, 1 << 8, 1 << 10, 1 << 12, 1 << 14, 1 << 16, 1 << 18, 1 << 20];

#[derive(Debug)]
pub(super) struct Engine {
    source: String,
    shape: Shape,
    /// One for each limit. A pattern that does not backtrack needs only the first.
    limited: [OnceLock<fancy_regex::Regex>; BACKTRACK_LIMITS.len()],
    dfa: OnceLock<Option<Box<dense::DFA<Vec<u32>>>>>,
    nfa: OnceLock<Option<meta::Regex>>,
}

impl Engine {
    pub(super) fn compile(source: String) -> Result<Self> {
        let shape = Shape::of(&fancy_regex::Expr::parse_tree(&source).map_err(invalid)?.expr);
        let engine = Self { source, shape, limited: Default::default(), dfa: OnceLock::new(), nfa: OnceLock::new() };
        engine.limited(0)?;
        Ok(engine)
    }

    #[expect(clippy::result_large_err, reason = "the error is the library's")]
    pub(super) fn is_match(&self, text: &str) -> Result<bool> {
        let worst = if self.shape.backtracks { self.backtracking_cost(text, text.len()) } else { self.nfa_cost(text) };
        if !self.shape.is_irregular && !is_slight(worst) {
            if let Some(dfa) = self.dfa()? {
                charge(text.len() * DFA_COST_PER_BYTE)?;
                // It gives up at a word's boundary in text that is not ASCII.
                if let Ok(found) = dfa.try_search_fwd(&Input::new(text).earliest(true)) {
                    return Ok(found.is_some());
                }
            }
            if self.shape.backtracks
                && let Some(nfa) = self.nfa.get_or_init(|| meta::Regex::new(&self.source).ok())
            {
                return charge(self.nfa_cost(text)).map(|()| nfa.is_match(text));
            }
        }
        if self.shape.backtracks {
            return self.backtrack(text, |regex| regex.is_match(text));
        }
        charge(worst)?;
        self.limited(0)?.is_match(text).map_err(gave_up)
    }

    #[expect(clippy::result_large_err, reason = "the error is the library's")]
    pub(super) fn captures<'t>(&self, text: &'t str, start: usize) -> Result<Option<Captures<'t>>> {
        let rest = &text[start..];
        if self.shape.backtracks {
            return self.backtrack(rest, |regex| regex.captures_from_pos(text, start));
        }
        check(self.nfa_cost(rest))?;
        let found = self.limited(0)?.captures_from_pos(text, start).map_err(gave_up)?;
        let end = found.as_ref().and_then(|found| found.get(0)).map_or(text.len(), |whole| whole.end());
        // As `.*x|a` does, it may have read to the end before settling for an early match.
        let overrun = if self.shape.degree > 0 && self.shape.choices > 1 { rest.len() } else { 0 };
        charge(self.nfa_cost(&text[start..end]) + overrun).map(|()| found)
    }

    fn backtrack<T>(&self, text: &str, search: impl Fn(&fancy_regex::Regex) -> fancy_regex::Result<T>) -> Result<T> {
        let mut tier = 0;
        loop {
            let cost = self.backtracking_cost(text, BACKTRACK_LIMITS[tier]);
            check(cost)?;
            match search(self.limited(tier)?) {
                Err(fancy_regex::Error::RuntimeError(RuntimeError::BacktrackLimitExceeded))
                    if tier + 1 < BACKTRACK_LIMITS.len() =>
                {
                    charge(cost)?;
                    tier += 1;
                }
                outcome => return charge(cost / 2).and(outcome.map_err(gave_up)),
            }
        }
    }

    fn nfa_cost(&self, text: &str) -> usize {
        self.shape.size.saturating_mul((text.len() + 1) * COST_PER_STATE_AND_BYTE)
    }

    fn backtracking_cost(&self, text: &str, steps: usize) -> usize {
        let forward = text.len().saturating_pow(self.shape.degree).saturating_add(self.shape.size);
        forward.saturating_add(BACKTRACK_COST).saturating_mul(steps)
    }

    fn limited(&self, tier: usize) -> Result<&fancy_regex::Regex> {
        if let Some(regex) = self.limited[tier].get() {
            return Ok(regex);
        }
        charge(self.shape.size.saturating_mul(COMPILE_COST_PER_STATE).saturating_add(COMPILE_COST))?;
        let regex = RegexBuilder::new(&self.source).backtrack_limit(BACKTRACK_LIMITS[tier]).build().map_err(invalid)?;
        Ok(self.limited[tier].get_or_init(|| regex))
    }

    /// `None` if it would be too large.
    fn dfa(&self) -> Result<Option<&dense::DFA<Vec<u32>>>> {
        if self.dfa.get().is_none() {
            check(DFA_COMPILE_COST)?;
            let limit = Some(DFA_BYTES_MAX);
            let config = dense::Config::new().dfa_size_limit(limit).determinize_size_limit(limit);
            let config = config.unicode_word_boundary(true).start_kind(regex_automata::dfa::StartKind::Unanchored);
            let nfa = thompson::Config::new().nfa_size_limit(limit);
            let built = dense::Builder::new().configure(config).thompson(nfa).build(&self.source).ok().map(Box::new);
            let bytes = built.as_ref().map_or(DFA_BYTES_MAX, |dfa| dfa.memory_usage().min(DFA_BYTES_MAX));
            charge(bytes * (DFA_COMPILE_COST / DFA_BYTES_MAX))?;
            self.dfa.get_or_init(|| built);
        }
        Ok(self.dfa.get().and_then(Option::as_deref))
    }
}

fn invalid(error: fancy_regex::Error) -> crate::Error {
    error!(51091, "Regular expression is invalid: {error}")
}

fn gave_up(error: fancy_regex::Error) -> crate::Error {
    error!(51156, "Error occurred while executing the regular expression: {error}")
}
