//! Omitted matches, pruned events and the stubs of erasure orders.

use crate::log_server::{Branch, LogServer, POSITIONS_SUFFIX, build_error, build_json};
use crate::mock_server::build_reply;
use rampart_client::{ClientError, EntryQuery, SubmitOutcome};
use rampart_types::api::*;
use rampart_types::*;
use serde_json::json;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub fn build_query(kind: EntryKind, order: Order) -> EntryQuery {
    let filter = EntryFilter { kind: Some(kind), ..EntryFilter::default() };
    EntryQuery { filter, order, ..EntryQuery::default() }
}

#[tokio::test]
async fn a_filtered_read_reports_a_rollback_of_the_log_that_it_continues() {
    let founders = Branch::new(Parameters::default());
    let old = founders.clone().add_posts("old", 3);
    let query = build_query(EntryKind::Post, Order::Ascending);
    let first =
        old.connect(&[&LogServer::start(&old, 0, None)]).fetch_entries(&query).await.unwrap();
    let query = EntryQuery { from: Some(first.next), cursor: first.cursor, ..query };
    let continue_read = async |branch: Branch| {
        branch.connect(&[&LogServer::start(&branch, 0, None)]).fetch_entries(&query).await
    };
    for post_count in [1, 3, 5] {
        let result =
            continue_read(founders.clone().start_epoch(1).add_posts("new", post_count)).await;
        assert!(matches!(result, Err(ClientError::RolledBack(_))), "{result:?}");
    }
    let matches = continue_read(old.start_epoch(1).add_posts("new", 2)).await.unwrap();
    assert_eq!((matches.entries.len(), matches.cursor.unwrap().get_epoch()), (2, Epoch(1)));
}

#[tokio::test]
async fn a_client_that_continues_at_its_own_next_reports_a_rollback_without_a_cursor() {
    let founders = Branch::new(Parameters::default());
    let old = founders.clone().add_posts("old", 3);
    let server = LogServer::start(&old, 0, None);
    let (client, query) = (old.connect(&[&server]), build_query(EntryKind::Post, Order::Ascending));
    let from = Some(client.fetch_entries(&query).await.unwrap().next);
    let next_query = EntryQuery { from, ..query.clone() };
    server.replace_branch(&founders.start_epoch(1).add_posts("new", 5));
    for _ in 0..2 {
        let result = client.fetch_entries(&next_query).await;
        assert!(matches!(result, Err(ClientError::RolledBack(_))), "{result:?}");
    }
    // A new read from the start reaches the same `next` in the new log.
    let first = client.fetch_entries(&EntryQuery { limit: 6, ..query }).await.unwrap();
    assert_eq!(Some(first.next), from);
    assert_eq!(client.fetch_entries(&next_query).await.unwrap().entries.len(), 2);
}

#[tokio::test]
async fn a_read_without_a_cursor_fails_after_a_rollback_only_if_the_matches_before_it_have_changed()
{
    let add_votes = |mut branch: Branch, vote_count| {
        (0..vote_count)
            .for_each(|_| branch.log.append_event(EventKind::Vote, b"", Verdict::Accepted));
        branch
    };
    // Positions 1 to 3 and 7 have posts.
    let founders = Branch::new(Parameters::default());
    let common = add_votes(founders.clone(), 3);
    let (void, kept) =
        (common.clone().add_posts("void", 1), common.start_epoch(1).add_posts("new", 2));
    let short = add_votes(founders.clone(), 1).start_epoch(1).add_posts("new", 0);
    let inserted = add_votes(founders.start_epoch(1).add_posts("new", 1), 3);
    for (ranges, resumed, expected) in [
        (&[(1, 2)][..], &kept, Some(vec![3, 7, 8])),
        (&[(1, 5)], &kept, Some(vec![7, 8])),
        (&[(4, 5)], &kept, Some(vec![7, 8])),
        (&[(1, 4), (5, 5)], &kept, Some(vec![7, 8])),
        (&[(1, 7)], &kept, None),
        (&[(1, 5)], &short, None),
        (&[(1, 4), (5, 5)], &inserted, None),
        (&[(1, 6), (6, 6)], &inserted, None),
    ] {
        let server = LogServer::start(&void, 0, None);
        let (client, mut query) =
            (void.connect(&[&server]), build_query(EntryKind::Post, Order::Ascending));
        for (from, to) in ranges.iter().map(|it| (Some(Position(it.0)), Some(Position(it.1)))) {
            query.from = Some(
                client.fetch_entries(&EntryQuery { from, to, ..query.clone() }).await.unwrap().next,
            );
        }
        server.replace_branch(resumed);
        for _ in 0..2 {
            let positions = match client.fetch_entries(&query).await {
                Err(ClientError::RolledBack(_)) => None,
                result => {
                    Some(Vec::from_iter(result.unwrap().entries.iter().map(|it| it.position.0)))
                }
            };
            assert_eq!(positions, expected, "{ranges:?}");
        }
    }
}

#[test]
fn a_page_of_matches_determines_the_root_at_each_of_its_entries() {
    let mut branch = Branch::new(Parameters::default());
    for index in 0..30 {
        let kind = if index % 7 < 2 { EventKind::Post } else { EventKind::Vote };
        branch.log.append_event(kind, b"", Verdict::Accepted);
        let page = branch.build_match_page("order=asc&kind=post", 2, 100);
        let (_, tree) = page.verify_tree(&branch.log.federation.id).unwrap();
        for size in 1..=branch.get_log_size().0 {
            let root = tree.compute_root(Position(size));
            assert!(root.is_some() || !page.positions.contains(&Position(size)));
            assert!(root.is_none_or(|it| it == branch.log.compute_subtree_hash(0..size)));
        }
    }
}

#[tokio::test]
async fn one_server_cannot_omit_a_match_even_if_no_other_answers_the_filter() {
    let mut branch = Branch::new(Parameters::default());
    let old = branch.clone();
    branch.log.append_event(EventKind::Moderation, b"ban", Verdict::Accepted);
    let branch = branch.add_posts("later", 1);
    let omitting = LogServer::start_with(&branch, |branch, request| {
        branch.build_reply(&request.replace("kind=moderation", "kind=vote"), None)
    });
    let pruning =
        LogServer::start_with(&branch, |branch, request| match request.contains("kind=") {
            true => build_error(ErrorCode::HistoryPruned, 5),
            false => branch.build_reply(request, None),
        });
    let (replaying, honest) =
        (LogServer::start(&old, 0, None), LogServer::start(&branch, 50, None));
    for servers in [[&omitting, &honest], [&omitting, &pruning], [&replaying, &honest]] {
        for order in [Order::Ascending, Order::Descending] {
            let query = build_query(EntryKind::Moderation, order);
            let matches = branch.connect(&servers).fetch_entries(&query).await.unwrap();
            assert_eq!(
                (&matches.entries[..], matches.is_complete),
                (&branch.log.entries[3..4], true)
            );
        }
    }
}

#[tokio::test]
async fn invented_positions_neither_block_a_read_nor_make_one_server_two_witnesses() {
    let mut branch = Branch::new(Parameters::default());
    branch.log.append_event(EventKind::Moderation, b"ban", Verdict::Accepted);
    let branch = branch.add_posts("later", 1);
    let start_liar = |positions: Vec<Position>| {
        LogServer::start_with(&branch, move |branch, request| {
            let request = request.replace("kind=moderation", "kind=vote");
            if !request.ends_with(POSITIONS_SUFFIX) {
                return branch.build_reply(&request, None);
            }
            let positions = positions.clone();
            let page = MatchPage { positions, ..branch.build_match_page(&request, 1, 100) };
            build_reply(200, "current", &encode(&page))
        })
    };
    let (inventing, omitting) = (start_liar(vec![Position(1)]), start_liar(Vec::new()));
    let honest = LogServer::start(&branch, 50, None);
    let failing = LogServer::start_with(&branch, |_, _| build_error(ErrorCode::Unavailable, 1));
    for servers in [
        &[&honest, &inventing][..],
        &[&failing, &inventing, &honest],
        &[&failing, &omitting, &honest],
    ] {
        let query = build_query(EntryKind::Moderation, Order::Ascending);
        let matches = branch.connect(servers).fetch_entries(&query).await.unwrap();
        assert_eq!((&matches.entries[..], matches.is_complete), (&branch.log.entries[3..4], true));
    }
}

#[tokio::test]
async fn the_witnesses_of_a_first_page_are_counted_after_the_first_poll() {
    let founders = Branch::new(Parameters::default());
    let mut grown = founders.clone().replace_keys(&[4, 5, 6]);
    grown.log.append_event(EventKind::Moderation, b"ban", Verdict::Accepted);
    let grown = grown.add_posts("later", 1);
    let liars = [0, 0].map(|delay_ms| LogServer::start(&founders, delay_ms, None));
    let client = grown.connect(&[&liars[0], &liars[1], &LogServer::start(&grown, 100, None)]);
    let query = build_query(EntryKind::Moderation, Order::Ascending);
    assert_eq!(client.fetch_entries(&query).await.unwrap().entries, grown.log.entries[4..5]);
}

#[tokio::test]
async fn a_filtered_read_without_enough_servers_scans_any_number_of_pages() {
    let mut branch = Branch::new(Parameters::default()).add_posts("earlier", 40);
    branch.log.append_event(EventKind::Moderation, b"ban", Verdict::Accepted);
    let branch = branch.add_posts("later", 40);
    let paging = LogServer::start_with(&branch, |branch, request| {
        branch.build_reply(&request.replace("limit=10000", "limit=1"), None)
    });
    let failing = LogServer::start_with(&branch, |_, _| build_error(ErrorCode::Unavailable, 1));
    for order in [Order::Ascending, Order::Descending] {
        let query = build_query(EntryKind::Moderation, order);
        let matches = branch.connect(&[&paging, &failing]).fetch_entries(&query).await.unwrap();
        assert_eq!(
            (&matches.entries[..], matches.is_complete),
            (&branch.log.entries[43..44], true)
        );
    }
}

#[tokio::test]
async fn a_scan_that_is_slower_than_the_log_grows_ends_at_a_current_position() {
    let founders = Branch::new(Parameters::default());
    let branches = Vec::from_iter((1..=30).map(|it| founders.clone().add_posts("post", 2 * it)));
    let scan_count = AtomicUsize::new(0);
    // The log grows by two entries for each entry that is scanned.
    let growing = LogServer::start_with(&founders, move |_, request| {
        let index = scan_count.fetch_add(request.contains("limit=10000").into(), Relaxed);
        branches[index.min(29)].build_reply(&request.replace("limit=10000", "limit=1"), None)
    });
    let failing = LogServer::start_with(&founders, |_, _| build_error(ErrorCode::Unavailable, 1));
    let query = build_query(EntryKind::Moderation, Order::Ascending);
    let matches = founders.connect(&[&growing, &failing]).fetch_entries(&query).await.unwrap();
    assert!(matches.is_complete && matches.next < Position(40), "next is {}", matches.next);
}

#[tokio::test]
async fn a_filtered_read_waits_for_servers_whose_pages_precede_a_known_change_of_keys() {
    let founders = Branch::new(Parameters::default());
    let rotated = founders.clone().replace_keys(&[0]).add_posts("later", 1);
    let servers = [(); 2].map(|()| {
        let (founders, page_count) = (founders.clone(), AtomicUsize::new(0));
        LogServer::start_with(&rotated, move |rotated, request| {
            let is_old = request.contains("/v1/entries") && page_count.fetch_add(1, Relaxed) < 2;
            if is_old { &founders } else { rotated }.build_reply(request, None)
        })
    });
    let query = build_query(EntryKind::Post, Order::Ascending);
    let matches = rotated.connect(&servers.each_ref()).fetch_entries(&query).await.unwrap();
    assert_eq!(matches.entries.last(), rotated.log.entries.last());
}

#[tokio::test]
async fn a_filtered_read_takes_each_body_from_the_server_that_has_it() {
    let branch = Branch::new(Parameters::default());
    let servers = [0, 2].map(|index| {
        let mut branch = branch.clone();
        branch.log.entries[index].remove_body();
        LogServer::start(&branch, 0, None)
    });
    let query = build_query(EntryKind::Post, Order::Ascending);
    let matches = branch.connect(&servers.each_ref()).fetch_entries(&query).await.unwrap();
    assert_eq!(matches.entries, branch.log.entries);
}

fn start_pruning_server(branch: &Branch) -> LogServer {
    LogServer::start_with(branch, |branch, request| match request {
        _ if request.starts_with("POST") => build_error(ErrorCode::HistoryPruned, 9),
        _ if request.contains("/v1/events/") => build_error(ErrorCode::NotFound, 9),
        _ => branch.build_reply(request, None),
    })
}

#[tokio::test]
async fn an_event_is_absent_only_on_the_word_of_enough_servers_with_the_whole_log() {
    let branch = Branch::new(Parameters::default());
    let (id, unknown_id) = (branch.get_last_event().get_id(), EventId([1; 32]));
    let pruning = [(); 2].map(|()| start_pruning_server(&branch));
    let archives = [0, 0].map(|delay_ms| LogServer::start(&branch, delay_ms, None));
    let client = branch.connect(&[&pruning[0], &pruning[1], &archives[0], &archives[1]]);
    assert_eq!(client.fetch_event(&id).await.unwrap(), Some(branch.log.build_receipt(3)));
    assert_eq!(client.fetch_event(&unknown_id).await.unwrap(), None);

    let liar =
        LogServer::start_with(&branch, |branch, request| match request.contains("checkpoint") {
            true => branch.build_reply(request, None),
            false => build_error(ErrorCode::NotFound, 1),
        });
    let failing = LogServer::start_with(&branch, |_, _| build_error(ErrorCode::StorageError, 1));
    for (servers, expected_code) in [
        (pruning.each_ref(), ErrorCode::HistoryPruned),
        ([&liar, &pruning[0]], ErrorCode::HistoryPruned),
        ([&liar, &failing], ErrorCode::Unavailable),
    ] {
        let error = branch.connect(&servers).fetch_event(&id).await.unwrap_err();
        assert_eq!(error.get_code(), Some(expected_code), "{error}");
    }
}

#[tokio::test]
async fn a_pending_event_is_absent_only_on_a_server_that_has_searched_the_whole_log() {
    let branch = Branch::new(Parameters::default());
    let id = branch.get_last_event().get_id();
    let start_server = |position: Option<u64>| {
        let reply = json!({ "id": id, "first_indexed_position": position }).to_string();
        LogServer::start_with(&branch, move |branch, request| {
            match request.contains("/v1/events/") {
                true => build_reply(202, "current", reply.as_bytes()),
                false => branch.build_reply(request, None),
            }
        })
    };
    let [first, second, complete, released] = [Some(4), Some(4), Some(1), None].map(start_server);
    let error = branch.connect(&[&first]).fetch_event(&id).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryPruned));
    let archive = LogServer::start(&branch, 0, None);
    assert!(branch.connect(&[&first, &second, &archive]).fetch_event(&id).await.unwrap().is_some());
    assert!(branch.connect(&[&complete]).fetch_event(&id).await.unwrap().is_none());
    // Without the field, the client needs the status, which this server lacks.
    assert!(branch.connect(&[&released]).fetch_event(&id).await.is_err());
}

#[tokio::test]
async fn a_url_with_a_wrong_path_reports_no_absence() {
    let branch = Branch::new(Parameters::default());
    let event = branch.get_last_event();
    let [first, second] = [(); 2]
        .map(|()| LogServer::start_with(&branch, |_, _| build_error(ErrorCode::NotFound, 1)));
    for client in [branch.connect(&[&first]), branch.connect(&[&first, &second])] {
        for error in [
            client.fetch_event(&event.get_id()).await.unwrap_err(),
            client.fetch_account(&event.get_header().account).await.unwrap_err(),
            client.fetch_day(Day(0)).await.unwrap_err(),
        ] {
            assert!(error.to_string().contains("check the path"), "{error}");
        }
    }
    let client = branch.connect(&[&LogServer::start(&branch, 0, None), &first]);
    assert!(client.fetch_event(&EventId::default()).await.is_err());
}

#[tokio::test]
async fn the_retry_of_a_pruned_event_finds_its_outcome_in_the_log() {
    let mut branch = Branch::new(Parameters { replay_window: 8, ..Parameters::default() });
    let federation = branch.log.federation.clone();
    let sign_event = |nonce| {
        let account = crate::log::get_account();
        account
            .sign_event(&federation.id, EventKind::Post, Position(10), Nonce([nonce; 8]), b"old")
            .unwrap()
    };
    branch = branch.add_posts("later", 9);
    // The events are in either half of their window, and the server has erased one body.
    for (nonce, index) in [(0, 3), (1, 8)] {
        let (event, verdict) = (sign_event(nonce), Verdict::Accepted);
        branch.log.entries[index].content = EntryContent::Event { event, verdict };
    }
    let entries = branch.log.entries.clone();
    branch.log.entries[8].remove_body();
    let client = branch.connect(&[&start_pruning_server(&branch)]);
    let verifier = ReceiptVerifier::new(federation.clone()).unwrap();
    let expected_entries = [Some(&entries[3]), Some(&entries[8]), None];
    for nonces in [[0, 1, 2], [1, 0, 2], [2, 1, 0]] {
        let outcomes = client.submit_bulk(&nonces.map(sign_event)).await;
        for (nonce, outcome) in nonces.into_iter().zip(outcomes) {
            let entry = match outcome {
                SubmitOutcome::Saved(it) => {
                    Some(verifier.verify_receipt(&it.build_receipt()).unwrap())
                }
                SubmitOutcome::Expired => None,
                _ => panic!("{outcome:?}"),
            };
            assert_eq!(entry.as_ref(), expected_entries[usize::from(nonce)], "{nonces:?}");
        }
    }
}

#[tokio::test]
async fn a_read_that_reaches_pruned_history_reports_the_matches_before_that() {
    let branch = Branch::new(Parameters::default());
    let server =
        LogServer::start_with(&branch, |branch, request| match request.contains("from=3") {
            true => branch.build_reply(&request.replace("limit=100", "limit=1"), None),
            false => build_error(ErrorCode::HistoryPruned, 3),
        });
    let query =
        EntryQuery { from: Some(Position(3)), ..build_query(EntryKind::Post, Order::Descending) };
    let error = branch.connect(&[&server]).fetch_entries(&query).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryPruned));
    let ClientError::PartialRead { matches, .. } = error else { panic!("{error}") };
    assert_eq!((&matches.entries[..], matches.next), (&branch.log.entries[2..], Position(2)));
}

#[tokio::test]
async fn a_log_that_is_too_short_for_the_cursor_does_not_conceal_a_rollback() {
    let founders = Branch::new(Parameters::default());
    let (void, resumed) = (founders.clone().add_posts("void", 3), founders.start_epoch(1));
    let query = build_query(EntryKind::Post, Order::Ascending);
    let first =
        void.connect(&[&LogServer::start(&void, 0, None)]).fetch_entries(&query).await.unwrap();
    let query = EntryQuery { from: Some(first.next), cursor: first.cursor, ..query };
    let uncertified = LogServer::start_with(&resumed, |branch, request| {
        if !request.contains("body_prefix") {
            return branch.build_reply(request, None);
        }
        let page = MatchPage { certificate: None, ..branch.build_match_page(request, 7, 1) };
        build_reply(200, "current", &encode(&page))
    });
    let honest = LogServer::start(&resumed.clone().add_posts("new", 1), 50, None);
    for liar in [uncertified, LogServer::start(&resumed, 0, None)] {
        let result = resumed.connect(&[&liar, &honest]).fetch_entries(&query).await;
        assert!(matches!(result, Err(ClientError::RolledBack(_))), "{result:?}");
    }
}

#[tokio::test]
async fn a_descending_read_waits_for_a_server_that_has_yet_to_reach_the_polled_position() {
    let (old, page_count) = (Branch::new(Parameters::default()), AtomicUsize::new(0));
    let branch = old.clone().add_posts("new", 1);
    let lagging = LogServer::start_with(&branch, move |branch, request| {
        match request.contains("/v1/entries") && page_count.fetch_add(1, Relaxed) < 2 {
            true => build_reply(200, "current", &encode(&old.build_match_page("order=asc", 4, 1))),
            false => branch.build_reply(request, None),
        }
    });
    let refusing =
        LogServer::start_with(&branch, |branch, request| match request.contains("/v1/entries") {
            true => build_error(ErrorCode::Unavailable, 1),
            false => branch.build_reply(request, None),
        });
    let query = build_query(EntryKind::Post, Order::Descending);
    let matches = branch.connect(&[&refusing, &lagging]).fetch_entries(&query).await.unwrap();
    assert_eq!(matches.entries.len(), 4);
}

#[tokio::test]
async fn a_descending_read_that_starts_on_an_empty_log_is_complete() {
    let (mut empty, grown) =
        (Branch::new(Parameters::default()), Branch::new(Parameters::default()));
    empty.log.entries.clear();
    // The first entries follow the poll, and precede only the first server's page.
    let late = LogServer::start_with(&empty, move |empty, request| {
        match request.contains("/v1/entries") {
            true => grown.build_reply(&request.replace("order=", "from=3&order="), None),
            false => empty.build_reply(request, None),
        }
    });
    let client = empty.connect(&[&late, &LogServer::start(&empty, 0, None)]);
    let matches =
        client.fetch_entries(&build_query(EntryKind::Post, Order::Descending)).await.unwrap();
    assert_eq!((matches.entries.len(), matches.next, matches.is_complete), (0, Position(0), true));
}

/// Returns a log whose position 4 has an order with `verdict` for position 3.
fn build_ordered_branch(verdict: Verdict) -> Branch {
    let mut branch = Branch::new(Parameters::default());
    let targets = Vec::from_iter(ErasureTarget::from_entry(&branch.log.entries[2]));
    let record =
        if verdict == Verdict::Enacted { Record::Enact(targets) } else { Record::Order(targets) };
    branch.log.append_event(EventKind::Control, &encode(&record), verdict);
    branch
}

/// Starts a server that answers a lookup with the stub of position 3 and its order.
fn start_stub_server(branch: &Branch) -> LogServer {
    let Receipt { entry, proof, .. } = branch.log.build_receipt(4);
    let (stub, order) = (branch.log.entries[2].to_stub(), Some(OrderProof { entry, proof }.into()));
    let receipt = Receipt { entry: (&stub).into(), order, ..branch.log.build_receipt(3) };
    LogServer::start_with(branch, move |branch, request| match request.contains("/v1/events/") {
        true => build_json(&json!({ "receipt": receipt })),
        false => branch.build_reply(request, Some(branch.log.list_events()[2].1)),
    })
}

#[tokio::test]
async fn a_cancelled_order_excuses_no_stub() {
    let approved = build_ordered_branch(Verdict::Approved);
    let cancelled = approved.clone().activate_change(|change| {
        change.parameters.insert("erasure_policy.grace_days".into(), ParameterValue::Integer(90));
    });
    let (id, liar) = (approved.log.entries[2].get_id(), start_stub_server(&approved));
    for (branch, has_body) in [(&approved, false), (&cancelled, true)] {
        let client = branch.connect(&[&liar, &LogServer::start(branch, 50, None)]);
        let receipt = client.fetch_event(&id).await.unwrap().unwrap();
        assert_eq!(receipt.order.is_none(), has_body);
    }
}

#[tokio::test]
async fn the_receipt_of_an_erased_events_retry_verifies_offline() {
    let branch = build_ordered_branch(Verdict::Enacted);
    let (event, client) =
        (branch.log.list_events()[2].1, branch.connect(&[&start_stub_server(&branch)]));
    client.fetch_event(&event.get_id()).await.unwrap().unwrap();
    let SubmitOutcome::Saved(saved) = client.submit(event).await else { panic!("not saved") };
    let verifier = ReceiptVerifier::new(branch.log.federation.clone()).unwrap();
    verifier.verify_receipt(&saved.build_receipt()).unwrap();
}

#[tokio::test]
async fn a_receipt_without_its_order_is_used_only_if_no_server_sends_that() {
    let mut branch = build_ordered_branch(Verdict::Enacted);
    branch.log.entries[2].remove_body();
    let stripping = LogServer::start_with(&branch, |branch, request| {
        let Receipt { entry, proof, certificate, .. } = branch.log.build_receipt(4);
        let orders = [OrderProof { entry, proof }];
        match request.contains("/v1/proofs/orders") {
            true => build_json(&json!({ "orders": orders, "certificate": certificate, "next": 4 })),
            false => branch.build_reply(request, None),
        }
    });
    let failing = LogServer::start_with(&branch, |_, _| build_error(ErrorCode::Unavailable, 1));
    for (other, has_order) in [(start_stub_server(&branch), true), (failing, false)] {
        let client = branch.connect(&[&stripping, &other]);
        let receipt = client.fetch_event(&branch.log.entries[2].get_id()).await.unwrap().unwrap();
        assert_eq!(receipt.order.is_some(), has_order);
    }
}

#[test]
fn commands_report_invalid_input_as_such_and_not_as_a_refusal_or_an_outage() {
    let mut branch = Branch::new(Parameters::default());
    branch.log.entries[0].remove_body();
    let (server, directory) = (LogServer::start(&branch, 0, None), tempfile::tempdir().unwrap());
    let path = directory.path().join("receipt.json");
    std::fs::write(&path, json!(branch.log.build_receipt(1)).to_string()).unwrap();
    let run_command = |arguments: &[&str]| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_rampart"));
        command.args(arguments).args(["--server", &server.url]).output().unwrap().status.code()
    };
    assert_eq!(run_command(&["submit", "--event", path.to_str().unwrap()]), Some(1));
    let prefix = "78".repeat(MAX_BODY_PREFIX_BYTES + 1);
    assert_eq!(run_command(&["tail", "--count", "0", "--body-prefix", &prefix]), Some(2));
}
