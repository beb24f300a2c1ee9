//! Prints the cost of each cryptographic operation on one core.
//!
//! `cargo run --release -p rampart-types --example measure_costs`

use rampart_types::{crypto::*, day_proof::DayProver, merkle::MerkleFrontier, *};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::{error::Error, hint::black_box, sync::Arc, time::Instant};

/// Prints the fastest of several runs, divided by `item_count`.
fn print_cost<T>(label: &str, item_count: usize, mut run: impl FnMut() -> T) {
    let time_run = |_| {
        let started_at = Instant::now();
        black_box(run());
        started_at.elapsed()
    };
    let duration = (0..15).map(time_run).min().unwrap_or_default();
    println!("{label:<56} {:>12.3} µs", duration.as_secs_f64() * 1e6 / item_count as f64);
}

fn measure_servers(server_count: usize) -> Result<Arc<Federation>, Box<dyn Error>> {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let (genesis, secrets) = deal_federation(server_count, Parameters::default(), None, &mut rng);
    let federation = Arc::new(Federation::new(genesis)?);
    let verifier = FederationVerifier::new(federation.clone())?;
    let statement = Statement::DayEnd { day: Day(1), proof_digest: Digest::default() };
    let (mut coin_shares, mut shares, mut vertices) = (Vec::new(), Vec::new(), Vec::new());
    for secrets in &secrets {
        let signer = ServerSigner::new(&federation, secrets)?;
        coin_shares.push((signer.get_server_index(), signer.sign_coin_share(Round(1))));
        shares.push((signer.get_server_index(), signer.sign_statement(&statement)));
        let body = VertexBody {
            round: Round(1),
            author: signer.get_server_index(),
            edges: Vec::new(),
            suspected: ServerSet::EMPTY,
            batch: None,
            coin_share: SignatureShare::default(),
            day_certificate: None,
        };
        vertices.push(Vertex::new(body, |digest| signer.sign_vertex(digest)));
    }
    let mut coin_shares: Vec<_> = coin_shares.into_iter().step_by(3).collect();
    shares.truncate(federation.committee.get_quorum());
    let quorum = verifier.aggregate_shares(&statement, &shares)?;

    let label = |operation| format!("n = {server_count}: {operation}");
    print_cost(&label("construct the verifier"), 1, || FederationVerifier::new(federation.clone()));
    for (name, backend) in BackendName::list_supported() {
        let verifier = FederationVerifier::new(federation.clone())?.with_signature_backend(backend);
        for size in [1, 2, 4, 8, 16, 32, 128] {
            let batch: Vec<_> = vertices[..size].iter().collect();
            let label = format!("n = {server_count}: {name}: verify a vertex among {size}");
            print_cost(&label, size, || verifier.find_invalid_vertices(&batch));
        }
    }
    print_cost(&label("combine and verify a coin"), 1, || {
        verifier.combine_coin(Round(1), &coin_shares)
    });
    print_cost(&label("aggregate and verify a quorum"), 1, || {
        verifier.aggregate_shares(&statement, &shares)
    });
    print_cost(&label("verify a certificate"), 1, || verifier.verify_quorum(&statement, &quorum));
    let find_invalid = |subject, shares: &[_]| -> Vec<_> {
        shares.chunks(16).map(|chunk| verifier.find_invalid_shares(&subject, chunk)).collect()
    };
    coin_shares[7].1 = shares[0].1;
    print_cost(&label("find 1 invalid coin share"), 1, || {
        find_invalid(ShareSubject::Coin(Round(1)), &coin_shares)
    });
    shares.iter_mut().step_by(3).for_each(|share| share.1 = coin_shares[0].1);
    print_cost(&label("find a third of a quorum's shares invalid"), 1, || {
        find_invalid(ShareSubject::Statement(statement), &shares)
    });
    Ok(federation)
}

fn measure_events(federation: Arc<Federation>) -> Result<(), Box<dyn Error>> {
    let sign_vote = |index, federation_id: &FederationId| {
        let signer = AccountSigner::for_test_account(index);
        signer.sign_event(federation_id, EventKind::Vote, Position(1), Nonce::default(), &[0; 40])
    };
    let sign_votes =
        |id| (0..2048).map(|index| sign_vote(index, id)).collect::<Result<Vec<_>, _>>();
    let other_id = FederationId::default();
    let (valid_events, invalid_events) = (sign_votes(&federation.id)?, sign_votes(&other_id)?);
    print_cost("derive a test account", 1, || AccountSigner::for_test_account(1));
    print_cost("derive a test account and sign", 1, || sign_vote(1, &other_id));
    let bytes: Vec<u8> = valid_events.iter().flat_map(|event| event.as_bytes().to_vec()).collect();
    let bytes = bytes::Bytes::from(bytes);
    print_cost("decode an event", 2048, || {
        let mut rest = bytes.clone();
        (0..2048).map(|_| Event::decode_next(&other_id, &mut rest)).collect::<Vec<_>>()
    });
    print_cost("decode an event among 2,048", 2048, || Event::decode_all(&other_id, bytes.clone()));
    for (name, backend) in BackendName::list_supported() {
        let verifier = FederationVerifier::new(federation.clone())?.with_signature_backend(backend);
        let valid_cases = [1, 2, 4, 8, 32, 128, 512, 1024, 2048].map(|size| (size, 0));
        for (size, invalid_count) in valid_cases.into_iter().chain([(2048, 1), (2048, 2048)]) {
            let batch: Vec<_> = invalid_events[..invalid_count]
                .iter()
                .chain(&valid_events[invalid_count..size])
                .collect();
            let label =
                format!("{name}: verify an event among {size} with {invalid_count} invalid");
            print_cost(&label, size, || verifier.find_invalid_events(&batch));
        }
    }
    Ok(())
}

fn measure_hashes() -> Result<(), Box<dyn Error>> {
    const STEP_COUNT: usize = 1 << 18;
    let compute_chain = || {
        let mut prover = DayProver::new(Day(0), Digest::default(), STEP_COUNT as u64);
        prover.advance(u64::MAX);
        prover
    };
    let proof = compute_chain().get_proof().cloned().ok_or("the chain is incomplete")?;
    print_cost("compute a chain step", STEP_COUNT, compute_chain);
    print_cost("verify a chain step", STEP_COUNT, || proof.verify(STEP_COUNT as u64));
    let mut frontier = MerkleFrontier::default();
    print_cost("append a Merkle leaf", STEP_COUNT, || {
        (0..STEP_COUNT).for_each(|_| frontier.push(proof.seed));
        frontier.compute_root()
    });
    print_cost("append a Merkle leaf among 4,096", 4096, || frontier.extend(&[proof.seed; 4096]));
    for parent_count in [100, 267, 400, 1000] {
        let digests = vec![proof.seed.0; parent_count];
        print_cost(&format!("hash {parent_count} parents"), 1, || hash_parents(&digests));
        print_cost(&format!("hash {parent_count} parents without padding"), 1, || {
            Digest::compute_blake3(digests.as_flattened())
        });
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    measure_servers(1000)?;
    measure_events(measure_servers(400)?)?;
    measure_hashes()
}
