//! The uncompressed contents of an exported segment. The check compresses them, because no mutation
//! passes the checksum of gzip.

use flate2::{Compression, bufread::GzEncoder};
use rampart_server::stores::SegmentReader;
use rampart_types::{FederationId, Position, api::EntryPage, encode};
use std::io::{self, BufReader};

fn read_pages(input: &[u8]) -> io::Result<Vec<EntryPage>> {
    let mut reader =
        SegmentReader::new(BufReader::new(GzEncoder::new(input, Compression::none())))?;
    std::iter::from_fn(|| reader.read_page().transpose()).collect()
}

fn encode_pages(pages: &[EntryPage]) -> Vec<u8> {
    [1].into_iter().chain(pages.iter().flat_map(|page| encode(&encode(page)))).collect()
}

pub fn check_input(input: &[u8]) -> bool {
    let Ok(pages) = read_pages(input) else { return false };
    assert_eq!(encode_pages(&pages), input);
    pages.iter().all(|page| page.verify_inclusion(&FederationId::default()).is_ok())
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let page = EntryPage {
        first_position: Position(1),
        certificate: None,
        proof: vec![Default::default()],
        encoded_entries: Default::default(),
    };
    vec![encode_pages(&[page.clone(), page])]
}
