//! Receipts, pages, proofs, days and accounts, checked against each other.

use crate::support::wait_until;
use crate::{MAX_WAIT, TestCluster};
use rampart_client::EventStatus;
use rampart_types::api::{Receipt, ReceiptVerifier, UnlockDays};
use rampart_types::crypto::AccountSigner;
use rampart_types::{Day, EventKind, Federation, MAX_BODY_BYTES, Position, merkle};
use std::{sync::Arc, time::Duration};

#[tokio::test]
async fn altered_receipts_of_a_real_cluster_are_each_rejected_with_their_reason() {
    let cluster = TestCluster::start(5, 1);
    let reply = cluster.connect_server(0).submit(&cluster.sign_vote(0), MAX_WAIT).await.unwrap();
    let EventStatus::Saved(receipt) = reply.body else { panic!("the event is still pending") };
    let verifier = cluster.create_verifier();
    assert_eq!(verifier.verify_receipt(&receipt).unwrap().position, reply.label.committed_position);

    type Alteration = fn(&mut Receipt);
    let alterations: [(&str, Alteration); 5] = [
        ("too_few_signers", |receipt| receipt.certificate.quorum.signers = vec![0b00111]),
        ("unknown_signer", |receipt| receipt.certificate.quorum.signers[0] |= 1 << 5),
        ("bitmap_size", |receipt| receipt.certificate.quorum.signers.push(0)),
        ("day", |receipt| receipt.entry.day.0 += 1),
        ("certificate_signature", |receipt| receipt.certificate.checkpoint.day.0 += 1),
    ];
    for (reason, alter_receipt) in alterations {
        let mut altered = Receipt::clone(&receipt);
        alter_receipt(&mut altered);
        assert_eq!(verifier.verify_receipt(&altered).unwrap_err().get_reason(), reason);
    }
    let mut other_genesis = cluster.federation.genesis.clone();
    other_genesis.parameters.insert("post_min_age".into(), "1234".parse().unwrap());
    let other_verifier =
        ReceiptVerifier::new(Arc::new(Federation::new(other_genesis).unwrap())).unwrap();
    assert_eq!(other_verifier.verify_receipt(&receipt).unwrap_err().get_reason(), "id");
    assert!(other_verifier.verify_certificate(&receipt.certificate).is_err());
}

#[tokio::test]
async fn pages_and_proofs_describe_the_certified_log() {
    let cluster = TestCluster::start(1, 1);
    let (server, verifier) = (cluster.connect_server(0), cluster.create_verifier());
    assert_eq!(server.get_federation().await.unwrap().body.id, cluster.federation.id);
    let mut entries = cluster.save_events(&cluster.sign_votes(0..1200)).await;
    let old = server.get_checkpoint().await.unwrap().body.checkpoint;
    let large_events: Vec<_> =
        (0..300).map(|nonce| cluster.sign_event(nonce, 9999, &[1; MAX_BODY_BYTES])).collect();
    entries.extend(cluster.save_events(&large_events).await);
    entries.sort_by_key(|entry| entry.position);

    for (from, limit, expected_count) in
        [(1, 1000, 1000), (777, 1, 1), (1500, u64::MAX, 1), (1501, 5, 0), (1201, 300, 254)]
    {
        let expected = &entries[from as usize - 1..][..expected_count];
        let page = server.get_entries(Position(from), limit).await.unwrap().body;
        assert!(page.entries == expected.iter().map(Into::into).collect::<Vec<_>>(), "from {from}");
        assert_eq!(page.next, Position(from) + expected_count as u64);
        let binary_page =
            server.get_page(Position(from), limit, Duration::ZERO).await.unwrap().body;
        assert_eq!(verifier.verify_page(&binary_page).unwrap(), expected);
    }

    let new = server.get_checkpoint().await.unwrap().body.checkpoint;
    let proof = server.get_consistency_proof(old.log_size, new.log_size).await.unwrap().body.proof;
    merkle::verify_consistency(1200, &old.log_root, 1500, &new.log_root, &proof).unwrap();
    let reply = server.get_inclusion_proof(Position(9), Some(old.log_size)).await.unwrap().body;
    merkle::verify_inclusion(&entries[8].compute_leaf_hash(), 8, 1200, &old.log_root, &reply.proof)
        .unwrap();
    assert_eq!(reply.certificate, None);
    let reply = server.get_inclusion_proof(Position(9), None).await.unwrap().body;
    let receipt = Receipt {
        entry: reply.entry,
        proof: reply.proof,
        certificate: reply.certificate.unwrap(),
        order: None,
    };
    assert_eq!(verifier.verify_receipt(&receipt).unwrap(), entries[8]);
}

#[tokio::test]
async fn days_and_accounts_agree_with_the_log() {
    let cluster = TestCluster::start_with(1, |spec| {
        spec.test_account_count = 1;
        spec.parameters.day_min_duration_ms = 200;
    });
    let (server, client) =
        (cluster.connect_server(0), cluster.connect_federation(&cluster.get_urls()));
    wait_until("day 0 ends", || cluster.get_json(0, "/v1/days/0").status == 200);
    let day = server.get_day(Day(0)).await.unwrap().body;
    day.proof.verify(cluster.federation.get_parameters().day_iterations).unwrap();
    assert_eq!(day.proof.compute_digest(), day.certificate.proof_digest);
    let Some(EventStatus::Saved(receipt)) = server.get_event(&day.entry.id).await.unwrap().body
    else {
        panic!("the day_end entry has no receipt")
    };
    assert_eq!(client.get_verifier().verify_receipt(&receipt).unwrap().day, Day(0));

    let signer = AccountSigner::from_seed([1; 32]);
    assert_eq!(server.get_account(&signer.get_account_key()).await.unwrap().body, None);
    let registration = client.sign_event(&signer, EventKind::Registration, b"").await.unwrap();
    let registration_day = i64::from(cluster.save_events(&[registration]).await[0].day.0);
    for (signer, day) in [(signer, registration_day), (AccountSigner::for_test_account(0), -90)] {
        let reply = server.get_account(&signer.get_account_key()).await.unwrap();
        let account = reply.body.unwrap();
        assert_eq!(account.age, i64::from(reply.label.day.0) - day);
        assert_eq!(
            account.unlock_days,
            UnlockDays { vote: day, post: day + 3, moderation: day + 90 }
        );
    }
}
