//! `rampart member list` and `rampart member set-address`.

use super::control_session::{ControlSession, HomeArguments, ListArguments};
use crate::output::Output;
use anyhow::{Result, bail};
use clap::Subcommand;
use rampart_client::escape_text;
use rampart_server::PeerAddress;
use rampart_types::api::MemberStatus;
use rampart_types::{Announcement, MAX_PROTOCOL_VERSION, Record};
use std::fmt::Write;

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
        #[arg(value_name = "HOST:PORT")]
        address: PeerAddress,
    },
}

/// Runs a subcommand of `rampart member`.
pub async fn run_member_command(command: MemberCommand, output: Output) -> Result<()> {
    match command {
        MemberCommand::List(arguments) => list_members(arguments, output).await,
        MemberCommand::SetAddress { home, address } => set_address(home, address, output).await,
    }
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
    for MemberStatus { index, member, address, highest_version, is_connected } in
        &reply.body.members
    {
        writeln!(
            text,
            "{:>4}  {}  {}, version {highest_version}, {}, {}",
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
    let session = ControlSession::open(arguments).await?;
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
    if known.is_none_or(|known| known.address != announcement.address) {
        session.submit_record(&Record::Announce(announcement)).await?;
    }
    let result = serde_json::json!({ "member_id": member_id, "address": address });
    output.print_result(&result, format_args!("The announced address is {address}."))
}
