//! `$redact`: an expression decides, for a document and then for each one within it, whether it is kept.

use bson::RawDocumentBuf;

use super::chain::{Locality, Reads, Stage};
use crate::{
    Result,
    expression::{Expression, Scope},
    value::{IndexName, Kind, Value, Writer},
};

pub(super) struct Redact(Expression);

enum Verdict {
    Keep,
    Prune,
    Descend,
}

impl Redact {
    pub(super) fn parse(operand: Value) -> Result<Self> {
        Expression::parse_redaction(operand).map(Self)
    }

    fn verdict(&self, document: Value, scope: &Scope) -> Result<Verdict> {
        let verdict = self.0.evaluate_redaction(scope, document)?;
        Ok(match verdict.view().str() {
            Some("keep") => Verdict::Keep,
            Some("prune") => Verdict::Prune,
            Some("descend") => Verdict::Descend,
            _ => bail!(17053, "$redact's expression must give $$KEEP, $$PRUNE or $$DESCEND, but gave {verdict}"),
        })
    }

    fn descend(&self, container: Value, scope: &Scope, out: &mut Writer) -> Result<()> {
        let mut kept = 0;
        for element in container.elements() {
            let (value, index) = (element.value, IndexName::new(kept));
            let name = if container.is_array() { index.as_ref() } else { element.name };
            let verdict = match value.kind {
                Kind::Document => self.verdict(value, scope)?,
                Kind::Array => Verdict::Descend,
                _ => Verdict::Keep,
            };
            match verdict {
                Verdict::Prune => continue,
                Verdict::Keep => out.field(name, value),
                Verdict::Descend => {
                    let open = out.open(name, value.kind);
                    self.descend(value, scope, out)?;
                    out.close(open);
                }
            }
            kept += 1;
        }
        Ok(())
    }
}

impl Stage for Redact {
    fn push(&mut self, document: RawDocumentBuf) -> Result<Option<RawDocumentBuf>> {
        let scope = Scope::new((&document).into(), None);
        Ok(match self.verdict(scope.root, &scope)? {
            Verdict::Keep => Some(document),
            Verdict::Prune => None,
            Verdict::Descend => {
                let mut out = Writer::with_capacity(document.as_bytes().len());
                self.descend(scope.root, &scope, &mut out)?;
                Some(out.finish_tight())
            }
        })
    }

    fn reads<'a>(&'a self, _: &mut dyn FnMut(&'a str)) -> Reads {
        Reads::Anything
    }

    fn locality(&self) -> Locality {
        Locality::Filtering
    }
}
