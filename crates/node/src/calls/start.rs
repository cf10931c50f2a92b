//! Turns a call that its session is ready for into work, if its role allows it.

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_store::{self as store, Claim, Command, Placed, Query};
use lanternpost_wire::{Answer, Denial, Failure, Outage, Read, Request, Role};

use super::{Caller, Owner, Waiter, not_allowed};
use crate::{
    Checked, Node,
    allowance::Change,
    links::{Barrier, Work},
    pages::Reader,
    plan::{self, Plan, Planned, Step},
    router::{Freshness, Task, unavailable},
};

enum Start {
    Step(Step),
    Page(AccountId, Read),
    Plan(Planned),
    Journal(AccountId),
}

impl Node {
    pub(super) fn start(&mut self, caller: Caller, call: Checked) {
        let started = self.shards().and_then(|shards| {
            let task = match call.request? {
                Request::SignIn(proof) => {
                    self.sign_in(caller, proof, shards);
                    return Ok(());
                }
                request => match self.work_for(caller, request, call.hash, shards)? {
                    Start::Step(step) => step.task(shards),
                    Start::Page(account, read) => {
                        return self.queue_page(caller, account, read, shards);
                    }
                    Start::Journal(account) => {
                        self.share_journal(caller, account, shards);
                        return Ok(());
                    }
                    Start::Plan(planned) => {
                        self.run_plan(Owner::Call(caller), planned);
                        return Ok(());
                    }
                },
            };
            self.route(task, Waiter::Call(caller));
            Ok(())
        });
        if let Err(failure) = started {
            self.answer(caller, Err(failure));
        }
    }

    fn queue_page(
        &mut self,
        caller: Caller,
        account: AccountId,
        read: Read,
        shards: u16,
    ) -> Result<(), Failure> {
        let reader = Reader { conn: caller.conn, is_short: read.is_short() };
        let query = Query::Read { account, read };
        let task = Task {
            shard: query.shard(shards),
            work: Work::Page { query, call: caller.id, barrier: Barrier::Without },
            freshness: Freshness::Any,
        };
        let most = self.config.limits.open_calls;
        let has_joined = self.pages.join(self.now.steady_ms, reader, (task, caller), most);
        has_joined.then_some(()).ok_or(unavailable(Outage::Overloaded))
    }

    /// Asks for a page whose turn has come, if there is one. Catching up yields to messages, but
    /// for a share that no flood of them can take.
    pub(super) fn start_page(&mut self) -> bool {
        let room = self.router.room();
        let most = if self.router.len() < room / 2 { room } else { room.div_ceil(16) };
        let Some((turn, (task, caller))) = self.pages.next(self.now.steady_ms, most) else {
            return false;
        };
        if self.sessions.by_conn.contains_key(&caller.conn) {
            self.route(task, Waiter::Page(caller, turn));
        } else {
            self.pages.ended(self.now.steady_ms, turn, 0);
        }
        true
    }

    pub(crate) fn sweep_pages(&mut self) {
        while let Some((_, caller)) = self.pages.next_overdue(self.now.steady_ms) {
            self.answer(caller, Err(unavailable(Outage::Overloaded)));
        }
        self.pages.sweep(self.now.steady_ms);
    }

    pub(super) fn route(&mut self, task: Task, waiter: Waiter) {
        self.router.start(task, waiter, self.now.steady_ms, &self.host, &mut self.links);
    }

    fn work_for(
        &mut self,
        caller: Caller,
        request: Request,
        hash: Hash,
        shards: u16,
    ) -> Result<Start, Failure> {
        if let Some(change) = Change::of(&request)
            && let Some(session) = self.sessions.by_conn.get_mut(&caller.conn)
        {
            let per_s = self.config.limits.account_signatures_per_s;
            if !self.allowances.spend(session, change, self.now.steady_ms, per_s) {
                return Err(unavailable(Outage::RateLimited));
            }
        }
        let done = Start::Plan(Ok(Plan::Answer(Answer::Done)));
        Ok(match request {
            Request::Ping => done,
            Request::SignUp(sign_up) => {
                Start::Plan(plan::sign_up(*sign_up, self.config.invitation_key.as_ref()))
            }
            Request::FindName(name) => {
                Start::Step(Step::Ask(Query::Find(Claim::Name(name)), Freshness::Any))
            }
            Request::FindRecovery(key) => {
                Start::Step(Step::Ask(Query::Find(Claim::Recovery(key)), Freshness::Any))
            }
            Request::PutOffer { id, ciphertext } => {
                Start::Step(Step::Do(Command::PutOffer { id, ciphertext }))
            }
            Request::GetOffer(id) => {
                let user = self.sessions.user(caller.conn);
                let member = user.filter(|user| user.role == Some(Role::Member));
                Start::Plan(plan::get_offer(id, member.map(|user| user.account)))
            }
            Request::Submit(facts) if self.sessions.user(caller.conn).is_none() => {
                Start::Plan(plan::submit_as_guest(facts))
            }
            Request::Standby(watched) => {
                self.stand_by(caller.conn, watched)?;
                done
            }
            request => return self.signed_in_work(caller, request, hash, shards),
        })
    }

    fn signed_in_work(
        &mut self,
        caller: Caller,
        request: Request,
        hash: Hash,
        shards: u16,
    ) -> Result<Start, Failure> {
        let at_ms = self.clocks.unix_ms(self.now);
        let era = self.host.map().map_or(0, |map| map.era);
        let user = self.sessions.user(caller.conn).ok_or(Denial::NotSignedIn)?;
        let (account, key, voucher) = (user.account, user.key, user.voucher);
        let who = store::Caller { account, device: DeviceId(key.0) };
        let member = user.role == Some(Role::Member);
        let holder = user.is_holder();

        Ok(Start::Step(match request {
            // Facts prove themselves, and a device that holds none of a contact's has nothing to
            // compare their number with.
            Request::Facts { account: whose, after: 0 } if member && whose != account => {
                return Ok(Start::Journal(whose));
            }
            Request::Facts { account: whose, after } if member || whose == account => Step::Ask(
                Query::Facts { account: whose, after, own: whose == account },
                Freshness::BestEffort,
            ),
            Request::Secrets(epochs) if holder => {
                Step::Ask(Query::Secrets { account, key, epochs }, Freshness::BestEffort)
            }
            Request::Submit(facts) if holder => {
                return Ok(Start::Plan(plan::submit(account, facts)));
            }
            Request::Propose(proposal) if holder => {
                Step::Do(Command::Propose { account, by: key, proposal })
            }
            Request::Proposals if holder => Step::current(Query::Proposals { account }),
            Request::Withdraw(proposal) if holder => {
                Step::Do(Command::Withdraw { account, by: key, proposal })
            }
            _ if !member => return Err(not_allowed(user.role)),

            Request::Append(append)
                if (append.entry.account, append.entry.device) == (account, who.device) =>
            {
                Step::Do(Command::Append { append, hash, voucher, at_ms })
            }
            Request::Fence { chat, attempt } => {
                Step::Do(Command::Fence { chat, caller: who, voucher, attempt })
            }
            Request::Open(chat) => Step::current(Query::Open { chat, caller: who }),
            Request::Proof { chat, device, after_n } => {
                Step::current(Query::Proof { account, chat, device, after_n })
            }
            Request::Read(read) => return Ok(Start::Page(account, read)),
            Request::Removal => return Ok(Start::Plan(plan::removal(who))),
            Request::Register { chat, accounts } => {
                return Ok(Start::Plan(plan::register(chat.shard(shards), accounts)));
            }
            Request::Moved { cursor } => {
                user.expects_pushes = true;
                return Ok(Start::Plan(plan::moved(account, &cursor, era)));
            }
            _ => {
                return Err(Denial::Malformed(
                    "the entry is by another device than the session's".into(),
                )
                .into());
            }
        }))
    }
}
