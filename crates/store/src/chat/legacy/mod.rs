//! What the conversations of earlier releases need.

mod cut_writers;
mod leavings;

pub(super) use self::leavings::check_given_back;
