//! What a new authority takes over from those before it.

use anyhow::Result;
use lanternpost_server::audit::{AuditLog, Entry, STANDING_PART, SettingName, Standing};
use lanternpost_server::pki::Keys;

use super::Operator;

impl Operator {
    /// What counts, or did until a replacement of the authority that may not have been finished.
    ///
    /// Settings are taken only from this folder's authority and those that led to it, since a thief
    /// can make another. A revocation only shuts out, so it is taken from any.
    pub(super) fn inherited_standing(&self) -> Result<Standing> {
        let credentials = self.keys.credentials();
        let own = Vec::from_iter(credentials.chain()?.iter().skip(1).map(hex::encode));
        let (keys, lines) =
            (Keys::trusting_all(credentials)?, self.known().lines_in(&[STANDING_PART]));
        let standing_since = |generation: usize, has_rivals: bool| {
            let counts = |line: &&String| match Entry::parse(line) {
                Some(Entry::Operator(chain)) => chain.split_first().is_some_and(|(_, issuers)| {
                    issuers.len() >= generation && (has_rivals || own.ends_with(issuers))
                }),
                _ => true,
            };
            let mut log = AuditLog::default();
            log.add(lines.iter().filter(counts).cloned());
            Standing::of(&log, &keys)
        };
        let has_finished = |generation: &usize| {
            standing_since(*generation, false).settings.contains_key(&SettingName::Succession)
        };
        let first = (1..=own.len()).rev().find(has_finished).unwrap_or(0);
        let mut standing = standing_since(first, true);
        standing.settings = standing_since(first, false).settings;
        standing.settings.remove(&SettingName::Succession);
        Ok(standing)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_server::audit::Setting;
    use lanternpost_server::pki::Credentials;

    use super::super::Plan;
    use super::*;

    #[test]
    fn the_old_authoritys_settings_are_inherited_until_the_new_one_has_replaced_it() -> Result<()> {
        let (dir, plan) =
            (tempfile::tempdir()?, Plan { shards: 1, replicas: 1, invitations: false });
        let (founder, _) = Operator::init(dir.path(), plan, &["a=127.0.0.1:1".parse()?])?;
        let old = founder.keys.credentials();
        let new = founder.any_authority()?.successor()?.issue_operator(&"rescue".parse()?)?;
        let rescue = Operator::with_keys(dir.path(), Keys::new(new.clone())?)?;
        let set = |name, number, signer: &Credentials| -> Result<Option<u64>> {
            let setting = Entry::Setting(Setting::new(name, number, "", signer)?.0);
            rescue.offer(vec![setting.line(), Entry::operator(&signer.chain()?).line()]);
            Ok(rescue
                .inherited_standing()?
                .settings
                .get(&SettingName::FrontKey)
                .map(|it| it.number))
        };
        assert_eq!(set(SettingName::FrontKey, 1, &new)?, Some(1));
        assert_eq!(set(SettingName::FrontKey, 2, &old)?, Some(2));
        assert_eq!(set(SettingName::Succession, 1, &old)?, Some(2));
        assert_eq!(set(SettingName::Succession, 2, &new)?, Some(1));
        Ok(())
    }
}
