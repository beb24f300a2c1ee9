//! The objects of an export. Each sealed segment is one gzip stream: a version byte, and then its
//! binary pages, each after its length as a `u32`.

mod exporter;
mod inventory;
mod source;
mod void;

pub(super) use exporter::Exporter;

use super::transfer::ObjectReader;
use flate2::{Compression, bufread::GzDecoder, write::GzEncoder};
use rampart_core::ledger::ObjectStore;
use rampart_types::api::{ConfigurationsReply, EntryPage, MAX_STRIPE_PAGE_BYTES};
use rampart_types::{Day, Federation, Position, Transition, day_proof::DayProof, encode};
use std::io::{self, BufRead, Read, Write};
use std::{collections::BTreeSet, fmt, ops::RangeInclusive, sync::Arc};

const EXPORT_VERSION: u8 = 1;
const SEGMENT_PREFIX: &str = "segment-";
const VOID_PREFIX: &str = "void-";
const DAY_PROOF_PREFIX: &str = "day-proof-";
const GENESIS_NAME: &str = "genesis.json";
const CHAIN_NAME: &str = "configurations.json";
/// Holds in decimal the position up to which the export is complete, so that a partial copy fails.
const LAST_POSITION_NAME: &str = "last-position";
/// Each object of an export starts with one of these.
pub(super) const OBJECT_PREFIXES: [&str; 6] =
    [SEGMENT_PREFIX, VOID_PREFIX, DAY_PROOF_PREFIX, GENESIS_NAME, CHAIN_NAME, LAST_POSITION_NAME];
/// The entries of a page, its proof and its certificate.
const MAX_FRAME_BYTES: usize = MAX_STRIPE_PAGE_BYTES + (1 << 20);
/// The limit on each object other than a segment.
const MAX_METADATA_BYTES: u64 = 256 << 20;

/// `segment-FIRST-LAST-REVISION.gz`. The name does not show which branch of the log the object holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub first_position: Position,
    pub last_position: Position,
    /// A hash of the positions whose bodies are withheld or erased, or 0 without any.
    revision: u64,
}

/// Decodes the pages of one segment, and verifies none.
pub struct SegmentReader<R>(GzDecoder<R>);

struct SegmentWriter<W: Write>(GzEncoder<W>);

/// Reads an export, best in ascending order. Its server may be writing.
pub struct ExportReader {
    store: Arc<dyn ObjectStore>,
    names: BTreeSet<SegmentName>,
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

    fn list_stored(store: &dyn ObjectStore) -> io::Result<BTreeSet<Self>> {
        Ok(store.list_objects(SEGMENT_PREFIX)?.iter().filter_map(|it| Self::parse(it)).collect())
    }

    /// Returns the range of the names whose first position is among `positions`.
    fn build_range(positions: RangeInclusive<Position>) -> RangeInclusive<Self> {
        let build_name = |first_position, value| Self {
            first_position,
            last_position: Position(value),
            revision: value,
        };
        build_name(*positions.start(), 0)..=build_name(*positions.end(), u64::MAX)
    }

    fn open_object(&self, store: &Arc<dyn ObjectStore>) -> io::Result<SegmentReader<ObjectReader>> {
        SegmentReader::new(ObjectReader::new(store.clone(), &self.to_string()))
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

impl<W: Write> SegmentWriter<W> {
    fn new(sink: W) -> io::Result<Self> {
        // Most bytes are keys and signatures, so higher levels gain little.
        let mut encoder = GzEncoder::new(sink, Compression::fast());
        encoder.write_all(&[EXPORT_VERSION]).map(|()| Self(encoder))
    }

    fn append_page(&mut self, page: &EntryPage) -> io::Result<()> {
        self.0.write_all(&encode(&encode(page)))
    }

    fn finish_segment(self) -> io::Result<W> {
        self.0.finish()
    }
}

impl ExportReader {
    /// Lists the segments of `store`.
    pub fn open(store: Arc<dyn ObjectStore>) -> io::Result<Self> {
        Ok(Self { names: SegmentName::list_stored(&*store)?, store, cursor: None })
    }

    /// Lists the segments again.
    pub fn refresh_names(&mut self) -> io::Result<()> {
        Self::open(self.store.clone()).map(|this| *self = this)
    }

    /// Returns the objects that start at one of `positions`, in ascending order.
    pub fn list_segments(&self, positions: RangeInclusive<Position>) -> Vec<SegmentName> {
        self.names.range(SegmentName::build_range(positions)).copied().collect()
    }

    /// Returns the last position of the newest segment, or 0.
    pub fn get_last_position(&self) -> Position {
        self.names.last().map(|name| name.last_position).unwrap_or_default()
    }

    /// Returns `None` if the object `name` is missing, and an error if it is damaged or unreachable.
    fn read_metadata<T, E: fmt::Display>(
        &self,
        name: &str,
        parse: impl FnOnce(&[u8]) -> Result<T, E>,
    ) -> io::Result<Option<T>> {
        let bytes = (self.store.read_object(name, 0..MAX_METADATA_BYTES)).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read {name}: {error}"))
        })?;
        let result = bytes.map(|bytes| parse(&bytes)).transpose();
        result.map_err(|error| build_format_error(format_args!("{name} is invalid: {error}")))
    }

    /// Returns the federation of the export's own genesis file.
    pub fn read_federation(&self) -> io::Result<Federation> {
        self.read_metadata(GENESIS_NAME, |it| Federation::from_json(&String::from_utf8_lossy(it)))?
            .ok_or_else(|| io::Error::other(format!("{GENESIS_NAME} is missing")))
    }

    /// Returns the unverified chain of configurations.
    pub fn read_chain(&self) -> io::Result<Vec<Transition>> {
        self.read_metadata(CHAIN_NAME, |it| serde_json::from_slice::<ConfigurationsReply>(it))?
            .map(|chain| chain.configurations)
            .ok_or_else(|| io::Error::other(format!("{CHAIN_NAME} is missing")))
    }

    /// Returns the position that the export had reached, or `None` if its server has stated none.
    pub fn read_stated_position(&self) -> io::Result<Option<Position>> {
        let parse = |bytes: &[u8]| {
            let text = String::from_utf8_lossy(bytes);
            let number = text.strip_suffix('\n').and_then(|it| it.parse().ok());
            number.map(Position).ok_or("expected a line with a position")
        };
        self.read_metadata(LAST_POSITION_NAME, parse)
    }

    /// Returns the unverified proof of `day`, or `None` if it is missing.
    pub fn read_day_proof(&self, day: Day) -> io::Result<Option<DayProof>> {
        self.read_metadata(&format!("{DAY_PROOF_PREFIX}{day}"), borsh::from_slice)
    }

    /// Opens one object. The error for a missing one is [`io::ErrorKind::NotFound`].
    pub fn open_segment(
        &self,
        name: &SegmentName,
    ) -> io::Result<SegmentReader<impl BufRead + use<>>> {
        name.open_object(&self.store)
    }

    /// Returns the unverified page that starts at `position`, or else the last one before it.
    pub fn read_page(&mut self, position: Position) -> io::Result<EntryPage> {
        match self.read_listed_page(position) {
            // An erasure has replaced the object, or the export has grown.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.refresh_names()?;
                self.read_listed_page(position)
            }
            result => result,
        }
    }

    fn read_listed_page(&mut self, position: Position) -> io::Result<EntryPage> {
        let name = self.names.range(SegmentName::build_range(Position(0)..=position)).next_back();
        let Some(name) = name.copied().filter(|it| it.last_position >= position) else {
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
                let mut reader = name.open_object(&self.store)?;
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
