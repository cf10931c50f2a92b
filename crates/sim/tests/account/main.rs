//! A device's account and connection, on real nodes in virtual time.

mod ballots;
mod bars;
mod changes;
mod clocks;
mod cluster_files;
mod declined_links;
mod interruptions;
mod joining;
mod last_device;
mod lasting_bars;
mod late_facts;
mod late_votes;
mod ledger;
mod lost_facts;
mod lost_link_delays;
mod lost_links;
mod lost_votes;
mod many_cuts;
mod names;
mod offers;
mod outvoting;
mod quarantine;
mod races;
mod recovery;
mod refills;
mod restores;
mod session;
mod signing_in;
mod theft_stories;
mod thieves;

use lanternpost_client::{ChangeStatus, Command, DeviceId, Error, Event, Reply, Status};
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::{Act, Request};

/// A world in which `ada` has `N` devices, with her recovery shares.
fn ada_with<const N: usize>(seed: u64) -> (World, [Who; N], Vec<String>) {
    let mut world = World::new(seed, 3);
    let (first, shares) = world.sign_up("ada");
    let mut devices = vec![first];
    while devices.len() < N {
        devices.push(world.link(&devices));
    }
    (world, devices.try_into().expect("there are N"), shares)
}

fn id(world: &mut World, who: Who) -> DeviceId {
    world.keys(who).1.id()
}

fn removal(world: &mut World, target: Who) -> Command {
    Command::Remove(vec![id(world, target)])
}

fn change_status(outcome: Result<Reply, Error>) -> Result<ChangeStatus, Error> {
    outcome.map(|reply| match reply {
        Reply::Change(status) => status,
        _ => panic!("not the reply to a change"),
    })
}

fn count_events(world: &World, who: Who, kind: fn(&Event) -> bool) -> usize {
    world.events(who).iter().filter(|event| kind(event)).count()
}

fn is_decline(request: &Request) -> bool {
    matches!(request, Request::Cast(cast) if matches!(cast.act, Act::Decline(_) | Act::Spare))
}

fn is_signature(request: &Request) -> bool {
    matches!(request, Request::Cast(cast) if matches!(cast.act, Act::Sign(_)))
}

/// Holds back every submission of facts until [`World::release`], so that changes cross.
fn hold_submissions(world: &mut World) {
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Submit(_)) => Verdict::Hold,
        _ => Verdict::Pass,
    });
}

/// Asserts that exactly `members` are in the account, settled and with the same keys.
fn assert_agree(world: &mut World, members: &[Who]) -> Status {
    world.run_for(3_000);
    let mut ids: Vec<_> = members.iter().map(|who| id(world, *who)).collect();
    ids.sort();
    let first = world.status(members[0]);
    assert!(first.key_check.is_some() && first.account_current && !first.removing, "{first:?}");
    for who in members {
        let status = world.status(*who);
        assert_eq!(
            (status.root, status.key_check, &status.members),
            (first.root, first.key_check, &ids)
        );
    }
    first
}

/// Runs `command` on `who`, whose process dies at its `commit`th write.
fn dies_at(world: &mut World, who: Who, commit: u64, command: Command) -> Result<Reply, Error> {
    world.storage(who).fill_after(Some(commit));
    let outcome = world.call(who, command);
    world.crash(who);
    world.storage(who).fill_after(None);
    outcome
}

/// Runs `command` on `who`, whose process dies after `ms`.
fn dies_after(world: &mut World, who: Who, ms: u64, command: Command) -> Result<Reply, Error> {
    let ticket = world.start(who, command);
    world.run_for(ms);
    world.crash(who);
    world.finish(ticket)
}

/// Calls `scenario` with every way to die part-way through a command: at each write, and in each
/// stretch of network time. It must return whether the command got to its end.
fn at_every_step(
    scenario: impl Fn(&dyn Fn(&mut World, Who, Command) -> Result<Reply, Error>) -> bool,
) {
    let writes = (0..200)
        .find(|commit| scenario(&|world, who, command| dies_at(world, who, *commit, command)));
    let ms = (0..600)
        .step_by(3)
        .find(|ms| scenario(&|world, who, command| dies_after(world, who, *ms, command)));
    assert!(writes > Some(0) && ms > Some(0), "it must both fail and finish: {writes:?} {ms:?}");
}
