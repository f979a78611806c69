//! `waybill standby promote` with no flags, beside a source whose groups fall silent and return, and a standby that loses data.
//!
//! `switch` shows that a stop of every group and a drain lose nothing, and `standby` that the follower is fenced. So each is one step here. The
//! command may give up at any step, and be run again, also after the standby has been opened.

use stateright::{Model, Property};

const GROUPS: usize = 2;

#[derive(Debug)]
pub(crate) struct Promotion {
    pub(crate) without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    SilenceIsNotConsent,
    ProveBeforeStopping,
    DamageOutlivesItsGroup,
    CountAgainAfterOpening,
    RepeatStopsOnlyItsGeneration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Step {
    #[default]
    Idle,
    Counted,
    Answered,
    Stopping,
    /// The source has been drained, or nothing of it has answered.
    Ready,
    Opened,
    /// It has exited 0.
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(crate) struct State {
    step: Step,
    is_silent: [bool; GROUPS],
    is_stopped: [bool; GROUPS],
    /// The source has acknowledged a write that the standby lacks.
    is_ahead: bool,
    /// Since the promotion, it has been emptied and refilled, and has been switched back to.
    is_renewed: bool,
    /// In the run that opened the standby, or that may yet.
    has_answered: bool,
    has_stopped_whole_source: bool,
    is_full: bool,
    is_open: bool,
    /// A group of the standby has come back on an old disk, before it took the mode `writable`.
    is_damaged: bool,
    is_damaged_group_removed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Toggle(usize),
    Write(usize),
    Follow,
    Vouch,
    RemoveVouched,
    Renew,
    Count,
    Contact,
    Prove,
    Stop(usize),
    Drain,
    LosePatience,
    Open,
    Exit,
    Repeat,
}

impl Model for Promotion {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default(), State { is_full: true, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Follow,
            Vouch,
            RemoveVouched,
            Renew,
            Count,
            Contact,
            Prove,
            Drain,
            LosePatience,
            Open,
            Exit,
            Repeat,
        ]);
        (0..GROUPS).for_each(|group| actions.extend([Toggle, Write, Stop].map(|it| it(group))));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, holds) = (state.clone(), |rule| self.without != Some(rule));
        let is_whole = state.is_silent == [false; GROUPS];
        let shows_damage = state.is_damaged && (!state.is_damaged_group_removed || holds(Rule::DamageOutlivesItsGroup));
        match (action, state.step) {
            (Action::Toggle(group), _) => next.is_silent[group] ^= true,
            (Action::Write(group), _) if !state.is_silent[group] && !state.is_stopped[group] => next.is_ahead = true,
            (Action::Follow, _) if is_whole && !state.is_full && !state.is_open => next.is_ahead = false,
            (Action::Vouch, _) if !state.is_open => next.is_damaged = true,
            (Action::RemoveVouched, _) if state.is_damaged => next.is_damaged_group_removed = true,
            (Action::Renew, Step::Done) if !state.has_answered => {
                (next.is_renewed, next.is_stopped) = (true, [false; GROUPS])
            }

            (Action::Count, Step::Idle) if !shows_damage => next.step = Step::Counted,
            (Action::Contact, Step::Counted) => {
                next.has_answered = state.is_silent != [true; GROUPS];
                next.step = if next.has_answered { Step::Answered } else { Step::Ready };
            }
            (Action::Prove, Step::Answered) if !state.is_full || !holds(Rule::ProveBeforeStopping) => {
                (next.step, next.has_stopped_whole_source) = (Step::Stopping, is_whole)
            }
            (Action::Stop(group), Step::Stopping) if !state.is_silent[group] => next.is_stopped[group] = true,
            (Action::Drain, Step::Stopping) if state.is_stopped == [true; GROUPS] && is_whole && !state.is_full => {
                (next.step, next.is_ahead) = (Step::Ready, false)
            }
            (Action::LosePatience, Step::Answered | Step::Stopping) => {
                next.step = if holds(Rule::SilenceIsNotConsent) { Step::Idle } else { Step::Ready }
            }
            (Action::Open, Step::Ready) => (next.step, next.is_open) = (Step::Opened, true),
            (Action::Exit, Step::Opened) if !shows_damage || !holds(Rule::CountAgainAfterOpening) => {
                next.step = Step::Done
            }
            (Action::Repeat, Step::Done) if !state.is_renewed || !holds(Rule::RepeatStopsOnlyItsGeneration) => {
                (0..GROUPS).for_each(|group| next.is_stopped[group] |= !state.is_silent[group])
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a source that answered is stopped and drained", |_, state: &State| {
                !(state.is_open && state.has_answered) || state.is_stopped == [true; GROUPS] && !state.is_ahead
            }),
            Property::always("no source is stopped for a standby without room", |_, state: &State| {
                !(state.has_stopped_whole_source && state.is_full)
            }),
            Property::always("it exits 0 only with all that it had", |_, state: &State| {
                state.step != Step::Done || !state.is_damaged
            }),
            Property::always("a later generation is never stopped", |_, state: &State| {
                !state.is_renewed || state.is_stopped == [false; GROUPS]
            }),
            Property::sometimes("a lost source is promoted over, returns, and is stopped", |_, state: &State| {
                state.step == Step::Done && !state.has_answered && state.is_ahead && state.is_stopped == [true; GROUPS]
            }),
            Property::sometimes("a switch ends", |_, state: &State| state.step == Step::Done && state.has_answered),
        ]
    }
}

#[test]
fn a_promotion_leaves_no_source_that_answered_taking_writes() {
    crate::report(Promotion { without: None });
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        SilenceIsNotConsent,
        ProveBeforeStopping,
        DamageOutlivesItsGroup,
        CountAgainAfterOpening,
        RepeatStopsOnlyItsGeneration,
    ] {
        crate::assert_breaks(Promotion { without: Some(rule) });
    }
}
