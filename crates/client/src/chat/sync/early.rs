//! The question of what has changed leaves with the sign-in, which saves a round trip.
//!
//! Its answer is of use only once the device has heard how its account stands, so it is kept until then.

use lanternpost_wire::Answer;

use crate::Lost;

#[derive(Default)]
pub enum EarlyQuestion {
    /// None speaks for the present sign-in.
    #[default]
    None,
    /// The next sign-in goes alone. A backlog that can't be stored fails every open command, so those that
    /// need only the account must end before it comes.
    Withheld,
    Asked,
    /// With the count of resets at which it was asked.
    Answered(u64, Box<Answer>),
}

impl EarlyQuestion {
    /// Takes any answer, and gives it back unless it is to be kept.
    pub fn keep(
        &mut self,
        resets: u64,
        answer: Result<Answer, Lost>,
    ) -> Option<Result<Answer, Lost>> {
        match (std::mem::take(self), answer) {
            (Self::Asked, Ok(answer)) => {
                *self = Self::Answered(resets, Box::new(answer));
                None
            }
            (_, answer) => Some(answer),
        }
    }
}
