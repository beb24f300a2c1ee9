//! Applies [`HEADER_TIMEOUT`] to the header blocks of HTTP/2, which `h2` reports only when complete.

use super::{HEADER_TIMEOUT, HTTP2_PREFACE};
use std::{pin::Pin, task::Context};
use tokio::time::{Sleep, sleep};

const FRAME_HEADER_BYTES: usize = 9;
const HEADERS_FRAME: u8 = 1;
const CONTINUATION_FRAME: u8 = 9;
const END_HEADERS_FLAG: u8 = 4;

/// Follows the frame boundaries of a connection's input.
pub(super) struct HeaderTimer {
    frame_header: [u8; FRAME_HEADER_BYTES],
    frame_header_length: usize,
    /// The bytes before the next frame header.
    remaining_bytes: usize,
    is_in_block: bool,
    has_end_flag: bool,
    /// Starts when the current block first waits for input.
    timer: Option<Pin<Box<Sleep>>>,
}

impl HeaderTimer {
    pub fn new() -> Self {
        Self {
            frame_header: [0; _],
            frame_header_length: 0,
            remaining_bytes: HTTP2_PREFACE.len(),
            is_in_block: false,
            has_end_flag: false,
            timer: None,
        }
    }

    /// Returns the number of header blocks that start in `input`.
    pub fn observe_input(&mut self, mut input: &[u8]) -> usize {
        let mut block_count = 0;
        loop {
            let skipped_bytes = self.remaining_bytes.min(input.len());
            self.remaining_bytes -= skipped_bytes;
            if self.remaining_bytes == 0 && self.has_end_flag {
                (self.is_in_block, self.has_end_flag, self.timer) = (false, false, None);
            }
            let Some((byte, remainder)) = input[skipped_bytes..].split_first() else {
                return block_count;
            };
            input = remainder;
            self.frame_header[self.frame_header_length] = *byte;
            self.frame_header_length = (self.frame_header_length + 1) % FRAME_HEADER_BYTES;
            if self.frame_header_length == 0 {
                let [high, middle, low, kind, flags, ..] = self.frame_header;
                self.remaining_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                block_count += usize::from(kind == HEADERS_FRAME);
                self.is_in_block = matches!(kind, HEADERS_FRAME | CONTINUATION_FRAME);
                self.has_end_flag = flags & END_HEADERS_FLAG != 0;
                self.timer.take_if(|_| !self.is_in_block);
            }
        }
    }

    /// Returns whether a header block has timed out. Call it only when the socket has no input, so
    /// that the server's own pauses in reading close no connection.
    pub fn has_expired(&mut self, context: &mut Context<'_>) -> bool {
        let start_timer = || Box::pin(sleep(HEADER_TIMEOUT));
        // An incomplete frame header may start a header block.
        (self.is_in_block || self.frame_header_length > 0)
            && self.timer.get_or_insert_with(start_timer).as_mut().poll(context).is_ready()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::Waker;

    #[tokio::test(start_paused = true)]
    async fn only_a_pause_inside_a_header_block_or_a_frame_header_expires() {
        let encode_frame = |kind, flags| [0, 0, 2, kind, flags, 0, 0, 0, 1, 0x82, 0x86];
        let frames = [
            encode_frame(HEADERS_FRAME, 0),
            encode_frame(CONTINUATION_FRAME, END_HEADERS_FLAG),
            encode_frame(0, 0),
        ];
        let (mut timer, context) = (HeaderTimer::new(), &mut Context::from_waker(Waker::noop()));
        timer.observe_input(HTTP2_PREFACE);
        for (byte_count, byte) in (1..).zip(frames.concat()) {
            timer.observe_input(&[byte]);
            let block_bytes = 2 * frames[0].len();
            let expected =
                byte_count != block_bytes && byte_count < block_bytes + FRAME_HEADER_BYTES;
            assert_eq!(timer.has_expired(context), expected && byte_count % block_bytes > 1);
            sleep(HEADER_TIMEOUT).await;
            assert_eq!(timer.has_expired(context), expected, "after {byte_count} bytes");
        }
    }
}
