//! The replay of another operator's records.

use super::*;
use crate::consensus::{CommitReplay, DagExcerpt};
use crate::protocol::Payload;

/// Returns the number of commits in 8 rounds of records, after `edit` has changed them.
fn count_commits(edit: impl FnOnce(&Fixture, &mut Vec<WalRecord>)) -> usize {
    let (fixture, mut records, mut parents) = (Fixture::new(), vec![], vec![]);
    for _ in 0..8 {
        let sign_vertex = |author: u16| {
            let signer = &fixture.contexts[usize::from(author)].signer;
            fixture.sign_vertex(author, &parents, |it| {
                it.coin_share = signer.sign_coin_share(it.round)
            })
        };
        parents = (1..4).map(sign_vertex).collect();
        records.extend(build_records(&parents));
    }
    edit(&fixture, &mut records);
    let mut replay = CommitReplay::new(fixture.contexts[0].clone(), None);
    replay.apply_excerpt(&DagExcerpt::from(&WalContents { records, is_incomplete: false }));
    replay.commits.len()
}

#[test]
fn a_forged_signature_gives_no_commit() {
    assert_eq!(count_commits(|_, _| {}), 6);
    let commit_count = count_commits(|_, records| {
        let WalRecord::Vertex { vertex, .. } = &mut records[0] else { unreachable!() };
        *vertex = Arc::new(Vertex::new(VertexBody::clone(vertex), |_| Default::default()));
    });
    assert_eq!(commit_count, 0);
}

#[test]
fn a_twin_parent_that_no_edge_hash_covers_gives_no_commit() {
    let commit_count = count_commits(|fixture, records| {
        let versions =
            [1, 2].map(|byte| fixture.sign_vertex(0, &[], |it| it.coin_share.0[0] = byte));
        let WalRecord::Vertex { twin_parents, .. } = &mut records[3] else { unreachable!() };
        twin_parents.push(versions[1].get_id());
        records.splice(..0, build_records(&versions));
    });
    assert_eq!(commit_count, 0);
}

#[test]
fn legacy_rules_that_an_excerpt_selects_order_no_forged_event() {
    for is_forged in [false, true] {
        let fixture = Fixture::with_size(7);
        let mut bytes = fixture.sign_event().as_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= u8::from(is_forged);
        let payload = Payload(bytes.into());
        let header = BatchHeader::compute(&payload.0);
        let (mut records, mut parents) =
            (vec![WalRecord::Batch { round: Round(1), payload }], vec![]);
        for _ in 0..8 {
            // A majority acknowledges the batch of server 1, and a quorum does not.
            let sign_vertex = |author: u16| {
                let signer = &fixture.contexts[usize::from(author)].signer;
                fixture.sign_vertex(author, &parents, |it| {
                    it.coin_share = signer.sign_coin_share(it.round);
                    it.batch = ((it.round, author) == (Round(1), 1)).then_some(header);
                    if it.round == Round(2) && author > 4 {
                        it.edges[0].unacknowledged.insert(ServerIndex(1));
                    }
                })
            };
            parents = (1..7).map(sign_vertex).collect();
            records.extend(build_records(&parents));
        }
        let mut replay = CommitReplay::new(fixture.contexts[0].clone(), None);
        replay.apply_excerpt(&DagExcerpt::from(&WalContents { records, is_incomplete: false }));
        let batch_count: usize = replay.commits.iter().map(|commit| commit.batches.len()).sum();
        assert_eq!(batch_count, usize::from(!is_forged));
    }
}
