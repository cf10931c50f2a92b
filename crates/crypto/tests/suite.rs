//! The suite's promises, and shares as people really type them.

use curve25519_dalek::Scalar;
use lanternpost_crypto::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(1)
}

fn shares(needed: u8, count: u8) -> (Secret, Vec<String>) {
    let secret = RecoverySecret::generate(&mut rng());
    (secret.seed(), secret.split(needed, count, &mut rng()).expect("the split is allowed"))
}

fn recover(text: &str) -> Result<Secret, ShareError> {
    RecoverySecret::from_shares(text).map(|secret| secret.seed())
}

#[test]
fn hashes_and_keys_depend_on_context_and_boundaries() {
    assert_ne!(Hash::of("a", &[b"bc", b"d"]), Hash::of("a", &[b"b", b"cd"]));
    assert_ne!(Hash::of("ab", &[]), Hash::of("a", &[b"b"]));
    let secret = Secret::generate(&mut rng());
    assert_ne!(secret.derive("a", &[]), secret.derive("b", &[]));
    assert_ne!(&secret.commitment("a").0, secret.derive("a", &[]).as_bytes());
}

#[test]
fn only_the_right_key_and_context_open_anything() {
    let rng = &mut rng();
    let (secret, key, other) =
        (Secret::generate(rng), KemSecret::generate(rng), KemSecret::generate(rng));
    let seal = key.public().seal("a", b"x", &secret, rng);
    assert_eq!(key.open("a", b"x", &seal).as_ref(), Some(&secret));
    assert_eq!(
        [key.open("b", b"x", &seal), key.open("a", b"y", &seal), other.open("a", b"x", &seal)],
        [None, None, None]
    );
    let ciphertext = secret.encrypt(b"x", b"hello", rng);
    assert_eq!(ciphertext.len(), 5 + Secret::OVERHEAD_BYTES);
    assert_eq!(secret.decrypt(b"x", &ciphertext).unwrap(), b"hello");
    assert_eq!(
        [secret.decrypt(b"y", &ciphertext), secret.decrypt(b"x", &ciphertext[..9])],
        [None, None]
    );
}

#[test]
fn a_malformed_public_key_does_not_stop_a_sender() {
    let key: KemPublic = serde_json::from_value("ff".repeat(1216).into()).unwrap();
    let seal = key.seal("a", b"", &Secret::generate(&mut rng()), &mut rng());
    assert!(seal.as_bytes().iter().all(|byte| *byte == 0));
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&seal).unwrap()), Ok(seal));
}

#[test]
fn a_batch_names_its_bad_signatures() {
    let key = SigningKey::generate(&mut rng());
    for bad in [None, Some(2)] {
        let mut batch = BatchVerifier::new();
        for n in 0..4 {
            batch.push(
                &key.public(),
                if bad == Some(n) { "b" } else { "a" },
                &[n],
                &key.sign("a", &[n]),
            );
        }
        assert_eq!(batch.verdicts(&mut rng()), [true, true, bad.is_none(), true]);
    }
}

#[test]
fn a_verifier_gives_the_verdicts_of_its_key() {
    let key = SigningKey::generate(&mut rng());
    let good = (key.public(), key.sign("a", b"m"));
    // Zeros encode a point of order four, so this holds under ZIP 215 and only with the cofactor.
    let cofactored = (PublicKey([0; 32]), Signature([0; 64]));
    let (mut unreduced, mut off_curve) = (good, good);
    unreduced.1.0[63] |= 0x10;
    off_curve.0 = PublicKey([2; 32]);
    let cases = [good, cofactored, (key.public(), key.sign("b", b"m")), unreduced, off_curve];
    let expected = cases.map(|(key, signature)| key.verify("a", b"m", &signature));
    assert_eq!(expected, [true, true, false, false, false]);

    let signers = cases.map(|(key, _)| Verifier::new(key));
    for subset in 0..1 << cases.len() {
        let chosen = (0..cases.len()).filter(|n| subset >> n & 1 == 1);
        let (batch, expected): (Vec<_>, Vec<_>) =
            chosen.map(|n| ((&signers[n], &b"m"[..], &cases[n].1), expected[n])).unzip();
        assert_eq!(Verifier::verdicts("a", &batch), expected);
    }
}

#[test]
fn a_verifier_refuses_errors_that_cancel_and_a_scalar_plus_the_order() {
    let key = SigningKey::generate(&mut rng());
    let (signer, good) = (Verifier::new(key.public()), key.sign("a", b"m"));
    let s = Scalar::from_bytes_mod_order(good.0[32..].try_into().unwrap());
    let with_s = |bytes: [u8; 32]| Signature([&good.0[..32], &bytes].concat().try_into().unwrap());
    let verdicts = |signatures: &[Signature]| {
        let batch: Vec<_> = signatures.iter().map(|it| (&signer, &b"m"[..], it)).collect();
        Verifier::verdicts("a", &batch)
    };
    let cancelling = [s + Scalar::ONE, s - Scalar::ONE].map(|s| with_s(s.to_bytes()));
    assert_eq!(verdicts(&cancelling), [false, false]);

    // The order is one more than minus one.
    let mut carry = 1;
    let plus_order = std::array::from_fn(|at| {
        let sum = u16::from(s[at]) + u16::from((-Scalar::ONE)[at]) + carry;
        carry = sum >> 8;
        sum as u8
    });
    assert_eq!(Scalar::from_bytes_mod_order(plus_order), s);
    assert_eq!(verdicts(&[with_s(plus_order)]), [false]);
    assert_eq!(verdicts(&[good, with_s(plus_order)]), [true, false]);
}

#[test]
fn any_quorum_recovers_and_less_does_not() {
    for (needed, count) in [(1, 1), (1, 3), (2, 3), (3, 5), (15, 15)] {
        let (seed, shares) = shares(needed, count);
        for quorum in shares.windows(needed.into()) {
            assert_eq!(recover(&quorum.join("\n")).as_ref(), Ok(&seed));
            let (have, need) = (quorum.len() - 1, quorum.len());
            let short =
                if have == 0 { ShareError::NoShares } else { ShareError::NotEnough { have, need } };
            assert_eq!(recover(&[&quorum[1..], &quorum[1..]].concat().join("\n")), Err(short));
        }
    }
    assert_eq!(
        RecoverySecret::generate(&mut rng()).split(4, 3, &mut rng()),
        Err(ShareError::BadSplit)
    );
}

#[test]
fn layout_makes_no_difference() {
    let (seed, shares) = shares(2, 3);
    let each_word = |format: fn(usize, &str) -> String| -> String {
        shares[1..]
            .iter()
            .flat_map(|share| (1..).zip(share.split(' ')))
            .map(|(n, word)| format(n, word))
            .collect()
    };
    for text in [
        shares.join(" ").to_uppercase(),
        each_word(|n, word| format!("{n}. {word}\r\n")),
        each_word(|n, word| {
            format!("{n:>2}){word},{}", if n % 6 == 0 { "\n" } else { "\u{a0}\t" })
        }),
        each_word(|_, word| format!("{word:.4} ")),
        format!(
            "\u{feff}Keep each share safe.\n\nShare 1 of 3: {}\nShare 3 of 3:\n  {}\n",
            shares[0], shares[2]
        ),
        serde_json::json!({ "account": "00ab", "shares": shares }).to_string(),
    ] {
        assert_eq!(recover(&text).as_ref(), Ok(&seed), "{text}");
    }
}

#[test]
fn misspelt_words_are_named_however_many_share_a_row() {
    let (_, shares) = shares(2, 3);
    for (row, misspelt) in
        [(4, 8..10), (4, 0..4), (4, 21..24), (5, 20..23), (6, 4..14), (24, 3..12)]
    {
        let mut words: Vec<_> = shares[1].split(' ').collect();
        words[misspelt.clone()].fill("zzyzx");
        let rows = words.chunks(row).map(|row| row.join(" ")).collect::<Vec<_>>().join("\r\n");
        let typed = format!("{}\nMy second one follows here, as I wrote it:\n{rows}", shares[0]);
        let named = ShareError::UnknownWord { share: 2, word: misspelt.start + 1 };
        assert_eq!(recover(&typed), Err(named), "{typed}");
    }
}

#[test]
fn a_mistake_is_named() {
    let (_, shares) = shares(2, 3);
    type Edit = fn(&mut Vec<&str>);
    let cases: [(Edit, ShareError); 6] = [
        (|words| words[4] = "zzyzx", ShareError::UnknownWord { share: 2, word: 5 }),
        (|words| words[23] = "zoo", ShareError::WrongWord { share: 2, word: 24 }),
        (|words| words.swap(2, 9), ShareError::Swapped { share: 2, first: 3, second: 10 }),
        (|words| _ = words.remove(7), ShareError::WordCount { share: 2, words: 23 }),
        (|words| words.insert(7, "zoo"), ShareError::WordCount { share: 2, words: 25 }),
        (|words| words.reverse(), ShareError::Checksum { share: 2 }),
    ];
    for (edit, error) in cases {
        let mut words: Vec<_> = shares[1].split(' ').collect();
        edit(&mut words);
        let wrapped = words.chunks(8).map(|line| line.join(" ")).collect::<Vec<_>>().join("\n");
        for typed in [words.join(" "), format!("Share 2 of 3: {wrapped}"), words.join("\n")] {
            assert_eq!(recover(&format!("{}\n{typed}", shares[0])), Err(error), "{typed}");
        }
    }
    let other = RecoverySecret::generate(&mut ChaCha8Rng::seed_from_u64(2))
        .split(2, 3, &mut rng())
        .unwrap();
    assert_eq!(recover(&format!("{}\n{}", shares[0], other[1])), Err(ShareError::MixedSets));
}
