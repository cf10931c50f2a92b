//! Sizes past which a node refuses. Devices check them too, to refuse without a round trip.

/// The longest text of one message.
pub const MAX_TEXT_BYTES: usize = 64 * 1024;
/// The longest ciphertext: the text, its content envelope, the nonce and the tag.
pub const MAX_CIPHERTEXT_BYTES: usize = MAX_TEXT_BYTES + 1024;
/// The longest encrypted description of a conversation, or link to its previous key.
pub const MAX_INFO_BYTES: usize = 2048;
/// The largest file, before it is encrypted.
pub const MAX_FILE_BYTES: u64 = 100 << 20;
/// The largest piece of a file: a mebibyte, with its nonces and tags.
pub const MAX_PIECE_BYTES: usize = (1 << 20) + 4096;
/// The most pieces of one file.
pub const MAX_FILE_PIECES: usize = 101;
/// The most pieces that one device may be putting and getting at one node.
pub const MAX_PIECES_IN_FLIGHT: usize = 8;
/// How long a file may take to be uploaded, and then to be sent: a week each.
pub const UPLOAD_LIFE_MS: u64 = 7 * 24 * 60 * 60 * 1000;
/// The most accounts in a group.
pub const MAX_GROUP_ACCOUNTS: usize = 1000;
/// The largest fact of a group. It has room for every account and every head.
pub const MAX_GROUP_FACT_BYTES: usize = 96 * 1024;
/// The most facts in one change to a group.
pub const MAX_NEW_GROUP_FACTS: usize = 16;
/// The most facts of a group that one call gives back.
pub const MAX_RETURNED_FACTS: usize = 256;
/// The most cuts that one call gives back to a group.
pub const MAX_RETURNED_CHAIN_ENDS: usize = 64;
/// The most facts of accounts that may come with those, as their signers' credentials.
pub const MAX_CREDENTIALS: usize = 256;
/// Their size in all.
pub const MAX_CREDENTIALS_BYTES: usize = 1 << 20;
/// The most facts of groups that an account's closing names.
pub const MAX_CLOSING_FACTS: usize = 1024;
/// Once a group's facts take this much, only changes that take someone out are admitted.
pub const MAX_GROUP_HISTORY_BYTES: usize = 16 << 20;
/// The most hints beside one entry.
pub const MAX_HINTS: usize = 1024;
/// The most accounts that the audiences of one entry's hints name, counting repeats.
pub const MAX_HINT_READERS: usize = 64 * MAX_GROUP_ACCOUNTS;
/// The largest frame. A key record for the largest group takes about 1.3 MB.
pub const MAX_FRAME_BYTES: usize = 4 << 20;
/// A node stops adding entries or facts to an answer once it has this many bytes.
pub const PAGE_BYTES: usize = 512 * 1024;
/// The same for an account's facts or secrets. A command on a slow line has time for a few such pages.
pub const JOURNAL_PAGE_BYTES: usize = 64 * 1024;
/// The most entries in a page.
pub const PAGE_ENTRIES: u32 = 4096;
/// The most unsaved entries that a device may have in flight in one conversation. The store
/// remembers this many message ids for each device there.
pub const PIPELINE_WINDOW: usize = 256;
/// The most checkpoints that one call asks about.
pub const MAX_CHECKPOINTS: usize = 64;
/// The most places that a question of what has moved names.
pub const MAX_BACKLOG_PLACES: usize = 512;
/// The most unanswered calls on one connection.
pub const MAX_CALLS_IN_FLIGHT: usize = 1024;
/// A call whose id is this far below the connection's highest is dropped like a duplicate.
pub const CALL_ID_WINDOW: u64 = 4096;
/// The largest fact, without its secrets. It has room for 1,900 parents, twice as many heads as an
/// account can have, and keeps every page of facts within a frame.
pub const MAX_FACT_BYTES: usize = 64 * 1024;
/// The most facts in one submission.
pub const MAX_SUBMITTED_FACTS: usize = 64;
/// The most signatures on the facts of one submission. Every replica checks each of them.
pub const MAX_SUBMITTED_SIGNATURES: usize = 128;
/// The most epochs in one request for secrets.
pub const MAX_SECRETS_ASKED: usize = 512;
/// The most proposals of one author that wait at an account. A further one replaces its oldest.
pub const MAX_PROPOSALS: usize = 16;
/// The most ballots that an account keeps, and the most devices that one names: twice its members.
pub const MAX_BALLOTS: usize = 2 * lanternpost_identity::MAX_MEMBERS;
/// How many approvals a ballot lists, and how many declines. A further one replaces the oldest.
pub const MAX_BALLOT_PROPOSALS: usize = 64;
/// The largest link offer.
pub const MAX_OFFER_BYTES: usize = 8 * 1024;
/// How long the other devices of an account have to answer one that acts alone: three days.
pub const REMOVAL_WAIT_MS: u64 = 3 * 24 * 60 * 60 * 1000;
/// The most groups that one stranger may have added an account to, and that it has not answered.
pub const MAX_GROUP_REQUESTS: usize = 100;
/// How many groups all strangers together may add an account to in a day.
pub const STRANGERS_GROUPS_PER_DAY: u64 = 5_000;
/// What a conversation's founder may write in a day, until another member accepts it or writes.
pub const UNANSWERED_BYTES_PER_DAY: u64 = 64 << 20;
