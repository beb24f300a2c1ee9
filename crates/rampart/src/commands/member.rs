//! `rampart member`: the list of members, and what a member decides without a vote.

use super::control_session::{ControlSession, HomeArguments, ListArguments, UnknownOutcome};
use super::{keygen::read_key_file, proposal::describe_progress};
use crate::output::Output;
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use rampart_client::escape_text;
use rampart_server::{MemberKeys, PeerAddress};
use rampart_types::api::{MemberStatus, RequestStatus, StageName};
use rampart_types::crypto::{ceremony::Descriptor, is_strong_key};
use rampart_types::{AccountKey, Announcement, MAX_PROTOCOL_VERSION, Record, RequestAction};
use std::{fmt::Write, path::PathBuf};

/// The subcommands of `rampart member`.
#[derive(Subcommand)]
pub enum MemberCommand {
    /// Print the members with their announced addresses and versions, and the parameters
    List(ListArguments),
    /// Announce the address at which the other servers reach this one
    SetAddress {
        #[command(flatten)]
        home: HomeArguments,
        /// An IP address or DNS name, with the peer port
        #[arg(value_name = "HOST:PORT", value_parser = PeerAddress::parse_destination)]
        address: PeerAddress,
    },
    /// Replace this server's identity key and certificate key while it runs
    RotateKeys(RequestArguments),
    /// Leave the federation. Keep the server running until it reports `removed`
    Leave(RequestArguments),
    /// Name the key that signs this member's requests, so that a stolen server cannot
    SetOperatorKey {
        #[command(flatten)]
        request: RequestArguments,
        /// The public key that `rampart keygen` has printed
        #[arg(value_name = "KEY")]
        key: AccountKey,
    },
}

/// Selects the member that makes a request, and its signer.
#[derive(Args)]
pub struct RequestArguments {
    #[command(flatten)]
    home: HomeArguments,
    /// The file of the member's present operator key [default: the server's identity key]
    #[arg(long = "operator-key", value_name = "FILE")]
    operator_key_path: Option<PathBuf>,
}

/// Runs a subcommand of `rampart member`.
pub async fn run_member_command(command: MemberCommand, output: Output) -> Result<()> {
    match command {
        MemberCommand::List(arguments) => list_members(arguments, output).await,
        MemberCommand::SetAddress { home, address } => set_address(home, address, output).await,
        MemberCommand::RotateKeys(arguments) => {
            rotate_keys(&open_request_session(arguments).await?, output).await
        }
        MemberCommand::Leave(arguments) => {
            let session = open_request_session(arguments).await?;
            let (count, min_count) = (
                session.configuration.members.len() as u64,
                session.configuration.get_min_member_count(),
            );
            ensure!(
                count > min_count,
                "the federation has {count} members, and min_member_count is {min_count}; propose a replacement, or a lower min_member_count"
            );
            let removal = rampart_types::Action::Remove(session.get_own_member().id);
            super::shard_holders::check_shard_holders(&session, &[removal]).await?;
            send_request(&session, RequestAction::Leave, output).await
        }
        MemberCommand::SetOperatorKey { request, key } => {
            ensure!(is_strong_key(&key.0), "{key} is not a valid public key");
            let session = open_request_session(request).await?;
            ensure!(
                session.get_own_member().operator_key != key,
                "{key} is the operator key already"
            );
            send_request(&session, RequestAction::SetOperatorKey(key), output).await
        }
    }
}

async fn open_request_session(arguments: RequestArguments) -> Result<ControlSession> {
    let signer = arguments.operator_key_path.as_deref().map(read_key_file).transpose()?;
    let mut session = ControlSession::open(arguments.home).await?;
    session.select_operator_key(signer)?;
    Ok(session)
}

async fn fetch_own_request(session: &ControlSession) -> Result<Option<RequestStatus>> {
    let requests = session.server.get_proposals().await?.body.requests;
    Ok(requests.into_iter().find(|it| it.progress.member_id == session.get_own_member().id))
}

/// Returns whether `request` is a rotation to `keys` that is not void.
fn names_keys(request: Option<&RequestStatus>, keys: &MemberKeys) -> bool {
    let request = request.filter(|it| it.progress.stage != StageName::Void);
    let descriptor = request.and_then(|it| it.action.get_descriptor());
    descriptor.is_some_and(|it| it.content.identity_key == keys.secrets.derive_identity_key())
}

/// Requests new keys, unless an earlier command has. Stored keys that no request names are never
/// used, because whoever has copied the home since then has them too.
async fn rotate_keys(session: &ControlSession, output: Output) -> Result<()> {
    let (home, member) = (&session.home, session.get_own_member());
    crate::resume::check_owner(home, rustix::process::geteuid().as_raw())?;
    let (stored_keys, request) = (home.read_next_keys()?, fetch_own_request(session).await?);
    ensure!(
        stored_keys
            .as_ref()
            .is_none_or(|it| it.secrets.derive_identity_key() != member.identity_key),
        "the last rotation is active, and the server has not deleted its old keys yet; let it run"
    );
    if let Some(request) =
        request.filter(|it| stored_keys.iter().any(|keys| names_keys(Some(it), keys)))
    {
        return output.print_result(&request, describe_progress("Request", &request.progress, []));
    }
    let members = session.server.get_members().await?.body.members;
    let address =
        members.into_iter().find(|it| it.member.id == member.id).and_then(|it| it.address);
    let keys = MemberKeys::generate(Some(member.id))?;
    // Without an announced address, the peers keep dialling the one in their `peers`.
    let descriptor =
        Descriptor::sign(member.name.clone(), address.unwrap_or_default(), &keys.secrets)?;
    home.replace_next_keys(Some(&keys))?;
    let result =
        send_request(session, RequestAction::RotateKeys(Box::new(descriptor)), output).await;
    // The request of an earlier command can have been ordered meanwhile.
    if result.as_ref().is_err_and(|error| !error.is::<UnknownOutcome>())
        && let Ok(request) = fetch_own_request(session).await
        && !names_keys(request.as_ref(), &keys)
    {
        home.replace_next_keys(stored_keys.filter(|it| names_keys(request.as_ref(), it)).as_ref())?;
    }
    result
}

async fn send_request(
    session: &ControlSession,
    action: RequestAction,
    output: Output,
) -> Result<()> {
    let member_id = session.get_own_member().id;
    let is_open = |stage| matches!(stage, StageName::Queued | StageName::Pending);
    let mut request = fetch_own_request(session)
        .await?
        .filter(|it| it.action == action && is_open(it.progress.stage));
    if request.is_none() {
        let id = session.submit_record(&Record::Request { member_id, action }).await?;
        request = fetch_own_request(session).await?.filter(|it| it.progress.id == id);
    }
    let request = request.context("the request has no effect: a member has one request a day, and none while its last one is pending")?;
    ensure!(
        request.progress.stage != StageName::Void,
        "the request is void: {}",
        request.progress.reason
    );
    output.print_result(&request, describe_progress("Request", &request.progress, []))
}

async fn list_members(arguments: ListArguments, output: Output) -> Result<()> {
    let reply = arguments.create_client()?.get_members().await?;
    let mut text = format!(
        "Configuration {} has protocol version {} and {} members. The server is {}.\n",
        reply.body.configuration_number,
        reply.body.protocol_version,
        reply.body.members.len(),
        reply.label.state,
    );
    for status in &reply.body.members {
        let MemberStatus { index, member, address, highest_version, is_connected, .. } = status;
        let absence = match (status.absent_ms, status.absent_days) {
            (0, _) => String::new(),
            (absent_ms, 0) => format!(", absent for {} s", absent_ms / 1000),
            (_, absent_days) => format!(", absent for {absent_days} days"),
        };
        writeln!(
            text,
            "{:>4}  {}  {}, version {highest_version}, {}, {}{absence}",
            index.0,
            member.id,
            escape_text(&member.name),
            escape_text(address.as_deref().unwrap_or("no announced address")),
            if *is_connected { "connected" } else { "not connected" },
        )?;
    }
    text += "Parameters:";
    for (name, value) in &reply.body.parameters {
        write!(text, "\n  {} = {value}", escape_text(name))?;
    }
    output.print_result(&reply, text)
}

async fn set_address(arguments: HomeArguments, address: PeerAddress, output: Output) -> Result<()> {
    let mut session = ControlSession::open(arguments).await?;
    if let Some(configured) = session.home.read_config()?.public_address.filter(|it| *it != address)
    {
        bail!(
            "{} sets public_address = \"{configured}\", which the server would announce again; \
             change it there and restart the server",
            session.home.get_config_path().display()
        );
    }
    let member_id = session.get_own_member().id;
    let members = session.server.get_members().await?.body.members;
    let known = members.into_iter().find(|status| status.member.id == member_id);
    // The server may run another release than this command.
    let highest_version = known.as_ref().map_or(MAX_PROTOCOL_VERSION, |it| it.highest_version);
    let announcement =
        Announcement { member_id, address: Some(address.to_string()), highest_version };
    let (next_keys, request) = (session.home.read_next_keys()?, fetch_own_request(&session).await?);
    if known.is_none_or(|known| known.address != announcement.address) {
        session.submit_record(&Record::Announce(announcement.clone())).await?;
    }
    // Each key has its own announcement, and that of the next keys applies after the switch.
    if let Some(keys) = next_keys.filter(|it| names_keys(request.as_ref(), it)) {
        session.select_keys(&keys);
        session.submit_record(&Record::Announce(announcement)).await?;
    }
    let result = serde_json::json!({ "member_id": member_id, "address": address });
    output.print_result(&result, format_args!("The announced address is {address}."))
}
