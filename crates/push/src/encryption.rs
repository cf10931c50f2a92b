//! Encrypts a push message as RFC 8291 composes it, from `ring`'s primitives, which take a quarter of
//! the time of `web-push-native`'s.

use lanternpost_wire::Subscription;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::agreement::{ECDH_P256, EphemeralPrivateKey, UnparsedPublicKey, agree_ephemeral};
use ring::error::Unspecified;
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use ring::rand::{SystemRandom, generate};

const RECORD_BYTES: u32 = 4096;
const LAST_RECORD: u8 = 2;

/// Fails if the subscription's key is no point on the curve.
pub(crate) fn encrypt(to: &Subscription, mut record: Vec<u8>) -> Result<Vec<u8>, Unspecified> {
    let (rng, theirs) = (SystemRandom::new(), UnparsedPublicKey::new(&ECDH_P256, &to.p256dh));
    let (own, salt) =
        (EphemeralPrivateKey::generate(&ECDH_P256, &rng)?, generate::<[u8; 16]>(&rng)?.expose());
    let public = own.compute_public_key()?;
    let public = public.as_ref();
    let shared = agree_ephemeral(own, &theirs, |it| Salt::new(HKDF_SHA256, &to.auth).extract(it))?;
    let secret = expand(&shared, &[b"WebPush: info\0", &to.p256dh, public])?;
    let secret = Salt::new(HKDF_SHA256, &salt).extract(&secret);
    let key = expand(&secret, &[b"Content-Encoding: aes128gcm\0"])?;
    let nonce = expand(&secret, &[b"Content-Encoding: nonce\0"])?;
    let nonce = Nonce::try_assume_unique_for_key(&nonce[..12])?;
    record.push(LAST_RECORD);
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key[..16])?);
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut record)?;
    Ok([&salt[..], &RECORD_BYTES.to_be_bytes(), &[public.len() as u8], public, &record].concat())
}

/// A shorter output of HKDF is the start of a longer one.
fn expand(secret: &Prk, info: &[&[u8]]) -> Result<[u8; 32], Unspecified> {
    let mut out = [0; 32];
    secret.expand(info, HKDF_SHA256)?.fill(&mut out)?;
    Ok(out)
}

#[cfg(test)]
mod tests {
    use p256::elliptic_curve::sec1::ToSec1Point;

    use super::*;

    #[test]
    fn another_implementation_decrypts_it_and_a_key_off_the_curve_is_refused() {
        let key = p256::SecretKey::from_slice(&[7; 32]).unwrap();
        let p256dh = key.public_key().to_sec1_point(false).as_bytes().to_vec().into();
        let to = Subscription { endpoint: String::new(), p256dh, auth: [9; 16] };
        let body = encrypt(&to, b"text\0\0".into()).unwrap();
        assert_eq!(web_push_native::decrypt(body, &key, &to.auth).unwrap(), b"text\0\0");
        assert!(encrypt(&Subscription { p256dh: vec![4; 65].into(), ..to }, Vec::new()).is_err());
    }
}
