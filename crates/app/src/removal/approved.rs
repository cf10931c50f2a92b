//! The devices that a stolen one has let in. A thief can act on one of those, and have it remove itself.

use std::collections::BTreeMap;

use lanternpost_client::{ChangeInfo, Command as Ask, Error, Notice, Reply, Signer};
use lanternpost_identity::DeviceId;

use crate::App;
use crate::device::ask;

/// A device that a stolen one helped to approve, itself or through others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Approved {
    pub device: DeviceId,
    /// The stolen device, and when its theft began.
    pub through: (DeviceId, u64),
    /// Whether it was linked during the theft, by the thief's devices alone.
    pub is_thiefs: bool,
}

impl Approved {
    /// Those that are out. `links` is the command that lists the account's links.
    pub(super) async fn by(
        app: &App,
        stolen: &[(DeviceId, u64)],
        links: Ask,
    ) -> Result<Vec<Self>, Error> {
        let mut all = Self::in_or_out(app, stolen, links).await?;
        let out = ask!(app.device, Ask::Departures, Reply::Departures(all) => all).await?;
        all.retain(|it| out.contains_key(&it.device));
        Ok(all)
    }

    pub(super) async fn in_or_out(
        app: &App,
        stolen: &[(DeviceId, u64)],
        links: Ask,
    ) -> Result<Vec<Self>, Error> {
        let links = ask!(app.device, links, Reply::Notices(all) => all).await?;
        Ok(trace(&links, stolen, app.me().await?.device))
    }
}

/// `links` come oldest first. The owner holds `me`, however it came in.
fn trace(links: &[Notice], stolen: &[(DeviceId, u64)], me: DeviceId) -> Vec<Approved> {
    let named = |&through: &(DeviceId, u64)| {
        (through.0, Approved { device: through.0, through, is_thiefs: true })
    };
    let (mut known, mut found) = (BTreeMap::from_iter(stolen.iter().map(named)), Vec::new());
    for link in links {
        let ChangeInfo::Add { device, .. } = link.change else { continue };
        let suspect = |signer: &Signer| match signer {
            Signer::Device(it) => known.get(it).copied(),
            Signer::Recovery => None,
        };
        let signers = Vec::from_iter(link.approved_by.iter().map(suspect));
        let through = signers.iter().flatten().map(|it| it.through).min_by_key(|it| it.1);
        let is_new = device != me && !known.contains_key(&device);
        let Some(through) = through.filter(|_| is_new) else { continue };
        let was_thiefs = |by: Approved| by.is_thiefs && link.at_ms >= Some(by.through.1);
        let is_thiefs = signers.iter().all(|it| it.is_some_and(was_thiefs));
        let approved = Approved { device, through, is_thiefs };
        known.insert(device, approved);
        found.push(approved);
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_the_thiefs_if_only_its_devices_linked_it_during_the_theft() {
        let id = |n: u8| DeviceId([n; 32]);
        let link = |(device, by, at_ms): (u8, &[u8], _)| Notice {
            fact: <_>::default(),
            epoch: 0,
            change: ChangeInfo::Add { device: id(device), label: String::new() },
            approved_by: by.iter().map(|it| Signer::Device(id(*it))).collect(),
            at_ms,
            labels: BTreeMap::new(),
        };
        let links: [(u8, &[u8], _); 9] = [
            (2, &[1], Some(1)),
            (3, &[2], Some(9)),
            (4, &[2], Some(10)),
            (5, &[2, 4], Some(11)),
            (6, &[1, 2], Some(12)),
            (7, &[3], Some(13)),
            (8, &[2], None),
            (9, &[2], Some(14)),
            (10, &[9], Some(15)),
        ];
        let found = trace(&links.map(link), &[(id(2), 10)], id(9));
        assert_eq!(
            Vec::from_iter(found.iter().map(|it| (it.device.0[0], it.is_thiefs))),
            [(3, false), (4, true), (5, true), (6, false), (7, false), (8, false)]
        );
    }
}
