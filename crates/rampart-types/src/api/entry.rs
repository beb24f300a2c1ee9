//! The JSON forms of events and entries.

use crate::{
    AccountKey, Day, DayEnd, Digest, EVENT_VERSION, Entry, EntryContent, Event, EventError,
    EventHeader, EventId, EventKind, FederationId, Nonce, Position, Signature, Verdict,
};
use serde::{Deserialize, Serialize};
use std::fmt;

/// An opaque event body. JSON writes it as hex.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventBody(
    #[serde(serialize_with = "serialize_hex", deserialize_with = "hex::deserialize")] pub Vec<u8>,
);

/// `const_hex` encodes in vector lanes, but its decoder would also accept the prefix `0x`.
fn serialize_hex<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&const_hex::encode(bytes))
}

/// Omits the bytes, because bodies must not appear in diagnostics.
impl fmt::Debug for EventBody {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "EventBody({} bytes)", self.0.len())
    }
}

/// A signed event: the body of `POST /v1/events`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonEvent {
    pub version: u8,
    pub account: AccountKey,
    pub kind: EventKind,
    pub expiry_position: Position,
    pub nonce: Nonce,
    /// `None` in a stub, where JSON must have `null`.
    #[serde(deserialize_with = "Option::deserialize")]
    pub body: Option<EventBody>,
    /// The length of the absent body. Only a stub has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body_length: Option<usize>,
    pub body_hash: Digest,
    pub signature: Signature,
}

/// The kind of an entry: that of its event, or the end of a day. Indexes store the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Registration,
    Vote,
    Post,
    Moderation,
    Control,
    DayEnd,
}

/// An entry of the log. It has either `event` and `verdict`, or `day_end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonEntry {
    pub position: Position,
    pub day: Day,
    pub kind: EntryKind,
    pub id: EventId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event: Option<JsonEvent>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub day_end: Option<DayEnd>,
}

/// The reason that the fields of a JSON event or entry contradict each other.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FieldError {
    #[error(transparent)]
    Event(#[from] EventError),
    #[error("body_hash is {stated}, but the body hashes to {computed}")]
    BodyHash { stated: Digest, computed: Digest },
    #[error("entry id is {stated}, but its content hashes to {computed} in this federation")]
    Id { stated: EventId, computed: EventId },
    #[error("entry kind is {stated}, but its content is of kind {actual}")]
    Kind { stated: EntryKind, actual: EntryKind },
    #[error("an entry must have either event and verdict, or day_end")]
    Content,
    #[error("an event must have either body, or body_length and a body of null")]
    BodyLength,
    #[error("event lacks its body")]
    Stub,
}

impl JsonEvent {
    /// Returns the binary form. Checks the version, sizes and body hash, but not the signature.
    /// A stub is an error.
    pub fn to_event(&self, federation_id: &FederationId) -> Result<Event, FieldError> {
        Some(self.to_event_or_stub(federation_id)?)
            .filter(|it| !it.is_stub())
            .ok_or(FieldError::Stub)
    }

    fn to_event_or_stub(&self, federation_id: &FederationId) -> Result<Event, FieldError> {
        if self.version != EVENT_VERSION {
            return Err(EventError::UnsupportedVersion(self.version).into());
        }
        let Self { account, kind, expiry_position, nonce, .. } = *self;
        let header = EventHeader { account, kind, expiry_position, nonce };
        let event = match (&self.body, self.body_length) {
            (Some(body), None) => Event::new(federation_id, &header, &body.0, |_| self.signature)?,
            (None, Some(length)) => {
                Event::new_stub(federation_id, &header, length, self.body_hash, self.signature)?
            }
            _ => return Err(FieldError::BodyLength),
        };
        match event.get_body_hash() {
            computed if computed == self.body_hash => Ok(event),
            computed => Err(FieldError::BodyHash { stated: self.body_hash, computed }),
        }
    }
}

impl From<&Event> for JsonEvent {
    fn from(event: &Event) -> Self {
        let EventHeader { account, kind, expiry_position, nonce } = event.get_header();
        Self {
            version: EVENT_VERSION,
            account,
            kind,
            expiry_position,
            nonce,
            body: (!event.is_stub()).then(|| EventBody(event.get_body().to_vec())),
            body_length: event.is_stub().then(|| event.get_body_length()),
            body_hash: event.get_body_hash(),
            signature: event.get_signature(),
        }
    }
}

impl JsonEntry {
    /// Returns the binary form. Checks `id`, `kind` and the body hash, but no signature. A stub is
    /// an error, as in [`Entry::decode_all`].
    pub fn to_entry(&self, federation_id: &FederationId) -> Result<Entry, FieldError> {
        Some(self.to_entry_or_stub(federation_id)?)
            .filter(|it| !it.is_stub())
            .ok_or(FieldError::Stub)
    }

    /// Like [`Self::to_entry`], but the caller must classify a stub by a [`crate::BodyPolicy`].
    pub fn to_entry_or_stub(&self, federation_id: &FederationId) -> Result<Entry, FieldError> {
        let content = match (&self.event, self.verdict, &self.day_end) {
            (Some(event), Some(verdict), None) => {
                EntryContent::Event { event: event.to_event_or_stub(federation_id)?, verdict }
            }
            (None, None, Some(day_end)) => EntryContent::DayEnd(Box::new(day_end.clone())),
            _ => return Err(FieldError::Content),
        };
        let entry = Entry { position: self.position, day: self.day, content };
        let (actual, computed) = (EntryKind::from(&entry.content), entry.get_id());
        if entry.is_stub() && entry.is_control_record() {
            Err(FieldError::Stub)
        } else if actual != self.kind {
            Err(FieldError::Kind { stated: self.kind, actual })
        } else if computed != self.id {
            Err(FieldError::Id { stated: self.id, computed })
        } else {
            Ok(entry)
        }
    }
}

impl From<&Entry> for JsonEntry {
    fn from(entry: &Entry) -> Self {
        let (event, verdict, day_end) = match &entry.content {
            EntryContent::Event { event, verdict } => (Some(event.into()), Some(*verdict), None),
            EntryContent::DayEnd(day_end) => (None, None, Some(DayEnd::clone(day_end))),
        };
        let (position, day, kind) = (entry.position, entry.day, EntryKind::from(&entry.content));
        Self { position, day, kind, id: entry.get_id(), event, verdict, day_end }
    }
}

impl From<&EntryContent> for EntryKind {
    fn from(content: &EntryContent) -> Self {
        match content {
            EntryContent::Event { event, .. } => event.get_header().kind.into(),
            EntryContent::DayEnd(_) => Self::DayEnd,
        }
    }
}

impl From<EventKind> for EntryKind {
    fn from(kind: EventKind) -> Self {
        match kind {
            EventKind::Registration => Self::Registration,
            EventKind::Vote => Self::Vote,
            EventKind::Post => Self::Post,
            EventKind::Moderation => Self::Moderation,
            EventKind::Control => Self::Control,
        }
    }
}

macro_rules! display_json_name {
    ($($name:ty),*) => {$(
        /// Writes the name that JSON uses.
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}

display_json_name!(EntryKind, EventKind, Verdict);
