//! Compares the batch backends with each other and with single checks.

use super::*;
use commonware_codec::Encode;
use commonware_cryptography::{Hasher, Sha512};
use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rand::RngExt;
use std::collections::BTreeSet;

const NAMESPACE: &[u8] = b"test";

fn list_backends() -> Vec<SignatureBackend> {
    BackendName::list_supported().map(|(_, backend)| backend).collect()
}

type Item = SignedMessage<[u8; 1]>;

/// Returns the table of the distinct keys of `items`.
fn prepare_keys(backend: SignatureBackend, items: &[Item]) -> KnownKeys {
    let keys = BTreeSet::from_iter(items.iter().map(|item| item.key));
    KnownKeys::new(backend, &Vec::from_iter(keys))
}

/// Returns the verdict of `backend`, and checks that a table of the keys gives the same one.
fn verify_batch(backend: SignatureBackend, items: &[Item], rng: &mut ChaCha20Rng) -> bool {
    let (is_valid, keys) =
        (backend.verify_batch(NAMESPACE, items, rng), prepare_keys(backend, items));
    let has_table = !matches!(keys, KnownKeys::None)
        && items.iter().all(|item| CompressedEdwardsY(item.key).decompress().is_some());
    match keys.verify_batch(NAMESPACE, items, rng) {
        Some(actual) => assert_eq!(actual, is_valid, "{backend:?}"),
        None => assert!(!has_table || items.len() < 4, "{backend:?} has not used its table"),
    }
    is_valid
}

/// Returns the invalid indexes, and checks that tables of all or half of the keys give the same ones.
fn find_invalid_items(backend: SignatureBackend, items: &[Item]) -> Vec<usize> {
    let indexes = find_invalid_signatures(backend, &KnownKeys::None, NAMESPACE, items);
    for known_count in [items.len(), items.len() / 2] {
        let keys = prepare_keys(backend, &items[..known_count]);
        assert_eq!(find_invalid_signatures(backend, &keys, NAMESPACE, items), indexes);
    }
    indexes
}

#[test]
fn the_error_of_an_unsupported_backend_lists_the_supported_ones() {
    let message = UnsupportedBackend(BackendName::Avx512Ifma).to_string();
    assert!(message.starts_with("this CPU does not support \"avx512_ifma\"; expected \""));
    assert!(message.ends_with("\"portable\""), "{message}");
}

fn sign_item(index: u8) -> SignedMessage<[u8; 1]> {
    let key = SigningKey::from_seed([index; 32]);
    SignedMessage::new(key.get_public_key(), key.sign(NAMESPACE, &[index]), [index])
}

/// Returns a signature with a small-order key and commitment, which is valid if `scalar` is 0.
fn build_torsion_item(index: usize, scalar: [u8; 32]) -> SignedMessage<[u8; 1]> {
    let [key, commitment] = [index, 7 - index].map(|index| EIGHT_TORSION[index].compress().0);
    let signature = Signature([commitment, scalar].as_flattened().try_into().unwrap());
    SignedMessage::new(key, signature, [0])
}

#[test]
fn all_backends_find_the_same_invalid_signatures() {
    let mut items: Vec<_> = (0..64).map(sign_item).collect();
    items.extend((0..8).map(|index| build_torsion_item(index, [0; 32])));
    for backend in list_backends() {
        let mut rng = derive_coefficient_rng(NAMESPACE, &items);
        assert!(verify_batch(backend, &items, &mut rng), "{backend:?}");
    }
    let mut group_order = (-Scalar::ONE).to_bytes();
    group_order[0] += 1;
    items[3].message = [0xff];
    items[40] = build_torsion_item(1, group_order);
    for backend in list_backends() {
        assert_eq!(find_invalid_items(backend, &items), [3, 40]);
    }
}

/// The search checks a rejected batch again one by one, so only this test sees a false rejection.
#[test]
fn all_backends_accept_valid_batches_of_every_size() {
    let items: Vec<_> = (0..=u8::MAX).cycle().take(MAX_BATCH_SIZE).map(sign_item).collect();
    for backend in list_backends() {
        for size in (1..=33).chain([100, 255, 256, 700, MAX_BATCH_SIZE]) {
            let mut rng = derive_coefficient_rng(NAMESPACE, &items[..size]);
            assert!(verify_batch(backend, &items[..size], &mut rng), "{backend:?}");
        }
    }
}

#[test]
fn all_backends_reject_a_batch_with_any_flipped_bit() {
    for bit in 0..8 * (32 + 64 + 1) {
        let mut items: Vec<_> = (0..9).map(sign_item).collect();
        let SignedMessage { key, signature, message } = &mut items[bit % 9];
        let mut bytes = key.iter_mut().chain(&mut signature.0).chain(message);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        for backend in list_backends() {
            let mut rng = derive_coefficient_rng(NAMESPACE, &items);
            assert!(!verify_batch(backend, &items, &mut rng), "{backend:?}: {bit}");
        }
    }
}

#[test]
fn all_backends_reject_two_errors_that_cancel_in_a_plain_sum() {
    let mut items: Vec<_> = (0..9).map(sign_item).collect();
    for (item, error) in items.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let response = &mut item.signature.0.as_chunks_mut().0[1];
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
    }
    for backend in list_backends() {
        assert_eq!(find_invalid_items(backend, &items), [0, 1]);
    }
}

/// Servers with different CPUs use different backends, and must accept the same encodings.
#[test]
fn all_backends_agree_with_single_checks_on_non_canonical_points() {
    // Each `y` from `p` to `p + 18` and each small-order point, with both sign bits.
    let unreduced_points = (0xed..=0xff).map(|low_byte| {
        let mut encoding = [0xff; 32];
        encoding[0] = low_byte;
        encoding
    });
    let encodings = unreduced_points.chain(EIGHT_TORSION.map(|point| point.compress().0));
    let encodings = encodings.flat_map(|encoding| {
        [0, 0x80].map(|sign_bit| {
            let mut encoding = encoding;
            encoding[31] = encoding[31] & 0x7f | sign_bit;
            encoding
        })
    });
    let encodings: BTreeSet<_> = encodings.collect();
    let mut valid_count = 0;
    for (key, commitment) in
        encodings.iter().flat_map(|key| encodings.iter().map(move |other| (*key, *other)))
    {
        let signature = Signature([commitment, [0; 32]].as_flattened().try_into().unwrap());
        let mut items = vec![SignedMessage::new(key, signature, [0])];
        items.extend((1..9).map(sign_item));
        let expected = items[0].is_valid(NAMESPACE);
        valid_count += usize::from(expected);
        for backend in list_backends() {
            let mut rng = derive_coefficient_rng(NAMESPACE, &items);
            // The AVX2 backend has other code for small batches.
            for batch in [&items[..2], &items] {
                let actual = verify_batch(backend, batch, &mut rng);
                assert_eq!(actual, expected, "{backend:?}: {key:x?} {commitment:x?}");
            }
        }
    }
    assert_eq!(valid_count, 14 * 14, "ZIP-215 has 14 encodings of small-order points");
}

/// Returns a signature whose key and commitment have small-order components. It is valid under
/// ZIP-215, and usually not under the equation without the cofactor.
fn sign_mixed_order_item(rng: &mut ChaCha20Rng) -> SignedMessage<[u8; 1]> {
    let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(rng.random()));
    let [key, commitment] = [secret, nonce].map(|scalar| {
        (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[rng.random_range(0..8)]).compress().0
    });
    let message = [rng.random()];
    let challenge =
        Sha512::hash(&[&commitment[..], &key, &NAMESPACE.len().encode(), NAMESPACE, &message]);
    let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.0) * secret;
    let signature = [commitment, response.to_bytes()].as_flattened().try_into().unwrap();
    SignedMessage::new(key, Signature(signature), message)
}

/// Adds the group order to `s`, which leaves the signature's equation true.
fn add_group_order(item: &mut SignedMessage<[u8; 1]>) {
    let mut carry = 1;
    for (byte, summand) in item.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(summand);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
}

#[test]
fn all_backends_agree_with_single_checks_on_mixed_order_points_and_unreduced_scalars() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for size in (2..=40).chain([127, 128, 129, 600]) {
        let mut items: Vec<_> = (0..size).map(|_| sign_mixed_order_item(&mut rng)).collect();
        assert!(items.iter().all(|item| item.is_valid(NAMESPACE)));
        let invalid_index = rng.random_range(0..size);
        for expected in [true, false] {
            assert_eq!(items[invalid_index].is_valid(NAMESPACE), expected);
            for backend in list_backends() {
                let actual = verify_batch(backend, &items, &mut rng);
                assert_eq!(actual, expected, "{backend:?}, size {size}");
            }
            add_group_order(&mut items[invalid_index]);
        }
    }
}
