//! The operator closes accounts, and opens them again.

use std::sync::mpsc;

use lanternpost_crypto::OperatorKey;
use lanternpost_identity::AccountId;
use lanternpost_node::Inquiry;
use lanternpost_store::Closure;
use lanternpost_wire::Closing;

use super::World;
use super::nodes::operator;

impl World {
    /// Closes an account, or opens it again. Says whether every shard has been told.
    pub fn set_closed(&mut self, account: AccountId, name: &str, is_closed: bool) -> bool {
        let at_ms = self.closures.iter().map(|it| it.at_ms + 1).fold(self.unix_ms(), u64::max);
        let signed = operator().sign(OperatorKey::CONTEXT, &Closing::digest(&account, at_ms).0);
        let signature = is_closed.then(|| signed.0.to_vec().into());
        let closure = Closure { account, name: name.into(), at_ms, signature };
        self.closures.push(closure.clone());
        let (reply, replies) = mpsc::channel();
        self.operate(1, |node| {
            node.inquire(Inquiry::Close(vec![closure]), move |it| _ = reply.send(it.is_ok()))
        });
        let mut is_done = None;
        self.run_until(self.timeout_ms, |_| {
            is_done = is_done.or(replies.try_recv().ok());
            is_done.is_some()
        });
        is_done == Some(true)
    }
}
