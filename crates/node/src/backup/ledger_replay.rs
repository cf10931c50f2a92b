//! Brings a restored shard up to the history that the restore has sealed.

use bytes::Bytes;
use lanternpost_backup::{Chain, Choice, Claim, Halt, LedgerId, Op, Place, Reply, Sealed};
use lanternpost_replica::{DiskError, Restore, ShardId};
use lanternpost_store::ledger::{GateStep, LedgerStep, OpeningDate, replay_steps};
use lanternpost_store::{Command, Shard};

/// The ledger of a restore.
pub struct LedgerReplay<'a> {
    /// What `cluster restore` has sealed.
    pub sealed: &'a Sealed,
    /// The ledger that this one was taking over from, if it still lacks some of what that has.
    pub previous: Option<&'a Sealed>,
    /// The later ledger, if the new cluster is to go on with it.
    pub goes_on: Option<Choice>,
    /// Reads one of those ledgers, or a copy of it.
    pub get: &'a mut dyn FnMut(LedgerId, &Op) -> Result<Reply, String>,
}

/// Installs the backup's own `later` records, and then the `ledger`'s. Without one, the shard drops
/// what it had prepared, and forgets the ledger that it had.
pub(super) fn replay(
    restore: &mut Restore<Shard>,
    (shard, era): (ShardId, u64),
    later: &[Bytes],
    mut ledger: Option<&mut LedgerReplay>,
) -> Result<(), DiskError> {
    let look =
        |restore: &Restore<Shard>| restore.machine(shard).map(Shard::ledger).unwrap_or_default();
    let Some(machine) = restore.machine(shard) else { return Ok(()) };
    if ledger.is_none() && later.is_empty() && machine.gate().choice.is_none() {
        return Ok(());
    }
    // It is above every claim of the old cluster, and below every one of the new.
    let claim = Claim::above(None, era, 0, 0);
    let date = OpeningDate { era, at_ms: lanternpost_wire::restored_ms(era) };
    let take = |restore: &mut Restore<Shard>, step| {
        restore.apply_new(shard, Command::Ledger { shard, step }.encode())
    };
    let remedy = "use a whole copy, or repeat `cluster restore` with --without-ledger";
    let damaged = || DiskError::Damaged(format!("for shard {shard}, {}; {remedy}", Halt::Damaged));
    let install = |restore: &mut Restore<Shard>, record: &[u8]| {
        let steps = replay_steps(claim, date, record).map_err(|_| damaged())?;
        steps.into_iter().try_for_each(|step| take(restore, step))
    };
    let (followed, holding) = (machine.gate().ledger(), machine.holding());
    let word = machine.gate().choice.as_ref().map(|it| (it.id, it.is_retired));
    later.iter().try_for_each(|record| install(restore, record))?;
    if let Some(LedgerReplay { sealed, previous, get, .. }) = &mut ledger {
        // A shard that had left the earlier ledger has later rows than that.
        let previous = previous.filter(|it| word <= Some((it.ledger, false)));
        for sealed in previous.into_iter().chain([*sealed]) {
            let chain = Chain { ledger: sealed.ledger, shard };
            let holding = holding.filter(|_| followed == Some(sealed.ledger));
            let history = sealed.histories.get(usize::from(shard)).ok_or_else(damaged)?;
            let first = holding.map(|it| it.next);
            if first.is_some_and(|next| !history.reaches(next)) {
                return Err(damaged());
            }
            for place in history.places(first) {
                let reply = get(chain.ledger, &place.get(chain)).map_err(DiskError::Failed)?;
                install(restore, &place.content(chain, reply).map_err(|_| damaged())?)?;
            }
        }
    }
    let is_whole = ledger.as_ref().is_some_and(|it| it.sealed.is_whole);
    let open = LedgerStep::Open { claim, copies: false, date, is_whole };
    take(restore, open.clone())?;
    while look(restore).is_replaying && look(restore).claim == Some(claim) {
        take(restore, open.clone())?;
    }
    take(restore, LedgerStep::End { claim, drops: true })?;
    if look(restore).claim.is_some() {
        return Err(DiskError::Failed(format!(
            "shard {shard} is of a later era than this restore"
        )));
    }
    let goes_on = ledger.and_then(|it| it.goes_on.clone());
    let step = GateStep::Restored(goes_on.map(|choice| (choice, Place { claim, number: 0 })));
    restore.apply_new(shard, Command::Gate { shard, step }.encode())
}
