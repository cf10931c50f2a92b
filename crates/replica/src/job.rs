//! Disk work.
/// Jobs of different lanes may run at once. A host has at most one job out per lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The commit path.
    Log,
    /// Flushes.
    State,
    /// Reading shard copies.
    Bulk,
}
/// Blocking disk work.
#[derive(Debug)]
pub struct Job(Lane);
/// A job's result.
#[derive(Debug)]
pub struct Done(());
impl Job {
    /// The thread that it belongs on.
    pub fn lane(&self) -> Lane {
        self.0
    }
    /// Does the work.
    pub fn run(self) -> Done {
        Done(())
    }
}
