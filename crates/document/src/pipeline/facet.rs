//! `$facet`: several pipelines over the same input, whose results make one document.

use std::ops::ControlFlow;

use super::{CONTINUE, Flow, Memory, Next, Reads, Stage, stages};
use crate::{
    Result, path,
    value::{ArrayWriter, Value, Writer},
};

pub(super) struct Facet {
    branches: Vec<Branch>,
    memory: Memory,
}

struct Branch {
    name: String,
    stages: Vec<Box<dyn Stage>>,
    results: ArrayWriter,
    flow: ControlFlow<()>,
}

impl Facet {
    pub(super) fn parse(operand: Value) -> Result<Self> {
        ensure!(
            operand.is_document() && !operand.is_empty(),
            40169,
            "the $facet specification must be a non-empty object"
        );
        let branch = |(name, pipeline): (&str, Value)| {
            path::check_name(name)?;
            ensure!(pipeline.is_array(), 40170, "arguments to $facet must be arrays, {name} is type {}", pipeline.kind);
            ensure!(
                pipeline.items().all(Value::is_document),
                40171,
                "elements of arrays in $facet spec must be objects"
            );
            ensure!(!pipeline.is_empty(), BadValue, "sub-pipeline in $facet stage cannot be empty");
            let specs = stages::split(pipeline)?;
            ensure!(
                specs.iter().all(|(name, _)| *name != "$facet"),
                40600,
                "$facet is not allowed to be used within a $facet stage"
            );
            let (stages, results) = (stages::parse(&specs)?, ArrayWriter::new());
            Ok(Branch { name: name.to_owned(), stages, results, flow: ControlFlow::Continue(()) })
        };
        Ok(Self { branches: operand.fields().map(branch).collect::<Result<_>>()?, memory: Memory::default() })
    }
}

impl Branch {
    fn run<T>(&mut self, memory: &mut Memory, outer: &Next, step: impl FnOnce(Next) -> T) -> T {
        let mut sink = |document: Value| {
            self.results.push(document);
            memory.grow("$facet", document.bytes.len() as isize)
        };
        step(Next { stages: &mut self.stages, sink: &mut sink, now: outer.now })
    }
}

impl Stage for Facet {
    fn push(&mut self, document: Value, next: &mut Next) -> Flow {
        for branch in self.branches.iter_mut().filter(|branch| branch.flow.is_continue()) {
            branch.flow = branch.run(&mut self.memory, next, |mut inner| inner.push(document))?;
        }
        if self.branches.iter().any(|branch| branch.flow.is_continue()) { CONTINUE } else { Ok(ControlFlow::Break(())) }
    }

    fn finish(&mut self, next: &mut Next) -> Result<()> {
        let mut document = Writer::new();
        for mut branch in self.branches.drain(..) {
            branch.run(&mut self.memory, next, |inner| inner.finish())?;
            document.field(&branch.name, branch.results.finish().view());
        }
        next.push_all([super::bounded(document.finish())]).map(drop)
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        let mut is_known = |branch: &'a Branch| {
            branch.stages.iter().map(|stage| stage.reads(visit)).find(|reads| *reads != Reads::AtLeast)
                == Some(Reads::Only)
        };
        Reads::Only.if_known(self.branches.iter().all(&mut is_known))
    }
}
