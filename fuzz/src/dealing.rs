//! What a change of members carries: a dealing, a decryption key and a descriptor. No complaint may
//! hold against a share that its holder accepts.

use crate::{decode_and_reencode, prefix_selector};
use rampart_types::crypto::ceremony::{CoinRenewal, Descriptor, Signed};
use rampart_types::crypto::{OperatorSecrets, deal_federation};
use rampart_types::{BlsSignature, Digest, Federation, ServerIndex, encode};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, sync::LazyLock};

const DEALER: ServerIndex = ServerIndex(0);
const HOLDER: ServerIndex = ServerIndex(3);

struct Fixture {
    renewal: CoinRenewal,
    holder_secrets: OperatorSecrets,
    /// The key with which the holder decrypts its share from the dealer.
    key: BlsSignature,
    dealing: Vec<u8>,
    descriptor: Signed<Descriptor>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let (genesis, secrets) = deal_federation(4, Default::default(), None, random);
    let configuration = Federation::new(genesis).unwrap().configuration;
    let renewal = CoinRenewal::new(Digest::default(), &configuration);
    let holder_secrets = secrets[HOLDER.as_usize()].get_operator_secrets().clone();
    Fixture {
        key: renewal.derive_decryption_key(DEALER, &holder_secrets),
        dealing: renewal.create_dealing(DEALER, secrets[DEALER.as_usize()].get_operator_secrets()),
        descriptor: Descriptor::sign("name".into(), "host:1".into(), &holder_secrets).unwrap(),
        renewal,
        holder_secrets,
    }
});

pub fn check_input(input: &[u8]) -> bool {
    match input {
        [0, bytes @ ..] => check_dealing(bytes),
        [1, bytes @ ..] => decode_and_reencode(bytes).is_some_and(check_key),
        [2, bytes @ ..] => decode_and_reencode::<Signed<Descriptor>>(bytes)
            .filter(|it| it.validate().is_ok())
            .inspect(|it| assert_eq!(encode(&it.content), encode(&FIXTURE.descriptor.content)))
            .is_some(),
        _ => false,
    }
}

fn check_dealing(dealing: &[u8]) -> bool {
    let Fixture { renewal, holder_secrets, key, .. } = &*FIXTURE;
    let is_accepted = renewal.check_dealing((DEALER, dealing), HOLDER, holder_secrets);
    let has_complaint = renewal.verify_complaint((DEALER, dealing), HOLDER, key);
    assert!(!(is_accepted && has_complaint), "a complaint holds against an accepted share");
    let dealings = [(DEALER, dealing.to_vec())];
    if let Some(keys) = renewal.derive_coin_keys(&dealings) {
        let share =
            renewal.derive_share((&dealings, &keys), HOLDER, holder_secrets, &BTreeMap::new());
        assert_eq!(share.is_err(), has_complaint, "exactly an invalid share has a complaint");
    }
    is_accepted
}

fn check_key(key: BlsSignature) -> bool {
    let Fixture { renewal, dealing, .. } = &*FIXTURE;
    assert!(!renewal.verify_complaint((DEALER, dealing), HOLDER, &key), "the dealer is honest");
    renewal.open_share(dealing, HOLDER, &key).is_some()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    vec![
        prefix_selector(0, &FIXTURE.dealing),
        prefix_selector(1, encode(&FIXTURE.key)),
        prefix_selector(2, encode(&FIXTURE.descriptor)),
    ]
}
