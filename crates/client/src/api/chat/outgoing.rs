//! A message on its way out, and how it is tried again without being saved twice.

use serde::{Deserialize, Serialize};

use super::{Abandoned, ChatCommand, ChatRef, Content, MessageId};

/// One try to send a message.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outgoing {
    /// Where it goes.
    pub chat: ChatRef,
    /// What it says.
    pub content: Content,
    /// What tells its tries from other messages.
    pub id: SendId,
    /// Whether it carries on a try that was left open, and is no new request of the caller's. It is then
    /// not sent if that try has been told as refused.
    pub resumes: bool,
}

/// A message's id, by who else may have used it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SendId {
    /// It was drawn for this send. It is not saved again if the cluster may have lost it.
    Fresh(MessageId),
    /// It is kept only in this home, which therefore knows of every try.
    InHome(MessageId),
    /// The caller keeps it, so an old copy of the home may not know of a try.
    Callers(MessageId),
    /// As `Callers`, with an id that follows from this key.
    Key(String),
}

/// How a try has ended that did not save its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// It will never appear.
    Refused,
    /// It may be saved.
    Unconfirmed,
    /// It may have been shown, and lost by the cluster since.
    MaybeLost,
}

impl Outgoing {
    /// A first try.
    pub fn new(chat: ChatRef, id: SendId, content: Content) -> Self {
        Self { chat, content, id, resumes: false }
    }

    /// The try that takes the place of this one, which a device may have begun and has not answered.
    #[must_use]
    pub fn resumed(self) -> Self {
        Self { resumes: true, ..self }
    }

    /// The next try of a caller who wants it saved. A fresh id is used again only while it is in
    /// doubt, so that its refusal stands. `draw` gives the next.
    #[must_use]
    pub fn after(self, setback: Setback, draw: impl FnOnce() -> MessageId) -> Self {
        let (id, resumes) = match (self.id, setback) {
            (SendId::Fresh(_), Setback::Refused) => (SendId::Fresh(draw()), false),
            (SendId::Fresh(id), Setback::Unconfirmed) => (SendId::Fresh(id), true),
            (SendId::Fresh(id), Setback::MaybeLost) => (SendId::InHome(id), false),
            (kept, _) => (kept, false),
        };
        Self { id, resumes, ..self }
    }

    /// Whether no earlier try can have saved it.
    pub fn is_first(&self) -> bool {
        matches!(self.id, SendId::Fresh(_)) && !self.resumes
    }

    /// What has it settled, once its caller, who knows it as `id`, has stopped waiting.
    pub fn abandoned(&self, id: MessageId) -> Abandoned {
        let keyed = match &self.id {
            SendId::Key(key) => Some((key.clone(), self.content.clone())),
            _ => None,
        };
        Abandoned { chat: self.chat.clone(), id, keyed }
    }
}

impl SendId {
    /// `None` for a key, whose id depends on the conversation.
    pub fn known(&self) -> Option<MessageId> {
        match *self {
            Self::Fresh(id) | Self::InHome(id) | Self::Callers(id) => Some(id),
            Self::Key(_) => None,
        }
    }
}

impl From<Outgoing> for ChatCommand {
    fn from(outgoing: Outgoing) -> Self {
        Self::Submit(outgoing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_changes_only_when_a_fresh_one_has_been_refused() {
        let [old, new] = [1, 2].map(|byte| MessageId([byte; 16]));
        let kinds = [
            SendId::Fresh(old),
            SendId::InHome(old),
            SendId::Callers(old),
            SendId::Key("7".into()),
        ];
        for id in kinds {
            for setback in [Setback::Refused, Setback::Unconfirmed, Setback::MaybeLost] {
                let first = Outgoing::new(ChatRef::Name("bo".into()), id.clone(), "hi".into());
                let is_anew = first.is_first() && setback == Setback::Refused;
                let next = first.after(setback, || new);
                assert_eq!(next.is_first(), is_anew);
                assert_eq!(next.id.known(), if is_anew { Some(new) } else { id.known() });
            }
        }
    }
}
