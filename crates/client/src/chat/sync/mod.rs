//! The work that concerns all of a device's conversations at once.

pub mod ahead;
pub mod boundary;
pub mod changes;
pub mod early;
pub mod one_chat;
pub mod own_sends;
pub mod renewal;
