//! `$facet`: several pipelines over the same input, whose results make one document.

use std::mem::take;

use bson::RawDocumentBuf;

use super::{
    Context, Host, Task,
    chain::{Chain, Reads, Stage, Step},
    holes::{self, Past, Touched, visible},
    stages,
};
use crate::{
    Reservation, Result,
    expression::{Expression, Variable},
    memory::RESULT_BYTES_MAX,
    path,
    value::{ArrayWriter, Value, Writer},
};

pub(super) struct Facet {
    branches: Vec<Branch>,
    /// The document that the branches get next. Without one, they are ended.
    input: Option<RawDocumentBuf>,
    /// `$$ROOT`, which is what a branch may copy.
    whole: Expression,
    memory: Reservation,
}

struct Branch {
    name: String,
    /// They go into the chain once it is known whether they meet holes.
    parsed: Vec<Box<dyn Stage>>,
    chain: Chain,
    /// As `holes::filled_by`.
    fills: Vec<String>,
    /// As `holes::passed_out_by`.
    leaves_holes: bool,
    copies_holes: bool,
    /// Whether its input may have holes that it cannot be given.
    hides_holes: bool,
    results: ArrayWriter,
}

impl Facet {
    pub(super) fn parse(operand: Value, context: &Context, past: Past) -> Result<Self> {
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
            stages::forbid(&specs, &["$facet", "$out", "$merge", "$documents"], "$facet", 40600)?;
            let mut parsed = stages::parse_each(&specs, context, past)?;
            let (leaves_holes, copies_holes) = holes::passed_out_by(&mut parsed);
            Ok(Branch {
                name: name.to_owned(),
                fills: holes::filled_by(&parsed),
                parsed,
                chain: Chain::new(Vec::new()),
                leaves_holes,
                copies_holes,
                hides_holes: false,
                results: ArrayWriter::new(),
            })
        };
        let branches = operand.fields().map(branch).collect::<Result<_>>()?;
        Ok(Self { branches, input: None, whole: Expression::Path(Variable::Root, None), memory: context.reserve() })
    }
}

impl Stage for Facet {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        self.input = Some(document);
        Ok(None)
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        if self.branches.iter().any(|branch| !branch.chain.has_ended()) {
            return Ok(if self.input.is_some() || ended { Step::Fetch } else { Step::Hungry });
        }
        if self.branches.is_empty() {
            return Ok(Step::End);
        }
        let mut document = Writer::new();
        self.branches.drain(..).for_each(|branch| document.field(&branch.name, branch.results.finish().view()));
        super::bounded(document.finish()).map(Step::Document)
    }

    fn fetch<'a>(&'a mut self, host: &'a mut dyn Host) -> Task<'a, ()> {
        Box::pin(async move {
            assert!(self.branches.iter().all(|branch| branch.parsed.is_empty()), "it was not told about holes");
            let input = self.input.take();
            let input_bytes = input.as_ref().map_or(0, |input| input.as_bytes().len());
            self.memory.grow(input_bytes as isize)?;
            for branch in self.branches.iter_mut().filter(|branch| !branch.chain.has_ended()) {
                match &input {
                    Some(document) => branch.chain.push(visible(document, branch.hides_holes).into_owned()),
                    None => branch.chain.end(),
                }
                while let Step::Document(result) = branch.chain.pull(host).await? {
                    self.memory.grow(result.as_bytes().len() as isize + 8)?;
                    let fits = self.memory.bytes() - input_bytes <= RESULT_BYTES_MAX;
                    ensure!(
                        fits,
                        4031700,
                        "document constructed by $facet exceeds the limit of {RESULT_BYTES_MAX} bytes"
                    );
                    branch.results.push((&result).into());
                }
            }
            self.memory.grow(-(input_bytes as isize))
        })
    }

    fn holes(&self) -> Option<Touched<'_>> {
        let fills = self.branches.iter().flat_map(|branch| &branch.fills).map(String::as_str).collect();
        let names = |is_wanted: fn(&Branch) -> bool| {
            self.branches.iter().filter(move |branch| is_wanted(branch)).map(|branch| branch.name.as_str())
        };
        let copies = names(|branch| branch.copies_holes).map(|name| (name, &self.whole)).collect();
        Some(Touched { leaves: names(|branch| branch.leaves_holes).collect(), fills, copies })
    }

    fn expect_holes(&mut self) {
        for branch in &mut self.branches {
            let (stages, takes_holes) = holes::keep_throughout(take(&mut branch.parsed));
            (branch.chain, branch.hides_holes) = (Chain::new(stages), !takes_holes);
        }
    }

    fn expect_no_holes(&mut self) {
        self.branches.iter_mut().for_each(|branch| branch.chain = Chain::new(holes::keep(take(&mut branch.parsed))));
    }

    fn reads<'a>(&'a self, visit: &mut dyn FnMut(&'a str)) -> Reads {
        let mut is_known = |branch: &'a Branch| {
            branch
                .parsed
                .iter()
                .chain(branch.chain.stages())
                .map(|stage| stage.reads(visit))
                .find(|reads| *reads != Reads::AtLeast)
                == Some(Reads::Only)
        };
        Reads::Only.if_known(self.branches.iter().all(&mut is_known))
    }
}
