//! The operator closes accounts, and opens them again.

use std::sync::mpsc;

use lanternpost_crypto::OperatorKey;
use lanternpost_identity::AccountId;
use lanternpost_node::Inquiry;
use lanternpost_store::{Closure, Outcome};
use lanternpost_wire::GroupFactId;

use super::World;
use super::nodes::operator;

impl World {
    /// Closes an account, or opens it again. Says whether every shard has been told.
    pub fn set_closed(&mut self, account: AccountId, name: &str, is_closed: bool) -> bool {
        match is_closed {
            true => self.close_despite(account, name, |_| {}),
            false => self.decide(account, name, None),
        }
    }

    /// Closes an account as the operator's command does. `meanwhile` runs after its first question.
    pub fn close_despite(
        &mut self,
        account: AccountId,
        name: &str,
        meanwhile: impl FnOnce(&mut Self),
    ) -> bool {
        let Some(named) = self.last_facts(account) else { return false };
        meanwhile(self);
        self.decide(account, name, Some(named.clone()))
            && self
                .last_facts(account)
                .is_some_and(|it| it == named || self.decide(account, name, Some(it)))
    }

    fn last_facts(&mut self, account: AccountId) -> Option<Vec<GroupFactId>> {
        let answer = self.ask_as_operator(Inquiry::LastFacts(account))?;
        if let Outcome::GroupFactIds(facts) = answer { Some(facts) } else { None }
    }

    fn decide(&mut self, account: AccountId, name: &str, found: Option<Vec<GroupFactId>>) -> bool {
        let decided_ms =
            self.closures.iter().map(|it| it.decided_ms() + 1).fold(self.unix_ms(), u64::max);
        let is_closed = found.is_some();
        let (at_ms, last_facts) = found.map_or((decided_ms, Vec::new()), |it| {
            Closure::amend(&mut self.closures, &account, 0, (decided_ms, it))
        });
        let repeated_ms = Some(decided_ms).filter(|it| *it > at_ms);
        let (name, signature, part_signatures) = (name.into(), None, None);
        let mut closure =
            Closure { account, name, at_ms, signature, last_facts, repeated_ms, part_signatures };
        if is_closed {
            let Ok(()) = closure.sign(|digest| {
                let signed = operator().sign(OperatorKey::CONTEXT, &digest.0);
                Ok::<_, std::convert::Infallible>(signed.0.to_vec().into())
            });
        }
        self.closures.push(closure.clone());
        self.ask_as_operator(Inquiry::Close(vec![closure])).is_some()
    }

    fn ask_as_operator(&mut self, inquiry: Inquiry) -> Option<Outcome> {
        let (reply, replies) = mpsc::channel();
        self.operate(1, |node| node.inquire(inquiry, move |it| _ = reply.send(it.ok())));
        let mut answer = None;
        self.run_until(self.timeout_ms, |_| {
            answer = answer.take().or_else(|| replies.try_recv().ok());
            answer.is_some()
        });
        answer.flatten()
    }
}
