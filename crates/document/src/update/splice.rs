//! Making edits by copying a document once. Elements that no edit touches are copied in runs, undecoded, and the scan
//! of each container stops at the last one that is touched.

use std::borrow::Cow;

use bson::RawDocumentBuf;
use smallvec::SmallVec;

use super::{
    UpdateContext,
    modifications::{is_number, name_order},
    operators::Operation,
    too_large,
};
use crate::{
    DOCUMENT_BYTES_MAX, Result, path,
    value::{IndexName, Kind, Value, Writer},
    work,
};

#[derive(Debug)]
pub(super) struct Edit<'a> {
    pub path: Cow<'a, str>,
    pub operation: Cow<'a, Operation>,
}

/// The edits must be in path order, with none at or beneath another's path.
pub(super) fn splice(document: Value, edits: &[Edit], context: &UpdateContext) -> Result<RawDocumentBuf> {
    // Enough room that a typical push does not move the buffer.
    let mut splicer = Splicer { out: Writer::with_capacity(document.bytes.len() + 256), context };
    splicer.container(document, edits, 0)?;
    Ok(splicer.out.finish())
}

/// Where an operation writes the new value of its field.
pub(super) struct Target<'a> {
    pub path: &'a str,
    pub name: &'a str,
    pub in_array: bool,
    pub context: &'a UpdateContext,
    pub out: &'a mut Writer,
}

const PADDING_MAX: usize = 1_500_000;

struct Splicer<'a> {
    out: Writer,
    context: &'a UpdateContext,
}

/// The edits at or beneath one name in a container.
struct Branch<'a> {
    name: &'a str,
    edits: &'a [Edit<'a>],
    found: bool,
}

impl Branch<'_> {
    fn creates(&self) -> bool {
        self.edits.iter().any(|edit| edit.operation.creates())
    }
}

impl Splicer<'_> {
    /// Writes a container's elements. The edits' paths agree for their first `offset` bytes, which lead here.
    fn container(&mut self, container: Value, edits: &[Edit], offset: usize) -> Result<()> {
        let name = |edit| name_at(edit, offset);
        let mut branches: SmallVec<[Branch; 8]> = (edits.chunk_by(|a, b| name_at(a, offset) == name_at(b, offset)))
            .map(|edits| Branch { name: name(&edits[0]), edits, found: false })
            .collect();
        let mut unfound = branches.len();
        let mut elements = container.elements();
        let mut uncopied = elements.rest();
        let mut count = 0;
        while unfound > 0
            && let Some(element) = elements.next()
        {
            count += 1;
            let position = if branches.len() <= 8 {
                branches.iter().position(|branch| branch.name.as_bytes() == element.name)
            } else {
                branches.binary_search_by(|branch| name_order(branch.name, element.key())).ok()
            };
            let Some(branch) = position.map(|position| &mut branches[position]).filter(|branch| !branch.found) else {
                continue;
            };
            self.out.raw(&uncopied[..uncopied.len() - elements.rest().len() - element.raw.len()]);
            uncopied = elements.rest();
            branch.found = true;
            unfound -= 1;
            self.branch(branch, element.value, container.is_array(), offset)?;
        }
        self.out.raw(uncopied);
        for branch in in_order_of_adding(&branches).filter(|branch| !branch.found && branch.creates()) {
            if container.is_array() {
                let index = path::index(branch.name).ok_or_else(|| not_viable(branch.name, container))?;
                ensure!(
                    index <= count + PADDING_MAX,
                    CannotBackfillArray,
                    "can't backfill more than {PADDING_MAX} elements"
                );
                (count..index).for_each(|gap| self.out.field(IndexName::new(gap), Value::NULL));
                count = index + 1;
            }
            self.branch(branch, Value::MISSING, container.is_array(), offset)?;
        }
        if container.is_array() {
            let misnamed = branches.iter().find(|branch| !branch.found && path::index(branch.name).is_none());
            misnamed.map_or(Ok(()), |branch| check_skippable(branch.edits, offset, container))?;
        }
        Ok(())
    }

    fn branch(&mut self, branch: &Branch, value: Value, in_array: bool, offset: usize) -> Result<()> {
        work::charge(work::STEP_WORK);
        let (first, deeper) = (&branch.edits[0], offset + branch.name.len() + 1);
        if first.path.len() < deeper {
            let target =
                Target { path: &first.path, name: branch.name, in_array, context: self.context, out: &mut self.out };
            first.operation.apply(value, target)?;
        } else if value.is_container() || value.is_missing() {
            let open = self.out.open(branch.name, if value.is_array() { Kind::Array } else { Kind::Document });
            self.container(value, branch.edits, deeper)?;
            self.out.close(open);
        } else {
            check_skippable(branch.edits, deeper, value)?;
            self.out.field(branch.name, value);
        }
        if self.out.len() > DOCUMENT_BYTES_MAX { Err(too_large()) } else { Ok(()) }
    }
}

/// MongoDB compares two numbers by value, and any other two names by their bytes. That is no total order, as "9", "10" and
/// "1a" show, so nothing can be sorted by it. Merging the numbers with the rest follows it wherever it is consistent.
fn in_order_of_adding<'a>(branches: &'a [Branch<'a>]) -> impl Iterator<Item = &'a Branch<'a>> {
    let (mut numbers, mut others) = branches.split_at(branches.partition_point(|branch| is_number(branch.name)));
    std::iter::from_fn(move || match (numbers.first(), others.first()) {
        (Some(number), other) if other.is_none_or(|other| number.name < other.name) => numbers.split_off_first(),
        _ => others.split_off_first(),
    })
}

fn name_at<'a>(edit: &'a Edit, offset: usize) -> &'a str {
    path::split(&edit.path[offset..]).0
}

/// For edits whose paths cannot go on from `value`.
fn check_skippable(edits: &[Edit], offset: usize, value: Value) -> Result<()> {
    let blocked = edits.iter().find(|edit| !matches!(*edit.operation, Operation::Unset | Operation::RenameTo(_)));
    blocked.map_or(Ok(()), |edit| Err(not_viable(name_at(edit, offset), value)))
}

fn not_viable(name: &str, value: Value) -> crate::Error {
    error!(PathNotViable, "Cannot create field '{name}' in element {value}")
}
