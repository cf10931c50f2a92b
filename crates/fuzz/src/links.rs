//! Links, fronts' addresses and invitations as people paste them, and what a front tells a node.

use std::sync::Arc;

use lanternpost_crypto::Secret;
use lanternpost_node::{Invitation, InvitationKeys};
use lanternpost_wire::{AuthorityKey, FrontKey, JoinLink, OnBehalf, WebAddress};

const FRONT_KEY: FrontKey = FrontKey([1; 32]);

/// What parses must mean the same once written again, and an address must be harmless in a page.
pub fn check(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    let link = text.parse::<JoinLink>().ok();
    if let Some(link) = &link {
        assert_eq!(link.to_string().parse().as_ref(), Ok(link));
    }
    let address = text.parse::<WebAddress>().ok();
    for address in link.iter().map(|it| &it.front).chain(&address) {
        assert_eq!(address.tunnel_to(1).front().as_ref(), Some(address));
        assert!(!address.to_string().contains(['<', '"', '\'', ';', ' ', '\n', '@']));
    }
    let keys =
        InvitationKeys { shared: Secret::from_bytes([2; 32]), is_signed: Arc::new(|_, _| true) };
    let code = JoinLink::invitation_in(&text).ok().flatten();
    let invitation = code.and_then(|code| Invitation::parse(&keys, &code));
    assert!(!invitation.as_ref().is_some_and(|it| it.has_expired(0)));
    let caller = input.first_chunk().and_then(|preamble| FRONT_KEY.check(preamble));
    assert!(caller.is_none_or(|who| input.starts_with(&FRONT_KEY.vouch(who))));
    link.is_some() || address.is_some() || invitation.is_some() || caller.is_some()
}

/// One of each.
pub fn seeds() -> Vec<Vec<u8>> {
    let (key, code) = (AuthorityKey([4; _]), "0a1b-2C3D ".repeat(8));
    let texts = [
        format!(
            "<https://app.example/?a=b#key={key}&front=http%3A%2F%2Fb.example&invitation={code}>"
        ),
        "https://[::1]:8443/chat/".into(),
        code,
    ];
    let preamble = FRONT_KEY.vouch(OnBehalf::Of([192, 0, 2, 1].into()));
    texts.into_iter().map(Vec::from).chain([preamble.into()]).collect()
}
