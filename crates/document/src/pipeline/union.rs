//! `$unionWith`: the input, and then the results of another pipeline.

use bson::RawDocumentBuf;

use super::{
    Context, Host, Pipeline, Task,
    chain::{Reads, Stage, Step},
    holes::Touched,
    namespaces::named_by,
    stages,
};
use crate::{Result, value::Value};

pub(super) struct Union {
    other: Pipeline,
    fetched: Option<Step>,
}

impl Union {
    pub(super) fn parse(operand: Value, context: &Context) -> Result<Self> {
        let legal = operand.is_document() || operand.str().is_some();
        ensure!(legal, FailedToParse, "the $unionWith stage specification must be an object or string");
        for (name, value) in operand.fields() {
            ensure!(matches!(name, "coll" | "pipeline"), 40415, "BSON field '$unionWith.{name}' is an unknown field.");
            let fits = if name == "coll" { value.str().is_some() } else { value.is_array() };
            ensure!(fits, TypeMismatch, "BSON field '$unionWith.{name}' is the wrong type '{}'", value.kind);
        }
        let namespace = named_by(&context.environment.database, "$unionWith", operand)?;
        let specs = stages::split(operand.get("pipeline"))?;
        let has_input = namespace.is_some() || matches!(specs[..], [("$documents", _), ..]);
        ensure!(has_input, FailedToParse, "$unionWith without a collection must have $documents as its first stage");
        stages::forbid(&specs, &["$out", "$merge"], "$unionWith", 31441)?;
        Ok(Self { other: Pipeline::on_collection(namespace.as_deref(), &specs, &context.nested()?)?, fetched: None })
    }
}

impl Stage for Union {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        Ok(Some(document))
    }

    fn pull(&mut self, ended: bool) -> Result<Step> {
        Ok(if ended { self.fetched.take().unwrap_or(Step::Fetch) } else { Step::Hungry })
    }

    fn fetch<'a>(&'a mut self, host: &'a mut dyn Host) -> Task<'a, ()> {
        Box::pin(async move {
            self.fetched = Some(self.other.pull(host).await?.map_or(Step::End, Step::Document));
            Ok(())
        })
    }

    fn holes(&self) -> Option<Touched<'_>> {
        Some(Touched::default())
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::AtLeast
    }
}
