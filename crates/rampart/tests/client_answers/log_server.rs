//! Mock servers that serve a branch of a certified log with its chain.

use crate::log::TestLog;
use crate::mock_server::{build_reply, start_server_with_headers};
use rampart_client::{FederationClient, RetryConfig};
use rampart_types::api::*;
use rampart_types::{crypto::deal_federation, *};
use rand::SeedableRng;
use serde_json::{Value, json};
use std::io::Write;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Follows the request line if `Accept` asks for the positions of matches.
pub const POSITIONS_SUFFIX: &str = " positions";

/// A log with its chain. Members 0, 1 and 3 sign its certificates.
#[derive(Clone)]
pub struct Branch {
    pub log: TestLog,
    pub transitions: Vec<Transition>,
    genesis_federation: Arc<Federation>,
}

impl Branch {
    /// Returns a log of four founders, with three posts.
    pub fn new(parameters: Parameters) -> Self {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let (genesis, secrets) = deal_federation(4, parameters, None, rng);
        let log = TestLog::with_secrets(genesis, secrets);
        let genesis_federation = log.federation.clone();
        Self { log, transitions: Vec::new(), genesis_federation }.add_posts("kept", 3)
    }

    pub fn add_posts(mut self, body: &str, post_count: usize) -> Self {
        for _ in 0..post_count {
            self.log.append_event(EventKind::Post, body.as_bytes(), Verdict::Accepted);
        }
        self.log.commit_index.0 += 1;
        self
    }

    pub fn start_epoch(mut self, epoch: u64) -> Self {
        self.log.commit_index = Epoch(epoch as _).get_start_index();
        self
    }

    /// Gives the members at `indexes` new keys, and adds those that do not exist.
    pub fn replace_keys(mut self, indexes: &[usize]) -> Self {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(self.log.commit_index.0);
        let (genesis, secrets) = deal_federation(7, Parameters::default(), None, rng);
        self.log.secrets.extend(secrets);
        let members = self.log.federation.configuration.members.clone();
        self.activate_change(|change| {
            change.dealings_digest = Some(Digest([4; 32]));
            for index in indexes {
                let member = Member::from(&genesis.servers[*index]);
                let id = members.get(*index).map_or(member.id, |it| it.id);
                change.members.push(Member { id, ..member });
            }
        })
    }

    pub fn activate_change(mut self, edit_change: impl FnOnce(&mut ConfigurationChange)) -> Self {
        let mut change = self.log.federation.configuration.create_empty_change();
        edit_change(&mut change);
        self.log.append_event(EventKind::Control, b"final", Verdict::Accepted);
        self.log.commit_index.0 += 1;
        self.transitions.push(self.log.switch_configuration(change));
        self
    }

    pub fn get_last_event(&self) -> Event {
        self.log.list_events().last().unwrap().1.clone()
    }

    pub fn get_log_size(&self) -> Position {
        Position(self.log.entries.len() as u64)
    }

    pub fn get_chain(&self) -> ConfigurationsReply {
        let configuration_number = self.log.federation.configuration.number;
        ConfigurationsReply { configuration_number, configurations: self.transitions.clone() }
    }

    pub fn build_header(&self, transition: &Transition) -> TransitionHeader {
        let Transition { change, digests, certificate } = transition.clone();
        let next_digest = (self.transitions.iter().take(change.number.0 as usize))
            .fold(self.genesis_federation.configuration.digest, |digest, it| {
                it.change.compute_digest(&digest)
            });
        TransitionHeader { next_digest, digests, certificate }
    }

    /// Returns a client that knows only the genesis.
    pub fn connect(&self, servers: &[&LogServer]) -> FederationClient {
        let urls = servers.iter().map(|it| &it.url);
        let config = RetryConfig { submit_timeout: Duration::from_secs(4), ..Default::default() };
        FederationClient::new(self.genesis_federation.clone(), urls)
            .unwrap()
            .with_retry_config(config)
    }

    /// Answers `request` as an honest server. Every submission counts as one of `submitted_event`.
    pub fn build_reply(&self, request: &str, submitted_event: Option<&Event>) -> Vec<u8> {
        let (log, path) = (&self.log, request.split([' ', '?']).nth(1).unwrap_or_default());
        let read_number = |name| read_parameter(request, name).map(|it| it.parse::<u64>().unwrap());
        let find_entry = |id| log.entries.iter().find(|it| Some(it.get_id()) == id);
        let json = match path {
            "/v1/checkpoint" => json!({ "certificate": log.certify() }),
            "/v1/genesis" => json!(log.federation.genesis),
            "/v1/configurations" => {
                let mut chain = self.get_chain();
                let known_count =
                    chain.configurations.len().min(read_number("after").unwrap() as usize);
                chain.configurations.drain(..known_count);
                json!(chain)
            }
            "/v1/proofs/handover" => {
                let mut transitions =
                    self.transitions.iter().skip(read_number("after").unwrap() as usize);
                match transitions.find(|it| it.change.dealings_digest.is_some()) {
                    Some(transition) => json!(self.build_header(transition)),
                    None => return build_error(ErrorCode::NotFound, 1),
                }
            }
            "/v1/proofs/inclusion" => {
                let position = read_number("position").unwrap();
                let mut json = json!(log.build_receipt(position));
                (json["position"], json["log_size"]) =
                    (json!(position), json!(self.get_log_size()));
                json
            }
            "/v1/entries" => {
                let (from, limit) =
                    (read_number("from").unwrap_or(1), read_number("limit").unwrap());
                let page = match read_parameter(request, "body_prefix") {
                    Some(_) => encode(&self.build_match_page(request, from, limit)),
                    None => encode(&log.build_page(from..from + limit)),
                };
                return build_reply(200, "current", &page);
            }
            "/v1/events" => {
                let outcomes = match find_entry(submitted_event.map(Event::get_id)) {
                    Some(&Entry { position, day, .. }) => {
                        let (verdict, logged_signature) = (Verdict::Accepted, None);
                        BulkOutcomes::Saved(Box::new(SavedGroup {
                            certificate: log.certify(),
                            placements: vec![Placement {
                                event_index: 0,
                                position,
                                day,
                                verdict,
                                logged_signature,
                            }],
                            proof: log.build_multiproof([position]),
                        }))
                    }
                    None => BulkOutcomes::Unknown { event_indexes: vec![0] },
                };
                let label = Label {
                    committed_position: self.get_log_size(),
                    day: Day(0),
                    state: ServerState::Current,
                };
                return build_reply(200, "current", &BulkFrame { label, outcomes }.encode());
            }
            _ => {
                match find_entry(path.strip_prefix("/v1/events/").and_then(|id| id.parse().ok())) {
                    Some(entry) => json!({ "receipt": log.build_receipt(entry.position.0) }),
                    None => return build_error(ErrorCode::NotFound, 1),
                }
            }
        };
        build_json(&json)
    }

    /// Supports only the filter `kind`.
    pub fn build_match_page(&self, request: &str, from: u64, limit: u64) -> MatchPage {
        let kind =
            read_parameter(request, "kind").map(|it| serde_json::from_value(json!(it)).unwrap());
        let filter = EntryFilter { kind, ..EntryFilter::default() };
        let is_ascending = read_parameter(request, "order") == Some("asc");
        let to = read_parameter(request, "to").map_or(u64::MAX, |it| it.parse().unwrap());
        let examined_positions = if is_ascending { from..=to } else { 1..=from };
        let is_examined = |it: &Entry| examined_positions.contains(&it.position.0);
        let mut entries: Vec<_> =
            self.log.entries.iter().filter(|it| is_examined(it) && filter.matches(it)).collect();
        let excess_count = entries.len().saturating_sub(limit as usize);
        let next = if is_ascending {
            let next = entries.drain(entries.len() - excess_count..).next();
            next.map_or(Position(from).max(self.get_log_size().min(Position(to)) + 1), |it| {
                it.position
            })
        } else {
            entries.drain(..excess_count).next_back().map_or(Position(0), |it| it.position)
        };
        let positions: Vec<_> = entries.iter().map(|it| it.position).collect();
        entries.retain(|_| !request.ends_with(POSITIONS_SUFFIX));
        let mut encoded_entries = Vec::new();
        entries.iter().for_each(|entry| entry.encode_into(&mut encoded_entries));
        MatchPage {
            next,
            certificate: Some(self.log.certify()),
            proof: if entries.is_empty() {
                Vec::new()
            } else {
                self.log.build_multiproof(positions.clone())
            },
            positions,
            encoded_entries: encoded_entries.into(),
        }
    }
}

/// Returns `request` as release 0.4.0 takes it, for which `/v1/proofs/handover` is an unknown path.
pub fn withhold_proof(request: &str) -> String {
    request.replace("/v1/proofs/handover", "/unknown")
}

fn read_parameter<'a>(request: &'a str, name: &str) -> Option<&'a str> {
    request.split(['?', '&', ' ']).find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

pub fn build_json(json: &Value) -> Vec<u8> {
    build_reply(200, "current", json.to_string().as_bytes())
}

pub fn build_error(code: ErrorCode, first_indexed_position: u64) -> Vec<u8> {
    let json =
        json!({ "code": code, "message": "", "first_indexed_position": first_indexed_position });
    build_reply(code.get_http_status(), "current", json.to_string().as_bytes())
}

/// A server whose branch can be replaced.
pub struct LogServer {
    pub url: String,
    branch: Arc<Mutex<Arc<Branch>>>,
}

impl LogServer {
    /// Starts a server that replies after `delay_ms`, and takes every submission for `event`.
    pub fn start(branch: &Branch, delay_ms: u64, event: Option<&Event>) -> Self {
        let event = event.cloned();
        Self::start_with(branch, move |branch, request| {
            std::thread::sleep(Duration::from_millis(delay_ms));
            branch.build_reply(request, event.as_ref())
        })
    }

    pub fn start_with(
        branch: &Branch,
        respond: impl Fn(&Branch, &str) -> Vec<u8> + Send + Sync + 'static,
    ) -> Self {
        let branch = Arc::new(Mutex::new(Arc::new(branch.clone())));
        let served_branch = branch.clone();
        let url = start_server_with_headers(move |request, headers, mut stream| {
            let branch = served_branch.lock().unwrap().clone();
            let is_positions_only =
                headers.iter().any(|it| it.contains(BINARY_POSITIONS_MEDIA_TYPE));
            let suffix = if is_positions_only { POSITIONS_SUFFIX } else { "" };
            stream.write_all(&respond(&branch, &format!("{request}{suffix}")))
        });
        Self { url, branch }
    }

    pub fn replace_branch(&self, branch: &Branch) {
        *self.branch.lock().unwrap() = Arc::new(branch.clone());
    }
}
