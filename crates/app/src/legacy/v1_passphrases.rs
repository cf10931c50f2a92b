//! Up to 0.3.0, a passphrase was used as it came, with accented letters composed or not.

use icu_normalizer::DecomposingNormalizerBorrowed;
use zeroize::Zeroizing;

type Passphrase = Zeroizing<String>;

/// The forms in which `typed` may have been set, starting with today's.
pub(crate) fn passphrase_forms(composed: Passphrase, typed: Passphrase) -> Vec<Passphrase> {
    let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize(&typed).into_owned();
    let mut forms = vec![composed, typed, decomposed.into()];
    forms.dedup();
    forms
}
