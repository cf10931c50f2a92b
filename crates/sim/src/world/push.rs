//! The push service, which keeps what nodes post to it.

use lanternpost_client::Command;
use lanternpost_node::{PushServices, WakeupConfig, WakeupFate, WakeupJob};
use lanternpost_wire::{Subscription, Wakeup};

use super::nodes::LaneRun;
use super::{Who, World};

#[derive(Default)]
pub(super) struct PushService {
    /// Each attempt, with its time and endpoint.
    posted: Vec<(u64, String, Wakeup)>,
    answer: Option<WakeupFate>,
}

pub(super) fn config() -> WakeupConfig {
    let services = PushServices { hosts: vec!["push.example".into()], ..PushServices::default() };
    WakeupConfig { services, ..WakeupConfig::default() }
}

fn endpoint(who: Who) -> String {
    format!("https://push.example/{who:?}")
}

impl World {
    /// Has a device subscribe to wake-ups.
    pub fn subscribe(&mut self, who: Who) {
        let new =
            Subscription { endpoint: endpoint(who), p256dh: vec![4; 65].into(), auth: [0; 16] };
        self.call(who, Command::Subscribe(Some(new))).expect("the cluster takes it");
    }

    /// Sets what the push service answers from now on.
    pub fn answer_wakeups(&mut self, fate: WakeupFate) {
        self.push.answer = Some(fate);
    }

    /// What has been posted for a device since the last call, and when.
    pub fn take_wakeups(&mut self, who: Who) -> Vec<(u64, Wakeup)> {
        let own = self.push.posted.extract_if(.., |it| it.1 == endpoint(who));
        own.map(|(at_ms, _, wakeup)| (at_ms, wakeup)).collect()
    }

    pub(super) fn post_wakeup(
        &mut self,
        (run, lane): LaneRun,
        WakeupJob { wakeup, to }: WakeupJob,
    ) {
        self.push.posted.push((self.now_ms, to.subscription.endpoint.clone(), wakeup));
        let fate = self.push.answer.unwrap_or(WakeupFate::Taken);
        self.after(50, move |world| world.feed_node(run, lane, move |it| it.wakeup_done(to, fate)));
    }
}
