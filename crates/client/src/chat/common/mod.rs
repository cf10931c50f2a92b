//! Small tools that every part of a conversation uses.

pub mod facts;
pub mod tables;
pub mod timing;
pub mod tracked;
pub mod watchers;
