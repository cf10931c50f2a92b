//! Operators' names, and how certificates hold them.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, ensure};

/// The founder's certificate has this name, and every other operator's has one below it.
const DOMAIN: &str = "operator.lanternpost.invalid";
const FOUNDER: &str = "founder";
/// With the domain, it fills a certificate's common name.
const MAX_LENGTH: usize = 32;

/// Lower-case letters and digits, with `-` or `.` between them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OperatorName(String);

impl OperatorName {
    /// That of the operator whom `cluster init` makes.
    pub fn founder() -> Self {
        Self(FOUNDER.into())
    }

    pub(super) fn dns_name(&self) -> String {
        if self.0 == FOUNDER { DOMAIN.into() } else { format!("{self}.{DOMAIN}") }
    }

    pub(super) fn from_dns_name(name: &str) -> Option<Self> {
        match name.strip_suffix(DOMAIN)? {
            "" => Some(Self::founder()),
            own => own.strip_suffix('.')?.parse().ok(),
        }
    }
}

impl FromStr for OperatorName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let name = text.trim().to_ascii_lowercase();
        let is_word = |it: &str| !it.is_empty() && it.chars().all(|c| c.is_ascii_alphanumeric());
        ensure!(
            name.len() <= MAX_LENGTH && name.split(['-', '.']).all(is_word),
            "an operator's name has up to {MAX_LENGTH} letters from a to z and digits, with `-` or `.` between them"
        );
        Ok(Self(name))
    }
}

impl fmt::Display for OperatorName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_plain_text_and_survives_its_certificate() {
        for (typed, meant) in [(" Ada ", "ada"), ("ada.b-2", "ada.b-2"), ("FOUNDER", "founder")] {
            let name: OperatorName = typed.parse().unwrap();
            assert_eq!(OperatorName::from_dns_name(&name.dns_name()).unwrap().to_string(), meant);
        }
        for bad in ["", "a b", "-a", "a..b", "../a", "*", "\u{1b}[2J", "аda", &"a".repeat(33)] {
            assert!(bad.parse::<OperatorName>().is_err(), "{bad:?}");
        }
        for other in ["n1.node.lanternpost.invalid", "cooperator.lanternpost.invalid"] {
            assert_eq!(OperatorName::from_dns_name(other), None);
        }
    }
}
