//! The order that P8 promises, for the simulator's stories and for the lab's records alike.

use std::collections::HashMap;
use std::fmt;
use std::hash::Hash;

/// What one device has shown so far, of senders `S` in conversations `C`, by a clock `T`.
pub struct SendOrder<S, C, T> {
    /// When the latest-begun message began: of each sender in each conversation, and anywhere.
    in_chat: HashMap<(S, C), T>,
    anywhere: HashMap<S, T>,
}

/// A message was shown after one that should have followed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overtaken<T> {
    /// When that other one began.
    pub by: T,
    /// Whether they are in one conversation.
    pub is_within: bool,
}

impl<S, C, T> Default for SendOrder<S, C, T> {
    fn default() -> Self {
        Self { in_chat: HashMap::new(), anywhere: HashMap::new() }
    }
}

impl<S: Copy + Eq + Hash, C: Eq + Hash, T: Copy + Ord> SendOrder<S, C, T> {
    /// Takes the next message shown. It must follow none that its sender began later in the same
    /// conversation, nor any that was begun anywhere after it was `saved`.
    pub fn show(
        &mut self,
        sender: S,
        chat: C,
        begun: T,
        saved: Option<T>,
    ) -> Result<(), Overtaken<T>> {
        let raise = |latest: &mut T| std::mem::replace(latest, begun.max(*latest));
        let in_chat = raise(self.in_chat.entry((sender, chat)).or_insert(begun));
        let anywhere = raise(self.anywhere.entry(sender).or_insert(begun));
        if begun < in_chat {
            Err(Overtaken { by: in_chat, is_within: true })
        } else if saved.is_some_and(|saved| saved < anywhere) {
            Err(Overtaken { by: anywhere, is_within: false })
        } else {
            Ok(())
        }
    }
}

impl<T> fmt::Display for Overtaken<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scope = if self.is_within { "within" } else { "across" };
        write!(f, "P8: out of order {scope} conversations")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_saved_first_has_an_order_across_conversations() {
        let mut order = SendOrder::default();
        assert_eq!(order.show("ada", "club", 10, None), Ok(()));
        assert_eq!(order.show("bob", "club", 1, Some(2)), Ok(()));
        assert_eq!(order.show("ada", "work", 5, None), Ok(()));
        assert_eq!(order.show("ada", "work", 6, Some(10)), Ok(()));
        assert_eq!(
            order.show("ada", "work", 7, Some(9)),
            Err(Overtaken { by: 10, is_within: false })
        );
        assert_eq!(order.show("ada", "club", 9, None), Err(Overtaken { by: 10, is_within: true }));
    }
}
