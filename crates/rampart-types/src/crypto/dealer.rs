//! Key generation by one trusted party, for development federations and tests.

use super::{
    OperatorSecrets, ServerSecrets, lagrange::get_evaluation_point, polynomial::SecretPolynomial,
    secrets::BlsSecretKey,
};
use crate::{Committee, GENESIS_VERSION, Genesis, ImportedAccounts, Parameters, ServerIndex};
use rand::CryptoRng;

/// Generates all keys of a federation. The caller learns every secret, so a real federation
/// runs the founding ceremony instead.
///
/// [`crate::Federation::new`] rejects the result if `server_count` or `parameters` is invalid.
pub fn deal_federation(
    server_count: usize,
    parameters: Parameters,
    accounts: Option<ImportedAccounts>,
    rng: &mut impl CryptoRng,
) -> (Genesis, Vec<ServerSecrets>) {
    let degree = Committee::new(server_count).map_or(0, Committee::get_max_faulty);
    let polynomial = SecretPolynomial::generate(degree, rng);
    let evaluate_key = |point: u64| {
        BlsSecretKey::from_scalar(&polynomial.evaluate(point))
            .expect("a random polynomial has a given root with probability 2^-254")
    };
    let secrets: Vec<_> = (0..server_count)
        .map(|index| ServerSecrets {
            operator: OperatorSecrets::generate(rng),
            coin_share: evaluate_key(get_evaluation_point(ServerIndex(index as u16))),
        })
        .collect();
    let servers = (secrets.iter().enumerate())
        .map(|(index, secrets)| secrets.derive_member(format!("server-{index}")))
        .collect();
    let coin_public_key = evaluate_key(0).derive_public_key();
    let parameters = parameters.to_map();
    (Genesis { version: GENESIS_VERSION, parameters, servers, coin_public_key, accounts }, secrets)
}
