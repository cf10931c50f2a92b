//! Requests that only removed or barred devices have signed, and that the user has put aside here.
//!
//! No other device can take such a vote back, since it may be the owner's answer to a thief. So it
//! stays at the cluster, and is listed again as soon as it bars anyone or a member signs it.

use std::collections::BTreeSet;

use lanternpost_client::{Command as Ask, DeviceId, Error, ProposalInfo, Reply};
use lanternpost_identity::ProposalId;

use crate::App;
use crate::device::ask;
use crate::index::Row;

const ROW: &[u8] = b"dismissed proposals";

type Dismissed = BTreeSet<(ProposalId, Vec<DeviceId>)>;

pub(crate) fn can_be_dismissed(info: &ProposalInfo) -> bool {
    info.is_from_outside() && !info.bars
}

fn mark_of(info: &ProposalInfo) -> Option<(ProposalId, Vec<DeviceId>)> {
    can_be_dismissed(info).then(|| (info.proposal, info.signed_by.clone()))
}

impl App {
    /// The changes that wait for a signature, but for those that have been dismissed.
    pub(crate) async fn proposals(&self) -> Result<Vec<ProposalInfo>, Error> {
        let mut all = ask!(self.device, Ask::Proposals, Reply::Proposals(all) => all).await?;
        if all.iter().any(can_be_dismissed) {
            let (_, dismissed) = Row::read::<Dismissed>(&self.device, ROW).await?;
            all.retain(|it| mark_of(it).is_none_or(|mark| !dismissed.contains(&mark)));
        }
        Ok(all)
    }

    /// False if `id` is no such request.
    pub(crate) async fn dismiss(&self, id: ProposalId) -> Result<bool, Error> {
        let all = ask!(self.device, Ask::Proposals, Reply::Proposals(all) => all).await?;
        let waiting = Dismissed::from_iter(all.iter().filter_map(mark_of));
        let Some(mark) = waiting.iter().find(|it| it.0 == id) else { return Ok(false) };
        let add = |dismissed: &mut Dismissed| {
            dismissed.retain(|it| waiting.contains(it));
            dismissed.insert(mark.clone());
            Ok(true)
        };
        Row::update(&self.device, ROW, add).await
    }
}
