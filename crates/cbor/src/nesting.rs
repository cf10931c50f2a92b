//! A limit on nesting, for input from strangers. To pass over an unknown field, `minicbor` keeps
//! 16 bytes for each level of indefinite length, which one byte of input can open.

use minicbor::Decoder;
use minicbor::data::Type;

use crate::Error;

/// How many arrays, maps and tags may enclose a value.
pub const MAX_NESTING: usize = 32;

/// Refuses a value that is nested too deeply, or that leaves a length open.
pub fn check_nesting(encoding: &[u8]) -> Result<(), Error> {
    check(&mut Decoder::new(encoding), 1, 0)
}

fn check(from: &mut Decoder<'_>, values: u64, depth: usize) -> Result<(), Error> {
    if depth > MAX_NESTING {
        return Err(Error::message(format!("the nesting is past the limit of {MAX_NESTING}")));
    }
    for _ in 0..values {
        let inner = match from.datatype()? {
            Type::Array | Type::ArrayIndef => from.array()?,
            Type::Map | Type::MapIndef => from.map()?.map(|pairs| pairs.saturating_mul(2)),
            Type::Tag => from.tag().map(|_| Some(1))?,
            Type::BytesIndef | Type::StringIndef | Type::Break => None,
            _ => from.skip().map(|()| Some(0))?,
        };
        match inner.ok_or_else(|| Error::message("a length is not stated"))? {
            0 => {}
            values => check(from, values, depth + 1)?,
        }
    }
    Ok(())
}
