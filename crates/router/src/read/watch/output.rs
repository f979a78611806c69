//! A stream's pipeline, and the splitting of events that are too large to send.

use std::hash::Hasher;

use bson::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr, rawdoc};
use siphasher::sip::SipHasher13;
use waybill_document::{
    Code, DOCUMENT_BYTES_MAX, Environment, Filter, PARSED_GROWTH, PatternMeter, Pipeline, Variables, field,
    may_be_random, trusted,
};
use waybill_protocol::Document;

use crate::changes::{Part, ResumeToken};
use crate::error::Cause;
use crate::operation::Operation;
use crate::read::aggregate::bind;

const SPLIT: &str = "$changeStreamSplitLargeEvent";
/// Each gives one document for one, or none.
const STAGES: [&str; 8] =
    ["$addFields", "$match", "$project", "$redact", "$replaceRoot", "$replaceWith", "$set", "$unset"];
/// Drivers allow a reply this much more than a document, so a largest document fits a fragment of its own.
const FRAGMENT_BYTES_MAX: usize = DOCUMENT_BYTES_MAX + (8 << 10);

pub(super) struct Output {
    pipeline: Option<Pipeline>,
    /// The `$match` stages that it begins with.
    filter: Option<Filter>,
    filter_bytes: usize,
    may_split: bool,
}

impl Output {
    pub(super) async fn parse(operation: &Operation, mut stages: &[Document]) -> Result<Self, Cause> {
        let split = stages.split_last().filter(|(last, _)| field(trusted(last), SPLIT).is_some());
        if let Some((last, rest)) = split {
            if trusted(last) != &*rawdoc! { "$changeStreamSplitLargeEvent": {} } {
                return Err(Cause::new(Code(7182800), format!("{SPLIT} takes an empty object")));
            }
            stages = rest;
        }
        let names = || stages.iter().flat_map(|stage| trusted(stage).iter().flatten()).map(|(name, _)| name.as_str());
        if names().any(|name| name == SPLIT) {
            return Err(Cause::new(Code(7182802), format!("{SPLIT} can only be used once, as the last stage")));
        }
        let bound = bind(&Variables::new(None, operation.time())?, stages)?;
        let environment = Environment {
            resources: operation.resources(),
            seed: operation.worker.random().into(),
            collation: operation.collation.unwrap_or_default(),
            database: "events".to_owned(),
            given: [(String::new(), Default::default())].into(),
            ..Environment::default()
        };
        let pipeline = Pipeline::parse(Some(""), &bound, environment)?;
        if let Some(name) = names().find(|name| !STAGES.contains(name)) {
            return Err(Cause::new(
                Code::IllegalOperation,
                format!("{name} is not permitted in a $changeStream pipeline"),
            ));
        }
        let matches = bound.into_iter().map_while(|stage| stage.ok()?.as_document()?.get_document("$match").ok());
        // An event that passes is tested again by the pipeline, which would draw twice.
        let matches: RawArrayBuf = matches.take_while(|filter| !may_be_random(filter.as_bytes())).collect();
        let (written, patterns) = (rawdoc! { "$and": matches }, PatternMeter::start());
        let filter =
            Filter::parse(&operation.collation.unwrap_or_default().attach(&written)).ok().filter(Filter::is_plain);
        let filter_bytes = filter.as_ref().map_or(0, |_| PARSED_GROWTH * written.as_bytes().len() + patterns.bytes());
        let pipeline = (!stages.is_empty()).then_some(pipeline);
        Ok(Self { pipeline, filter, filter_bytes, may_split: split.is_some() })
    }

    /// The pipeline counts its own.
    pub(super) fn bytes(&self) -> usize {
        self.filter_bytes
    }

    pub(super) fn filter(&self) -> Option<&Filter> {
        self.filter.as_ref()
    }

    /// For an event that has `null` for those that it lacks.
    pub(super) fn drops_with_any_images(&self, event: &RawDocument) -> bool {
        let is_missing =
            |path: &str| path.split('.').next().and_then(|name| field(event, name)) == Some(RawBsonRef::Null);
        self.filter.as_ref().is_some_and(|filter| filter.may_match(event, &is_missing).is_ok_and(|may| !may))
    }

    pub(super) fn transform(
        &mut self,
        token: &ResumeToken,
        event: RawDocumentBuf,
    ) -> Result<Option<RawDocumentBuf>, Cause> {
        let Some(pipeline) = &mut self.pipeline else { return Ok(Some(event)) };
        let Some(result) = pipeline.transform(event)? else { return Ok(None) };
        if field(&result, "_id").and_then(|id| id.as_document()) != Some(&token.to_document()) {
            let message = "the pipeline has changed or removed an event's _id, which is its resume token";
            return Err(Cause::new(Code::ChangeStreamFatalError, message));
        }
        Ok(Some(result))
    }

    /// The event itself, if it fits. Fields are never divided. A backup's reader takes larger fragments than a driver does, as
    /// it must: a token spells out its document's `_id`, which may be long.
    pub(super) fn split(
        &self,
        token: ResumeToken,
        event: RawDocumentBuf,
        is_for_backup: bool,
    ) -> Result<Vec<(ResumeToken, RawDocumentBuf)>, Cause> {
        let bytes = event.as_bytes().len();
        if bytes <= DOCUMENT_BYTES_MAX {
            return Ok(vec![(token, event)]);
        }
        let too_large = |advice: &str| {
            Err(Cause::new(Code::BSONObjectTooLarge, format!("an event of {bytes} bytes is too large to send{advice}")))
        };
        if !self.may_split {
            return too_large(&format!("; end the pipeline with {SPLIT}"));
        }
        let room = DOCUMENT_BYTES_MAX - token.to_document().as_bytes().len() - 64;
        let mut bodies: Vec<RawDocumentBuf> = Vec::new();
        for element in event.iter_elements().flatten().filter(|element| element.key().as_str() != "_id") {
            if bodies.last().is_none_or(|body| body.as_bytes().len() + element.key().len() + element.size() > room) {
                bodies.push(RawDocumentBuf::new());
            }
            bodies.last_mut().expect("just ensured").append(element.key(), element.value()?);
        }
        let (mut fragments, mut so_far) = (Vec::new(), SipHasher13::new_with_keys(0, bodies.len() as u64));
        for (number, body) in (1..Part::WHOLE.0).zip(&bodies) {
            let mut token = token.with(if usize::from(number) == bodies.len() { Part::WHOLE } else { Part(number) });
            if token.is_inside_event() {
                so_far.write(body.as_bytes());
                token.digest = Some(so_far.finish());
            }
            let mut fragment = rawdoc! { "_id": token.to_document() };
            fragment.append(cstr!("splitEvent"), rawdoc! { "fragment": i32::from(number), "of": bodies.len() as i32 });
            body.iter().flatten().for_each(|(name, value)| fragment.append(name, value));
            let fits = is_for_backup || fragment.as_bytes().len() <= FRAGMENT_BYTES_MAX;
            fragments.extend(fits.then_some((token, fragment)));
        }
        if fragments.len() == bodies.len() { Ok(fragments) } else { too_large(", even in fragments") }
    }
}
