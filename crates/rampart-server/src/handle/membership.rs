//! The newest configuration that a server knows, and its own part in it.

use super::ServerHandle;
use crate::api::MemberReport;
use rampart_core::ledger::Keyring;
use rampart_types::api::{MembershipStatus, Role};
use rampart_types::crypto::ServerSigner;
use rampart_types::{Configuration, ConfigurationChain, MemberId, ServerIndex};
use std::sync::Arc;

impl ServerHandle {
    /// Returns the verified chain. It can be ahead of the log.
    pub fn get_chain(&self) -> Arc<ConfigurationChain> {
        self.0.chain.lock().clone()
    }

    /// Returns the newest known configuration, to which all server indexes refer.
    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.0.configuration.lock().0.clone()
    }

    /// Returns this server's index among the members, if it is one.
    pub fn get_member_index(&self) -> Option<ServerIndex> {
        self.0.configuration.lock().1
    }

    /// Returns the ID that this server has or seeks as a member, unless it has no keys.
    pub fn get_member_id(&self) -> Option<MemberId> {
        self.0.keyring.as_ref().map(|keyring| keyring.get_member_id())
    }

    /// Returns what this server does for the federation. A joiner is a mirror until its switch.
    pub fn get_role(&self) -> Role {
        match (self.get_member_id(), self.get_control_state()) {
            _ if self.get_member_index().is_some() => Role::Member,
            (Some(id), Some(state))
                if state.is_removed(&id) && !state.is_member_or_candidate(&id) =>
            {
                Role::Removed
            }
            // The log of a removed server can be behind its chain.
            (Some(id), Some(state))
                if state.is_leaving(&id)
                    || state.get_configuration().find_member(&id).is_some() =>
            {
                Role::Leaving
            }
            _ => Role::Mirror,
        }
    }

    /// Returns the summary of the members and proposals. It is at most a second old, but counts the
    /// present links. Until the control state is restored, it has only what the chain tells.
    pub fn get_membership_status(&self) -> MembershipStatus {
        let Some(report) = self.0.member_report.borrow().clone() else {
            let configuration = self.get_configuration();
            return MembershipStatus {
                max_faulty_count: configuration.get_committee().get_max_faulty(),
                protocol_version: configuration.protocol_version,
                highest_version: rampart_types::MAX_PROTOCOL_VERSION,
                ..MembershipStatus::default()
            };
        };
        report.build_status(self)
    }

    pub(crate) fn get_member_report(&self) -> Arc<MemberReport> {
        self.0.member_report.borrow().clone().unwrap_or_default()
    }

    /// Returns whether this server is a member of the newest configuration, and lacks its keys. An
    /// identity key that the chain lacks is no such case, because a later rotation can name it.
    pub(crate) fn lacks_member_keys(&self) -> bool {
        let (configuration, index) = self.0.configuration.lock().clone();
        let Some((keyring, index)) = self.0.keyring.as_ref().zip(index) else { return false };
        if self.get_control_state().is_none()
            || keyring.has_keys(&configuration.members[index.as_usize()])
        {
            return false;
        }
        let (chain, key) = (self.get_chain(), keyring.derive_identity_key());
        chain.iter_members(&self.get_federation().configuration).any(|it| it.identity_key == key)
    }

    /// Returns the signer of a member whose keys are those of the newest configuration.
    pub(crate) fn get_signer(&self) -> Option<Arc<ServerSigner>> {
        let (configuration, index) = self.0.configuration.lock().clone();
        let key = configuration.members[index?.as_usize()].identity_key;
        self.0
            .keyring
            .as_ref()?
            .get_signer()
            .filter(|it| Some(it.get_server_index()) == index && it.get_identity_key() == key)
    }

    pub(crate) fn publish_chain(&self, chain: Arc<ConfigurationChain>) {
        *self.0.chain.lock() = chain;
        self.update_configuration();
    }

    pub(super) fn update_configuration(&self) {
        let (chain, state) = (self.get_chain(), self.get_control_state());
        let latest = chain.get_latest_configuration();
        let newest = state
            .as_ref()
            .map(|it| it.get_configuration())
            .filter(|it| it.number > latest.number)
            .unwrap_or(latest);
        let mut stored = self.0.configuration.lock();
        if stored.0.digest != newest.digest {
            *stored = (
                Arc::new(newest.clone()),
                self.get_member_id().and_then(|id| newest.find_member(&id)),
            );
        }
    }
}
