//! A bar holds wherever the barred device turns, once the device that set it has been told so (S7).

use lanternpost_client::{ChangeStatus, ChatId, Command, Error, Failover, Reply, SendStatus};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{
    Answer, Denial, End, Filter, FromNode, NodeId, Notice, Read, Request, Role,
};

use crate::{ada_with, change_status, id};

const SHARDS: u16 = 16;

/// Ada's devices, and a group of hers and Bob's that is led by a node with no replica of her account.
struct Scene {
    world: World,
    owner: Who,
    lost: Who,
    stolen: Who,
    bob: Who,
    chat: ChatId,
    /// The replicas of her account, its leader first.
    replicas: Vec<NodeId>,
}

fn replicas(world: &World, shard: u16) -> Vec<NodeId> {
    let mut nodes =
        world.node(1).and_then(|it| it.host().map()).expect("node 1 has the map").placement
            [shard as usize]
            .to_vec();
    nodes.sort_by_key(|node| Some(*node) != world.leader(shard));
    nodes
}

fn connect(world: &mut World, who: Who, gateway: NodeId) {
    let others: Vec<_> = world.node_ids().into_iter().filter(|node| *node != gateway).collect();
    others.iter().for_each(|node| world.set_reachable(*node, false));
    world.restart(who);
    world.run_for(15_000);
    world.sync(who);
    others.iter().for_each(|node| world.set_reachable(*node, true));
}

impl Scene {
    /// The first world that has such a placement.
    fn new() -> Self {
        (0..).find_map(Self::with).expect("there is no end of seeds")
    }

    fn with(seed: u64) -> Option<Self> {
        let mut world = World::with(seed, Setup { nodes: 7, shards: SHARDS, ..Setup::default() });
        world.run_for(5_000);
        let (owner, _) = world.sign_up("ada");
        let lost = world.link(&[owner]);
        let stolen = world.link(&[owner, lost]);
        let (bob, _) = world.sign_up("bob");
        let shard = world.keys(owner).0.shard(SHARDS);
        let own = replicas(&world, shard);
        let chat = world.create_group(owner, "club", &["bob"]);
        if replicas(&world, chat.shard(SHARDS))[..2].iter().any(|node| own.contains(node)) {
            return None;
        }
        world.sync(stolen);
        world.say(stolen, &chat.to_string(), "before");
        world.sync(bob);
        Some(Self { world, owner, lost, stolen, bob, chat, replicas: own })
    }

    /// Leaves the stolen device on a gateway that hears nothing more of its account.
    fn deafen_gateway(&mut self) -> NodeId {
        let (world, stolen, gateway) = (&mut self.world, self.stolen, self.replicas[2]);
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Notice(notice), _)
                if who == stolen && !matches!(notice, Notice::Entry(_)) =>
            {
                Verdict::Drop
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(welcome)), .. }, _)
                if who == stolen =>
            {
                welcome.home = Some(gateway);
                Verdict::Pass
            }
            _ => Verdict::Pass,
        });
        world.config(stolen).failover = Failover::Background;
        connect(world, self.owner, self.replicas[0]);
        // A ping that met the next fault would move it.
        world.set_online(self.owner, false);
        connect(world, stolen, gateway);
        world.set_online(self.owner, true);
        world.sync(self.owner);
        assert!(world.nodes_of(self.owner).contains(&self.replicas[0]));
        world.say(stolen, &self.chat.to_string(), "connected");
        for &node in &self.replicas[..2] {
            world.set_blocked(node, gateway, true);
        }
        world.run_for(3_000);
        assert_eq!(world.nodes_of(stolen), [gateway]);
        gateway
    }

    fn bar(&mut self) -> Result<ChangeStatus, Error> {
        let devices = [self.lost, self.stolen].map(|who| id(&mut self.world, who));
        change_status(self.world.call(self.owner, Command::Remove(devices.into())))
    }
}

#[test]
fn a_gateway_that_has_not_heard_of_a_bar_saves_no_send_and_pushes_nothing() {
    for thief_goes_first in [true, false] {
        let mut scene = Scene::new();
        scene.deafen_gateway();
        assert!(matches!(scene.bar().unwrap(), ChangeStatus::Pending(_)));
        let Scene { mut world, stolen, bob, chat, .. } = scene;
        if !thief_goes_first {
            world.say(bob, &chat.to_string(), "secret");
            world.run_for(100);
        }
        assert_ne!(world.send(stolen, &chat.to_string(), "thief").status, SendStatus::Saved);
        assert!(!world.shown(stolen).contains(&"secret".to_owned()));
        assert!(!world.texts(bob, &chat.to_string()).contains(&"thief".to_owned()));
    }
}

#[test]
fn a_sign_in_at_a_stale_replica_lets_a_barred_device_read_nothing() {
    let mut scene = Scene::new();
    let gateway = scene.deafen_gateway();
    assert!(matches!(scene.bar(), Ok(ChangeStatus::Pending(_))));
    let Scene { mut world, owner, stolen, bob, chat, .. } = scene;
    world.say(bob, &chat.to_string(), "secret");
    let (device, (account, keys)) = (id(&mut world, owner), world.keys(stolen));
    let (from, filter) = (End::Newest, Filter::All);
    for request in [
        Request::Read(Read {
            chat,
            after: 0,
            until: u64::MAX,
            from,
            filter,
            limit: 9,
            bytes: None,
        }),
        Request::Open(chat),
        Request::CancelAttempts { chat, attempt: 9 },
        Request::Proof { chat, device, after_n: 0, until: None },
        Request::Check { chat, checkpoints: Vec::new() },
    ] {
        let answers = world.ask_all(gateway, (account, &keys), vec![request], 9_000);
        assert!(matches!(&answers[0], Ok(Answer::Welcome(it)) if it.role == Role::Member));
        assert_eq!(answers[1], Err(Denial::Barred.into()));
    }
}

#[test]
fn a_bar_is_not_reported_while_a_shard_has_not_taken_it() {
    let mut scene = Scene::new();
    let down = replicas(&scene.world, scene.chat.shard(SHARDS));
    down[..2].iter().for_each(|node| scene.world.kill_node(*node));
    scene.world.run_for(3_000);
    assert_eq!(scene.bar(), Err(Error::Unconfirmed));
    let is_listed_as_barring = |scene: &mut Scene| {
        let listed = scene.world.call(scene.owner, Command::Proposals);
        let Ok(Reply::Proposals(all)) = listed else { panic!("{listed:?}") };
        all[0].bars
    };
    assert!(!is_listed_as_barring(&mut scene));
    down[..2].iter().for_each(|node| scene.world.start_node(*node));
    scene.world.run_for(5_000);
    assert!(is_listed_as_barring(&mut scene));
    assert!(matches!(scene.bar(), Ok(ChangeStatus::Pending(_))));
}

#[test]
fn a_device_cannot_leave_while_that_would_lift_its_bars() {
    for way in 0..4 {
        let (mut world, [phone, laptop, lost, stolen], _) = ada_with(1);
        let (own, targets) = (id(&mut world, phone), [lost, stolen].map(|it| id(&mut world, it)));
        let ChangeStatus::Pending(bars) = world.change(&[phone], Command::Remove(targets.into()))
        else {
            panic!("one device has removed two")
        };
        let leave = match way {
            0 => Command::PreviewRemoval(vec![own]),
            1 => Command::Remove(vec![own]),
            // The thief asks for it, and the owner signs.
            2 => match world.change(&[stolen], Command::Remove(vec![own])) {
                ChangeStatus::Pending(answer) => Command::Sign(answer),
                other => panic!("{other:?}"),
            },
            _ => {
                world.restart(phone);
                Command::Remove(vec![own])
            }
        };
        let left = world.call(phone, leave);
        assert!(matches!(&left, Err(Error::Refused(why)) if why.contains("lift")), "{left:?}");
        assert_ne!(world.send(stolen, "@ada", "thief").status, SendStatus::Saved);

        // Once the removal is final, or has been taken back, it may go.
        match way {
            0 => drop(world.call(phone, Command::Decline(bars)).unwrap()),
            _ => drop(world.change(&[laptop], Command::Remove(targets.into()))),
        }
        assert_eq!(world.change(&[phone], Command::Remove(vec![own])), ChangeStatus::Done);
    }
}

#[test]
fn a_device_cannot_leave_while_another_of_its_commands_sets_a_bar() {
    // Either the answer to the check before leaving comes late, or the leaving itself does.
    for is_check_late in [true, false] {
        let (mut world, [phone, _, lost, stolen], _) = ada_with(1);
        let (own, targets) = (id(&mut world, phone), [lost, stolen].map(|it| id(&mut world, it)));
        let mut is_first = true;
        world.filter(move |who, frame| {
            let is_late = match frame {
                Frame::Down(_, Some(Request::Pending)) => is_check_late,
                Frame::Up(call) => !is_check_late && matches!(call.request, Request::Submit(_)),
                _ => false,
            };
            match who == phone && is_late && std::mem::take(&mut is_first) {
                true => Verdict::Hold,
                false => Verdict::Pass,
            }
        });
        let leaving = world.start(phone, Command::Remove(vec![own]));
        world.run_for(100);
        let barred = world.change(&[phone], Command::Remove(targets.into()));
        assert!(matches!(barred, ChangeStatus::Pending(_)), "{barred:?}");
        world.release();
        let left = world.finish(leaving);
        world.run_for(1_000);
        let status = world.send(stolen, "@ada", "thief").status;
        assert_ne!(status, SendStatus::Saved, "a bar was reported and lifted");
        assert!(matches!(&left, Err(Error::Refused(why)) if why.contains("lift")), "{left:?}");
    }
}
