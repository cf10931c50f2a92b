//! What to tell the user of a change that has to wait.

use lanternpost_client::{ChangeInfo, DeviceId, ProposalInfo};

use crate::line::Waiting;

const HOUR_MS: u64 = 3_600_000;

impl From<&ProposalInfo> for Waiting {
    fn from(info: &ProposalInfo) -> Self {
        let advice = caution(info) + &explain(info) + &exclude(info);
        let only_waits = info.bars && info.wait_ms.is_some() && info.may_sign.is_empty();
        Self { barred: info.bars, wait_ms: info.wait_ms, advice, can_be_signed: !only_waits }
    }
}

/// A request of a thief's would otherwise look like any other.
fn caution(info: &ProposalInfo) -> String {
    if !info.is_from_outside() {
        return String::new();
    }
    let standing = match (&info.removed_signers[..], &info.barred_signers[..]) {
        (_, []) => "removed",
        ([], _) => "barred",
        _ => "removed or barred",
    };
    format!(
        "This comes from a {standing} device, which a thief may have. Sign it only if you asked for it there. "
    )
}

/// Without this, someone who has signed on a second device could not tell why that changed nothing.
fn exclude(info: &ProposalInfo) -> String {
    let ids = short_ids(&info.non_voters);
    let was = match ids.len() {
        0 => return String::new(),
        1 => "it was",
        _ => "they were",
    };
    let until = match (info.bars, info.non_voters_wait_ms) {
        (true, _) => "until this removal has ended".into(),
        (false, Some(wait_ms @ 1..)) => {
            format!("for {} more, and while any device is barred", in_hours(wait_ms))
        }
        (false, _) => "for three days from then, and while any device is barred".into(),
    };
    let remedy = match &short_ids(&info.may_sign)[..] {
        [] => "No device whose signature counts is left to sign.".into(),
        others => format!("Sign on {}.", others.join(" or ")),
    };
    format!(
        " A signature by {} does not count, because {was} not in the account when a restore or a removal began the present wait. That holds {until}. {remedy}",
        ids.join(" or ")
    )
}

/// What holds meanwhile, and every way in which the change can still be made.
fn explain(info: &ProposalInfo) -> String {
    let shares = "use your recovery shares here (`lanternpost shares use`), which removes all your other devices";
    let ChangeInfo::Remove(devices) = &info.change else {
        return match info.change {
            ChangeInfo::Add { .. } => format!(
                "Another of your devices must sign this. If you have lost them all, either {shares}, or remove them and wait three days. The link then completes by itself."
            ),
            _ => "Another of your devices must sign this.".into(),
        };
    };
    let them = if devices.len() == 1 { "That device is" } else { "Those devices are" };
    let barred = format!("{them} barred from reading and sending, but no key has changed yet.");
    let has_new_vote = info.signed_by.len() > info.must_connect.len();
    match (info.bars, info.wait_ms) {
        (false, _) => "No device is barred yet. More of your devices must sign this.".into(),
        (true, Some(wait_ms))
            if !info.must_connect.is_empty() && (wait_ms > 0 || !has_new_vote) =>
        {
            let then = match (has_new_vote, wait_ms) {
                (true, _) => format!("then, or else in {}", in_hours(wait_ms)),
                (false, 0) => "then".into(),
                (false, _) => format!(
                    "after that, once another of your devices signs it or in {}",
                    in_hours(wait_ms)
                ),
            };
            format!(
                "{barred} The cluster has lost data since {} signed, so connect there (`lanternpost sync`). The removal is final {then}. To finish it now, {shares}.",
                short_ids(&info.must_connect).join(" and ")
            )
        }
        (true, Some(0)) => {
            format!("{barred} The removal is final once a device that signed it syncs.")
        }
        (true, Some(wait_ms)) if info.may_sign.is_empty() => format!(
            "{barred} The removal is final in {}. To finish it now, {shares}.",
            in_hours(wait_ms)
        ),
        (true, Some(wait_ms)) => format!(
            "{barred} The removal is final once another of your devices signs it, or in {}. To finish it now, {shares}.",
            in_hours(wait_ms)
        ),
        (true, None) => format!(
            "{barred} Your devices disagree, so waiting will not settle it. Have most of them sign, or {shares}."
        ),
    }
}

fn short_ids(devices: &[DeviceId]) -> Vec<String> {
    devices.iter().map(|device| format!("{device:.8}")).collect()
}

pub(crate) fn in_hours(ms: u64) -> String {
    match ms.div_ceil(HOUR_MS) {
        1 => "an hour".into(),
        hours => format!("{hours} hours"),
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_identity::ProposalId;

    use super::*;

    #[test]
    fn the_advice_names_the_device_whose_vote_is_from_before_a_restore() {
        let [first, second, target] = [0xab, 2, 3].map(|byte| DeviceId([byte; 32]));
        let info = ProposalInfo {
            proposal: ProposalId([0; 32]),
            change: ChangeInfo::Remove(vec![target]),
            signed_by: vec![first, second],
            needs: 1,
            voids: Vec::new(),
            bars: true,
            wait_ms: Some(72 * HOUR_MS),
            non_voters: Vec::new(),
            non_voters_wait_ms: None,
            may_sign: Vec::new(),
            must_connect: vec![first],
            removed_signers: Vec::new(),
            barred_signers: Vec::new(),
        };
        let (waiting, proposal) = (Waiting::from(&info), info.proposal);
        let line = crate::Line::Waiting { status: crate::Progress::Pending, proposal, waiting };
        let advice = line.to_string();
        assert!(!advice.contains("proposal sign"), "{advice}");
        assert!(
            advice.contains("since abababab signed, so connect there (`lanternpost sync`)"),
            "{advice}"
        );
        assert!(advice.contains("final then, or else in 72 hours"), "{advice}");
    }

    #[test]
    fn the_advice_names_the_devices_whose_signatures_do_not_count() {
        let advice = |non_voters| {
            let info = ProposalInfo {
                proposal: ProposalId([0; 32]),
                change: ChangeInfo::Add { device: DeviceId([1; 32]), label: "new".into() },
                signed_by: Vec::new(),
                needs: 1,
                voids: Vec::new(),
                bars: false,
                wait_ms: None,
                non_voters,
                non_voters_wait_ms: Some(5 * HOUR_MS),
                may_sign: vec![DeviceId([0xef; 32])],
                must_connect: Vec::new(),
                removed_signers: Vec::new(),
                barred_signers: Vec::new(),
            };
            Waiting::from(&info).advice
        };
        assert!(!advice(Vec::new()).contains("does not count"));
        let advice = advice(vec![DeviceId([0xab; 32]), DeviceId([0xcd; 32])]);
        assert!(advice.contains("by abababab or cdcdcdcd does not count"), "{advice}");
        assert!(
            advice.contains("for 5 hours more") && advice.ends_with("on efefefef."),
            "{advice}"
        );
    }
}
