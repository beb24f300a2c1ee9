//! How an operator's command reads the control state and submits a record.

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use rampart_client::{FederationClient, ServerClient, SubmitOutcome};
use rampart_server::{Home, MemberKeys};
use rampart_types::crypto::AccountSigner;
use rampart_types::{
    BlsPublicKey, Configuration, EventId, EventKind, MAX_BODY_BYTES, Member, Record, ServerIndex,
    encode,
};
use std::net::Ipv4Addr;
use std::{fmt, path::PathBuf, sync::Arc};

const SERVER_ADVICE: &str =
    "while the server is down, excluded or cut off, name another member's API with --server URL";

/// The error of a record that has no receipt, and may still get one.
#[derive(Debug)]
pub(super) struct UnknownOutcome(String);

impl fmt::Display for UnknownOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the record may still be saved, so check `list` before a retry: {}; {SERVER_ADVICE}",
            self.0
        )
    }
}

/// Selects the member that signs, and the server that answers.
#[derive(Args)]
pub struct HomeArguments {
    /// The member's home
    #[arg(long = "home", value_name = "HOME")]
    home_directory: PathBuf,
    /// The API of a server that you trust [default: that of the home's server]
    #[arg(long = "server", value_name = "URL")]
    server_url: Option<String>,
}

/// Selects the server that answers a command that signs nothing.
#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct ListArguments {
    /// The home of the server to ask
    #[arg(long = "home", value_name = "HOME")]
    home_directory: Option<PathBuf>,
    /// The API of the server to ask
    #[arg(long = "server", value_name = "URL")]
    server_url: Option<String>,
}

impl ListArguments {
    pub(super) fn create_client(self) -> Result<ServerClient> {
        let home = Home::new(self.home_directory.unwrap_or_default());
        Ok(ServerClient::new(&select_url(self.server_url, &home)?)?)
    }
}

pub(super) fn select_url(server_url: Option<String>, home: &Home) -> Result<String> {
    if let Some(url) = server_url {
        return Ok(url);
    }
    let mut address = home.read_config()?.api_listen_address;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    Ok(format!("http://{address}"))
}

/// A member's identity key, and a server that was current when the session opened.
pub(crate) struct ControlSession {
    pub home: Home,
    pub server: ServerClient,
    /// The newest configuration of the server's verified chain.
    pub configuration: Configuration,
    pub own_index: ServerIndex,
    client: FederationClient,
    signer: AccountSigner,
}

impl ControlSession {
    pub async fn open(arguments: HomeArguments) -> Result<Self> {
        Self::open_home(Home::new(arguments.home_directory), arguments.server_url).await
    }

    pub async fn open_home(home: Home, server_url: Option<String>) -> Result<Self> {
        let url = select_url(server_url, &home)?;
        let server = ServerClient::new(&url)?;
        let client = FederationClient::new(Arc::new(home.read_federation()?), [url])?;
        client
            .fetch_current_position()
            .await
            .map_err(|error| anyhow!("{:#}; {SERVER_ADVICE}", anyhow::Error::from(error)))?;
        let configuration = client.fetch_configuration().await?;
        let keys = home.read_member_keys()?;
        let own_index = configuration.find_member(&keys.member_id).with_context(|| {
            format!("the home's member ID {} is not that of a member", keys.member_id)
        })?;
        let key = configuration.members[own_index.as_usize()].identity_key;
        // The server replaces the old keys a moment after the switch of a rotation.
        let secrets = [keys]
            .into_iter()
            .chain(home.read_next_keys()?)
            .map(|it| it.secrets)
            .find(|it| it.derive_identity_key() == key);
        let signer = secrets
            .with_context(|| format!("the home lacks this member's identity key {key}"))?
            .to_account_signer();
        Ok(Self { home, server, configuration, own_index, client, signer })
    }

    pub fn get_own_member(&self) -> &Member {
        &self.configuration.members[self.own_index.as_usize()]
    }

    /// Returns whether any configuration has had the certificate `key`.
    pub fn is_used_key(&self, key: &BlsPublicKey) -> bool {
        let (chain, federation) =
            (self.client.get_verifier().get_chain(), self.client.get_federation());
        chain.iter_members(&federation.configuration).any(|it| it.certificate_key == *key)
    }

    /// Makes the identity key of `keys` sign the next records.
    pub fn select_keys(&mut self, keys: &MemberKeys) {
        self.signer = keys.secrets.to_account_signer();
    }

    /// Makes `signer` sign the next records, in place of the identity key. It must be the operator key.
    pub fn select_operator_key(&mut self, signer: Option<AccountSigner>) -> Result<()> {
        self.signer = signer.unwrap_or_else(|| self.signer.clone());
        let expected = self.get_own_member().operator_key;
        let actual = self.signer.get_account_key();
        if actual != expected && expected.0 == self.get_own_member().identity_key.0 {
            bail!(
                "--operator-key names the key {actual}, but this member's operator key is still its identity key; omit the option, or wait until the request of `set-operator-key` is activated"
            );
        }
        ensure!(
            actual == expected,
            "this member's operator key is {expected}, not {actual}; name its file with --operator-key"
        );
        Ok(())
    }

    /// Returns the ID of the event of `record` once its receipt is verified.
    pub async fn submit_record(&self, record: &Record) -> Result<EventId> {
        let body = encode(record);
        ensure!(
            body.len() <= MAX_BODY_BYTES,
            "the record has {} bytes, but the limit is {MAX_BODY_BYTES}; split it",
            body.len()
        );
        let event = self.client.sign_event(&self.signer, EventKind::Control, &body).await?;
        match self.client.submit(&event).await {
            SubmitOutcome::Saved(_) => Ok(event.get_id()),
            SubmitOutcome::Expired => bail!("the record has expired unsaved; repeat the command"),
            SubmitOutcome::Refused(refusal) => {
                bail!("the record was refused: {refusal}; {SERVER_ADVICE}")
            }
            SubmitOutcome::Unknown(refusal) => {
                bail!(UnknownOutcome(refusal.to_string()))
            }
        }
    }
}
