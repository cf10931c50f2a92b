//! Tells from a frame's first bytes whether it can make way for others on a slow line.

use minicbor::Decoder;

/// A frame from a node that may be long, and that a later one may pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bulk {
    /// A pushed entry. A `Resync` can stand for any number of them.
    Push,
    /// An answer with entries, facts, secrets or a piece of a file.
    Page,
}

impl Bulk {
    /// What the encoded [`FromNode`](crate::FromNode) is, if it is either.
    pub fn of(frame: &[u8]) -> Option<Self> {
        let mut from = Decoder::new(frame);
        let _version = from.u16().ok()?;
        if variant(&mut from)? == 1 {
            from.array().ok()?;
            return (variant(&mut from)? == 0).then_some(Self::Push);
        }
        from.array().and_then(|_| from.u64()).ok()?;
        let is_ok = variant(&mut from)? == 0;
        (is_ok && matches!(variant(&mut from)?, 4 | 5 | 13 | 15 | 40 | 71)).then_some(Self::Page)
    }
}

fn variant(from: &mut Decoder<'_>) -> Option<u32> {
    from.array().and_then(|_| from.u32()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Answer, Failure, FromNode, Notice, encode};

    #[test]
    fn pages_are_told_from_other_frames() {
        let of = |result| Bulk::of(&encode(&FromNode::Answer { id: 1 << 40, result }));
        for page in [
            Answer::Facts(Default::default()),
            Answer::Secrets(Default::default()),
            Answer::Page(crate::Page {
                after: 0,
                until: 0,
                head: 0,
                head_hash: Default::default(),
                entries: Vec::new(),
            }),
            Answer::ChangesSince(Default::default()),
            Answer::GroupFacts(Default::default()),
            Answer::Piece(Default::default()),
        ] {
            assert_eq!(of(Ok(page)), Some(Bulk::Page));
        }
        for other in [Ok(Answer::Done), Ok(Answer::Proposals(Vec::new())), Err(Failure::Unknown)] {
            assert_eq!(of(other), None);
        }
        for notice in [Notice::Out, Notice::Resync, Notice::Account { facts: 0 }] {
            assert_eq!(Bulk::of(&encode(&FromNode::Notice(notice))), None);
        }
    }
}
