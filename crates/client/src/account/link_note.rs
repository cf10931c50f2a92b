//! The note of a link, which tells the new device where its history ends in every conversation.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_identity::{Change, MAX_NOTE_BYTES};
use lanternpost_wire::{Answer, ChatId, Failure, Head, LogHash, Request};

use super::code::{Ends, Note};
use super::flow::{Env, Flow, call, call_each, sleep, unexpected};
use super::submit::{Verdict, submit};
use crate::chat::history_checkpoints;
use crate::{Error, Lost};

/// How many answers in a row may lack a shard before a link is given up, if its time has not run out.
const MAX_SILENT_CALLS: u32 = 600;
/// How often it asks again for history checkpoints, before it leaves them to the new device.
const HISTORY_CHECKPOINT_RETRIES: u32 = 2;
const PAUSE_MS: u64 = 100;
/// Room in a note for its time and its encryption.
const NOTE_MARGIN_BYTES: usize = 128;
/// The heads of one part. Each takes at most 35 bytes.
const PART_HEADS: usize = (MAX_NOTE_BYTES - 2 * NOTE_MARGIN_BYTES) / 35;

type Then = Box<dyn FnOnce(Note, Ends) -> Flow + Send>;

/// Finds the end of history, and hands on a note that fits in a fact.
pub(super) fn write(label: String, then: impl FnOnce(Note, Ends) -> Flow + Send + 'static) -> Flow {
    find_heads(Heads::default(), Bytes::new(), 0, move |first, second| {
        let (note, mut ends) = list(label, &first, &second);
        let heads = history_checkpoints::pick(second);
        ends.history_checkpoints.extend(heads.iter().map(|head| (head.chat, Vec::new())));
        let count = history_checkpoints::share(&heads);
        find_history_checkpoints((heads, count), 0, (note, ends), Box::new(then))
    })
}

/// Where conversations stand. It is asked twice over, for the reason that `chat::boundary` gives.
#[derive(Default)]
struct Heads {
    /// What the first complete round found.
    first: Option<BTreeMap<ChatId, Head>>,
    latest: BTreeMap<ChatId, Head>,
    /// These get no first head, which would have the new device fetch their history.
    muted: BTreeMap<ChatId, Head>,
}

/// Finds where each of the account's conversations stands. It fails if some shard stays out of reach,
/// since a guess would show that shard's history as news, or hide news as history.
fn find_heads(
    mut heads: Heads,
    cursor: Bytes,
    silent_calls: u32,
    then: impl FnOnce(BTreeMap<ChatId, Head>, Vec<Head>) -> Flow + Send + 'static,
) -> Flow {
    call(Request::ChangesSince { cursor, backlog: None }, move |env, answer| {
        let Answer::ChangesSince(moved) = answer else { return Err(unexpected()) };
        *env.at_deadline = Err(if moved.complete { Error::Unreachable } else { out_of_reach() });
        let pause_ms = if moved.heads.is_empty() && !moved.complete { PAUSE_MS } else { 0 };
        // New messages in conversations that are listed already bring the end no nearer.
        let has_gained = moved.heads.iter().any(|head| !heads.latest.contains_key(&head.chat));
        let silent_calls = if has_gained { 0 } else { silent_calls + 1 };
        heads.latest.extend(moved.heads.iter().map(|head| (head.chat, *head)));
        heads.muted.extend(moved.muted.iter().map(|head| (head.chat, *head)));
        match heads.first {
            Some(first) if moved.complete => {
                heads.muted.extend(heads.latest);
                return then(first, heads.muted.into_values().collect());
            }
            _ if silent_calls >= MAX_SILENT_CALLS => return Err(out_of_reach()),
            None if moved.complete => heads.first = Some(heads.latest.clone()),
            _ => {}
        }
        sleep(pause_ms, move |_| find_heads(heads, moved.cursor, silent_calls, then))
    })
}

/// A conversation whose two heads differ is listed with both.
fn list(label: String, first: &BTreeMap<ChatId, Head>, second: &[Head]) -> (Note, Ends) {
    let both = |head: &Head| {
        let first = first.get(&head.chat).map_or(0, |first| first.seq);
        let first = (first < head.seq).then_some(((head.chat, first), None::<LogHash>));
        first.into_iter().chain([((head.chat, head.seq), Some(head.hash))])
    };
    let (heads, hashes) = second.iter().flat_map(both).unzip();
    let latest_ms = second.iter().map(|head| head.at_ms).max().unwrap_or(0);
    (Note { label, heads: Some(heads) }, Ends { hashes, latest_ms, ..Ends::default() })
}

/// Asks for `count` history checkpoints below all of `heads` at once, and again for those that got no answer.
fn find_history_checkpoints(
    (mut heads, count): (Vec<Head>, usize),
    retries: u32,
    (note, mut ends): (Note, Ends),
    then: Then,
) -> Flow {
    call_each(
        heads.iter().map(|head| history_checkpoints::request(head, count)).collect(),
        move |env, answers| {
            let mut is_due = false;
            for answer in answers {
                match answer {
                    Ok(Answer::HistoryCheckpoints(chat, mut found))
                        if heads.iter().any(|it| it.chat == chat) =>
                    {
                        heads.retain(|head| head.chat != chat);
                        found.truncate(count);
                        ends.history_checkpoints.insert(chat, found);
                    }
                    Ok(_) | Err(Lost::Failed(Failure::Denied(_))) => {}
                    Err(_) => is_due = true,
                }
            }
            if is_due && retries < HISTORY_CHECKPOINT_RETRIES {
                return sleep(PAUSE_MS, move |_| {
                    find_history_checkpoints((heads, count), retries + 1, (note, ends), then)
                });
            }
            write_parts(env, (note, ends), then)
        },
    )
}

/// Leaves heads in the notes of rotations until the rest fit.
fn write_parts(env: &mut Env<'_>, (mut note, mut ends): (Note, Ends), then: Then) -> Flow {
    let Some(part) = split_part(&mut note, &mut ends, env.cx.now_ms) else {
        return then(note, ends);
    };
    let cx = &mut *env.cx;
    let me = cx.session_state.me.as_ref().ok_or(Error::NoAccount)?;
    let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
    let full =
        me.keyring.author_alone(&cx.db, journal, Change::EpochRotated, &part, &mut cx.rng)?;
    ends.parts.push(full.fact.id());
    submit(env, full, Err(Error::Unreachable), move |env, verdict| match verdict {
        Verdict::Admitted => write_parts(env, (note, ends), then),
        Verdict::Denied(denial) => Err(env.denied(denial)),
        Verdict::Pending(_) => Err(unexpected()),
    })
}

/// Takes the note of a part off a note that is too long.
fn split_part(note: &mut Note, ends: &mut Ends, now_ms: u64) -> Option<Bytes> {
    let is_too_long = note.encode_with_ends(0, ends).len() > MAX_NOTE_BYTES - NOTE_MARGIN_BYTES;
    let heads = note.heads.as_mut().filter(|heads| is_too_long && !heads.is_empty())?;
    let kept = heads.len().saturating_sub(PART_HEADS);
    let part = Note { label: String::new(), heads: Some(heads.split_off(kept)) };
    let hashes = ends.hashes.split_off(kept);
    Some(part.encode_with_ends(now_ms, &Ends { hashes, ..Ends::default() }))
}

fn out_of_reach() -> Error {
    let why = "part of the cluster is out of reach, so the new device could not tell old messages from new ones; approve it again later";
    Error::Unavailable(why.into())
}

#[cfg(test)]
mod tests {
    use lanternpost_identity::FactId;
    use lanternpost_wire::Checkpoint;
    use lanternpost_wire::HistoryCheckpoint;

    use super::*;

    const LINK: FactId = FactId([0; _]);

    /// The notes of a link and its parts, with the longest numbers and all the history checkpoints there can be.
    fn notes(chats: u128) -> BTreeMap<FactId, Vec<u8>> {
        let (seq, hash) = (u64::MAX, LogHash([1; _]));
        let head =
            |at: u128| Head { chat: ChatId(at.to_le_bytes()), seq, hash, at_ms: 0, uptime: None };
        let second = Vec::from_iter((0..chats).map(head));
        let first = second.iter().map(|head| (head.chat, *head)).collect();
        let (mut note, mut ends) = list("phone".into(), &first, &second);
        let all = vec![
            HistoryCheckpoint { at: Checkpoint { seq, hash }, name: [1; _] };
            history_checkpoints::HISTORY_CHECKPOINT_ENTRIES
        ];
        ends.history_checkpoints
            .extend(history_checkpoints::pick(second).iter().map(|head| (head.chat, all.clone())));
        let mut notes = BTreeMap::new();
        while let Some(part) = split_part(&mut note, &mut ends, u64::MAX) {
            ends.parts.push(FactId([notes.len() as u8 + 1; _]));
            notes.insert(ends.parts[notes.len()], part.to_vec());
        }
        notes.insert(LINK, note.encode_with_ends(u64::MAX, &ends).to_vec());
        notes
    }

    #[test]
    fn a_link_tells_where_history_ends_in_twenty_thousand_conversations() {
        let notes = notes(20_000);
        assert!(notes.values().all(|note| note.len() <= MAX_NOTE_BYTES - NOTE_MARGIN_BYTES / 2));
        let (heads, history_checkpoints) =
            Note::decode_heads(LINK, |fact| notes.get(&fact).cloned()).unwrap();
        let ends = heads.iter().filter(|head| head.seq == u64::MAX && head.hash.is_some());
        let chats = std::collections::BTreeSet::from_iter(ends.map(|head| head.chat));
        assert_eq!((chats.len(), heads.len()), (20_000, 20_000));
        assert_eq!(history_checkpoints.len(), 32);
    }

    #[test]
    fn without_one_of_its_parts_a_note_has_no_first_heads() {
        let mut notes = notes(20_000);
        notes.remove(&FactId([1; _]));
        let (heads, _) = Note::decode_heads(LINK, |fact| notes.get(&fact).cloned()).unwrap();
        let firsts = heads.iter().filter(|head| head.seq == 0).count();
        assert_eq!((firsts, heads.len()), (20_000 - PART_HEADS, 2 * (20_000 - PART_HEADS)));
    }
}
