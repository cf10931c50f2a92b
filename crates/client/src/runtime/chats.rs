//! The conversation half of [`Client`].

use crate::api::chat::{
    ChatCommand, ChatId, ChatInfo, ChatRef, ChatReply, Content, GroupEvent, Held, MemberChange,
    Message, MessageId, Person, Sent,
};
use crate::{Client, Command, Pending, Reply};
use crate::{Outgoing, SendId};

/// Submits a command and unwraps the one kind of reply that it can have.
macro_rules! ask {
    ($client:ident, $command:expr, $reply:pat => $value:expr) => {
        $client.ask(Command::Chat($command), |reply| match reply {
            Reply::Chat($reply) => Some($value),
            _ => None,
        })
    };
}

impl Client {
    /// Sends a message. Sends to one conversation are pipelined, and keep the order of the calls.
    ///
    /// An error means that nothing was sent.
    pub fn send(&self, chat: ChatRef, content: Content) -> Pending<Sent> {
        ask!(self, ChatCommand::Send { chat, content, key: None }, ChatReply::Sent(sent) => sent)
    }

    /// As [`send`](Self::send), but safe to repeat: of all this device's sends to one conversation
    /// under one `key`, at most one is saved, and later ones answer with that one's id. It is refused only
    /// if the device can show that no earlier call has saved the text.
    pub fn send_once(&self, chat: ChatRef, key: String, content: Content) -> Pending<Sent> {
        let command = ChatCommand::Send { chat, content, key: Some(key) };
        ask!(self, command, ChatReply::Sent(sent) => sent)
    }

    /// As [`send_once`](Self::send_once), with the id itself as the key. Rising ids are cheapest
    /// for recipients to index.
    pub fn send_with_id(&self, chat: ChatRef, id: MessageId, content: Content) -> Pending<Sent> {
        let send = Outgoing::new(chat, SendId::Callers(id), content);
        ask!(self, ChatCommand::Submit(send), ChatReply::Sent(sent) => sent)
    }

    /// How unconfirmed sends ended, each handed out once, even across restarts.
    pub fn take_settled(&self) -> Pending<Vec<Sent>> {
        ask!(self, ChatCommand::TakeSettled, ChatReply::Unsettled(sends) => sends)
    }

    /// Every message that this device has stored, history and its own included, numbered in the
    /// order of storing: the first `limit` above `after`. For building an index.
    pub fn recorded(&self, after: u64, limit: usize) -> Pending<Vec<(u64, Message)>> {
        let command = ChatCommand::Recorded { after, limit, only: None };
        ask!(self, command, ChatReply::Recorded(list) => list)
    }

    /// What the messages that are held back wait for.
    pub fn held(&self) -> Pending<Vec<Held>> {
        ask!(self, ChatCommand::Held, ChatReply::Held(held) => held)
    }

    /// The sends that are still unconfirmed.
    pub fn unsettled(&self) -> Pending<Vec<Sent>> {
        ask!(self, ChatCommand::Unsettled, ChatReply::Unsettled(sends) => sends)
    }

    /// Makes sure that a conversation exists at the cluster. Sending does this by itself.
    pub fn open_chat(&self, chat: ChatRef) -> Pending<ChatId> {
        ask!(self, ChatCommand::Open(chat), ChatReply::Chat(chat) => chat)
    }

    /// All conversations that this device knows, most recently active first.
    pub fn chats(&self) -> Pending<Vec<ChatInfo>> {
        ask!(self, ChatCommand::List, ChatReply::Chats(chats) => chats)
    }

    /// What opens the messages that wake-ups carry from these conversations, until their keys change.
    pub fn preview_keys(&self, chats: Vec<ChatId>) -> Pending<crate::PreviewKeys> {
        ask!(self, ChatCommand::PreviewKeys(chats), ChatReply::PreviewKeys(keys) => keys)
    }

    /// One conversation.
    pub fn chat_info(&self, chat: ChatRef) -> Pending<ChatInfo> {
        ask!(self, ChatCommand::Info(chat), ChatReply::Info(info) => info)
    }

    /// The first `limit` messages whose [`seq`](Message::seq) is above `after`, oldest first.
    /// Reads only what the device holds; call [`sync`](Self::sync) first to be current.
    pub fn history(&self, chat: ChatRef, after: u64, limit: usize) -> Pending<Vec<Message>> {
        ask!(self, ChatCommand::History { chat, after, limit }, ChatReply::Messages(list) => list)
    }

    /// The last `limit` messages whose [`seq`](Message::seq) is below `before`, oldest first.
    pub fn history_before(
        &self,
        chat: ChatRef,
        before: u64,
        limit: usize,
    ) -> Pending<Vec<Message>> {
        let command = ChatCommand::HistoryBefore { chat, before, limit };
        ask!(self, command, ChatReply::Messages(list) => list)
    }

    /// Who has come into a group and gone, as far as this account has seen, oldest first.
    pub fn member_changes(&self, chat: ChatRef) -> Pending<Vec<MemberChange>> {
        ask!(self, ChatCommand::MemberChanges(chat), ChatReply::MemberChanges(list) => list)
    }

    /// Starts a group of this account, as its admin, and `people`.
    pub fn create_group(&self, title: impl Into<String>, people: Vec<Person>) -> Pending<ChatId> {
        let command = ChatCommand::CreateGroup { title: title.into(), people };
        ask!(self, command, ChatReply::Chat(chat) => chat)
    }

    /// Adds people, who read from here on. For admins only. Adding a member again does nothing.
    pub fn add_to_group(&self, chat: ChatRef, people: Vec<Person>) -> Pending<ChatId> {
        ask!(self, ChatCommand::AddToGroup { chat, people }, ChatReply::Chat(chat) => chat)
    }

    /// Removes people, who read up to here. For admins only.
    ///
    /// Where a backup follows the cluster, it waits until that has the removal or has stopped.
    /// [`confirm_group`](Self::confirm_group) tells which.
    pub fn remove_from_group(&self, chat: ChatRef, people: Vec<Person>) -> Pending<ChatId> {
        self.change_and_confirm(ChatCommand::RemoveFromGroup { chat, people })
    }

    /// Leaves a group. Its history up to here stays readable. It waits as a removal does.
    pub fn leave_group(&self, chat: ChatRef) -> Pending<ChatId> {
        self.change_and_confirm(ChatCommand::LeaveGroup(chat))
    }

    /// Makes members admins. For admins only. It waits as a removal does.
    pub fn appoint_admins(&self, chat: ChatRef, people: Vec<Person>) -> Pending<ChatId> {
        self.change_and_confirm(ChatCommand::AppointAdmins { chat, people })
    }

    /// Makes admins plain members. An admin may do that to those who were appointed after it, and
    /// to itself if another admin stays. It waits as a removal does.
    pub fn demote_admins(&self, chat: ChatRef, people: Vec<Person>) -> Pending<ChatId> {
        self.change_and_confirm(ChatCommand::DemoteAdmins { chat, people })
    }

    /// Makes `to` an admin and this account a plain member, in one step. It waits as a removal does.
    pub fn hand_over_group(&self, chat: ChatRef, to: Person) -> Pending<ChatId> {
        self.change_and_confirm(ChatCommand::HandOver { chat, to })
    }

    /// Gives a group another title. For admins only. It waits as a removal does.
    pub fn rename_group(&self, chat: ChatRef, title: impl Into<String>) -> Pending<ChatId> {
        self.change_and_confirm(ChatCommand::RenameGroup { chat, title: title.into() })
    }

    /// Lets a group send again while the removal of an admin's device is unfinished. `people` are those
    /// whom that device added, as the refusal names them. They can then read on, so ask the admin first.
    pub fn vouch(&self, chat: ChatRef, people: Vec<Person>) -> Pending<ChatId> {
        self.change_and_confirm(ChatCommand::Vouch { chat, people })
    }

    /// Tells the other members of each conversation what this device has received there, and that
    /// its user has read up to the given [`seq`](Message::seq), which may be zero. It returns the
    /// conversations whose receipts could not go now. A device sends none unasked.
    pub fn send_receipts(&self, read: Vec<(ChatId, u64)>) -> Pending<Vec<ChatId>> {
        ask!(self, ChatCommand::SendReceipts(read), ChatReply::Shed(chats) => chats)
    }

    /// Says that the user is typing, or has stopped. It may be called at every key. The word lapses
    /// after 15 s, or with the next message.
    pub fn send_typing(&self, chat: ChatId, is_typing: bool) -> Pending<()> {
        ask!(self, ChatCommand::SendTyping { chat, is_typing }, ChatReply::Shed(_) => ())
    }

    /// The other members' receipts, and who is typing. With `anew` it waits for the cluster's word.
    /// Call it again without, at each [`ChatEvent::Activity`](crate::ChatEvent::Activity).
    pub fn activity(&self, chat: ChatId, anew: bool) -> Pending<crate::Activity> {
        ask!(self, ChatCommand::Activity { chat, anew }, ChatReply::Activity(it) => it)
    }

    /// Who has done what to a group, oldest first.
    pub fn group_log(&self, chat: ChatRef) -> Pending<Vec<GroupEvent>> {
        ask!(self, ChatCommand::GroupLog(chat), ChatReply::GroupLog(list) => list)
    }

    fn change_and_confirm(&self, change: ChatCommand) -> Pending<ChatId> {
        self.ask(Command::Confirmed(change), |reply| match reply {
            Reply::Chat(ChatReply::Chat(chat)) => Some(chat),
            _ => None,
        })
    }

    /// The first `limit` new messages whose [`position`](Message::position) is above `after`, in
    /// the order in which this device received them. For readers that keep their own position.
    pub fn inbox(&self, after: u64, limit: usize) -> Pending<Vec<Message>> {
        ask!(self, ChatCommand::Inbox { after, limit }, ChatReply::Messages(list) => list)
    }

    /// As [`inbox`](Self::inbox), from the position that the device keeps for `reader`.
    pub fn unread(&self, reader: &str, limit: usize) -> Pending<Vec<Message>> {
        let command = ChatCommand::Unread { reader: reader.to_owned(), limit, take: false };
        ask!(self, command, ChatReply::Messages(list) => list)
    }

    /// [`unread`](Self::unread) and [`mark_read`](Self::mark_read) in one transaction, so that no
    /// message is handed out twice.
    pub fn take_unread(&self, reader: &str, limit: usize) -> Pending<Vec<Message>> {
        let command = ChatCommand::Unread { reader: reader.to_owned(), limit, take: true };
        ask!(self, command, ChatReply::Messages(list) => list)
    }

    /// Moves `reader` forward to `position`.
    pub fn mark_read(&self, reader: &str, position: u64) -> Pending<()> {
        let command = ChatCommand::MarkRead { reader: reader.to_owned(), position };
        ask!(self, command, ChatReply::Done => ())
    }
}
