//! What a gateway has taken on. Bounds hold for a whole node, so each counts the other workers' too.

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub open: usize,
    pub open_in_window: usize,
    /// Those of them that are commands.
    pub writes: usize,
    pub waiting: usize,
    /// How much of the window's work has ever ended.
    pub ended: usize,
    pub command_bytes: usize,
    /// Of returning devices' calls that are in line.
    pub line_bytes: usize,
    pub pieces: usize,
    /// Returning devices' turns that are under way, and the places for them.
    pub turns: usize,
    pub places: usize,
}

impl Load {
    pub fn combine(self, other: Self, by: fn(usize, usize) -> usize) -> Self {
        Self {
            open: by(self.open, other.open),
            open_in_window: by(self.open_in_window, other.open_in_window),
            writes: by(self.writes, other.writes),
            waiting: by(self.waiting, other.waiting),
            ended: by(self.ended, other.ended),
            command_bytes: by(self.command_bytes, other.command_bytes),
            line_bytes: by(self.line_bytes, other.line_bytes),
            pieces: by(self.pieces, other.pieces),
            turns: by(self.turns, other.turns),
            places: by(self.places, other.places),
        }
    }
}
