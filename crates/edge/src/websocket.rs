//! The server's side of RFC 6455 framing, on buffers that the caller owns.

use std::io::Cursor;

use lanternpost_wire::Denial;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// The opcode of a text message.
pub const TEXT: u8 = 1;
/// That of a binary one.
pub const BINARY: u8 = 2;
/// That of a goodbye.
pub const CLOSE: u8 = 8;
/// That of a ping.
pub const PING: u8 = 9;
/// That of its answer.
pub const PONG: u8 = 10;
/// What a goodbye holds when nothing is wrong.
pub const NORMAL_CLOSURE: &[u8] = &1000u16.to_be_bytes();
const MAX_CONTROL_BYTES: usize = 125;

/// Appends the header of a whole, unmasked frame.
pub fn header(opcode: u8, length: usize, out: &mut Vec<u8>) {
    let header = FrameHeader { opcode: opcode.into(), ..FrameHeader::default() };
    header.format(length as u64, out).expect("a header is written to memory");
}

/// What one frame amounts to.
#[derive(Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// A whole message.
    Binary(std::borrow::Cow<'a, [u8]>),
    /// It is to be answered with the same bytes.
    Ping(&'a [u8]),
    /// A goodbye.
    Close,
    /// The answer to a ping.
    Pong,
    /// A part of a message.
    Nothing,
}

/// Joins one connection's frames into messages of up to `MAX_BYTES`.
#[derive(Default)]
pub struct Decoder<const MAX_BYTES: usize> {
    fragments: Option<Vec<u8>>,
}

impl<const MAX_BYTES: usize> Decoder<MAX_BYTES> {
    /// How much it has of an unfinished message.
    pub fn held_bytes(&self) -> usize {
        self.fragments.as_ref().map_or(0, Vec::len)
    }

    /// Unmasks the first frame of `input`, if all of it is there, and returns it with its length.
    /// A frame that is too long is refused as soon as its header says so.
    pub fn next<'a>(
        &mut self,
        input: &'a mut [u8],
    ) -> Result<Option<(Message<'a>, usize)>, Denial> {
        let malformed = |why: &str| Denial::Malformed(why.into());
        let mut cursor = Cursor::new(&*input);
        let parsed =
            FrameHeader::parse(&mut cursor).map_err(|error| malformed(&error.to_string()))?;
        let Some((header, length)) = parsed else { return Ok(None) };
        let (start, length) =
            (cursor.position() as usize, usize::try_from(length).unwrap_or(usize::MAX));
        let mask = header.mask.ok_or_else(|| malformed("a WebSocket frame is not masked"))?;
        if header.rsv1 || header.rsv2 || header.rsv3 {
            return Err(malformed("no WebSocket extension was agreed"));
        }
        match (header.opcode, &self.fragments) {
            (OpCode::Data(Data::Binary), None) | (OpCode::Data(Data::Continue), Some(_)) => {
                let whole = length.saturating_add(self.held_bytes());
                Denial::check_limit("a frame's size in bytes", whole, MAX_BYTES)?;
            }
            (OpCode::Control(_), _) if header.is_final && length <= MAX_CONTROL_BYTES => {}
            (OpCode::Data(Data::Text), _) => {
                return Err(malformed("frames must be binary, not text"));
            }
            _ => return Err(malformed("a WebSocket frame is out of place")),
        }
        let Some(payload) = input.get_mut(start..start + length) else { return Ok(None) };
        unmask(payload, mask);
        let message = match header.opcode {
            OpCode::Control(Control::Ping) => Message::Ping(payload),
            OpCode::Control(Control::Close) => Message::Close,
            OpCode::Control(Control::Pong) => Message::Pong,
            OpCode::Control(_) => Message::Nothing,
            OpCode::Data(Data::Binary) if header.is_final => Message::Binary((&*payload).into()),
            OpCode::Data(_) => {
                self.fragments.get_or_insert_default().extend_from_slice(payload);
                let whole = self.fragments.take_if(|_| header.is_final);
                whole.map_or(Message::Nothing, |whole| Message::Binary(whole.into()))
            }
        };
        Ok(Some((message, start + length)))
    }
}

fn unmask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tungstenite::protocol::frame::Frame;

    use super::*;

    const MAX_FRAME_BYTES: usize = 100_000;
    type Decoder = super::Decoder<MAX_FRAME_BYTES>;

    fn masked(mut frame: Frame) -> Vec<u8> {
        frame.header_mut().mask = Some([1, 22, 133, 244]);
        let mut bytes = Vec::new();
        frame.format(&mut bytes).unwrap();
        bytes
    }

    fn data(payload: &[u8], kind: Data, is_final: bool) -> Vec<u8> {
        masked(Frame::message(payload.to_vec(), OpCode::Data(kind), is_final))
    }

    #[test]
    fn a_frame_is_decoded_only_once_all_of_it_is_there() {
        for length in [0, 1, 5, 125, 126, 65_535, 65_537] {
            let payload: Vec<u8> = (0..length).map(|i| i as u8).collect();
            let mut bytes = data(&payload, Data::Binary, true);
            let whole = bytes.len();
            for cut in (0..whole).take(20).chain([whole - 1]) {
                assert_eq!(Decoder::default().next(&mut bytes[..cut]), Ok(None));
            }
            assert_eq!(
                Decoder::default().next(&mut bytes),
                Ok(Some((Message::Binary(payload.into()), whole)))
            );
        }
    }

    #[test]
    fn fragments_join_around_a_ping() {
        let mut decoder = Decoder::default();
        assert_eq!(
            decoder.next(&mut data(b"lan", Data::Binary, false)).unwrap().unwrap().0,
            Message::Nothing
        );
        assert_eq!(
            decoder.next(&mut masked(Frame::ping(&b"?"[..]))).unwrap().unwrap().0,
            Message::Ping(b"?")
        );
        let mut last = data(b"tern", Data::Continue, true);
        assert_eq!(decoder.next(&mut last).unwrap().unwrap().0, Message::Binary(b"lantern".into()));
        assert_eq!(decoder.held_bytes(), 0);
    }

    #[test]
    fn too_long_a_message_is_refused_at_its_header() {
        let mut decoder = Decoder::default();
        decoder.next(&mut data(&vec![0; MAX_FRAME_BYTES], Data::Binary, false)).unwrap();
        let mut header = data(b"x", Data::Continue, true);
        assert!(matches!(decoder.next(&mut header[..6]), Err(Denial::TooLarge { .. })));
        let mut huge = [&[0x82, 0xff][..], &[0xff; 12]].concat();
        assert!(matches!(Decoder::default().next(&mut huge), Err(Denial::TooLarge { .. })));
    }

    #[test]
    fn random_bytes_never_yield_more_than_was_given() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let mut decoder = Decoder::default();
        for _ in 0..200_000 {
            let mut bytes: Vec<u8> =
                (0..rng.random_range(0..40)).map(|_| rng.random::<u8>() & 0x8f).collect();
            let given = bytes.len();
            if let Ok(Some((_, length))) = decoder.next(&mut bytes) {
                assert!((6..=given).contains(&length));
            }
        }
    }
}
