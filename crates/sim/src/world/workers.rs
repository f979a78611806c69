//! A primary's workers. Their jobs run, and their results come back, at later steps and in any order.

use std::collections::VecDeque;

use bytes::Bytes;
use waybill_node::{Activity, Drafts, ScanJob, SecondaryScan};
use waybill_protocol::{LinkId, RouterMessage, decode};

use super::nodes::{Input, NodeProcess};
use super::{Event, World};
use crate::dice::micros;

/// Those of messages that were lost are pushed out.
const DRAFTED_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Workers {
    steps: Vec<Step>,
    drafted: VecDeque<(LinkId, Bytes, (RouterMessage, Drafts))>,
}

enum Step {
    Run(ScanJob),
    RunAsSecondary(SecondaryScan),
    Return(Box<Input>),
}

impl World {
    /// A request is drafted as it is sent, so all that happens while it travels can overtake the draft.
    pub(super) fn draft(&mut self, node: usize, link: LinkId, bytes: &Bytes) {
        if let Some(NodeProcess { core, workers, .. }) = &mut self.nodes[node].process
            && self.dice.chance(self.shape.draft_chance)
            && let Some(mut drafter) = core.drafter()
            && let Ok(RouterMessage::Request { id, request }) = decode(bytes)
        {
            let drafts = drafter.draft(core.store(), &Activity::default(), id, &request);
            workers.drafted.drain(..workers.drafted.len().saturating_sub(DRAFTED_MAX));
            workers.drafted.push_back((link, bytes.clone(), (RouterMessage::Request { id, request }, drafts)));
        }
    }

    pub(super) fn take_drafted(&mut self, node: usize, link: LinkId, bytes: &Bytes) -> Option<(RouterMessage, Drafts)> {
        let drafted = &mut self.nodes[node].process.as_mut()?.workers.drafted;
        let place = drafted.iter().position(|(on, sent, _)| *on == link && sent == bytes)?;
        drafted.remove(place).map(|(.., drafted)| drafted)
    }

    pub(super) fn begin_scan(&mut self, node: usize, job: ScanJob) {
        self.add_step(node, Step::Run(job));
    }

    pub(super) fn begin_secondary_scan(&mut self, node: usize, job: SecondaryScan) {
        self.add_step(node, Step::RunAsSecondary(job));
    }

    pub(super) fn step_worker(&mut self, node: usize, run: u32) {
        let host = &mut self.nodes[node];
        let Some(NodeProcess { core, workers, .. }) = &mut host.process else { return };
        if host.machine.run != run || workers.steps.is_empty() {
            return;
        }
        match workers.steps.swap_remove(self.dice.within(0..workers.steps.len())) {
            Step::Run(job) => {
                let scanned = job.run(core.store(), &Activity::default());
                self.add_step(node, Step::Return(Input::Scanned(scanned).into()));
            }
            Step::RunAsSecondary(job) => {
                let scanned = job.run(Some(core.store()), &Activity::default());
                self.add_step(node, Step::Return(Input::SecondaryScanned(scanned).into()));
            }
            Step::Return(input) => self.tell_node(node, *input),
        }
    }

    fn add_step(&mut self, node: usize, step: Step) {
        let host = &mut self.nodes[node];
        if let Some(process) = &mut host.process {
            process.workers.steps.push(step);
            let delay = self.dice.span(micros(10)..=self.shape.latency_max.max(micros(10)));
            self.agenda.after(delay, Event::WorkerStep { node, run: host.machine.run });
        }
    }
}
