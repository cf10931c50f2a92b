//! Sign-ups that compete for a name.

use lanternpost_client::{Command, Error, Reply, SignUp};
use lanternpost_sim::{Frame, Verdict, World};
use lanternpost_wire::Request;

fn sign_up() -> Command {
    Command::SignUp(SignUp::new("ada", "laptop"))
}

#[test]
fn a_name_that_two_sign_ups_left_unfinished_goes_to_the_first_that_is_repeated() {
    let mut world = World::new(1, 3);
    let [laptop, phone] = [(); 2].map(|()| world.add_device());
    // Without its seals, a sign-up claims the name and gets no further.
    world.filter(|_, frame| match frame {
        Frame::Up(call) => {
            if let Request::SignUp(sign_up) = &mut call.request {
                sign_up.secrets.seals.clear();
            }
            Verdict::Pass
        }
        Frame::Down(_, Some(Request::SignUp(_))) => Verdict::Drop,
        Frame::Down(..) => Verdict::Pass,
    });
    for who in [laptop, phone] {
        assert_eq!(world.call(who, sign_up()).unwrap_err(), Error::Unconfirmed);
        world.crash(who);
    }
    world.release();
    [laptop, phone].into_iter().for_each(|who| world.restart(who));
    let Reply::SignedUp(made) = world.call(laptop, sign_up()).unwrap() else { panic!() };
    assert_eq!(world.call(phone, sign_up()).unwrap_err(), Error::NameTaken("ada".into()));
    world.recover(&made.shares);
}

#[test]
fn of_sign_ups_that_race_for_a_name_exactly_one_gets_it() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        let rivals = [(); 3].map(|()| world.add_device());
        let tickets = rivals.map(|who| world.start(who, sign_up()));
        let lost: Vec<_> = tickets.into_iter().filter_map(|it| world.finish(it).err()).collect();
        assert_eq!(lost, [(); 2].map(|()| Error::NameTaken("ada".into())), "seed {seed}");
    }
}
