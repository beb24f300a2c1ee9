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

impl Fixture {
    /// Replaces the dealing of `dealer` with a valid one of the polynomial with `coefficients`.
    fn set_polynomial(&mut self, dealer: u16, coefficients: [Scalar; 3]) {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(3);
        let mut dealing: Vec<_> =
            coefficients.iter().flat_map(|it| multiply_generator(it).serialize()).collect();
        for member in self.federation.committee.iter() {
            let point = Scalar::from_u64(get_evaluation_point(member));
            let share = coefficients.iter().rev().fold(Scalar::zero(), |sum, it| sum * &point + it);
            dealing.extend(self.renewal.encryption.encrypt_share(
                ServerIndex(dealer),
                member,
                &share,
                rng,
            ));
        }
        self.dealings[usize::from(dealer)].1 = dealing;
        assert!(self.federation.committee.iter().all(|it| self.is_approved(dealer.into(), it)));
    }

    /// Returns the coin's verifier, and the coin shares of the members before [`MEMBER`].
    fn sign_coin(&self) -> (FederationVerifier, Vec<(ServerIndex, crate::SignatureShare)>) {
        let coin_keys = self.renewal.derive_coin_keys(&self.dealings).unwrap();
        let federation = Arc::new(Federation { coin_keys, ..self.federation.clone() });
        let shares = (0..MEMBER.0).map(ServerIndex).zip(&self.secrets).map(|(member, secrets)| {
            let share = self.derive_share(member, &BTreeMap::new()).unwrap();
            let signer = ServerSigner::new(&federation, &share.to_server_secrets(secrets).unwrap());
            (member, signer.unwrap().sign_coin_share(Round(1)))
        });
        let shares = shares.collect();
        (FederationVerifier::new(federation).unwrap(), shares)
    }
}

#[test]
fn zero_equal_and_opposite_polynomials_leave_a_working_coin() {
    let build_polynomial = |value| [value, 0, value].map(Scalar::from_u64);
    for other in [build_polynomial(0), build_polynomial(7), build_polynomial(7).map(|it| -it)] {
        let mut fixture = Fixture::new();
        fixture.set_polynomial(0, build_polynomial(7));
        fixture.set_polynomial(1, other);
        let (verifier, shares) = fixture.sign_coin();
        let [first, second] =
            [&shares[..3], &shares[3..]].map(|it| verifier.combine_coin(Round(1), it).unwrap());
        assert_eq!(first, second);
    }
}

#[test]
fn a_member_that_makes_its_own_share_zero_gets_no_honest_share_rejected() {
    let mut fixture = Fixture::new();
    let open_share = |dealer: u16| {
        let dealing = &fixture.dealings[usize::from(dealer)].1;
        fixture.renewal.open_share(dealing, MEMBER, &fixture.get_key(dealer, MEMBER)).unwrap().0
    };
    let constant = -(open_share(0) + &open_share(1));
    fixture.set_polynomial(2, [constant, Scalar::zero(), Scalar::zero()]);
    let share = fixture.derive_share(MEMBER, &BTreeMap::new()).unwrap();
    assert!(share.to_server_secrets(&fixture.secrets[6]).is_none());

    let (verifier, shares) = fixture.sign_coin();
    let coin = verifier.combine_coin(Round(1), &shares[..3]).unwrap();
    let mut zero_share = crate::SignatureShare::default();
    zero_share.0[0] = 0xc0;
    let subject = crate::crypto::ShareSubject::Coin(Round(1));
    for share in [zero_share, shares[5].1] {
        let shares = [(MEMBER, share), shares[0], shares[1]];
        assert!(verifier.combine_coin(Round(1), &shares).ok().is_none_or(|it| it == coin));
        assert_eq!(verifier.find_invalid_shares(&subject, &shares), [MEMBER].into_iter().collect());
    }
    // Beside another liar's invalid share.
    let shares = [shares[0], (MEMBER, zero_share), (ServerIndex(2), shares[5].1)];
    assert!(verifier.combine_coin(Round(1), &shares).is_err());
    let invalid = verifier.find_invalid_shares(&subject, &shares);
    assert_eq!(invalid, [MEMBER, ServerIndex(2)].into_iter().collect());
}

/// The errors cancel at [`MEMBER`]'s point, so only the check of the subgroup finds them.
#[test]
fn a_commitment_off_the_subgroup_is_not_approved_although_the_share_matches() {
    use blst::{MultiPoint, min_sig::AggregatePublicKey, min_sig::PublicKey};
    let mut fixture = Fixture::new();
    let decode_point = |byte| {
        let mut bytes = [0; 96];
        (bytes[0], bytes[95]) = (0x80, byte);
        PublicKey::uncompress(&bytes).ok().filter(|it| it.validate().is_err())
    };
    let error = (1..).find_map(decode_point).unwrap();
    let dealing = &mut fixture.dealings[0].1;
    let [mut constant, mut slope] = [0, POINT_BYTES].map(|offset| {
        AggregatePublicKey::from_public_key(
            &PublicKey::deserialize(&dealing[offset..][..POINT_BYTES]).unwrap(),
        )
    });
    constant.sub_aggregate(&[error].mult(&get_evaluation_point(MEMBER).to_le_bytes(), 8));
    slope.add_public_key(&error, false).unwrap();
    let points = [constant, slope].map(|it| it.to_public_key().serialize());
    dealing[..2 * POINT_BYTES].copy_from_slice(points.as_flattened());
    assert!(
        fixture
            .renewal
            .open_share(&fixture.dealings[0].1, MEMBER, &fixture.get_key(0, MEMBER))
            .is_some()
    );
    assert!(!fixture.is_approved(0, MEMBER));
}

#[test]
fn a_copied_dealing_is_not_approved_and_its_complaint_opens_no_share_of_the_original() {
    let mut fixture = Fixture::new();
    fixture.dealings[1].1 = fixture.dealings[0].1.clone();
    assert!(fixture.federation.committee.iter().all(|member| !fixture.is_approved(1, member)));
    let (dealing, key) = (&fixture.dealings[0].1[..], fixture.get_key(1, MEMBER));
    assert!(fixture.renewal.verify_complaint((ServerIndex(1), dealing), MEMBER, &key));
    assert!(fixture.renewal.open_share(dealing, MEMBER, &key).is_none());
}
