//! `rampart proposal create`, `list` and `vote`.

use super::control_session::{ControlSession, HomeArguments, ListArguments};
use super::shard_holders::check_shard_holders;
use crate::{
    ceremony::read_descriptor,
    output::{Output, print_diagnostic},
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, Subcommand, ValueEnum};
use rampart_client::{ServerClient, escape_text};
use rampart_core::ledger::control::{ChangeError, check_vote_hazards, plan_proposal};
use rampart_server::PeerAddress;
use rampart_types::api::{ProgressStatus, ProposalStatus, StageName};
use rampart_types::crypto::ceremony::{Descriptor, Signed};
use rampart_types::{
    Action, Configuration, EventId, MAX_ACTION_COUNT, Member, MemberId, ParameterValue, Parameters,
    Record, RequestAction,
};
use std::cmp::Reverse;
use std::path::{Path, PathBuf};

/// The subcommands of `rampart proposal`.
#[derive(Subcommand)]
pub enum ProposalCommand {
    /// Propose a change and vote for it. It replaces this member's proposal that has not passed
    Create {
        #[command(flatten)]
        home: HomeArguments,
        #[command(flatten)]
        actions: ActionArguments,
    },
    /// Print the proposals and requests, with their votes and what they wait for
    List(ListArguments),
    /// Vote on a proposal, or change this member's vote
    Vote {
        #[command(flatten)]
        home: HomeArguments,
        /// The ID that `list` prints
        proposal_id: EventId,
        choice: Choice,
    },
}

/// The value of a vote.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Choice {
    Yes,
    No,
}

/// The actions of a proposal.
#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct ActionArguments {
    /// Add the server of a descriptor.json; may be repeated
    #[arg(long = "add", value_name = "DESCRIPTOR_FILE")]
    additions: Vec<PathBuf>,
    /// Remove the member with this name or ID; may be repeated
    #[arg(long = "remove", value_name = "MEMBER")]
    removals: Vec<String>,
    /// Remove the members that this server has missed for so many days, as far as min_member_count allows
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u64).range(1..))]
    remove_absent_days: Option<u64>,
    /// Remove a member only together with the addition of a server; may be repeated
    #[arg(long = "replace", value_name = "MEMBER=DESCRIPTOR_FILE", value_parser = split_pair)]
    replacements: Vec<(String, String)>,
    /// Set a parameter; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = parse_parameter)]
    parameters: Vec<(String, ParameterValue)>,
    /// Raise the protocol version
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u32>,
    /// Start even if too few members may store the old history; that can lose pruned entries
    #[arg(long = "ignore-churn-limit")]
    ignores_churn_limit: bool,
}

/// Runs a subcommand of `rampart proposal`.
pub async fn run_proposal_command(command: ProposalCommand, output: Output) -> Result<()> {
    match command {
        ProposalCommand::Create { home, actions } => {
            create_proposal(&ControlSession::open(home).await?, actions, output).await
        }
        ProposalCommand::List(arguments) => {
            list_proposals(&arguments.create_client()?, output).await
        }
        ProposalCommand::Vote { home, proposal_id, choice } => {
            cast_vote(&ControlSession::open(home).await?, proposal_id, choice, output).await
        }
    }
}

async fn create_proposal(
    session: &ControlSession,
    arguments: ActionArguments,
    output: Output,
) -> Result<()> {
    let absent_members = match arguments.remove_absent_days {
        Some(day_count) => fetch_absent_members(session, day_count).await?,
        None => Vec::new(),
    };
    let actions = build_actions(&session.configuration, arguments, absent_members)
        .context("the proposal is invalid")?;
    let mut descriptors = actions.iter().filter_map(Action::get_descriptor).map(|it| &it.content);
    if let Some(descriptor) = descriptors.find(|it| session.is_used_key(&it.certificate_key)) {
        bail!(
            "the descriptor of {:?} has the certificate key of a former member, whose server deletes that key; create a new home with `rampart init`",
            descriptor.name
        );
    }
    let proposals = session.server.get_proposals().await?.body.proposals;
    let own_id = session.get_own_member().id;
    if let Some(previous) = proposals.iter().find(|it| it.progress.member_id == own_id) {
        let (id, is_equal) = (previous.progress.id, previous.actions == actions);
        match previous.progress.stage {
            // A repeated command must not discard the votes.
            StageName::Voting | StageName::Queued | StageName::Pending if is_equal => {
                return cast_vote(session, id, Choice::Yes, output).await;
            }
            StageName::Queued | StageName::Pending => bail!(
                "a member has one open proposal, and this member's proposal {id} has passed; \
                 another member must propose this change"
            ),
            _ => {}
        }
    }
    check_shard_holders(session, &actions).await?;
    let id = session.submit_record(&Record::Propose(actions)).await?;
    let proposal = fetch_proposal(session, id).await.context(
        "cannot find the new proposal; it has no effect while this member's previous one suspends erasures",
    )?;
    output.print_result(&proposal, describe_proposal(&proposal, &session.configuration.members))
}

/// Returns the members that the server has missed for `day_count` days, the longest absent first.
async fn fetch_absent_members(session: &ControlSession, day_count: u64) -> Result<Vec<MemberId>> {
    let mut members = session.server.get_members().await?.body.members;
    members.retain(|it| it.absent_days >= day_count);
    members.sort_by_key(|it| Reverse(it.absent_days));
    ensure!(
        !members.is_empty(),
        "the server has missed no member for {day_count} days; see `rampart member list`"
    );
    Ok(members.into_iter().map(|it| it.member.id).collect())
}

/// Adds the removals of `absent_members` while more than `min_member_count` members remain. It
/// always adds one, so that `plan_proposal` names that limit.
fn add_absent_removals(
    configuration: &Configuration,
    actions: &mut Vec<Action>,
    mut absent_members: Vec<MemberId>,
) {
    absent_members.retain(|id| {
        !actions.iter().any(|action| {
            matches!(action, Action::Remove(member_id) | Action::Replace { member_id, .. }
                if member_id == id)
        })
    });
    for (count, id) in absent_members.iter().enumerate() {
        actions.push(Action::Remove(*id));
        let result = plan_proposal(configuration, &*actions);
        if count > 0 && matches!(result, Err(ChangeError::TooFewMembers { .. })) {
            actions.pop();
            return print_diagnostic(format_args!(
                "warning: min_member_count keeps {} of the absent members; replace those",
                absent_members.len() - count
            ));
        }
    }
}

/// Returns the actions of `arguments`, if they apply to `configuration`.
fn build_actions(
    configuration: &Configuration,
    arguments: ActionArguments,
    absent_members: Vec<MemberId>,
) -> Result<Vec<Action>> {
    let mut actions = Vec::new();
    for path in &arguments.additions {
        actions.push(Action::Add(read_member_descriptor(path)?));
    }
    for name in &arguments.removals {
        actions.push(Action::Remove(find_member_id(configuration, name)?));
    }
    for (name, path) in &arguments.replacements {
        let member_id = find_member_id(configuration, name)?;
        actions.push(Action::Replace {
            member_id,
            descriptor: read_member_descriptor(path.as_ref())?,
        });
    }
    // `plan_proposal` refuses the same values, but its error does not name the parameter.
    let mut parameters = configuration.parameters.clone();
    parameters.extend(arguments.parameters.iter().cloned());
    Parameters::from_map(&parameters)?;
    actions.extend(
        arguments.parameters.into_iter().map(|(name, value)| Action::SetParameter { name, value }),
    );
    actions.extend(arguments.protocol_version.map(Action::SetProtocolVersion));
    actions.extend(arguments.ignores_churn_limit.then_some(Action::IgnoreChurnLimit));
    add_absent_removals(configuration, &mut actions, absent_members);
    let action_count = actions.len();
    ensure!(
        action_count <= MAX_ACTION_COUNT,
        "it has {action_count} actions; the limit is {MAX_ACTION_COUNT}"
    );
    match plan_proposal(configuration, &actions) {
        Ok(change) => {
            check_vote_hazards(configuration, &change)?;
            Ok(actions)
        }
        Err(error @ ChangeError::TooFewMembers { member_count: member_count @ 1.., .. }) => {
            bail!("{error}; replace members instead, or add --set min_member_count={member_count}")
        }
        Err(error) => Err(error.into()),
    }
}

fn read_member_descriptor(path: &Path) -> Result<Box<Signed<Descriptor>>> {
    let descriptor = read_descriptor(path)?;
    PeerAddress::parse_destination(&descriptor.content.address)
        .with_context(|| format!("{} is invalid", path.display()))?;
    Ok(Box::new(descriptor))
}

/// An ID takes precedence, so that no member can shadow another by its name.
fn find_member_id(configuration: &Configuration, text: &str) -> Result<MemberId> {
    let id = text.parse().ok().filter(|id| configuration.find_member(id).is_some());
    id.or_else(|| Some(configuration.members.iter().find(|member| member.name == text)?.id))
        .with_context(|| {
            format!("no member has the name or ID {text:?}; see `rampart member list`")
        })
}

async fn cast_vote(
    session: &ControlSession,
    proposal_id: EventId,
    choice: Choice,
    output: Output,
) -> Result<()> {
    let ProposalStatus { progress, actions, yes_votes, no_votes } =
        fetch_proposal(session, proposal_id).await?;
    if matches!(progress.stage, StageName::Void | StageName::Activated) {
        bail!("proposal {proposal_id} is {}: {}", progress.stage, progress.reason);
    }
    let is_yes = choice == Choice::Yes;
    if is_yes && let Ok(change) = plan_proposal(&session.configuration, &actions) {
        check_vote_hazards(&session.configuration, &change)
            .with_context(|| format!("proposal {proposal_id} is harmful"))?;
    }
    if !(if is_yes { yes_votes } else { no_votes }).contains(&session.own_index) {
        if is_yes {
            check_shard_holders(session, &actions).await?;
        }
        session.submit_record(&Record::Vote { proposal_id, is_yes }).await?;
    }
    print_proposal(session, proposal_id, output).await
}

async fn fetch_proposal(session: &ControlSession, id: EventId) -> Result<ProposalStatus> {
    let proposals = session.server.get_proposals().await?.body.proposals;
    proposals.into_iter().find(|proposal| proposal.progress.id == id).with_context(|| {
        format!("proposal {id} is unknown, replaced or expired; see `rampart proposal list`")
    })
}

async fn print_proposal(session: &ControlSession, id: EventId, output: Output) -> Result<()> {
    let proposal = fetch_proposal(session, id).await?;
    output.print_result(&proposal, describe_proposal(&proposal, &session.configuration.members))
}

async fn list_proposals(server: &ServerClient, output: Output) -> Result<()> {
    let (reply, members) = tokio::try_join!(server.get_proposals(), server.get_members())?;
    let members: Vec<_> = members.body.members.into_iter().map(|status| status.member).collect();
    let (proposals, requests) = (&reply.body.proposals, &reply.body.requests);
    let mut parts = vec![format!(
        "Proposals: {}. Requests: {}. The server is {}, on day {}.",
        proposals.len(),
        requests.len(),
        reply.label.state,
        reply.label.day
    )];
    parts.extend(proposals.iter().map(|proposal| describe_proposal(proposal, &members)));
    parts.extend(requests.iter().map(|request| {
        let action = match &request.action {
            RequestAction::RotateKeys(descriptor) => {
                format!("rotate to identity key {}", descriptor.content.identity_key)
            }
            RequestAction::SetOperatorKey(key) => format!("set the operator key to {key}"),
            RequestAction::Leave => "leave".to_owned(),
        };
        describe_progress("Request", &request.progress, [action])
    }));
    output.print_result(&reply, parts.join("\n\n"))
}

fn describe_proposal(proposal: &ProposalStatus, members: &[Member]) -> String {
    let describe_member = |id: &MemberId| match members.iter().find(|member| member.id == *id) {
        Some(member) => format!("{:?} ({id})", member.name),
        None => id.to_string(),
    };
    let describe_joiner = |Descriptor { name, identity_key, address, .. }: &Descriptor| {
        format!("{name:?} ({identity_key}) at {address:?}")
    };
    let actions = proposal.actions.iter().map(|action| match action {
        Action::Add(descriptor) => format!("add {}", describe_joiner(&descriptor.content)),
        Action::Remove(id) => format!("remove {}", describe_member(id)),
        Action::Replace { member_id, descriptor } => {
            format!(
                "replace {} with {}",
                describe_member(member_id),
                describe_joiner(&descriptor.content)
            )
        }
        Action::IgnoreChurnLimit => "ignore the churn limit".to_owned(),
        Action::SetParameter { name, value } => format!("set {name} = {value}"),
        Action::SetProtocolVersion(version) => format!("raise the protocol version to {version}"),
    });
    let votes = format!("votes: {} yes, {} no", proposal.yes_votes.len(), proposal.no_votes.len());
    describe_progress("Proposal", &proposal.progress, actions.chain([votes]))
}

/// Escapes each line, because a proposal's text is unchecked until it passes.
pub(super) fn describe_progress(
    kind: &str,
    progress: &ProgressStatus,
    details: impl IntoIterator<Item = String>,
) -> String {
    let ProgressStatus { id, member_name, stage, reason, expiry_day, .. } = progress;
    let title = format!("{kind} {id} by {member_name:?}, until day {expiry_day}");
    let lines = [title].into_iter().chain(details).chain([format!("{stage}: {reason}")]);
    lines.map(|line| escape_text(&line)).collect::<Vec<_>>().join("\n  ")
}

fn split_pair(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected two parts separated by =")?;
    Ok((name.trim().to_owned(), value.trim().to_owned()))
}

fn parse_parameter(text: &str) -> Result<(String, ParameterValue)> {
    let (name, value) = split_pair(text)?;
    Ok((name, value.parse().map_err(|reason: &str| anyhow!("{reason}"))?))
}
