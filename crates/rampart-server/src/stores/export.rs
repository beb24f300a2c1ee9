//! The objects of an export. Each sealed segment is one gzip stream: a version byte, and then its
//! binary pages, each after its length as a `u32`.

mod exporter;

pub(super) use exporter::Exporter;

use super::transfer::{ObjectReader, ObjectSink};
use flate2::{Compression, bufread::GzDecoder, write::GzEncoder};
use rampart_core::ledger::ObjectStore;
use rampart_types::api::{ConfigurationsReply, EntryPage, MAX_STRIPE_PAGE_BYTES};
use rampart_types::{Day, Position, Transition, day_proof::DayProof, encode};
use std::io::{self, BufRead, Read, Write};
use std::{collections::BTreeMap, fmt, sync::Arc};

const EXPORT_VERSION: u8 = 1;
const SEGMENT_PREFIX: &str = "segment-";
const DAY_PROOF_PREFIX: &str = "day-proof-";
const GENESIS_NAME: &str = "genesis.json";
const CHAIN_NAME: &str = "configurations.json";
/// The entries of a page, its proof and its certificate.
const MAX_FRAME_BYTES: usize = MAX_STRIPE_PAGE_BYTES + (1 << 20);
const MAX_CHAIN_BYTES: u64 = 256 << 20;
const MAX_DAY_PROOF_BYTES: u64 = 16 << 20;

/// `segment-FIRST-LAST-REVISION.gz`. An object never changes under its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub first_position: Position,
    pub last_position: Position,
    /// A hash of the positions whose bodies are withheld or erased, or 0 without any.
    revision: u64,
}

/// Decodes the pages of one segment, and verifies none.
pub struct SegmentReader<R>(GzDecoder<R>);

struct SegmentWriter(GzEncoder<ObjectSink>);

/// Reads an export, best in ascending order. Its server may be writing.
pub struct ExportReader {
    store: Arc<dyn ObjectStore>,
    /// By last position.
    names: BTreeMap<Position, SegmentName>,
    /// The open segment, and the first position of the page that was read last.
    cursor: Option<(SegmentName, SegmentReader<ObjectReader>, Option<EntryPage>)>,
}

fn build_format_error(message: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

impl SegmentName {
    fn parse(name: &str) -> Option<Self> {
        let fields = name.strip_prefix(SEGMENT_PREFIX)?.strip_suffix(".gz")?;
        let [first, last, revision] = Vec::from_iter(fields.split('-')).try_into().ok()?;
        let parsed = Self {
            first_position: Position(first.parse().ok()?),
            last_position: Position(last.parse().ok()?),
            revision: u64::from_str_radix(revision, 16).ok()?,
        };
        (parsed.to_string() == name).then_some(parsed)
    }

    fn list_stored(store: &dyn ObjectStore) -> io::Result<impl Iterator<Item = Self> + use<>> {
        Ok(store.list_objects(SEGMENT_PREFIX)?.into_iter().filter_map(|name| Self::parse(&name)))
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, last, revision) = (self.first_position.0, self.last_position.0, self.revision);
        write!(formatter, "{SEGMENT_PREFIX}{first:020}-{last:020}-{revision:016x}.gz")
    }
}

impl<R: BufRead> SegmentReader<R> {
    pub fn new(source: R) -> io::Result<Self> {
        let (mut decoder, mut version) = (GzDecoder::new(source), [0]);
        decoder.read_exact(&mut version)?;
        match version {
            [EXPORT_VERSION] => Ok(Self(decoder)),
            [version] => Err(build_format_error(format_args!(
                "its version is {version}; this release reads version {EXPORT_VERSION}"
            ))),
        }
    }

    /// Returns `None` after the last page.
    pub fn read_page(&mut self) -> io::Result<Option<EntryPage>> {
        let mut length = [0; 4];
        if self.0.read(&mut length[..1])? == 0 {
            return Ok(None);
        }
        self.0.read_exact(&mut length[1..])?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_FRAME_BYTES {
            let message = format!("a page has {length} bytes; the limit is {MAX_FRAME_BYTES}");
            return Err(build_format_error(message));
        }
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes)?;
        borsh::from_slice(&bytes).map(Some)
    }
}

impl SegmentWriter {
    fn create(store: &dyn ObjectStore, name: &SegmentName) -> io::Result<Self> {
        // Most bytes are keys and signatures, so higher levels gain little.
        let sink = ObjectSink(store.create_object(&name.to_string())?);
        let mut encoder = GzEncoder::new(sink, Compression::fast());
        encoder.write_all(&[EXPORT_VERSION]).map(|()| Self(encoder))
    }

    fn append_page(&mut self, page: &EntryPage) -> io::Result<()> {
        self.0.write_all(&encode(&encode(page)))
    }

    fn commit_segment(self) -> io::Result<()> {
        self.0.finish()?.0.commit_object()
    }
}

impl ExportReader {
    /// Lists the segments of `store`.
    pub fn open(store: Arc<dyn ObjectStore>) -> io::Result<Self> {
        let names: Vec<_> = SegmentName::list_stored(&*store)?.collect();
        Ok(Self::with_names(store, names))
    }

    fn with_names(
        store: Arc<dyn ObjectStore>,
        names: impl IntoIterator<Item = SegmentName>,
    ) -> Self {
        Self {
            store,
            names: names.into_iter().map(|it| (it.last_position, it)).collect(),
            cursor: None,
        }
    }

    /// Returns the last position of the newest segment, or 0.
    pub fn get_last_position(&self) -> Position {
        self.names.keys().next_back().copied().unwrap_or_default()
    }

    /// Returns the unverified chain of configurations.
    pub fn read_chain(&self) -> io::Result<Vec<Transition>> {
        let bytes = self.store.read_object(CHAIN_NAME, 0..MAX_CHAIN_BYTES)?;
        let bytes = bytes.ok_or_else(|| io::Error::other(format!("{CHAIN_NAME} is missing")))?;
        let chain: ConfigurationsReply = serde_json::from_slice(&bytes).map_err(|error| {
            build_format_error(format_args!("{CHAIN_NAME} is invalid: {error}"))
        })?;
        Ok(chain.configurations)
    }

    /// Returns the unverified proof of `day`, or `None` if it is missing or no proof.
    pub fn read_day_proof(&self, day: Day) -> io::Result<Option<DayProof>> {
        let bytes =
            self.store.read_object(&format!("{DAY_PROOF_PREFIX}{day}"), 0..MAX_DAY_PROOF_BYTES)?;
        Ok(bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()))
    }

    /// Returns the unverified page that starts at `position`, or else the last one before it.
    pub fn read_page(&mut self, position: Position) -> io::Result<EntryPage> {
        match self.read_listed_page(position) {
            // An erasure has replaced the object, or the export has grown.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                *self = Self::open(self.store.clone())?;
                self.read_listed_page(position)
            }
            result => result,
        }
    }

    fn read_listed_page(&mut self, position: Position) -> io::Result<EntryPage> {
        let name = self.names.range(position..).next().map(|(_, name)| *name);
        let Some(name) = name.filter(|it| it.first_position <= position) else {
            let message = format!("the export has no segment with position {position}");
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        };
        self.advance_cursor(name, position)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot read {name}: {error}")))
    }

    /// The cursor holds the page after the returned one, and reads the checksum after the last.
    fn advance_cursor(&mut self, name: SegmentName, position: Position) -> io::Result<EntryPage> {
        let is_due = |page: &EntryPage| page.first_position <= position;
        let cursor =
            self.cursor.take().filter(|it| it.0 == name && it.2.as_ref().is_some_and(is_due));
        let (mut reader, mut next_page) = match cursor {
            Some((_, reader, page)) => (reader, page),
            None => {
                let source = ObjectReader::new(self.store.clone(), &name.to_string());
                let mut reader = SegmentReader::new(source)?;
                let page = reader.read_page()?;
                (reader, page)
            }
        };
        let mut page = None;
        while let Some(due_page) = next_page.take_if(|it| is_due(it)) {
            (page, next_page) = (Some(due_page), reader.read_page()?);
        }
        self.cursor = Some((name, reader, next_page));
        page.ok_or_else(|| build_format_error(format_args!("it lacks position {position}")))
    }
}
