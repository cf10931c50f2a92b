//! The date of an era, which outranks the terms, replicas and incarnations of all earlier ones.

/// The dates of eras are past those that 0.3.0 took from a clock, and still fit into a replica's id.
const FIRST_OF_ERAS: u64 = 1 << 47;
/// The low bits of a date count the changes of members since its era began.
pub(crate) const CHANGE_BITS: u32 = 14;

/// An era's first date. The low half of an era is its time, which differs between any two words.
pub(crate) fn date_of_recovery(era: u64) -> u64 {
    FIRST_OF_ERAS | u64::from(era as u32) << CHANGE_BITS
}

/// The time of the era that `date` is in, if it is in any.
pub(crate) fn time_of_era(date: u64) -> Option<u32> {
    (date >= FIRST_OF_ERAS).then_some((date >> CHANGE_BITS) as u32)
}
