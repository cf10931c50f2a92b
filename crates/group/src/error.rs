//! Why a fact is not taken.

use lanternpost_wire::Denial;
use thiserror::Error;

/// What is wrong with a fact, or with a change that someone wants to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[expect(missing_docs, reason = "each variant has its message")]
pub enum Invalid {
    #[error("a change to the group is malformed")]
    Malformed,
    #[error("a later version has changed this group; upgrade Lanternpost to follow it")]
    Unsupported,
    #[error("the signature on a change to the group does not verify")]
    BadSignature,
    #[error("the change is to another group")]
    OtherGroup,
    #[error("an earlier change to the group is missing")]
    Missing,
    #[error("the group has another first fact")]
    OtherRoot,
    #[error("the group's history has too many branches")]
    TooManyBranches,
    #[error("this account is not in the group")]
    NotMember,
    #[error("only an admin can change the group")]
    NotAdmin,
    #[error("only a member can be an admin; add that person first")]
    NoSuchMember,
    #[error("an admin can remove or demote only those admins who were appointed later")]
    Outranked,
    #[error("you can't remove yourself; leave the group instead")]
    RemovesSelf,
    #[error("a group needs an admin; appoint another one first")]
    LastAdmin,
    #[error(
        "you changed this group after you had lost the post of admin, so you only stand in now; \
         appoint another member, who can add people, or start a new group"
    )]
    Caretaker,
    #[error("the group is full")]
    Full,
}

impl From<Invalid> for Denial {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::BadSignature => Self::BadSignature,
            Invalid::NotMember => Self::NotInChat,
            Invalid::NotAdmin => Self::NotAdmin,
            Invalid::Full => Self::GroupFull,
            other => Self::Group(other.to_string()),
        }
    }
}
