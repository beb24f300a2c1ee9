use super::*;
use crate::crypto::{FederationVerifier, ServerSigner, Signer, Verifier, deal_federation};
use crate::{Federation, Round};
use rand::SeedableRng;
use std::sync::Arc;

const MEMBER: ServerIndex = ServerIndex(6);

/// Seven members, and the dealings of the first three.
struct Fixture {
    federation: Federation,
    renewal: CoinRenewal,
    secrets: Vec<OperatorSecrets>,
    dealings: Vec<(ServerIndex, Vec<u8>)>,
}

impl Fixture {
    fn new() -> Self {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (genesis, secrets) = deal_federation(7, Default::default(), None, rng);
        let federation = Federation::new(genesis).unwrap();
        let renewal = CoinRenewal::new(Digest([1; 32]), &federation.configuration);
        let secrets: Vec<_> = secrets.into_iter().map(|it| it.operator).collect();
        let dealers = (0..3).map(ServerIndex).zip(&secrets);
        let dealings =
            dealers.map(|(it, secrets)| (it, renewal.create_dealing(it, secrets))).collect();
        Self { federation, renewal, secrets, dealings }
    }

    fn get_key(&self, dealer: u16, member: ServerIndex) -> BlsSignature {
        self.renewal.derive_decryption_key(ServerIndex(dealer), &self.secrets[member.as_usize()])
    }

    fn is_approved(&self, dealer: usize, member: ServerIndex) -> bool {
        let (index, dealing) = &self.dealings[dealer];
        self.renewal.check_dealing((*index, dealing), member, &self.secrets[member.as_usize()])
    }

    /// Adds `error` to the share of [`MEMBER`] from `dealer`, and encrypts the result correctly.
    fn add_error(&mut self, dealer: u16, error: Scalar) {
        let key = self.get_key(dealer, MEMBER);
        let dealing = &mut self.dealings[usize::from(dealer)].1;
        let share = self.renewal.open_share(dealing, MEMBER, &key).unwrap().0 + &error;
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(2);
        dealing.truncate(dealing.len() - CIPHERTEXT_BYTES);
        dealing.extend(self.renewal.encryption.encrypt_share(
            ServerIndex(dealer),
            MEMBER,
            &share,
            rng,
        ));
    }

    fn derive_share(
        &self,
        member: ServerIndex,
        recovered: &BTreeMap<ServerIndex, CoinShare>,
    ) -> Result<CoinShare, Box<ServerSet>> {
        let keys = self.renewal.derive_coin_keys(&self.dealings).unwrap();
        self.renewal.derive_share(
            (&self.dealings, &keys),
            member,
            &self.secrets[member.as_usize()],
            recovered,
        )
    }
}

#[test]
fn any_f_plus_1_shares_give_the_same_coin() {
    let fixture = Fixture::new();
    assert_eq!(fixture.dealings, Fixture::new().dealings);
    let coin_keys = fixture.renewal.derive_coin_keys(&fixture.dealings).unwrap();
    assert_ne!(coin_keys, fixture.federation.coin_keys);
    let federation = Arc::new(Federation { coin_keys, ..fixture.federation.clone() });
    let shares = federation.committee.iter().zip(&fixture.secrets).map(|(member, secrets)| {
        assert!((0..3).all(|dealer| fixture.is_approved(dealer, member)));
        let stored = fixture
            .derive_share(member, &BTreeMap::new())
            .unwrap()
            .encrypt(secrets, &Digest::default());
        let secrets = CoinShare::decrypt(stored, secrets, &Digest::default())
            .unwrap()
            .to_server_secrets(secrets)
            .unwrap();
        (member, ServerSigner::new(&federation, &secrets).unwrap().sign_coin_share(Round(1)))
    });
    let shares: Vec<_> = shares.collect();
    let verifier = FederationVerifier::new(federation).unwrap();
    let mut coins: Vec<_> =
        shares.windows(3).map(|it| verifier.combine_coin(Round(1), it).unwrap()).collect();
    coins.dedup();
    assert_eq!(coins.len(), 1);
}

#[test]
fn errors_that_cancel_in_the_sum_are_not_approved() {
    let mut fixture = Fixture::new();
    fixture.add_error(0, Scalar::from_u64(5));
    fixture.add_error(1, -Scalar::from_u64(5));
    assert_eq!([0, 1, 2].map(|dealer| fixture.is_approved(dealer, MEMBER)), [false, false, true]);
    assert!(fixture.derive_share(MEMBER, &BTreeMap::new()).is_ok());
}

#[test]
fn an_invalid_share_is_proven_and_interpolated() {
    let mut fixture = Fixture::new();
    fixture.add_error(1, Scalar::from_u64(5));
    let (dealer, dealing) = (ServerIndex(1), &fixture.dealings[1].1[..]);
    assert_eq!(
        *fixture.derive_share(MEMBER, &BTreeMap::new()).unwrap_err(),
        [dealer].into_iter().collect()
    );
    assert!(fixture.renewal.verify_complaint(
        (dealer, dealing),
        MEMBER,
        &fixture.get_key(1, MEMBER)
    ));
    let shares = [0, 3, 5]
        .map(ServerIndex)
        .map(|it| (it, fixture.renewal.open_share(dealing, it, &fixture.get_key(1, it)).unwrap()));
    assert!(
        fixture
            .derive_share(MEMBER, &[(dealer, CoinShare::interpolate(MEMBER, &shares))].into())
            .is_ok()
    );
}

#[test]
fn a_false_or_replayed_complaint_or_a_truncated_copy_proves_nothing() {
    let fixture = Fixture::new();
    let (dealer, dealing) = (ServerIndex(1), &fixture.dealings[1].1[..]);
    let other_change = CoinRenewal::new(Digest([2; 32]), &fixture.federation.configuration);
    for (dealing, key) in [
        (dealing, fixture.get_key(1, MEMBER)),
        (dealing, fixture.get_key(0, MEMBER)),
        (dealing, fixture.get_key(1, ServerIndex(5))),
        (dealing, other_change.derive_decryption_key(dealer, &fixture.secrets[6])),
        (dealing, BlsSignature::default()),
        (&dealing[1..], fixture.get_key(1, MEMBER)),
    ] {
        assert!(!fixture.renewal.verify_complaint((dealer, dealing), MEMBER, &key));
    }
}
