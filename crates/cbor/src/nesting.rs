//! A limit on nesting, for input from strangers. To pass over an unknown field, `minicbor` keeps
//! 16 bytes for each level of indefinite length, which one byte of input can open.

use crate::Error;

/// How many arrays, maps and tags may enclose a value.
pub const MAX_NESTING: usize = 32;

// The major types of RFC 8949 that have contents.
const BYTES: u8 = 2;
const TEXT: u8 = 3;
const ARRAY: u8 = 4;
const MAP: u8 = 5;
const TAG: u8 = 6;

/// Refuses a value that is nested too deeply, or that leaves a length open.
pub fn check_nesting(mut encoding: &[u8]) -> Result<(), Error> {
    check(&mut encoding, 1, MAX_NESTING).map_err(Error::message)
}

/// Reads only each value's head. Doing that through a `Decoder` costs as much as decoding the values.
fn check(rest: &mut &[u8], values: u64, room: usize) -> Result<(), &'static str> {
    const SHORT: &str = "the input ends too soon";
    for _ in 0..values {
        let head = *rest.split_off_first().ok_or(SHORT)?;
        let count = match head & 31 {
            small @ ..24 => u64::from(small),
            width @ 24..28 => {
                let bytes = rest.split_off(..1 << (width - 24)).ok_or(SHORT)?;
                bytes.iter().fold(0, |high, &low| high << 8 | u64::from(low))
            }
            _ => return Err("a length is not stated"),
        };
        let inner = match head >> 5 {
            BYTES | TEXT => count
                .try_into()
                .ok()
                .and_then(|len: usize| rest.split_off(..len))
                .map(|_| 0)
                .ok_or(SHORT)?,
            ARRAY => count,
            MAP => count.saturating_mul(2),
            TAG => 1,
            _ => 0,
        };
        if inner > 0 {
            check(rest, inner, room.checked_sub(1).ok_or("the nesting is past the limit of 32")?)?;
        }
    }
    Ok(())
}
