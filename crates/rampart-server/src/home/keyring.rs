//! The keys in a home, across changes of the members and rotations (M9).
//!
//! A founder's keys are in `keys/server.json`, with its share of the first coin. A server that has
//! joined or rotated has `keys/member.json` instead, and derives its shares from the log.

use super::Home;
use crate::{files, generate_seed};
use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use rampart_core::{Context, ledger::Keyring};
use rampart_types::crypto::ceremony::CoinShare;
use rampart_types::crypto::{
    FederationVerifier, OperatorSecrets, ServerSecrets, ServerSigner, SignatureBackend,
};
use rampart_types::{Federation, IdentityKey, Member, MemberId};
use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use std::{fmt, fs, io, path::PathBuf, sync::Arc};

const MEMBER_FILE_NAME: &str = "member.json";
/// The keys of a requested rotation, which replace all others after its switch.
const NEXT_FILE_NAME: &str = "next.json";
const TEMPORARY_FILE_NAME: &str = "next.tmp";
/// The files of a founder, which hold its first keys.
const FOUNDER_FILE_NAMES: [&str; 2] = ["server.json", "operator.json"];

/// The contents of `keys/member.json` and `keys/next.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberKeys {
    pub member_id: MemberId,
    pub secrets: OperatorSecrets,
}

impl MemberKeys {
    /// Generates keys for `member_id`, or else for a new member.
    pub fn generate(member_id: Option<MemberId>) -> Result<Self> {
        let keys = Self::derive(generate_seed()?);
        Ok(Self { member_id: member_id.unwrap_or(keys.member_id), ..keys })
    }

    /// Derives the keys of a new member from the secret `seed`.
    pub fn derive(seed: [u8; 32]) -> Self {
        let secrets = OperatorSecrets::generate(&mut rand_chacha::ChaCha20Rng::from_seed(seed));
        Self { member_id: MemberId(secrets.derive_identity_key().0), secrets }
    }
}

impl From<&ServerSecrets> for MemberKeys {
    fn from(secrets: &ServerSecrets) -> Self {
        let secrets = secrets.get_operator_secrets().clone();
        Self { member_id: MemberId(secrets.derive_identity_key().0), secrets }
    }
}

impl From<&Self> for MemberKeys {
    fn from(keys: &Self) -> Self {
        keys.clone()
    }
}

impl Home {
    fn get_key_path(&self, name: &str) -> PathBuf {
        self.get_keys_directory().join(name)
    }

    /// Returns whether the home has the keys of a founder, a joiner or a later member.
    pub fn has_member_keys(&self) -> bool {
        self.get_secrets_path().exists() || self.get_key_path(MEMBER_FILE_NAME).exists()
    }

    fn read_key_file(&self, name: &str) -> Result<Option<MemberKeys>> {
        let path = self.get_key_path(name);
        path.exists().then(|| files::read_json(&path, "member key file")).transpose()
    }

    /// Reads the server's current keys.
    pub fn read_member_keys(&self) -> Result<MemberKeys> {
        self.read_key_file(MEMBER_FILE_NAME)?.map_or_else(|| Ok((&self.read_secrets()?).into()), Ok)
    }

    /// Creates `keys/member.json` for a server that joins. Fails if it exists.
    pub fn write_member_keys(&self, keys: &MemberKeys) -> Result<()> {
        files::create_secret_file(
            &self.get_key_path(MEMBER_FILE_NAME),
            &serde_json::to_vec_pretty(keys)?,
        )
    }

    /// Reads the keys of a rotation that has been requested, if there are any.
    pub fn read_next_keys(&self) -> Result<Option<MemberKeys>> {
        self.read_key_file(NEXT_FILE_NAME)
    }

    /// Creates the keys of a rotation. Fails if they exist.
    pub fn write_next_keys(&self, keys: &MemberKeys) -> Result<()> {
        files::create_secret_file(
            &self.get_key_path(NEXT_FILE_NAME),
            &serde_json::to_vec_pretty(keys)?,
        )
    }

    /// Replaces the keys of a rotation, or deletes them. No open request may name the previous ones.
    pub fn replace_next_keys(&self, keys: Option<&MemberKeys>) -> Result<()> {
        self.delete_key_file(NEXT_FILE_NAME)?;
        keys.map_or(Ok(()), |keys| self.write_next_keys(keys))
    }

    fn delete_key_file(&self, name: &str) -> Result<()> {
        let path = self.get_key_path(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot delete {}", path.display())),
        }
    }

    /// Makes `keys` the only ones. They come from memory, in case `next.json` has been deleted.
    fn promote_next_keys(&self, keys: &MemberKeys) -> Result<()> {
        // After a crash in between, `next.json` still makes the server repeat all steps.
        let temporary_path = self.get_key_path(TEMPORARY_FILE_NAME);
        self.delete_key_file(TEMPORARY_FILE_NAME)?;
        files::create_secret_file(&temporary_path, &serde_json::to_vec_pretty(keys)?)?;
        fs::rename(temporary_path, self.get_key_path(MEMBER_FILE_NAME))?;
        let identity_key = keys.secrets.derive_identity_key();
        let is_next_used = self
            .read_next_keys()?
            .is_some_and(|it| it.secrets.derive_identity_key() == identity_key);
        for name in FOUNDER_FILE_NAMES.into_iter().chain(is_next_used.then_some(NEXT_FILE_NAME)) {
            fs::File::open(self.get_keys_directory())?.sync_all()?;
            self.delete_key_file(name)?;
        }
        Ok(())
    }
}

struct HeldKeys {
    current: OperatorSecrets,
    next: Option<OperatorSecrets>,
    /// A founder's keys, until it has deleted them.
    founder: Option<ServerSecrets>,
    /// That of the last context.
    signer: Option<Arc<ServerSigner>>,
    /// Whether the ledger needs the certificate key. Its state is ahead of the one that it has published.
    is_key_needed: bool,
}

/// The keys of a running server.
pub struct HomeKeyring {
    home: Home,
    member_id: MemberId,
    signature_backend: SignatureBackend,
    keys: Mutex<HeldKeys>,
}

impl fmt::Debug for HomeKeyring {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "HomeKeyring({})", self.member_id)
    }
}

impl HomeKeyring {
    /// Reads the keys of `home`.
    pub fn open(home: &Home, signature_backend: SignatureBackend) -> Result<Self> {
        let MemberKeys { member_id, secrets: current } = home.read_member_keys()?;
        let founder = (!home.get_key_path(MEMBER_FILE_NAME).exists())
            .then(|| home.read_secrets())
            .transpose()?;
        let keys = HeldKeys {
            current,
            next: home.read_next_keys()?.map(|it| it.secrets),
            founder,
            signer: None,
            is_key_needed: true,
        };
        Ok(Self { home: home.clone(), member_id, signature_backend, keys: keys.into() })
    }

    /// Returns the context in configuration 0, which is a non-member's without a founder's keys.
    pub fn build_first_context(&self, federation: Arc<Federation>) -> Result<Context> {
        let founder = self.keys.lock().founder.clone();
        self.build_context(federation, founder.as_ref())
    }

    fn build_context(
        &self,
        federation: Arc<Federation>,
        secrets: Option<&ServerSecrets>,
    ) -> Result<Context> {
        let signer = secrets
            .map(|it| ServerSigner::new(&federation, it))
            .transpose()
            .context("keys/server.json does not belong to genesis.json")?;
        let verifier =
            FederationVerifier::new(federation.clone()).context("genesis.json is invalid")?;
        let verifier = Arc::new(verifier.with_signature_backend(self.signature_backend));
        let Some(signer) = signer.map(Arc::new) else {
            return Ok(Context::for_non_member(federation, verifier));
        };
        self.keys.lock().signer = Some(signer.clone());
        Ok(Context { federation, own_index: signer.get_server_index(), signer, verifier })
    }

    /// Returns the signer of the last configuration in which this server was a member.
    pub(crate) fn get_signer(&self) -> Option<Arc<ServerSigner>> {
        self.keys.lock().signer.clone()
    }

    /// Returns the seeds of the identity keys with which this server links.
    pub(crate) fn list_identity_seeds(&self) -> Vec<[u8; 32]> {
        let keys = self.keys.lock();
        [&keys.current].into_iter().chain(&keys.next).map(|it| *it.get_identity_seed()).collect()
    }

    /// Deletes all other keys if `identity_key` is that of the rotation, and returns whether it was.
    pub(crate) fn complete_rotation(&self, identity_key: &IdentityKey) -> Result<bool> {
        let Some(next) =
            self.keys.lock().next.clone().filter(|it| it.derive_identity_key() == *identity_key)
        else {
            return Ok(false);
        };
        self.home
            .promote_next_keys(&MemberKeys { member_id: self.member_id, secrets: next.clone() })
            .context("cannot delete the old keys in keys/")?;
        let mut keys = self.keys.lock();
        (keys.current, keys.next, keys.founder) = (next, None, None);
        Ok(true)
    }

    /// Replaces the certificate key with one that was never a member's, and deletes a founder's coin
    /// share. The identity key stays for the links. Returns `false` while the key is needed.
    pub(crate) fn delete_certificate_key(&self) -> Result<bool> {
        let MemberKeys { member_id, secrets: unused } = MemberKeys::generate(Some(self.member_id))?;
        // The ledger must not announce keys that are being deleted.
        let mut keys = self.keys.lock();
        if keys.is_key_needed {
            return Ok(false);
        }
        let next =
            MemberKeys { member_id, secrets: keys.current.clone().replace_certificate_key(unused) };
        self.home.replace_next_keys(Some(&next))?;
        self.home.promote_next_keys(&next).context("cannot delete the old keys in keys/")?;
        (keys.current, keys.next, keys.founder, keys.signer) = (next.secrets, None, None, None);
        Ok(true)
    }

    /// Returns whether this server holds both keys of `member`.
    pub(crate) fn has_keys(&self, member: &Member) -> bool {
        let keys = self.keys.lock();
        [&keys.current].into_iter().chain(&keys.next).any(|it| {
            (&it.derive_identity_key(), &it.derive_certificate_key()) == member.get_server_keys()
        })
    }

    /// Returns the public key of the current identity key.
    pub(crate) fn derive_identity_key(&self) -> IdentityKey {
        self.keys.lock().current.derive_identity_key()
    }

    /// Returns the public key of the current certificate key.
    pub(crate) fn derive_certificate_key(&self) -> rampart_types::BlsPublicKey {
        self.keys.lock().current.derive_certificate_key()
    }
}

impl Keyring for HomeKeyring {
    fn get_member_id(&self) -> MemberId {
        self.member_id
    }

    fn find_secrets(&self, identity_key: &IdentityKey) -> Option<OperatorSecrets> {
        let has_key = |secrets: &OperatorSecrets| secrets.derive_identity_key() == *identity_key;
        let mut keys = self.keys.lock();
        if !has_key(&keys.current) && !keys.next.as_ref().is_some_and(has_key) {
            // `rampart member rotate-keys` writes the file while the server runs.
            let next = self.home.read_next_keys().inspect_err(|error| tracing::warn!("{error:#}"));
            keys.next = next.ok().flatten().map(|it| it.secrets).or(keys.next.take());
        }
        [&keys.current].into_iter().chain(&keys.next).find(|it| has_key(it)).cloned()
    }

    fn set_key_needed(&self, is_key_needed: bool) {
        self.keys.lock().is_key_needed = is_key_needed;
    }

    fn create_context(
        &self,
        federation: Arc<Federation>,
        coin_share: Option<&CoinShare>,
    ) -> Option<Context> {
        let own_index = federation.configuration.find_member(&self.member_id)?;
        let secrets = match coin_share {
            Some(share) => share.to_server_secrets(
                &self.find_secrets(&federation.get_member(own_index).identity_key)?,
            )?,
            None => self.keys.lock().founder.clone()?,
        };
        self.build_context(federation, Some(&secrets))
            .inspect_err(|error| tracing::error!("{error:#}"))
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_keyring(directory: &tempfile::TempDir) -> (Home, HomeKeyring) {
        let home = Home::create(directory.path().join("home"), &Default::default()).unwrap();
        home.write_member_keys(&MemberKeys::derive([1; 32])).unwrap();
        (home.clone(), HomeKeyring::open(&home, Default::default()).unwrap())
    }

    #[test]
    fn a_candidate_keeps_its_certificate_key() {
        let directory = tempfile::tempdir().unwrap();
        let (home, keyring) = create_keyring(&directory);
        let key = keyring.derive_certificate_key();
        for is_key_needed in [true, false] {
            keyring.set_key_needed(is_key_needed);
            assert_eq!(keyring.delete_certificate_key().unwrap(), !is_key_needed);
            let stored_key = home.read_member_keys().unwrap().secrets.derive_certificate_key();
            assert_eq!(stored_key == key, is_key_needed);
        }
    }

    #[test]
    fn a_rotation_stores_the_announced_keys_although_their_file_was_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let (home, keyring) = create_keyring(&directory);
        let announced = MemberKeys::derive([2; 32]);
        let key = announced.secrets.derive_identity_key();
        home.write_next_keys(&announced).unwrap();
        assert!(keyring.find_secrets(&key).is_some());
        home.replace_next_keys(Some(&MemberKeys::derive([3; 32]))).unwrap();
        assert!(keyring.complete_rotation(&key).unwrap());
        assert_eq!(home.read_member_keys().unwrap().secrets.derive_identity_key(), key);
    }
}
