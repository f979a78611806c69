//! What a pattern's syntax says of its cost.

use fancy_regex::{Assertion, Expr};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shape {
    /// About how many states it has, with its counted repetitions written out.
    pub(super) size: usize,
    /// Without going back, it can read this power of the text's length: `a+` has 1, and `((?=a+).)+` has 2.
    pub(super) degree: u32,
    /// The highest degree of a part that reads text without consuming it.
    probe_degree: u32,
    /// Alternations and repetitions.
    pub(super) choices: usize,
    /// It looks around or refers back, so that no automaton can run it.
    pub(super) is_irregular: bool,
    /// `fancy_regex` runs it by backtracking, as it also does for a word's boundary.
    pub(super) backtracks: bool,
}

impl Shape {
    pub(super) fn of(expression: &Expr) -> Self {
        let plain = |size| Self { size, ..Self::default() };
        let irregular =
            |shape: Self| Self { size: shape.size.saturating_add(30), is_irregular: true, backtracks: true, ..shape };
        let probe = |shape: Self| irregular(Self { probe_degree: shape.degree, ..shape });
        match expression {
            Expr::Empty => plain(1),
            Expr::Assertion(Assertion::StartText | Assertion::EndText) => plain(1),
            Expr::Assertion(Assertion::StartLine { .. } | Assertion::EndLine { .. }) => plain(1),
            Expr::Assertion(_) => Self { backtracks: true, ..plain(1) },
            Expr::Literal { val, .. } => plain(val.len()),
            Expr::Any { .. } => plain(2),
            Expr::Delegate { inner, .. } => {
                plain(if inner.contains("\\p") || inner.contains("\\P") { 200 } else { 2 + inner.len() / 16 })
            }
            Expr::Group(inner) => Self::of(inner),
            Expr::Concat(parts) => Self::together(parts),
            Expr::Alt(parts) => {
                let all = Self::together(parts);
                Self { choices: all.choices + 1, ..all }
            }
            Expr::Repeat { child, lo, hi, .. } => {
                let (child, is_endless) = (Self::of(child), *hi == usize::MAX);
                let size = child.size.saturating_mul(if is_endless { *lo } else { *hi }.max(1)).saturating_add(1);
                let degree = if is_endless { child.degree.max(child.probe_degree + 1) } else { child.degree };
                Self { size, degree, choices: child.choices + 1, ..child }
            }
            Expr::LookAround(inner, _) | Expr::AtomicGroup(inner) => probe(Self::of(inner)),
            Expr::Conditional { condition, true_branch, false_branch } => {
                probe(Self::together([condition, true_branch, false_branch].map(|part| &**part)))
            }
            _ => irregular(Self { degree: 1, ..plain(1) }),
        }
    }

    fn together<'a>(parts: impl IntoIterator<Item = &'a Expr>) -> Self {
        parts.into_iter().map(Self::of).fold(Self::default(), |all, part| Self {
            size: all.size.saturating_add(part.size),
            degree: all.degree.max(part.degree),
            probe_degree: all.probe_degree.max(part.probe_degree),
            choices: all.choices + part.choices,
            is_irregular: all.is_irregular || part.is_irregular,
            backtracks: all.backtracks || part.backtracks,
        })
    }
}
