//! The keys of a subscription (RFC 8291), for a push service that gives only an address.

use std::io::Read;
use std::path::Path;

use lanternpost_client::{Error, Secret, Subscription};
use web_push_native::p256::{SecretKey, elliptic_curve::sec1::ToSec1Point};

use crate::invalid;

/// No push service carries more.
const MAX_BODY_BYTES: u64 = 4096;

fn keys(secret: &Secret) -> (SecretKey, [u8; 16]) {
    // One number in 2^32 is too large for the curve.
    let tries = (0..=u8::MAX).map(|count| secret.derive("lanternpost 1 push key", &[&[count]]));
    let key = tries.filter_map(|it| SecretKey::from_slice(it.as_bytes()).ok()).next();
    let auth = secret.derive("lanternpost 1 push auth", &[]);
    (key.expect("one of 256 tries fits"), std::array::from_fn(|at| auth.as_bytes()[at]))
}

pub(crate) fn subscription(endpoint: &str, secret: &Secret) -> Subscription {
    let (key, auth) = keys(secret);
    let p256dh = key.public_key().to_sec1_point(false).as_bytes().to_vec().into();
    Subscription { endpoint: endpoint.into(), p256dh, auth }
}

/// Decrypts the push message in a file.
pub(crate) fn open(file: &Path, secret: &Secret) -> Result<Vec<u8>, Error> {
    let (mut body, (key, auth)) = (Vec::new(), keys(secret));
    let read =
        std::fs::File::open(file).and_then(|it| it.take(MAX_BODY_BYTES).read_to_end(&mut body));
    read.map_err(|cause| invalid(format!("cannot read {}: {cause}", file.display())))?;
    web_push_native::decrypt(body, &key, &auth).map_err(|_| {
        invalid("that is no wake-up for this device; give the body's own bytes, and not base64")
    })
}
