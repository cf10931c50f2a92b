//! The rules by which 0.2.0 admitted facts.

use crate::Referee;

/// S1 and S2 as version 0.2.0 had them, under which a command that is still in a log was applied.
pub(crate) struct Plain;

impl Referee for Plain {
    fn bounds_tips(&self) -> bool {
        false
    }
}
