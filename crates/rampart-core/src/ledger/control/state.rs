//! Authorizes control events and applies their records (M2, M3).

use super::members::MemberTable;
use super::{
    ActivatedChange, ChangeError, LogTime, PendingChange, Progress, Proposal, Request, SealState,
    Stage, verify_descriptors,
};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::crypto::is_strong_key;
use rampart_types::{
    AccountKey, Action, Announcement, Configuration, ControlDigests, ControlSummary, Digest, Entry,
    EntryContent, ErasurePolicy, Event, EventId, EventKind, GENESIS_PROTOCOL_VERSION, Genesis,
    IdentityKey, MemberId, Position, Record, RequestAction, Seal, ServerSet, Verdict, encode,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

/// The result of all control records so far. It is a function of the genesis and the entries.
///
/// Each member has one proposal, one request and one announcement, and a former member's proposal
/// expires, which bounds its size. A record
/// takes more than a few lookups only if it passes or cancels a proposal, is its member's request of
/// the day, or is a new key's first announcement.
///
/// The methods that apply entries copy a shared state before they change it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ControlState {
    pub(super) orders: Arc<super::OrderState>,
    is_dormant: bool,
    pub(super) members: Arc<MemberTable>,
    /// The identity keys in the descriptors of passed proposals and requests.
    pub(super) candidate_keys: BTreeSet<IdentityKey>,
    /// Those of members and candidates.
    pub(super) announcements: BTreeMap<IdentityKey, Announcement>,
    pub(super) proposals: BTreeMap<MemberId, Proposal>,
    pub(super) requests: BTreeMap<MemberId, Request>,
    pub(super) pending_change: Option<PendingChange>,
    /// The day on which requests last started a change.
    pub(super) last_request_change_day: Option<rampart_types::Day>,
    pub(super) activated_changes: Arc<Vec<ActivatedChange>>,
    pub(super) seals: SealState,
    pub(super) coin_dealings: Option<Arc<super::SelectedDealings>>,
    pub(super) handover: super::handover::Handover,
    /// The ID and the position of the event of each proposal, as far as this server knows them. No
    /// execution depends on them, and no digest or snapshot has them.
    #[borsh(skip)]
    pub(super) proposal_origins: BTreeSet<(EventId, Position)>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

impl ControlState {
    /// Returns the state of an empty log. `genesis` must be valid.
    pub fn new(genesis: &Genesis) -> Arc<Self> {
        let configuration = Configuration::from_genesis(genesis).expect("the genesis is valid");
        Arc::new(Self {
            orders: Arc::default(),
            is_dormant: genesis.version == 1,
            members: Arc::new(MemberTable::new(configuration)),
            candidate_keys: BTreeSet::new(),
            announcements: BTreeMap::new(),
            proposals: BTreeMap::new(),
            requests: BTreeMap::new(),
            pending_change: None,
            last_request_change_day: None,
            activated_changes: Arc::default(),
            seals: SealState::default(),
            coin_dealings: None,
            handover: Default::default(),
            proposal_origins: BTreeSet::new(),
            digest: OnceLock::new(),
        })
    }

    /// Returns whether servers must send no automatic record (M12).
    pub fn is_dormant(&self) -> bool {
        self.is_dormant
    }

    /// Returns the active configuration.
    pub fn get_configuration(&self) -> &Configuration {
        &self.members.configuration
    }

    /// Returns the latest announcement of a member's or candidate's `key`.
    pub fn get_announcement(&self, key: &IdentityKey) -> Option<&Announcement> {
        self.announcements.get(key)
    }

    /// Returns each member's latest proposal that has not expired, from protocol version 9 on also of former members.
    pub fn get_proposals(&self) -> &BTreeMap<MemberId, Proposal> {
        &self.proposals
    }

    /// Returns each member's latest request that has not expired.
    pub fn get_requests(&self) -> &BTreeMap<MemberId, Request> {
        &self.requests
    }

    /// Returns the change that has started and is not activated yet.
    pub fn get_pending_change(&self) -> Option<&PendingChange> {
        self.pending_change.as_ref()
    }

    /// Returns whether `account` may sign any record.
    pub fn is_authorized(&self, account: &AccountKey) -> bool {
        let key = IdentityKey(account.0);
        self.members.find_by_key(&key).is_some()
            || self.members.has_operator_key(account)
            || self.candidate_keys.contains(&key)
            || ErasurePolicy::get_keys(&self.get_configuration().parameters).contains(account)
    }

    /// Returns what a checkpoint after this state certifies.
    pub fn get_summary(&self) -> ControlSummary {
        if self.is_dormant {
            return ControlSummary::Dormant;
        }
        let control_state = self.get_digest();
        let sealed_segment = self.seals.get_newest_seal().map(Seal::compute_digest);
        let digests =
            ControlDigests { control_state, sealed_segment: sealed_segment.unwrap_or_default() };
        ControlSummary::Active { configuration_number: self.get_configuration().number, digests }
    }

    pub(super) fn get_digest(&self) -> Digest {
        *self.digest.get_or_init(|| self.compute_digest())
    }

    /// Hashes each large immutable part through the digest or ID that covers it, because a faulty
    /// member can change the state in every commit.
    fn compute_digest(&self) -> Digest {
        let Self {
            orders,
            is_dormant,
            members,
            candidate_keys,
            announcements,
            proposals,
            requests,
            pending_change,
            last_request_change_day,
            coin_dealings,
            handover,
            activated_changes,
            seals,
            proposal_origins: _,
            digest: _,
        } = self;
        let proposals = (proposals.iter())
            .map(|(member_id, it)| (member_id, it.id, &it.yes_votes, &it.no_votes, &it.progress));
        let requests = requests.iter().map(|(member_id, it)| (member_id, it.id, &it.progress));
        Digest::compute_blake3(&encode(&(
            (b"rampart/control_state/v1", is_dormant, members.configuration.digest),
            (candidate_keys, announcements),
            (
                self.get_key_generation().map(super::KeyGeneration::compute_digest),
                coin_dealings.as_ref().map(|it| it.digest),
                handover.compute_digest(),
            ),
            (proposals.collect::<Vec<_>>(), requests.collect::<Vec<_>>()),
            (
                pending_change.as_ref().map(|it| (it.id, it.abort_day, it.ready_members)),
                last_request_change_day,
            ),
            activated_changes.iter().map(|it| it.final_time).collect::<Vec<_>>(),
            (seals, orders.get_digest()),
        )))
    }

    /// Applies the next entry of a certified log.
    pub fn apply_entry(self: &mut Arc<Self>, entry: &Entry) {
        let (position, day) = (entry.position, entry.day);
        match &entry.content {
            EntryContent::Event { event, .. } if event.get_kind() == EventKind::Control => {
                self.execute_event(event, LogTime { position, day });
            }
            EntryContent::Event { .. } => {}
            EntryContent::DayEnd(_)
                if self.proposals.is_empty()
                    && self.requests.is_empty()
                    && self.handover.former_members.is_empty() => {}
            EntryContent::DayEnd(_) => {
                self.make_mutable().start_day(LogTime { position, day: day + 1 })
            }
        }
    }

    /// Applies the control `event` that takes the position `now`, and returns its verdict.
    pub fn execute_event(self: &mut Arc<Self>, event: &Event, now: LogTime) -> Verdict {
        let (account, id) = (event.get_header().account, event.get_id());
        if !self.is_authorized(&account) {
            return Verdict::Unauthorized;
        }
        assert!(!event.is_stub(), "an authorized control event keeps its body");
        let (state, key) = (self.make_mutable(), IdentityKey(account.0));
        state.is_dormant = false;
        match Record::decode(event.get_body()) {
            Some(Record::Propose(actions)) => state.apply_proposal(&key, id, actions, now),
            Some(Record::Vote { proposal_id, is_yes }) => {
                state.apply_vote(&key, proposal_id, is_yes, now)
            }
            Some(Record::Request { member_id, action }) => {
                state.apply_request(&account, id, member_id, action, now)
            }
            Some(Record::Announce(announcement)) => {
                state.apply_announcement(key, announcement, now)
            }
            Some(Record::Ready { change_id }) => {
                let has_quorum = state.count_ready_record(&key, change_id);
                if has_quorum {
                    let dealings_digest = state.get_key_generation().map(|_| change_id);
                    self.activate_change(dealings_digest, now);
                }
            }
            Some(Record::Seal { configuration_number, seal }) => {
                state.count_seal_record(&key, configuration_number, seal)
            }
            Some(Record::Deal { change_id, part_index, bytes }) => {
                state.apply_dealing_part(&key, change_id, part_index, bytes)
            }
            Some(Record::Approve { dealers, dealings_digest }) => {
                state.apply_approval(&key, *dealers, dealings_digest)
            }
            Some(Record::Holding { assignment_digest }) => {
                state.apply_holding(&key, assignment_digest, now)
            }
            Some(Record::PolicyVote { proposal_id }) => {
                let voter = state.members.find_by_key(&key).map(|(index, _)| index);
                let proposal = state.proposals.values().find(|it| it.id == proposal_id);
                if voter.zip(proposal).is_some_and(|(voter, it)| it.lacks_vote(voter)) {
                    state.apply_vote(&key, proposal_id, true, now)
                }
            }
            Some(Record::Order(targets)) => return state.apply_order(&account, targets, now),
            Some(Record::Enact(targets)) => return state.apply_enactment(&key, &targets, now),
            None => {}
        }
        Verdict::Accepted
    }

    pub(super) fn make_mutable(self: &mut Arc<Self>) -> &mut Self {
        let state = Arc::make_mut(self);
        state.digest.take();
        state
    }

    fn apply_proposal(
        &mut self,
        key: &IdentityKey,
        id: EventId,
        actions: Vec<Action>,
        now: LogTime,
    ) {
        let Some((_, member_id)) = self.members.find_by_key(key) else { return };
        if self
            .proposals
            .get(&member_id)
            .is_some_and(|it| it.progress.is_passed() || self.protects_proposal(it))
        {
            return;
        }
        let (votes, progress) = (ServerSet::default(), Progress::new(Stage::Voting, now));
        let proposal =
            Proposal { id, actions: actions.into(), yes_votes: votes, no_votes: votes, progress };
        self.proposals.insert(member_id, proposal);
        self.record_proposal_origin(id, now.position);
        self.apply_vote(key, id, true, now);
    }

    fn apply_vote(&mut self, key: &IdentityKey, proposal_id: EventId, is_yes: bool, now: LogTime) {
        let Some((voter, _)) = self.members.find_by_key(key) else { return };
        let Some(proposal) = self.proposals.values_mut().find(|it| it.id == proposal_id) else {
            return;
        };
        let Proposal { yes_votes, no_votes, .. } = proposal;
        let (votes, other_votes) =
            if is_yes { (yes_votes, no_votes) } else { (no_votes, yes_votes) };
        votes.insert(voter);
        other_votes.remove(voter);
        if proposal.count_votes(self.members.configuration.get_committee(), now) {
            self.advance_queue(now);
        }
    }

    fn apply_request(
        &mut self,
        account: &AccountKey,
        id: EventId,
        member_id: MemberId,
        action: RequestAction,
        now: LogTime,
    ) {
        if self.members.find_by_id(&member_id).is_none_or(|member| member.operator_key != *account)
        {
            return;
        }
        if let Some(Request { progress, .. }) = self.requests.get(&member_id)
            && (progress.queued_at.day == now.day || progress.stage == Stage::Pending)
        {
            return;
        }
        let result = match action {
            RequestAction::SetOperatorKey(key) if !is_strong_key(&key.0) => {
                Err(ChangeError::WeakOperatorKey(key))
            }
            _ => verify_descriptors(action.get_descriptor()),
        };
        // A void request is stored too, so that it uses up the day's verification.
        let progress = Progress::new(result.map_or_else(Stage::Void, |()| Stage::Queued), now);
        self.requests.insert(member_id, Request { id, action: Arc::new(action), progress });
        self.advance_queue(now);
    }

    fn apply_announcement(
        &mut self,
        key: IdentityKey,
        mut announcement: Announcement,
        now: LogTime,
    ) {
        let previous = self.announcements.get(&key);
        let member_id = self.members.find_by_key(&key).map(|(_, member_id)| member_id);
        // A candidate's first announcement fixes its member ID.
        let fixed_id = member_id.or(previous.map(|previous| previous.member_id));
        if !fixed_id.map_or(self.candidate_keys.contains(&key), |id| id == announcement.member_id) {
            return;
        }
        announcement.address = announcement.address.or_else(|| previous?.address.clone());
        if fixed_id.is_none() && announcement.address.is_none() {
            let descriptor = self.iter_candidates().find(|it| it.identity_key == key);
            announcement.address = descriptor
                .map(|it| it.address.clone())
                .filter(|it| rampart_types::is_valid_address(it));
        }
        self.withdraw_ready_record(&key, announcement.highest_version);
        self.announcements.insert(key, announcement);
        if fixed_id.is_none() {
            self.advance_queue(now);
        }
    }

    /// Returns the record with which the server of `key` states `announcement`, unless it would
    /// tell nothing new. A founder is taken to implement exactly the version of the genesis until
    /// it announces another.
    pub fn find_missing_announcement(
        &self,
        key: &IdentityKey,
        announcement: &Announcement,
    ) -> Option<Record> {
        let (address, version) = match self.announcements.get(key) {
            Some(known) => (known.address.as_ref(), Some(known.highest_version)),
            None if self.members.find_by_key(key).is_some() => {
                (None, Some(GENESIS_PROTOCOL_VERSION))
            }
            None if self.candidate_keys.contains(key) => (None, None),
            None => return None,
        };
        let is_new = version != Some(announcement.highest_version)
            || announcement.address.as_ref().is_some_and(|it| Some(it) != address);
        (is_new && !self.is_dormant).then(|| Record::Announce(announcement.clone()))
    }
}
