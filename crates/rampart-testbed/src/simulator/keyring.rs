//! The keys of one simulated server, as its ledger sees them.

use super::keys::Keys;
use rampart_core::{Context, ledger::Keyring};
use rampart_types::crypto::{OperatorSecrets, ceremony::CoinShare};
use rampart_types::{
    AccountKey, Event, EventHeader, EventId, EventKind, Federation, FederationId, IdentityKey,
    MemberId, Nonce, Position, Record, ServerIndex, encode,
};
use std::{collections::HashMap, fmt, sync::Arc};

/// The events that the servers have signed by themselves, for the checker.
pub type OwnEvents = Arc<parking_lot::Mutex<HashMap<EventId, Event>>>;

pub struct SimulatedKeyring {
    pub keys: Keys,
    pub server: ServerIndex,
    pub own_events: OwnEvents,
    /// The number of bytes at the end of this server's dealing that it replaces with zeros.
    pub corrupt_dealing_bytes: usize,
}

impl fmt::Debug for SimulatedKeyring {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SimulatedKeyring({})", self.server)
    }
}

impl Keyring for SimulatedKeyring {
    fn get_member_id(&self) -> MemberId {
        self.keys.member_ids[self.server.as_usize()]
    }

    fn find_secrets(&self, identity_key: &IdentityKey) -> Option<OperatorSecrets> {
        self.keys.find_secrets(self.server, identity_key)
    }

    fn create_context(
        &self,
        federation: Arc<Federation>,
        coin_share: Option<&CoinShare>,
    ) -> Option<Context> {
        let own_index = federation.configuration.find_member(&self.get_member_id())?;
        let secrets = match coin_share {
            Some(share) => Some(share.to_server_secrets(
                &self.find_secrets(&federation.get_member(own_index).identity_key)?,
            )?),
            None => self.keys.secrets.get(self.server.as_usize()).cloned(),
        };
        Some(self.keys.create_context(federation, (self.server, own_index), secrets.as_ref()))
    }

    fn sign_record(
        &self,
        secrets: &OperatorSecrets,
        _: &FederationId,
        (expiry_position, nonce): (Position, Nonce),
        body: &[u8],
    ) -> Event {
        let mut record = Record::decode(body).expect("an automatic record is well-formed");
        if let Record::Deal { bytes, .. } = &mut record {
            bytes.iter_mut().rev().take(self.corrupt_dealing_bytes).for_each(|byte| *byte = 0);
        }
        let account = AccountKey(secrets.derive_identity_key().0);
        let header = EventHeader { account, kind: EventKind::Control, expiry_position, nonce };
        let event =
            self.keys.sign_header(&header, &encode(&record), Some(&secrets.to_account_signer()));
        self.own_events.lock().insert(event.get_id(), event.clone());
        event
    }
}
