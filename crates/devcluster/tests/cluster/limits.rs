//! What one account can do to the disks and to other people, and what an operator can do about it.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use lanternpost_client::{
    ChatEvent, ChatId, Client, Content, Error, Event, Options, SendStatus, SignUp, Stance,
};
use lanternpost_server::AccountLimits;
use lanternpost_wire::limits::{MAX_GROUP_REQUESTS, UNANSWERED_BYTES_PER_DAY};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::commands::Shell;
use crate::world::{Cluster, PATIENCE, read_cluster_file, wait_until};

const LARGE: usize = 64 << 10;

/// A cluster, with devices that are driven one step at a time.
struct Town {
    cluster: Cluster,
    runtime: Runtime,
}

struct Device {
    client: Client,
    /// The texts that it was shown as new.
    shown: Arc<Mutex<Vec<String>>>,
}

impl Device {
    fn shown(&self) -> Vec<String> {
        self.shown.lock().unwrap().clone()
    }
}

impl Town {
    fn new(accounts: AccountLimits) -> Self {
        Self::on(Cluster::with(3, |options| options.accounts = accounts))
    }

    fn on(cluster: Cluster) -> Self {
        Self { cluster, runtime: Runtime::new().unwrap() }
    }

    fn wait<T>(&self, pending: impl Future<Output = Result<T, Error>>) -> T {
        self.runtime.block_on(pending).unwrap()
    }

    fn device(&self) -> Device {
        let _entered = self.runtime.enter();
        let shown = Arc::<Mutex<Vec<String>>>::default();
        let record = shown.clone();
        let on_event = move |event| {
            if let Event::Chat(ChatEvent::Message(message)) = event
                && let Content::Text(text) = message.content
            {
                record.lock().unwrap().push(text);
            }
        };
        let options = Options::memory(read_cluster_file(&self.cluster.cluster_file()));
        Device { client: Client::open(options, on_event).unwrap().with_timeout(PATIENCE), shown }
    }

    fn person(&self, name: &str) -> Device {
        let device = self.device();
        self.wait(device.client.sign_up(SignUp::new(name, "first")));
        device
    }

    fn link(&self, name: &str, by: &Device) -> Device {
        let device = self.device();
        let linking = self.wait(device.client.link(name, "later"));
        self.wait(by.client.approve(linking.code));
        self.wait(device.client.joined());
        device
    }

    fn say(&self, from: &Device, to: &str, text: &str) -> SendStatus {
        self.wait(from.client.send(to.parse().unwrap(), Content::Text(text.into()))).status
    }

    /// Sends large messages until one is refused. Returns the bytes saved, and the refusal.
    fn fill(&self, from: &Device, to: &str, most_bytes: usize) -> (usize, String) {
        let mut saved = 0;
        while saved < most_bytes {
            let send = |_| from.client.send(to.parse().unwrap(), Content::Bytes(vec![7; LARGE]));
            let mut refusal = None;
            for sent in self.runtime.block_on(join_all([(); 4].map(send))) {
                match sent.unwrap().status {
                    SendStatus::Saved => saved += LARGE,
                    SendStatus::Refused(why) => refusal = Some(why),
                    SendStatus::Unconfirmed => panic!("a limit left a send in doubt"),
                }
            }
            if let Some(why) = refusal {
                return (saved, why);
            }
        }
        panic!("{saved} bytes were saved, and nothing was refused");
    }

    fn group(&self, by: &Device, with: &str) -> Result<ChatId, Error> {
        self.runtime.block_on(by.client.create_group("a group", vec![with.parse().unwrap()]))
    }

    fn operate(&self, line: &str) -> Vec<Value> {
        let printed = Shell::new().run(&self.command(line));
        printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn command(&self, line: &str) -> String {
        let folder = self.cluster.cluster_file().with_file_name("operator");
        format!("cluster --json --operator {} {line}", folder.display())
    }
}

#[track_caller]
fn assert_says(text: impl std::fmt::Debug, parts: &[&str]) {
    let text = format!("{text:?}");
    assert!(parts.iter().all(|part| text.contains(part)), "{text} lacks one of {parts:?}");
}

#[test]
fn the_rate_of_bytes_holds_across_nodes_and_connections() {
    let mut town =
        Town::new(AccountLimits { burst_bytes: 2 << 20, bytes_per_s: 100, ..Default::default() });
    let (pest, other) = (town.person("pest"), town.person("other"));
    let (saved, why) = town.fill(&pest, "@pest", 4 << 20);
    assert!((1_900_000..2_500_000).contains(&saved), "{saved}");
    assert_says(why, &["100 B a second", "try again in"]);
    assert_eq!(town.say(&other, "@pest", "unharmed"), SendStatus::Saved);

    // No gateway remembers anything now, and the device has been on more than one.
    for node in 0..3 {
        town.operate("account show pest");
        town.cluster.kill(node).unwrap();
        town.cluster.revive(node);
        assert_says(town.say(&pest, "@pest", "more"), &["Refused", "100 B a second"]);
    }
}

#[test]
fn a_sender_just_past_its_rate_is_slowed_and_loses_nothing() {
    let limits =
        AccountLimits { burst_bytes: 256 << 10, bytes_per_s: 1 << 20, ..Default::default() };
    let town = Town::new(limits);
    let (bot, reader) = (town.person("bot"), town.person("reader"));
    let texts: Vec<_> = (0..40).map(|n| format!("{n:060000}")).collect();
    let began = Instant::now();
    let send =
        |text: &String| bot.client.send("@reader".parse().unwrap(), Content::Text(text.clone()));
    let sent = town.runtime.block_on(join_all(texts.iter().map(send)));
    assert!(sent.into_iter().all(|sent| sent.unwrap().status == SendStatus::Saved));
    assert!(began.elapsed() > Duration::from_millis(1_900), "it was not slowed");
    town.wait(reader.client.sync());
    assert!(reader.shown() == texts);
}

#[test]
fn what_a_thief_used_up_stops_neither_its_removal_nor_the_owner() {
    let total = AccountLimits { total_bytes: 2 << 20, ..Default::default() };
    let rate = AccountLimits { burst_bytes: 2 << 20, bytes_per_s: 100, ..Default::default() };
    for (limits, named) in [(total, "storage limit of 2.0 MiB"), (rate, "a second")] {
        let town = Town::new(limits);
        let (owner, friend) = (town.person("owner"), town.person("friend"));
        let stolen = town.link("owner", &owner);
        let group = town.group(&owner, "friend").unwrap();
        let friends = town.group(&friend, "owner").unwrap();
        town.wait(owner.client.sync());
        assert_says(town.fill(&stolen, "@friend", 4 << 20).1, &[named]);
        assert_says(town.fill(&owner, "@friend", 1 << 20).1, &[named]);

        town.wait(owner.client.remove_from_group(group.into(), vec!["friend".parse().unwrap()]));
        town.wait(owner.client.leave_group(friends.into()));
        let thief = town.wait(stolen.client.local_status()).device;
        assert_says(town.wait(owner.client.remove(vec![thief])), &["Confirmed"]);
        assert_eq!(town.say(&owner, "@friend", "it is me again"), SendStatus::Saved);
        town.wait(friend.client.sync());
        assert_eq!(friend.shown(), ["it is me again"]);
    }
}

#[test]
fn an_account_that_is_full_and_suspended_can_be_recovered() {
    let town = Town::new(AccountLimits { total_bytes: 1 << 20, ..Default::default() });
    let (stolen, _friend) = (town.device(), town.person("friend"));
    let shares = town.wait(stolen.client.sign_up(SignUp::new("owner", "phone"))).shares;
    town.fill(&stolen, "@friend", 2 << 20);
    town.operate("account suspend owner");
    let new = town.device();
    assert_says(town.wait(new.client.recover(shares, "new")), &["Confirmed"]);
    town.operate("account resume owner");
    assert_eq!(town.say(&new, "@friend", "back"), SendStatus::Saved);
}

#[test]
fn new_conversations_have_a_rate_and_old_ones_go_on() {
    // Among several nodes a device may move while a report is on its way. The simulator has those.
    let limits = AccountLimits { burst_chats: 5, chats_per_hour: 2, ..Default::default() };
    let town = Town::on(Cluster::with(1, |options| options.accounts = limits));
    let (pest, _other) = (town.person("pest"), town.person("other"));
    let made: Vec<_> = (0..9).map(|_| town.group(&pest, "other")).collect();
    // The debt falls below the burst the moment after it has reached it.
    assert!((5..=6).contains(&made.iter().flatten().count()), "{made:?}");
    assert_says(&made[8], &["2 new conversations an hour", "try again in"]);
    assert_says(town.say(&pest, "@other", "hi"), &["Refused", "new conversations"]);
    assert_eq!(town.say(&pest, &made[0].clone().unwrap().to_string(), "hi"), SendStatus::Saved);
}

#[test]
fn a_stranger_opens_only_a_few_groups_until_it_is_answered() {
    let town = Town::new(AccountLimits::default());
    let (pest, victim) = (town.person("pest"), town.person("victim"));
    let create = |_| pest.client.create_group("spam", vec!["victim".parse().unwrap()]);
    let results = town.runtime.block_on(join_all((0..200).map(create)));
    let made: Vec<_> = results.iter().flatten().collect();
    assert_eq!(made.len(), MAX_GROUP_REQUESTS);
    for refused in results.iter().filter(|result| result.is_err()) {
        assert_says(refused, &["@victim", "100 unanswered", "try again once"]);
    }
    let own = town.wait(pest.client.create_group("mine", Vec::new()));
    let add = pest.client.add_to_group(own.into(), vec!["victim".parse().unwrap()]);
    assert_says(town.runtime.block_on(add), &["100 unanswered"]);
    town.wait(victim.client.sync());
    assert_eq!(town.wait(victim.client.chats()).len(), MAX_GROUP_REQUESTS);

    assert_eq!(town.say(&victim, &made[0].to_string(), "what is this?"), SendStatus::Saved);
    assert_eq!([(); 2].map(|()| town.group(&pest, "victim").is_ok()), [true, false]);
    assert_eq!(town.say(&victim, "@pest", "go on"), SendStatus::Saved);
    assert!((0..2 * MAX_GROUP_REQUESTS).all(|_| town.group(&pest, "victim").is_ok()));
}

#[test]
fn a_request_holds_only_so_much_until_it_is_answered() {
    let town = Town::new(AccountLimits::default());
    let (pest, victim) = (town.person("pest"), town.person("victim"));
    let most = UNANSWERED_BYTES_PER_DAY as usize;
    let (saved, why) = town.fill(&pest, "@victim", most + (1 << 20));
    assert!(saved > most - (1 << 20), "{saved}");
    assert_says(why, &["64.0 MiB a day", "try again in"]);
    assert_eq!(town.say(&victim, "@pest", "go on"), SendStatus::Saved);
    assert_eq!(town.say(&pest, "@victim", "thanks"), SendStatus::Saved);
}

#[test]
fn a_blocked_account_costs_nothing_and_unblocking_shows_all_in_order() {
    let town = Town::new(AccountLimits::default());
    let (pest, victim) = (town.person("pest"), town.person("victim"));
    let [unanswered, accepted] = [(); 2].map(|()| town.group(&pest, "victim").unwrap().to_string());
    let account = town.wait(victim.client.contact("pest")).account;
    town.wait(victim.client.accept(accepted.parse().unwrap()));
    town.wait(victim.client.set_stance(account, Stance::Blocked));
    let tries = 0..MAX_GROUP_REQUESTS + 10;
    let later: Vec<_> = tries.filter_map(|_| town.group(&pest, "victim").ok()).collect();
    assert_eq!(later.len(), MAX_GROUP_REQUESTS - 2);
    assert_eq!(town.say(&pest, &accepted, "1"), SendStatus::Saved);
    assert_eq!(town.say(&pest, "@victim", "2"), SendStatus::Saved);
    assert_eq!(town.say(&pest, &unanswered, "3"), SendStatus::Saved);
    assert_eq!(town.say(&pest, &later[0].to_string(), "3b"), SendStatus::Saved);
    town.wait(victim.client.sync());
    assert_eq!(victim.shown(), ["1"]);

    town.wait(victim.client.set_stance(account, Stance::Known));
    wait_until("what was muted is shown", || victim.shown().len() == 4);
    assert!((0..2 * MAX_GROUP_REQUESTS).all(|_| town.group(&pest, "victim").is_ok()));

    // A message in an accepted group is not held back by an earlier one that is muted.
    town.wait(victim.client.set_stance(account, Stance::Blocked));
    assert_eq!(town.say(&pest, "@victim", "4"), SendStatus::Saved);
    assert_eq!(town.say(&pest, &accepted, "5"), SendStatus::Saved);
    town.wait(victim.client.sync());
    assert_eq!(victim.shown(), ["1", "2", "3", "3b", "4", "5"]);
}

#[test]
fn an_operator_lists_limits_and_suspends_accounts() {
    let town = Town::new(AccountLimits::default());
    let [ann, bob, _cy] = ["ann", "bob", "cy"].map(|name| town.person(name));
    assert_eq!(town.say(&bob, "@ann", &"x".repeat(40_000)), SendStatus::Saved);
    assert_eq!(town.say(&ann, "@bob", &"x".repeat(20_000)), SendStatus::Saved);
    let listed = town.operate("account list");
    assert_eq!(Vec::from_iter(listed.iter().map(|row| &row["name"])), ["bob", "ann", "cy"]);
    let more =
        listed[1]["stored_bytes"].as_u64().unwrap() - listed[2]["stored_bytes"].as_u64().unwrap();
    assert!((20_000..21_000).contains(&more), "{more}");
    assert_eq!(town.operate("account list --top 1").len(), 1);

    assert_eq!(town.operate("account limit @Bob --total 30kB")[0]["limits"]["total_bytes"], 30_000);
    wait_until("the limit holds", || town.say(&bob, "@bob", "hi") != SendStatus::Saved);
    assert_eq!(town.operate("account limit bob --rate 5MB")[0]["limits"]["total_bytes"], 30_000);
    town.operate("account limit bob --default");
    wait_until("the limit is lifted", || town.say(&bob, "@bob", "hi") == SendStatus::Saved);

    assert_eq!(town.operate("account suspend bob")[0]["suspended"], true);
    wait_until("the suspension holds", || town.say(&bob, "@bob", "hi") != SendStatus::Saved);
    assert_says(town.say(&bob, "@ann", "hi"), &["Refused", "suspended"]);
    assert_eq!(town.say(&ann, "@bob", "meanwhile"), SendStatus::Saved);
    assert_says(town.runtime.block_on(bob.client.sync()).unwrap_err().to_string(), &["suspended"]);
    assert!(!bob.shown().contains(&"meanwhile".into()));
    town.operate("account resume bob");
    wait_until("what it missed is shown", || bob.shown().contains(&"meanwhile".into()));

    let shell = Shell::new();
    shell.fails(&town.command("account suspend nobody"), "no account is named nobody");
    shell.fails(&town.command("account limit bob --total 0"), "above zero");
    shell.fails(&town.command("account limit bob"), "required");
}

#[test]
fn invitations_are_listed_revoked_tied_to_a_name_and_expire() {
    let town = Town::on(Cluster::with(3, |options| options.invitations = true));
    let invite = |terms: &str| {
        town.operate(&format!("invite {terms}"))[0]["invitation"].as_str().unwrap().to_owned()
    };
    let [brief, named, revoked, open] =
        ["--expires 0s", "--name @Dana --expires 7d", "", ""].map(invite);
    let sign_up = |name: &str, code: &str| {
        let request = SignUp { invitation: Some(code.into()), ..SignUp::new(name, "phone") };
        town.runtime.block_on(town.device().client.sign_up(request)).map(drop)
    };
    assert_says(sign_up("eve", &named), &["another name"]);
    // The terms can be neither changed nor cut off.
    for forged in [
        format!("{}{}", &named[..20], &named[36..]),
        format!("{}00000000{}", &named[..28], &named[36..]),
    ] {
        assert_says(sign_up("eve", &forged), &["valid, unused"]);
    }
    assert_eq!(sign_up("dana", &named), Ok(()));
    (0..2).for_each(|_| drop(town.operate(&format!("invitation revoke {revoked}"))));
    assert_says(sign_up("eve", &revoked), &["revoked"]);
    wait_until("it has expired", || town.operate("invitation list")[0]["status"] == "expired");
    assert_says(sign_up("eve", &brief), &["expired"]);

    let listed = town.operate("invitation list");
    let statuses = Vec::from_iter(listed.iter().map(|row| &row["status"]));
    assert_eq!(statuses, ["expired", "used", "revoked", "open"]);
    assert_eq!(listed[1]["used_by"], "dana");
    Shell::new().fails(&town.command(&format!("invitation revoke {named}")), "already made");
    Shell::new().fails(&town.command("invitation revoke 12ab"), "not an invitation");
    let expiry = town.operate("invite --expires 0s")[0]["expires_at_s"].as_u64().unwrap();
    assert!(expiry <= std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    assert_eq!(sign_up("eve", &open), Ok(()));
    assert_says(sign_up("fay", &open), &["has been used"]);
    let last = invite("");
    Shell::new().fails(&town.command(&format!("invitation revoke {open} {last}")), &open);
    assert_says(sign_up("fay", &last), &["revoked"]);
}
