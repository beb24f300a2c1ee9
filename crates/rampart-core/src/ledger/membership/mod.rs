//! This server's own part in changes of members and keys (M5 to M9). See `docs/membership.md`.
//!
//! Every step follows from the certified control state, so a restart or a lost message only repeats it.

mod addresses;
mod coin;
mod dealer;
mod enactor;
mod holding;
mod job;
mod keyring;
mod peers;
mod records;

pub use addresses::KnownAddresses;
pub(super) use job::{CoinJob, CoinResult, Participant};
pub use keyring::Keyring;

use super::control::{ControlState, SelectedDealings};
use super::day::RecordWriter;
use super::effects::Effects;
use super::job::Work;
use super::log::Log;
use super::{DayRecordKey, LedgerConfig, LedgerOutput, LedgerStore};
use crate::link::PeerDirectory;
use crate::protocol::{
    AddressHint, AddressRequest, CoinStep, LedgerReport, MemberContext, Payload,
};
use crate::{Context, Timestamp};
use addresses::AddressBook;
use coin::Coin;
use dealer::Dealer;
use rampart_types::crypto::OperatorSecrets;
use rampart_types::{
    Announcement, ChainVerifier, Configuration, ConfigurationChain, ConfigurationNumber,
    ControlSummary, Digest, MAX_PROTOCOL_VERSION, MemberId, Record, ServerIndex, ServerSet,
};
use records::RecordSender;
use std::{sync::Arc, time::Duration};

/// The longest wait for the shares of all linked members, unless half a day is shorter (M7).
const MAX_READY_DELAY: Duration = Duration::from_secs(30 * 60);
/// The missing records are derived this many times in a request timeout.
const POLLS_PER_TIMEOUT: u32 = 16;

/// What the other components of the ledger know in one poll.
pub(super) struct Situation<'a> {
    pub log: &'a Log,
    pub chain: &'a ConfigurationChain,
    pub connected_peers: ServerSet,
    /// Whether the log is far behind the peers', so that its pending change may be over.
    pub is_lagging: bool,
    /// Whether the day proofs are stored, and all else that H7 lists has been read back.
    pub has_assigned_history: bool,
}

pub(super) struct Membership {
    context: Context,
    /// `None` on a mirror.
    keyring: Option<Arc<dyn Keyring>>,
    request_timeout: Duration,
    directory: Arc<PeerDirectory>,
    /// `None` if the links need no addresses.
    addresses: Option<AddressBook>,
    /// The control state and the end of the chain from which `directory` follows.
    observed: Option<(Option<ControlSummary>, Digest)>,
    /// The last configuration for which this server has tried to create its context, and the result.
    member: (ConfigurationNumber, Option<MemberContext>),
    /// The configuration whose DAG consensus extends.
    pub dag_number: Option<ConfigurationNumber>,
    /// The keys of this server that the log names as a candidate's.
    candidate_secrets: Option<OperatorSecrets>,
    /// The configuration of the last [`LedgerReport::Unsigned`].
    unsigned_number: Option<ConfigurationNumber>,
    /// The configuration of the last [`LedgerReport::Left`].
    left_number: Option<ConfigurationNumber>,
    dealer: Option<Dealer>,
    /// The active coin and the pending one, as far as this server is their member.
    coins: Vec<Coin>,
    /// The change ID of the one outstanding job.
    job_change_id: Option<Digest>,
    enactor: enactor::Enactor,
    records: RecordSender,
    next_records_at: Timestamp,
}

impl Membership {
    pub fn new(context: Context, config: &LedgerConfig, seed: [u8; 32]) -> Self {
        let mut directory = PeerDirectory::new(&context.federation.configuration);
        config.reserved_peers.iter().for_each(|id| directory.reserve_index(*id));
        Self {
            keyring: config.keyring.clone(),
            request_timeout: config.request_timeout,
            directory: Arc::new(directory),
            addresses: config.keyring.as_ref().zip(config.known_addresses.clone()).map(
                |(keyring, known)| {
                    AddressBook::new(keyring.get_member_id(), known, config.request_timeout)
                },
            ),
            observed: None,
            member: (ConfigurationNumber(0), None),
            dag_number: context.is_member().then_some(ConfigurationNumber(0)),
            candidate_secrets: None,
            unsigned_number: None,
            left_number: None,
            dealer: None,
            coins: Vec::new(),
            job_change_id: None,
            enactor: Default::default(),
            records: RecordSender::new(context.clone(), config.request_timeout, seed),
            next_records_at: Timestamp::ZERO,
            context,
        }
    }

    pub fn get_directory(&self) -> &Arc<PeerDirectory> {
        &self.directory
    }

    /// Returns this server's context in configuration `number`, if that is the stored log's.
    pub fn get_member(&self, number: ConfigurationNumber) -> Option<&MemberContext> {
        self.member.1.as_ref().filter(|_| self.member.0 == number)
    }

    /// Returns whether this server has links and no DAG, and still needs the log. A removed one needs
    /// it only for the erasure orders.
    pub fn needs_heads(&self, log: &Log) -> bool {
        let is_removed = |id| {
            log.control.get_state().is_some_and(|it| {
                it.is_removed(&id)
                    && self.candidate_secrets.is_none()
                    && it.get_erasure_policy().is_none()
            })
        };
        self.dag_number.is_none()
            && self.keyring.as_ref().is_some_and(|it| !is_removed(it.get_member_id()))
    }

    /// Returns whether this server is a member of the active coin, and lacks its share.
    pub fn is_share_missing(&self, state: &ControlState) -> bool {
        self.find_coin(state.get_coin_dealings()).is_some_and(|coin| coin.share.is_none())
    }

    fn find_coin(&self, dealings: Option<&Arc<SelectedDealings>>) -> Option<&Coin> {
        self.coins.iter().find(|coin| dealings.is_some_and(|it| it.digest == coin.dealings.digest))
    }

    pub fn handle_step(
        &mut self,
        sender: ServerIndex,
        dealings_digest: Digest,
        step: CoinStep,
        effects: &mut Effects,
    ) {
        if let Some(coin) = self.coins.iter_mut().find(|it| it.dealings.digest == dealings_digest) {
            coin.handle_step(sender, step, effects);
        }
    }

    pub fn handle_record(
        &mut self,
        log: &Log,
        sender: ServerIndex,
        payload: Payload,
        effects: &mut Effects,
    ) {
        if let Some(state) = log.control.get_state().filter(|_| self.dag_number.is_some())
            && let Some(entry) = self.directory.get_entries().get(sender.as_usize())
        {
            self.records.relay_record((sender, entry), payload, state, effects);
        }
    }

    pub fn handle_address_request(
        &mut self,
        sender: ServerIndex,
        request: &AddressRequest,
        effects: &mut Effects,
    ) {
        if let Some(book) = &mut self.addresses {
            book.handle_request((sender, request), &self.directory, effects);
        }
    }

    pub fn handle_addresses(&mut self, sender: ServerIndex, addresses: Vec<AddressHint>) {
        if let Some(book) = &mut self.addresses {
            book.handle_reply((sender, addresses), &self.directory);
        }
    }

    /// `is_caught_up` tells whether the log's addresses are recent.
    pub fn poll_addresses(
        &mut self,
        connected_peers: ServerSet,
        is_caught_up: bool,
        effects: &mut Effects,
    ) {
        if let Some(book) = &mut self.addresses {
            book.poll(&self.directory, (connected_peers, is_caught_up), effects);
        }
    }

    pub fn handle_result(
        &mut self,
        result: CoinResult,
        writer: &mut RecordWriter,
        effects: &mut Effects,
    ) {
        let change_id = self.job_change_id.take();
        self.next_records_at = effects.now;
        match (result, self.dealer.as_mut().filter(|it| Some(it.change_id) == change_id)) {
            (CoinResult::Dealing(dealing), Some(dealer)) => dealer.dealing = Some(dealing),
            (CoinResult::ValidDealers(dealers), Some(dealer)) => dealer.valid_dealers |= *dealers,
            (result, _) => {
                if let Some(coin) =
                    self.coins.iter_mut().find(|it| Some(it.dealings.change_id) == change_id)
                {
                    coin.handle_result(result, writer, effects);
                }
            }
        }
    }

    /// Follows a change of the chain, the control state or the hints. Returns whether the directory has changed.
    pub fn observe_state(
        &mut self,
        (store, state): (&dyn LedgerStore, Option<&ControlState>),
        chain: &ConfigurationChain,
        effects: &mut Effects,
    ) -> bool {
        let latest = chain.get_latest_configuration();
        let observed = Some((state.map(|it| it.get_summary()), latest.digest));
        let previous = std::mem::replace(&mut self.observed, observed);
        let has_new_hints =
            self.addresses.as_mut().is_some_and(|it| std::mem::take(&mut it.is_changed));
        let Some(keyring) = self.keyring.clone().filter(|_| previous != observed || has_new_hints)
        else {
            return false;
        };
        let newest = state
            .map(|it| it.get_configuration())
            .filter(|it| it.number > latest.number)
            .unwrap_or(latest);
        let mut directory = PeerDirectory::clone(&self.directory);
        let mut peers = peers::list_peers(newest, state);
        if let Some(book) = &self.addresses {
            peers.iter_mut().for_each(|peer| peer.address_hints = book.list_hints(peer));
        }
        directory.replace_peers(peers, newest.members.len());
        let is_changed = directory != *self.directory || previous.is_none();
        if is_changed {
            self.directory = Arc::new(directory);
            effects.outputs.push(LedgerOutput::Peers(self.directory.clone()));
        }
        if let Some(state) = state {
            self.select_roles(&*keyring, store, state, effects.now);
        }
        is_changed
    }

    /// Starts and ends this server's parts as a candidate, a dealer and a holder of coins.
    fn select_roles(
        &mut self,
        keyring: &dyn Keyring,
        store: &dyn LedgerStore,
        state: &ControlState,
        now: Timestamp,
    ) {
        let own_id = keyring.get_member_id();
        let request = state.get_requests().get(&own_id).filter(|it| it.progress.is_passed());
        let descriptor = match state.get_configuration().find_member(&own_id) {
            Some(_) => request.and_then(|it| it.action.get_descriptor()).map(|it| &it.content),
            None => state.iter_candidates().find(|it| it.identity_key.0 == own_id.0),
        };
        // The announcement lets the change start, so it promises both keys.
        keyring.set_key_needed(state.is_member_or_candidate(&own_id));
        self.candidate_secrets = descriptor
            .and_then(|it| keyring.find_signing_secrets((&it.identity_key, &it.certificate_key)));
        let create_participant = |change_id, configuration: &Configuration| {
            let own_index = configuration.find_member(&own_id)?;
            let member = &configuration.members[own_index.as_usize()];
            let secrets = keyring.find_signing_secrets(member.get_server_keys())?;
            Some(Participant::new(change_id, configuration, own_index, secrets))
        };
        let generation = state.get_key_generation();
        let open_change =
            state.get_pending_change().zip(generation.filter(|it| it.get_selected().is_none()));
        self.dealer = open_change.and_then(|(pending, generation)| {
            self.dealer.take().filter(|it| it.change_id == pending.id).or_else(|| {
                Some(Dealer::new(
                    pending.id,
                    create_participant(pending.id, generation.get_configuration())?,
                    self.request_timeout,
                    now,
                ))
            })
        });
        let coin_count = state
            .get_activated_changes()
            .iter()
            .filter(|it| it.change.dealings_digest.is_some())
            .count() as u64;
        let active =
            state.get_coin_dealings().map(|it| (it, state.get_configuration(), coin_count));
        let pending = generation
            .and_then(|it| Some((it.get_selected()?, it.get_configuration(), coin_count + 1)));
        let mut previous_coins = std::mem::take(&mut self.coins);
        for (dealings, configuration, count) in active.into_iter().chain(pending) {
            let coin = previous_coins
                .extract_if(.., |it| it.dealings.digest == dealings.digest)
                .next()
                .or_else(|| {
                    let participant = create_participant(dealings.change_id, configuration)?;
                    let peers =
                        self.directory.build_map(configuration.members.iter().map(|it| it.id))?;
                    Some(Coin::open(
                        dealings.clone(),
                        participant,
                        peers,
                        (store, DayRecordKey::Coin(count % 2)),
                    ))
                });
            self.coins.extend(coin);
        }
    }

    pub fn poll(&mut self, situation: &Situation, writer: &RecordWriter, effects: &mut Effects) {
        let (Some(keyring), Some(state)) =
            (self.keyring.clone(), situation.log.control.get_state())
        else {
            return;
        };
        let own_id = keyring.get_member_id();
        let number = state.get_configuration().number;
        if self.unsigned_number != Some(number)
            && state.get_configuration().find_member(&own_id).is_none()
            && self.records.has_ordered_event(situation.log)
        {
            self.unsigned_number = Some(number);
            effects.send_report(LedgerReport::Unsigned(number));
        }
        if self.left_number != Some(number)
            && state.get_erasure_policy().is_some()
            && (state.is_leaving(&own_id) || state.is_removed(&own_id))
        {
            self.left_number = Some(number);
            effects.send_report(LedgerReport::Left(number));
        }
        // The members of this state have been replaced already.
        let latest = situation.chain.get_latest_configuration();
        if latest.number > number
            && latest.committee_digest != state.get_configuration().committee_digest
        {
            // If no log has that change any more, the resume needs this state's coin share.
            return self.poll_coins(state, false, writer, effects);
        }
        self.create_member(&*keyring, state, effects);
        self.poll_coins(state, !situation.is_lagging, writer, effects);
        let (day, rank_delay) = (situation.log.get_head().day, self.request_timeout / 2);
        let has_step = self.enactor.observe_state((state, day), own_id, rank_delay, effects.now)
            || self.candidate_secrets.is_some()
            || state.get_key_generation().is_some()
            || !state.is_assignment_complete();
        if has_step && !situation.is_lagging && effects.check_deadline(self.next_records_at) {
            self.next_records_at = effects.now + self.request_timeout / POLLS_PER_TIMEOUT;
            effects.schedule_poll(self.next_records_at);
            self.send_records(&*keyring, situation, state, effects);
        }
    }

    /// Derives and recovers this member's coin shares, and computes dealings if it `may_deal`. It signs no record.
    pub fn poll_coins(
        &mut self,
        state: &ControlState,
        may_deal: bool,
        writer: &RecordWriter,
        effects: &mut Effects,
    ) {
        self.start_job(state, !may_deal, effects);
        let active_digest = state.get_configuration().dealings_digest;
        for coin in &mut self.coins {
            coin.send_steps(
                Some(coin.dealings.digest) != active_digest,
                self.request_timeout / 2,
                writer,
                effects,
            );
        }
    }

    /// Reports this server's context in the active configuration, once it has the coin.
    fn create_member(
        &mut self,
        keyring: &dyn Keyring,
        state: &ControlState,
        effects: &mut Effects,
    ) {
        let configuration = state.get_configuration();
        if self.member.0 == configuration.number || !state.is_version_supported() {
            return;
        }
        let (coin_keys, share) = match self.find_coin(state.get_coin_dealings()) {
            Some(Coin { keys: Some(keys), share: Some(share), .. }) => (keys.clone(), Some(share)),
            None if configuration.dealings_digest.is_none() => {
                (self.context.federation.genesis.get_coin_keys(), None)
            }
            _ => return,
        };
        let federation = Arc::new(
            self.context.federation.select_configuration(configuration.clone(), coin_keys),
        );
        let peers = self.directory.build_map(configuration.members.iter().map(|it| it.id));
        let member = keyring
            .create_context(federation, share)
            .zip(peers)
            .map(|(context, peers)| MemberContext { context, peers });
        member
            .iter()
            .for_each(|it| effects.send_report(LedgerReport::Member(Box::new(it.clone()))));
        self.member = (configuration.number, member);
    }

    /// The active coin comes first, because the log may be waiting for it.
    fn start_job(&mut self, state: &ControlState, is_lagging: bool, effects: &mut Effects) {
        if self.job_change_id.is_some() {
            return;
        }
        let coin_job = self
            .coins
            .iter_mut()
            .find_map(|it| Some((it.take_job()?, it.dealings.change_id, it.participant.clone())));
        let job = coin_job.or_else(|| {
            let dealer = self.dealer.as_mut().filter(|_| !is_lagging)?;
            Some((
                dealer.take_job(state.get_key_generation()?, effects)?,
                dealer.change_id,
                dealer.participant.clone(),
            ))
        });
        if let Some((job, change_id, participant)) = job {
            self.job_change_id = Some(change_id);
            effects.start_job(Work::Coin(job, participant));
        }
    }

    fn send_records(
        &mut self,
        keyring: &dyn Keyring,
        situation: &Situation,
        state: &ControlState,
        effects: &mut Effects,
    ) {
        let (own_id, configuration) = (keyring.get_member_id(), state.get_configuration());
        let own_index = configuration.find_member(&own_id);
        let mut records = Vec::new();
        // A joiner needs one ordered event of this process before its first DAG.
        let lacks_event = own_index.is_none() && self.unsigned_number.is_none();
        if let Some(secrets) = &self.candidate_secrets
            && (lacks_event || state.get_announcement(&secrets.derive_identity_key()).is_none())
        {
            records.push((secrets, build_announcement(own_id)));
        }
        if let Some((dealer, generation)) = self.dealer.as_mut().zip(state.get_key_generation()) {
            let missing_records = dealer.list_missing_records(generation, effects.now);
            records.extend(missing_records.into_iter().map(|it| (&dealer.participant.secrets, it)));
        }
        let selected = state.get_key_generation().and_then(|it| it.get_selected());
        if let Some(coin) = self
            .coins
            .iter()
            .find(|coin| selected.is_some_and(|it| it.digest == coin.dealings.digest))
            && let Some(pending) = state.get_pending_change()
        {
            let max_wait = MAX_READY_DELAY
                .min(Duration::from_millis(state.build_parameters().day_min_duration_ms / 2));
            if !lacks_event
                && !pending.ready_members.contains(coin.participant.own_index)
                && state.accepts_pending_change()
                && coin.is_ready(situation.connected_peers, max_wait, effects.now)
            {
                records.push((
                    &coin.participant.secrets,
                    Record::Ready { change_id: coin.dealings.digest },
                ));
            }
        }
        if let Some(coin) =
            self.coins.iter().find(|it| Some(it.dealings.digest) == configuration.dealings_digest)
            && let Some(record) = state.find_missing_holding_record(
                &configuration.members[coin.participant.own_index.as_usize()].identity_key,
            )
            && self.dag_number == Some(configuration.number)
            && holding::holds_assignment(situation)
        {
            records.push((&coin.participant.secrets, record));
        }
        let mut enactments = self.enactor.list_missing_records(effects.now).peekable();
        let own_secrets = own_index.filter(|_| enactments.peek().is_some()).and_then(|index| {
            keyring.find_secrets(&configuration.members[index.as_usize()].identity_key)
        });
        records.extend(enactments.filter_map(|record| Some((own_secrets.as_ref()?, record))));
        let members = situation.connected_peers & self.directory.get_members().collect_peers();
        self.records.send_records(
            keyring,
            records,
            (situation.log, self.dag_number.is_none().then_some(members)),
            effects,
        );
    }
}

/// Returns the context of the member with `keyring` after the log in `store`, whose control state is
/// `state`. It is `None` for a non-member, and until the server has stored its coin share.
pub fn read_member_context(
    context: Context,
    keyring: Arc<dyn Keyring>,
    (store, state): (&dyn LedgerStore, &ControlState),
) -> Option<Context> {
    let config = LedgerConfig { keyring: Some(keyring.clone()), ..LedgerConfig::default() };
    let chain = Arc::new(super::chain::read_chain(&context, store));
    let (mut membership, effects) =
        (Membership::new(context, &config, [0; 32]), &mut Effects::default());
    membership.observe_state((store, Some(state)), &chain, effects);
    membership.create_member(&*keyring, state, effects);
    let context = membership.member.1?.context;
    let verifier = Arc::new(ChainVerifier {
        chain,
        inner: context.verifier.clone(),
        accepts_retired_keys: true,
    });
    Some(Context { verifier, ..context })
}

/// The control state takes the address from the descriptor.
fn build_announcement(member_id: MemberId) -> Record {
    Record::Announce(Announcement {
        member_id,
        address: None,
        highest_version: MAX_PROTOCOL_VERSION,
    })
}
