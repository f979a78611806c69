//! Text, geospatial and wildcard indexes.
//!
//! A key is the values of the ordinary fields that come first in the pattern, and then a *tail*: a term, a cell, or a path with its
//! value. Later fields are not in it. A document with no tail has no key, so such an index serves only filters that demand one.

mod geo;
mod wildcard;

pub use self::geo::Rings;
use self::{geo::GeoIndex, wildcard::Wildcard};
use super::{Field, KeyPattern, KeyRange, Order, bounds::Scan, for_each_tuple, long};
use crate::{
    Result,
    filter::{self, Condition},
    key,
    text::TextFields,
    value::{Value, ValueBuf, Writer},
    work,
};

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Special {
    leading: Vec<Field>,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Kind {
    Text(TextFields),
    Geo(GeoIndex),
    Wildcard(Wildcard),
}

/// Sorted, disjoint ranges that hold a tail of every match.
struct Tails {
    ranges: Vec<KeyRange>,
    /// How many fields with listed values they are worth, when plans are compared.
    worth: usize,
}

/// More than any ordinary index is. One that has far fewer entries still wins the race.
const DECISIVE: usize = 64;
/// Beyond this, only the leading fields narrow a scan.
const RANGES_MAX: usize = 16 << 10;

impl Special {
    /// A text index's pattern is changed to the one that MongoDB lists.
    pub(super) fn parse(pattern: &mut KeyPattern, options: Value) -> Result<Option<Self>> {
        let kind_of = |field: &Field| field.order.is_special().then_some(field.order);
        let mut special = pattern.fields.iter().filter(|field| field.is_special());
        let Some(first) = special.next() else { return Ok(None) };
        let is_mixed = pattern.is_hashed() || special.any(|other| kind_of(other) != kind_of(first));
        ensure!(!is_mixed, CannotCreateIndex, "Can't use more than one index plugin for a single index.");
        let leading = Vec::from_iter(pattern.fields.iter().take_while(|field| !field.is_special()).cloned());
        let kind = match first.order {
            Order::Text => Kind::Text(parse_text(pattern, leading.len(), options)?),
            Order::Flat | Order::Sphere => Kind::Geo(GeoIndex::parse(&pattern.fields, options)?),
            _ => Kind::Wildcard(Wildcard::parse(&pattern.fields, options)?),
        };
        Ok(Some(Self { leading, kind }))
    }

    pub(super) fn name(&self) -> &'static str {
        match &self.kind {
            Kind::Text(_) => "text",
            Kind::Geo(index) => index.name(),
            Kind::Wildcard(_) => "wildcard",
        }
    }

    pub(super) fn write_options(&self, out: &mut Writer) {
        match &self.kind {
            Kind::Text(fields) => {
                fields.write_options(out);
                out.field("textIndexVersion", ValueBuf::from(3).view());
            }
            Kind::Geo(index) => index.write_options(out),
            Kind::Wildcard(index) => index.write_options(out),
        }
    }

    /// Calls `visit` with the two parts of each key, and returns whether the index is now multikey. It may leave out those
    /// that lie outside `wanted`.
    pub(super) fn keys(
        &self,
        document: Value,
        wanted: Option<&[KeyRange]>,
        visit: &mut dyn FnMut(&[u8], &[u8]),
    ) -> Result<bool> {
        let mut heads = Vec::new();
        let has_array = for_each_tuple(&self.leading, document, &mut |values| {
            let mut head = Vec::new();
            self.leading.iter().zip(values).for_each(|(field, value)| field.append(*value, &mut head));
            heads.push(head);
        })?;
        let is_wanted = |start: &[u8]| match (wanted, &heads[..]) {
            (Some(ranges), [head]) if head.is_empty() => may_hold(ranges, start),
            (Some(ranges), [head]) if head.len() < 256 => may_hold(ranges, &[head, start].concat()),
            _ => true,
        };
        let mut visit = |tail: &[u8]| heads.iter().for_each(|head| visit(head, tail));
        match &self.kind {
            Kind::Text(fields) => {
                ensure!(!has_array, 201, "A field that precedes the text in an index cannot hold an array");
                let is_wanted = |initial| is_wanted(&key::string_start(initial));
                fields.each_term(document, is_wanted, |term| visit(&exact(term))).map(|()| true)
            }
            Kind::Geo(index) => Ok(index.tails(document, &mut visit)? || has_array),
            Kind::Wildcard(index) => {
                index.tails(document, &is_wanted, &mut visit);
                Ok(true)
            }
        }
    }

    /// Whether every match has a key, and the condition narrows them.
    pub(super) fn serves(&self, condition: &Condition, multikey: bool) -> bool {
        let is_narrowed = |heads: Scan| heads.listed > 0 || heads.bounded;
        self.holds_all(condition)
            && (self.leading.is_empty() || is_narrowed(Scan::new(&self.leading, condition, multikey)))
    }

    /// A geospatial index of one place is sparse, as in MongoDB. Which documents another lacks is nothing that a user can know.
    pub(super) fn takes_hint(&self, condition: &Condition) -> bool {
        matches!(&self.kind, Kind::Geo(index) if index.is_sparse()) || self.holds_all(condition)
    }

    fn holds_all(&self, condition: &Condition) -> bool {
        match &self.kind {
            Kind::Text(fields) => text_tails(fields, condition).is_some(),
            Kind::Geo(index) => index.serves(condition),
            Kind::Wildcard(index) => index.sought(condition).is_some(),
        }
    }

    pub(super) fn scan(&self, condition: &Condition, multikey: bool) -> Scan {
        let mut scan = Scan::new(&self.leading, condition, multikey);
        let tails = (scan.listed == self.leading.len()).then(|| match &self.kind {
            Kind::Text(fields) => text_tails(fields, condition),
            Kind::Geo(index) => index.sought(condition, multikey),
            Kind::Wildcard(index) => index.sought(condition),
        });
        let fits = |tails: &Tails| scan.ranges.len() == 1 || scan.ranges.len() * tails.ranges.len() <= RANGES_MAX;
        if let Some(Tails { ranges, worth }) = tails.flatten().filter(fits) {
            (scan.ranges, scan.listed, scan.bounded) = (joined(&scan.ranges, &ranges), scan.listed + worth, true);
        }
        scan
    }
}

fn parse_text(pattern: &mut KeyPattern, leading: usize, options: Value) -> Result<TextFields> {
    let is_text = |field: &&Field| field.order == Order::Text || &*field.path == "_ftsx";
    let end = leading + pattern.fields[leading..].iter().take_while(is_text).count();
    let are_adjacent = pattern.fields[end..].iter().all(|field| !field.is_special());
    ensure!(are_adjacent, CannotCreateIndex, "'text' fields in index must all be adjacent");
    let keyed =
        pattern.fields[leading..end].iter().map(|it| &*it.path).filter(|path| !matches!(*path, "_fts" | "_ftsx"));
    let fields = TextFields::parse(options, keyed)?;
    let (text, one) = (ValueBuf::from("text"), ValueBuf::from(1));
    let given = Value::from(pattern.as_document()).fields();
    let listed =
        given.clone().take(leading).chain([("_fts", text.view()), ("_ftsx", one.view())]).chain(given.skip(end));
    let listed = ValueBuf::document(listed);
    *pattern = KeyPattern::of_index(crate::trusted(listed.view().bytes))?;
    Ok(fields)
}

fn text_tails(fields: &TextFields, condition: &Condition) -> Option<Tails> {
    condition.conjuncts().iter().find_map(|condition| match condition {
        Condition::Special(filter::Special::Text(search)) if search.fields() == Ok(fields) => {
            Some(Tails { ranges: search.terms().map(exact).map(KeyRange::prefixed).collect(), worth: DECISIVE })
        }
        _ => None,
    })
}

/// A string's key by the simple collation.
fn exact(text: &str) -> Vec<u8> {
    let mut key = key::string_prefix(text);
    key.push(0);
    key
}

/// Each of `heads` is one whole value of the leading fields.
fn joined(heads: &[KeyRange], tails: &[KeyRange]) -> Vec<KeyRange> {
    let join = |head: &[u8], KeyRange { start, end }: &KeyRange| {
        work::charge(work::ENTRY_WORK + 2 * head.len() + start.len() + end.len());
        KeyRange { start: [head, start].concat(), end: [head, end].concat() }
    };
    heads.iter().flat_map(|head| tails.iter().map(|tail| join(&head.start, tail))).collect()
}

/// Whether these ranges of stored keys may hold one that starts so.
fn may_hold(ranges: &[KeyRange], start: &[u8]) -> bool {
    let next = ranges.get(ranges.partition_point(|range| *range.end <= *start));
    long::is_long(start) || next.is_some_and(|range| *range.start <= *start || range.start.starts_with(start))
}
