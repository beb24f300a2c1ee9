//! Acts as every operator of a development cluster, in `rampart cluster add` and `remove`.

use super::control_session::ControlSession;
use crate::cluster::{Cluster, ServerRecord, list_running_members};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rampart_client::ServerClient;
use rampart_core::ledger::control::plan_proposal;
use rampart_server::Home;
use rampart_types::api::StageName;
use rampart_types::crypto::ceremony::Descriptor;
use rampart_types::{
    Action, Committee, Configuration, ConfigurationNumber, MIN_MEMBER_COUNT_NAME, MemberId,
    ParameterValue, Record,
};
use std::time::{Duration, Instant};

/// Covers a joiner's download of a development cluster's log.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_VOTE_COUNT: usize = 16;

/// A running member's home, and the URL of its API.
type RunningMember = (Home, String);

/// Fails unless `members` are enough to pass a proposal, and returns that number.
pub(super) async fn check_quorum(members: &[RunningMember]) -> Result<usize> {
    let member_count = ServerClient::new(&members[0].1)?.get_members().await?.body.members.len();
    let quorum = Committee::new(member_count).context("the server reports no member")?.get_quorum();
    ensure!(
        members.len() >= quorum,
        "{} of {member_count} members run, but a proposal needs {quorum}",
        members.len()
    );
    Ok(quorum)
}

/// Makes the running joiner `server` a member.
pub(super) async fn add_member(members: &[RunningMember], server: &ServerRecord) -> Result<()> {
    let home = Home::new(&server.home);
    let (keys, address) = (home.read_member_keys()?, home.read_config()?.peer_listen_address);
    let descriptor =
        Descriptor::sign(format!("server-{}", server.index), address.to_string(), &keys.secrets)?;
    activate_proposal(members, |_| Ok(vec![Action::Add(Box::new(descriptor))])).await.map(drop)
}

/// Removes the member `server`, and returns the first configuration without it.
pub(super) async fn remove_member(
    cluster: &Cluster,
    server: &ServerRecord,
) -> Result<ConfigurationNumber> {
    let mut members = list_running_members(cluster).await?;
    // The proposal of a removed member vanishes at its activation.
    members.sort_by_key(|(_, url)| *url == server.api_url);
    let founder = cluster
        .load_federation()?
        .configuration
        .members
        .get(server.index.as_usize())
        .map(|it| it.id);
    let (home, name) = (Home::new(&server.home), format!("server-{}", server.index));
    let known_id: Option<MemberId> =
        founder.or_else(|| Some(home.read_member_keys().ok()?.member_id));
    let build_actions = |configuration: &Configuration| {
        // The home of a later member may be gone.
        let member = configuration
            .members
            .iter()
            .find(|it| known_id.map_or(it.name == name, |id| it.id == id));
        let member = member.with_context(|| format!("server {} is no member", server.index))?;
        let count = configuration.members.len() as u64 - 1;
        ensure!(count > 0, "server {} is the last member", server.index);
        let value = ParameterValue::Integer(count.min(configuration.get_min_member_count()));
        Ok(vec![
            Action::Remove(member.id),
            Action::SetParameter { name: MIN_MEMBER_COUNT_NAME.into(), value },
        ])
    };
    activate_proposal(&members, build_actions).await
}

/// Proposes with the first of `members`, votes with a quorum, and waits for the activation.
async fn activate_proposal(
    members: &[RunningMember],
    build_actions: impl FnOnce(&Configuration) -> Result<Vec<Action>>,
) -> Result<ConfigurationNumber> {
    let quorum = check_quorum(members).await?;
    // All ask the proposer's server, so none is behind the proposal.
    let open_session = async |home: &Home| {
        ControlSession::open_home(home.clone(), Some(members[0].1.clone())).await
    };
    let session = open_session(&members[0].0).await?;
    let actions = build_actions(&session.configuration)?;
    plan_proposal(&session.configuration, &actions).context("the change is invalid")?;
    let proposal_id = session.submit_record(&Record::Propose(actions)).await?;
    let votes = stream::iter(&members[1..quorum]).map(async |(home, _)| {
        open_session(home).await?.submit_record(&Record::Vote { proposal_id, is_yes: true }).await
    });
    votes.buffer_unordered(MAX_CONCURRENT_VOTE_COUNT).try_collect::<Vec<_>>().await?;
    let started_at = Instant::now();
    loop {
        let proposals = session.server.get_proposals().await?.body.proposals;
        let progress = proposals.into_iter().map(|it| it.progress).find(|it| it.id == proposal_id);
        let progress = progress.context("the proposal has expired, or an earlier one of its member has passed and is still open")?;
        match progress.stage {
            StageName::Activated => {
                return Ok(session.server.get_members().await?.body.configuration_number);
            }
            StageName::Void => bail!("the proposal is void: {}", progress.reason),
            _ if started_at.elapsed() > CHANGE_TIMEOUT => {
                bail!("timed out after {CHANGE_TIMEOUT:?}: {}", progress.reason)
            }
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
