//! The short encoding of a vertex on a link (Z3). The decoder restores every field, so digests,
//! signatures and records use the canonical encoding alone.
//!
//! A bit stream holds the numbers and the server sets. The fixed-size fields follow it, and the batch
//! header comes last, so that a sender can cut it off.

use super::bit_reader::BitReader;
use bitstream_io::{BitWrite, BitWriter, LittleEndian};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    BatchHeader, COMPRESSED_SHARE_BYTES, ConfigurationNumber, Digest, EdgeGroup, MAX_GC_DEPTH,
    MAX_SERVER_COUNT, Round, ServerIndex, ServerSet, Signature, SignatureShare, Vertex, VertexBody,
};
use std::io::{self, Read, Write};

/// A decoded vertex that still lacks its batch header.
pub(super) struct PartialVertex {
    pub configuration_number: ConfigurationNumber,
    pub has_batch: bool,
    body: VertexBody,
    signature: Signature,
}

impl PartialVertex {
    /// Returns the vertex with `batch`.
    pub fn complete_vertex(self, batch: Option<BatchHeader>) -> Vertex {
        Vertex::new(VertexBody { batch, ..self.body }, |_| self.signature)
    }
}

/// Appends the encoding of `vertex`, which belongs to the DAG of `configuration_number`.
pub(super) fn write_vertex(
    output: &mut Vec<u8>,
    configuration_number: ConfigurationNumber,
    vertex: &Vertex,
) -> io::Result<()> {
    let (share_prefix, share_suffix) = vertex.coin_share.0.split_at(COMPRESSED_SHARE_BYTES);
    let has_share_suffix = share_suffix.iter().any(|byte| *byte != 0);
    let named_servers = (vertex.edges.iter())
        .fold(vertex.suspected, |set, group| set | group.parents | group.unacknowledged);
    let index_count = count_indexes(&named_servers);

    let mut bits = BitWriter::endian(&mut *output, LittleEndian);
    bits.write_unsigned_vbr::<4, _>(configuration_number.0)?;
    bits.write_unsigned_vbr::<8, _>(vertex.round.0)?;
    bits.write_unsigned_vbr::<6, _>(vertex.author.0)?;
    bits.write_unsigned_vbr::<6, _>(index_count)?;
    bits.write_unsigned_vbr::<3, _>(vertex.edges.len() as u32)?;
    for group in &vertex.edges {
        bits.write_unsigned_vbr::<3, _>(group.depth)?;
        write_set(&mut bits, &group.parents, index_count)?;
        write_set(&mut bits, &group.unacknowledged, index_count)?;
    }
    write_set(&mut bits, &vertex.suspected, index_count)?;
    for flag in [has_share_suffix, vertex.day_certificate.is_some(), vertex.batch.is_some()] {
        bits.write_bit(flag)?;
    }
    bits.byte_align()?;

    vertex.edges.iter().try_for_each(|group| group.parents_digest.serialize(output))?;
    output.write_all(if has_share_suffix { &vertex.coin_share.0 } else { share_prefix })?;
    vertex.day_certificate.iter().try_for_each(|certificate| certificate.serialize(output))?;
    vertex.get_signature().serialize(output)?;
    vertex.batch.iter().try_for_each(|header| header.serialize(output))
}

/// Decodes a vertex up to its batch header, and advances `input` to there.
pub(super) fn read_vertex(input: &mut &[u8]) -> io::Result<PartialVertex> {
    let mut bits = BitReader::new(input);
    let configuration_number = ConfigurationNumber(bits.read_varint(4)?);
    let round = Round(bits.read_varint(8)?);
    let author = ServerIndex(bits.read_varint(6)?);
    let index_count = check_limit(bits.read_varint(6)?, MAX_INDEX_COUNT, "indexes")?;
    let group_count = check_limit(bits.read_varint(3)?, MAX_GC_DEPTH as u32, "edge groups")?;
    let mut edges = Vec::with_capacity(group_count as usize);
    for _ in 0..group_count {
        edges.push(EdgeGroup {
            depth: bits.read_varint(3)?,
            parents: read_set(&mut bits, index_count)?,
            unacknowledged: read_set(&mut bits, index_count)?,
            parents_digest: Digest::default(),
        });
    }
    let suspected = read_set(&mut bits, index_count)?;
    let (has_share_suffix, has_day_certificate, has_batch) =
        (bits.read_bit(), bits.read_bit(), bits.read_bit());
    *input = bits.get_remaining_bytes()?;

    for group in &mut edges {
        group.parents_digest = Digest::deserialize(input)?;
    }
    let mut coin_share = SignatureShare::default();
    let share_bytes = if has_share_suffix { coin_share.0.len() } else { COMPRESSED_SHARE_BYTES };
    input.read_exact(&mut coin_share.0[..share_bytes])?;
    let day_certificate =
        has_day_certificate.then(|| BorshDeserialize::deserialize(input)).transpose()?;
    let body =
        VertexBody { round, author, edges, suspected, batch: None, coin_share, day_certificate };
    let signature = Signature::deserialize(input)?;
    Ok(PartialVertex { configuration_number, has_batch, body, signature })
}

const MAX_INDEX_COUNT: u32 = MAX_SERVER_COUNT as u32;

/// Returns the highest index in `set` plus 1, or 0.
fn count_indexes(set: &ServerSet) -> u32 {
    let words = set.as_words();
    let index = words.iter().rposition(|word| *word != 0);
    index.map_or(0, |index| 64 * (index as u32 + 1) - words[index].leading_zeros())
}

/// Returns the number of low bits in the Rice code of the gaps between `listed_count` of
/// `index_count` indexes. With 0 the code is a bitmap.
fn compute_rice_parameter(listed_count: u32, index_count: u32) -> u32 {
    ((index_count - listed_count) / listed_count).max(1).ilog2()
}

/// Writes the members of `set`, or the other indexes below `index_count` if those are fewer.
fn write_set(bits: &mut impl BitWrite, set: &ServerSet, index_count: u32) -> io::Result<()> {
    let is_complement = 2 * set.len() > index_count as usize;
    let listed =
        if is_complement { ServerSet::from_prefix(index_count as usize) - *set } else { *set };
    let listed_count = listed.len() as u32;
    bits.write_bit(is_complement)?;
    bits.write_unsigned_vbr::<4, _>(listed_count)?;
    let mut next_index = 0;
    for index in listed.iter().map(|server| u32::from(server.0)) {
        let (gap, bit_count) =
            (index - next_index, compute_rice_parameter(listed_count, index_count));
        bits.write_unary::<1>(gap >> bit_count)?;
        bits.write_unsigned_var(bit_count, gap & ((1 << bit_count) - 1))?;
        next_index = index + 1;
    }
    Ok(())
}

fn read_set(bits: &mut BitReader, index_count: u32) -> io::Result<ServerSet> {
    let is_complement = bits.read_bit();
    let listed_count = check_limit(bits.read_varint(4)?, index_count, "set members")?;
    let mut listed = ServerSet::EMPTY;
    if listed_count > 0 {
        let (bit_count, mut next_index) = (compute_rice_parameter(listed_count, index_count), 0);
        for _ in 0..listed_count {
            let gap = bits.read_rice_code(bit_count)?.min(index_count.into()) as u32;
            next_index = check_limit(next_index + gap + 1, index_count, "indexes in a set")?;
            listed.insert(ServerIndex(next_index as u16 - 1));
        }
    }
    Ok(if is_complement { ServerSet::from_prefix(index_count as usize) - listed } else { listed })
}

#[inline]
fn check_limit(count: u32, max_count: u32, item_name: &str) -> io::Result<u32> {
    if count > max_count {
        let message = format!("found {count} {item_name}; the limit is {max_count}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(count)
}
