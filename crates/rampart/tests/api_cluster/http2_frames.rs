//! Raw HTTP/2 frames, for what no client library sends.

use std::{io::Read, net::TcpStream};

pub const DATA_FRAME: u8 = 0;
pub const HEADERS_FRAME: u8 = 1;
pub const RESET_FRAME: u8 = 3;
pub const SETTINGS_FRAME: u8 = 4;
pub const PING_FRAME: u8 = 6;
pub const UNKNOWN_FRAME: u8 = 0xf0;
pub const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

pub fn encode_http2_request(path: &str, stream_id: u32) -> Vec<u8> {
    let header_block = [&[0x82, 0x86, 4, path.len() as u8], path.as_bytes(), b"\x01\x01x"].concat();
    encode_frame(HEADERS_FRAME, 5, stream_id, &header_block)
}

/// Returns the kind, the flags and the payload of the next frame, or `None` if the connection ends.
pub fn read_frame(mut reader: impl Read) -> Option<(u8, u8, Vec<u8>)> {
    let mut header = [0; 9];
    reader.read_exact(&mut header).ok()?;
    let mut payload = vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
    reader.read_exact(&mut payload).ok()?;
    Some((header[3], header[4], payload))
}

/// Returns the payload of the next frame of `kind`, or `None` if the connection ends.
pub fn read_until_frame(stream: &TcpStream, kind: u8) -> Option<Vec<u8>> {
    std::iter::from_fn(|| read_frame(stream)).find(|frame| frame.0 == kind).map(|frame| frame.2)
}

pub fn encode_oversized_header_block() -> Vec<u8> {
    // A field of 127 bytes that enters the HPACK table, and 150 references to it.
    let field = [&[0x40, 1, b'x', 126][..], &[b'x'; 126], &[0xbe; 150]].concat();
    [&encode_http2_request("/livez", 1)[9..], &field].concat()
}

pub fn encode_submission_header_block(content_length: usize) -> Vec<u8> {
    let digits = content_length.to_string();
    let fields = b"\x83\x86\x04\x0a/v1/events\x01\x01x\x0f\x0d";
    [&fields[..], &[digits.len() as u8], digits.as_bytes()].concat()
}
