//! The link that stands in for a cluster file.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use thiserror::Error;

use crate::{ANY_NODE, AuthorityKey, CLUSTER_FILE_VERSION, ClusterFile, WebAddress};

/// All that a new device needs: `https://APP/#key=KEY&front=URL&name=NAME&invitation=CODE`.
///
/// The terms are in the fragment, which a browser sends to no server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinLink {
    /// Where the web app is served.
    pub app: WebAddress,
    /// The cluster's front. The link leaves it out if it serves the app too.
    pub front: WebAddress,
    /// The cluster's identity.
    pub key: AuthorityKey,
    /// An invitation to sign up.
    pub invitation: Option<String>,
    /// The name that the invitation is tied to.
    pub name: Option<String>,
}

/// Why a text is not a [`JoinLink`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum JoinLinkError {
    /// The app's or the front's address is malformed.
    #[error("that is not a cluster's link, which looks like https://chat.example.org/#key=…")]
    Address,
    /// The key is missing or malformed.
    #[error("the link is cut short or changed; copy all of it again")]
    Key,
}

impl JoinLink {
    /// Whether `text` is meant as a link, and not as a path, a code or a file's contents.
    pub fn is_meant_by(text: &str) -> bool {
        let text = text.trim_start_matches(is_wrapping);
        let starts =
            |with: &str| text.get(..with.len()).is_some_and(|it| it.eq_ignore_ascii_case(with));
        starts("https://") || starts("http://")
    }

    /// The invitation that `text` is, or that it carries if it is a link.
    pub fn invitation_in(text: &str) -> Result<Option<String>, JoinLinkError> {
        match Self::is_meant_by(text) {
            true => Ok(text.parse::<Self>()?.invitation),
            false => Ok(Some(text.to_owned())),
        }
    }

    /// The cluster, as reached through the front.
    pub fn cluster(&self) -> ClusterFile {
        ClusterFile {
            version: CLUSTER_FILE_VERSION,
            ca: self.key.to_string(),
            nodes: vec![self.front.tunnel_to(ANY_NODE)],
        }
    }
}

/// What mail, editors and people put around a link.
fn is_wrapping(c: char) -> bool {
    is_unseen(c) || "<>\"'`()[]*.,;:!?".contains(c) || !c.is_ascii() && !c.is_alphanumeric()
}

/// White space, soft hyphens, and the marks of width, direction and byte order.
fn is_unseen(c: char) -> bool {
    c.is_whitespace()
        || matches!(c, '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
        || matches!(c, '\u{2060}'..='\u{2069}' | '\u{feff}')
}

fn cleaned(text: &str) -> String {
    text.trim_matches(is_wrapping).replace(is_unseen, "")
}

impl FromStr for JoinLink {
    type Err = JoinLinkError;

    /// Ignores white space, which terminals and mail add to long lines, and terms that it doesn't know.
    fn from_str(text: &str) -> Result<Self, JoinLinkError> {
        let text = cleaned(text);
        let (app, terms) = text.split_once('#').unwrap_or((&text, ""));
        let term = |name: &str| {
            let mut terms = form_urlencoded::parse(terms.as_bytes());
            let (_, value) = terms.find(|(key, _)| key == name)?;
            Some(value.split_whitespace().collect::<String>())
        };
        let address = |text: &str| text.parse::<WebAddress>().map_err(|_| JoinLinkError::Address);
        // Messengers add tracking terms to the links that pass through them.
        let app = address(app.split('?').next().unwrap_or_default())?;
        let front = term("front").map_or(Ok(app.clone()), |it| address(&it))?;
        let name = term("name");
        // The other terms can end a link, and an address bar has escaped whatever came after it.
        let term = |name| term(name).map(|it| cleaned(&it));
        let key = term("key").and_then(|it| it.parse().ok()).ok_or(JoinLinkError::Key)?;
        Ok(Self { app, front, key, invitation: term("invitation"), name })
    }
}

impl fmt::Display for JoinLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut terms = form_urlencoded::Serializer::new(String::new());
        if self.front != self.app {
            terms.append_pair("front", &self.front.to_string());
        }
        terms.append_pair("key", &self.key.to_string());
        terms.extend_pairs(self.name.iter().map(|it| ("name", it)));
        terms.extend_pairs(self.invitation.iter().map(|it| ("invitation", it)));
        write!(f, "{}/#{}", self.app, terms.finish())
    }
}

impl fmt::Display for AuthorityKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&URL_SAFE_NO_PAD.encode(self.0))
    }
}

impl FromStr for AuthorityKey {
    type Err = JoinLinkError;

    fn from_str(text: &str) -> Result<Self, JoinLinkError> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok().and_then(|it| it.try_into().ok());
        bytes.map(Self).ok_or(JoinLinkError::Key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(app: &str) -> JoinLink {
        JoinLink {
            app: app.parse().unwrap(),
            front: "https://chat.example.org:8443/lp/".parse().unwrap(),
            key: AuthorityKey([4; 65]),
            invitation: Some("lp-1234".into()),
            name: Some("jr.".into()),
        }
    }

    #[test]
    fn a_link_is_read_back_as_mail_and_people_pass_it_on() {
        for link in [link("https://chat.example.org:8443/lp"), link("https://app.example.net")] {
            let text = link.to_string();
            let (head, tail) = text.split_at(60);
            for passed in [
                text.clone(),
                format!("\u{feff} <{head}\r\n  {tail}>.\n"),
                format!("\u{200e}„{head}\u{200b}{tail}“。"),
                text.replace("https://", "Https://").replace("/#", "/?from=mail#") + "&later=1",
            ] {
                assert!(JoinLink::is_meant_by(&passed));
                assert_eq!(passed.parse().as_ref(), Ok(&link), "{passed}");
            }
            assert_eq!(link.cluster().nodes[0].addr, "wss://chat.example.org:8443/lp/tunnel/0");
            assert_eq!(link.cluster().authority(), Some(link.key));
        }
    }

    #[test]
    fn a_link_that_ends_in_its_key_is_read_back_from_a_sentence_or_an_address_bar() {
        let link = JoinLink { invitation: None, name: None, ..link("https://app.example.net") };
        let text = link.to_string();
        let (head, tail) = text.split_at(text.len() - 20);
        for (gap, end) in [("", "!"), ("", "]?"), ("%20%20", ""), ("", "%3E."), ("", "%E2%80%9D")] {
            let passed = format!("{head}{gap}{tail}{end}");
            assert_eq!(passed.parse().as_ref(), Ok(&link), "{passed}");
        }
    }

    #[test]
    fn a_front_keeps_the_bracket_of_its_ipv6_address() {
        let front = "https://[2001:db8::1]".parse().unwrap();
        let link = JoinLink { front, ..link("https://app.example.net") };
        assert_eq!(link.to_string().parse(), Ok(link));
    }

    #[test]
    fn a_damaged_link_names_its_fault() {
        let text = link("https://chat.example.org:8443/lp").to_string();
        for cut in [30, 60] {
            assert_eq!(text[..cut].parse::<JoinLink>(), Err(JoinLinkError::Key));
        }
        let other = text.replace('#', "#front=file:///etc&");
        assert_eq!(other.parse::<JoinLink>(), Err(JoinLinkError::Address));
    }
}
