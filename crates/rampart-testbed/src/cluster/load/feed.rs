//! Readers of the feed. They recompute the Merkle tree, trace the days, and find the generator's
//! own events.

use super::{Session, outcomes::OutcomeTable};
use crate::cluster::history::{
    Comparison, ComparisonKind, DayMark, DayTrace, Differences, Record, RootSource,
};
use anyhow::{Result, ensure};
use rampart_types::api::MAX_PAGE_ENTRY_COUNT;
use rampart_types::{
    Day, Digest, Entry, EntryContent, Position, ServerIndex, merkle::MerkleFrontier,
};
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// A live reader adds leaves to its tree this late, so that the log sizes of the receipts that
/// cover them are known by then.
const TREE_DELAY: Duration = Duration::from_secs(5);
const PAGE_WAIT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A reader that gets no entry for this long, while the log is known to be longer, changes server.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

struct Reader<'a> {
    session: &'a Session,
    server: ServerIndex,
    /// The position of the last entry read.
    position: Position,
    /// The day of the last entry read, and the day that the next entry should have.
    days: (Day, Day),
    frontier: MerkleFrontier,
    /// The leaves after the frontier, by page, with the page's arrival time.
    delayed_leaves: VecDeque<(Instant, Vec<Digest>)>,
    own_events: OutcomeTable,
    advanced_at: Instant,
}

/// Follows the feed after `start_position`, and changes server when one fails. Once
/// `final_position` is set and reached, records the comparison with the receipts.
pub(super) async fn follow_feed(
    session: Arc<Session>,
    server: ServerIndex,
    start_position: Position,
    final_position: watch::Receiver<Option<Position>>,
) {
    let mut reader = Reader::new(&session, server);
    let mut ending_since = None;
    let result = loop {
        let step = match reader.position < start_position {
            true => reader.skip_entries(start_position).await,
            false => reader.read_page(TREE_DELAY).await,
        };
        if let Some(final_position) = *final_position.borrow() {
            let idle_since = reader.advanced_at.max(*ending_since.get_or_insert_with(Instant::now));
            if reader.position >= final_position {
                break Ok(reader.compare_with_receipts());
            } else if idle_since.elapsed() > session.options.get_event_timeout() {
                break Err(format!(
                    "the feed stops at position {} of {final_position}",
                    reader.position
                ));
            }
        }
        let is_stalled = reader.advanced_at.elapsed() > STALL_TIMEOUT
            && session.recorder.get_known_position() > reader.position;
        if step.is_err() || is_stalled {
            if step.is_err() {
                session.router.suspect_server(reader.server);
            }
            // A feed from another host would take that server's bandwidth.
            let local_server = session
                .recorder
                .find_server_with(reader.position + u64::from(is_stalled), reader.server);
            reader.server =
                local_server.unwrap_or_else(|| session.router.select_next_server(reader.server));
            tokio::time::sleep(RETRY_DELAY).await;
        } else if !session.recorder.is_reachable(reader.server) {
            // One page in each round trip to another host is slower than the log grows.
            let local_server = session.recorder.find_server_with(reader.position, reader.server);
            reader.server = local_server.unwrap_or(reader.server);
        }
    };
    let comparison = Comparison { kind: ComparisonKind::Feed, server: reader.server, result };
    session.recorder.add_record(Record::Comparison(comparison));
}

/// Reads the whole feed of `server`, and records the comparison with the receipts.
pub(super) async fn compare_feed(session: &Session, server: ServerIndex, final_position: Position) {
    let mut reader = Reader::new(session, server);
    let result = reader.read_until(final_position).await.map(|()| reader.compare_with_receipts());
    let result = result.map_err(|error| format!("{error:#}"));
    session.recorder.add_record(Record::Comparison(Comparison {
        kind: ComparisonKind::Feed,
        server,
        result,
    }));
}

/// Reads the feed of `server` after `start_position`, and records its root at each certified
/// log size up to `final_position`.
pub async fn audit_roots(
    session: &Session,
    server: ServerIndex,
    start_position: Position,
    final_position: Position,
) {
    let mut reader = Reader::new(session, server);
    let audit = async {
        reader.wait_for_position(final_position).await?;
        reader.skip_entries(start_position).await?;
        reader.read_until(final_position).await
    };
    let result = audit.await.map(|()| Differences::default()).map_err(|error| format!("{error:#}"));
    session.recorder.add_record(Record::Comparison(Comparison {
        kind: ComparisonKind::Roots,
        server,
        result,
    }));
}

impl<'a> Reader<'a> {
    fn new(session: &'a Session, server: ServerIndex) -> Self {
        Self {
            session,
            server,
            position: Position(0),
            days: Default::default(),
            frontier: MerkleFrontier::default(),
            delayed_leaves: VecDeque::new(),
            own_events: OutcomeTable::default(),
            advanced_at: Instant::now(),
        }
    }

    /// Moves a new reader to `position`. The audit path of a tree's last leaf is the frontier of
    /// the leaves before it; a false one leads to false roots, which the checker finds.
    async fn skip_entries(&mut self, position: Position) -> Result<()> {
        if position > Position(0) {
            let client = self.session.get_client(self.server);
            let mut reply = client.get_inclusion_proof(position, Some(position)).await?.body;
            let entry = reply.entry.to_entry_or_stub(&self.session.get_federation().id)?;
            reply.proof.reverse();
            self.frontier = MerkleFrontier::new(position.0 - 1, reply.proof)?;
            (self.position, self.days) = (position - 1, (entry.day, entry.day));
            self.add_entries(&[entry]);
        }
        Ok(())
    }

    /// Fails early on a short log, which `day_end` entries would otherwise extend for a long time.
    async fn wait_for_position(&mut self, position: Position) -> Result<()> {
        loop {
            let reply = self.session.get_client(self.server).get_status().await?;
            let served = reply.label.committed_position;
            if served >= position {
                self.advanced_at = Instant::now();
                return Ok(());
            }
            ensure!(
                self.advanced_at.elapsed() < self.session.options.get_event_timeout(),
                "the log ends at position {served}, below receipted position {position}"
            );
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn read_until(&mut self, final_position: Position) -> Result<()> {
        while self.position < final_position {
            // A server that finds a corrupt range refuses to serve it until it is repaired.
            let step = self.read_page(Duration::ZERO).await;
            let is_in_time = self.advanced_at.elapsed() < self.session.options.get_event_timeout();
            match step {
                Err(_) if is_in_time => tokio::time::sleep(RETRY_DELAY).await,
                step => step?,
            }
            ensure!(is_in_time, "the feed stops at position {} of {final_position}", self.position);
        }
        self.extend_tree(Duration::ZERO);
        Ok(())
    }

    async fn read_page(&mut self, tree_delay: Duration) -> Result<()> {
        let (session, server) = (self.session, self.server);
        let page = session
            .get_client(server)
            .get_page(self.position + 1, MAX_PAGE_ENTRY_COUNT, PAGE_WAIT)
            .await?
            .body;
        let entries = page.decode_entries(&session.get_federation().id).and_then(|entries| {
            let is_withheld = |entry: &&Entry| {
                matches!(entry.content, EntryContent::Event { verdict, .. } if entry.is_stub() && !verdict.is_rejection())
            };
            let stub_position = entries.iter().find(is_withheld).map(|entry| entry.position);
            stub_position.map_or(Ok(entries), |it| Err(rampart_types::EntryError::Stub(it)))
        });
        self.add_entries(
            &entries.inspect_err(|error| session.recorder.add_invalid_answer(server, error))?,
        );
        self.extend_tree(tree_delay);
        Ok(())
    }

    fn add_entries(&mut self, entries: &[Entry]) {
        let Some(last_entry) = entries.last() else { return };
        let mut trace =
            DayTrace { server: self.server, initial_day: self.days.1, marks: Vec::new() };
        for entry in entries {
            let is_day_end = matches!(entry.content, EntryContent::DayEnd(_));
            if is_day_end || self.days != (entry.day, entry.day) {
                trace.marks.push(DayMark { position: entry.position, day: entry.day, is_day_end });
            }
            self.days = (entry.day, entry.day + u32::from(is_day_end));
            if let EntryContent::Event { event, .. } = &entry.content
                && let Some(sequence) = self.session.parse_nonce(event.get_header().nonce)
            {
                self.own_events.insert_entry(sequence, entry);
            }
        }
        if !trace.marks.is_empty() {
            self.session.recorder.add_record(Record::Days(trace));
        }
        (self.position, self.advanced_at) = (last_entry.position, Instant::now());
        self.delayed_leaves.push_back((self.advanced_at, Entry::compute_leaf_hashes(entries)));
    }

    fn extend_tree(&mut self, delay: Duration) {
        let recorder = &self.session.recorder;
        while let Some((_, leaves)) =
            self.delayed_leaves.pop_front_if(|(read_at, _)| read_at.elapsed() >= delay)
        {
            let size = Position(self.frontier.get_size());
            let mut leaves = &leaves[..];
            for size in recorder.list_certified_sizes(size + 1..=size + leaves.len() as u64) {
                let prefix;
                (prefix, leaves) = leaves.split_at((size.0 - self.frontier.get_size()) as usize);
                self.frontier.extend(prefix);
                recorder.add_root(
                    RootSource::Feed,
                    self.server,
                    size,
                    &self.frontier.compute_root(),
                );
            }
            self.frontier.extend(leaves);
        }
    }

    fn compare_with_receipts(&mut self) -> Differences {
        self.extend_tree(Duration::ZERO);
        self.session.recorder.compare_outcomes(&self.own_events)
    }
}
