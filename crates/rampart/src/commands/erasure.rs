//! `rampart erasure`: the orders that erase bodies on all servers (E4).

use super::connection::{ConnectionArguments, retry_first_requests};
use super::control_session::ListArguments;
use super::keygen::read_key_file;
use crate::output::Output;
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use rampart_client::{FederationClient, RetryConfig, SubmitOutcome};
use rampart_types::api::{ErasuresReply, Labelled};
use rampart_types::{
    Entry, EntryContent, ErasureTarget, EventKind, MAX_JSON_INTEGER, MAX_ORDER_TARGET_COUNT,
    Position, Record, Verdict, encode,
};
use std::{collections::BTreeSet, path::PathBuf};

/// The subcommands of `rampart erasure`.
#[derive(Subcommand)]
pub enum ErasureCommand {
    /// Sign an order with a key of the erasure policy; enough equal orders erase the bodies on all servers
    Approve(ApproveArguments),
    /// List the erasure policy and the open orders
    List(ListArguments),
}

/// The arguments of `rampart erasure approve`.
#[derive(Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The key file of a key in the parameter erasure_policy.keys
    #[arg(long = "key", value_name = "FILE")]
    key_path: PathBuf,
    /// The position of an event whose body to erase; may be repeated, up to 256 times
    #[arg(long = "position", value_name = "P", required_unless_present = "order_position",
          value_parser = clap::value_parser!(u64).range(1..=MAX_JSON_INTEGER))]
    positions: Vec<u64>,
    /// Sign the same targets as the order at this position, which `erasure list` shows
    #[arg(long = "order", value_name = "P", conflicts_with = "positions",
          value_parser = clap::value_parser!(u64).range(1..=MAX_JSON_INTEGER))]
    order_position: Option<u64>,
}

/// Runs a subcommand of `rampart erasure`.
pub async fn run_erasure_command(command: ErasureCommand, output: Output) -> Result<()> {
    match command {
        ErasureCommand::Approve(arguments) => approve_order(&arguments, output).await,
        ErasureCommand::List(arguments) => {
            let reply = arguments.create_client()?.get_erasures().await?;
            output.print_result(&reply, describe_erasures(&reply))
        }
    }
}

async fn approve_order(arguments: &ApproveArguments, output: Output) -> Result<()> {
    let signer = read_key_file(&arguments.key_path)?;
    let positions = BTreeSet::from_iter(arguments.positions.iter().copied().map(Position));
    ensure!(
        positions.len() <= MAX_ORDER_TARGET_COUNT,
        "the order has {} positions, but the limit is {MAX_ORDER_TARGET_COUNT}; split it",
        positions.len()
    );
    let (client, state) = retry_first_requests(async || {
        let client = arguments.connection.connect(RetryConfig::default()).await?;
        let state = client.fetch_erasures().await?.body;
        Ok((client, state))
    })
    .await?;
    let policy = state.policy.context(
        "the federation has no erasure policy; set one with `rampart proposal create --set erasure_policy.keys=...`",
    )?;
    let key = signer.get_account_key();
    ensure!(policy.keys.contains(&key), "the key {key} is not in erasure_policy.keys");
    let targets = match arguments.order_position {
        Some(position) => fetch_order_targets(&client, Position(position)).await?,
        None => {
            let mut targets = Vec::new();
            for position in positions {
                targets.push(build_target(&fetch_entry(&client, position).await?)?);
            }
            targets
        }
    };
    let (target_count, limit) = (targets.len() as u64, policy.daily_target_limit);
    ensure!(
        target_count <= limit,
        "the order has {target_count} targets, but erasure_policy.daily_target_limit is {limit}; split it"
    );
    let event = client
        .sign_event(&signer, EventKind::Control, &encode(&Record::Order(targets.clone())))
        .await?;
    let entry = match client.submit(&event).await {
        SubmitOutcome::Saved(saved) => saved.get_entry().clone(),
        SubmitOutcome::Expired => bail!("the order has expired unsaved; repeat the command"),
        SubmitOutcome::Refused(refusal) => bail!("the order was refused: {refusal}"),
        SubmitOutcome::Unknown(refusal) => {
            bail!("the order may still be saved, and a repetition is harmless: {refusal}")
        }
    };
    let (position, is_approved) = (
        entry.position,
        matches!(entry.content, EntryContent::Event { verdict: Verdict::Approved, .. }),
    );
    let text = if is_approved {
        let day = entry.day + policy.grace_days;
        format!(
            "The order at position {position} is approved. Servers withhold its bodies now, and erase them on day {day}."
        )
    } else {
        let state =
            client.fetch_erasures().await.ok().filter(|it| it.label.committed_position >= position);
        let key_count = state.map(|reply| {
            let mut orders = reply.body.unapproved_orders.into_iter();
            orders
                .find(|order| {
                    order.position >= position
                        && order.target_count == target_count
                        && order.keys.contains(&key)
                })
                .map(|it| it.keys.len() as u64)
        });
        match key_count {
            Some(Some(count)) if count < policy.threshold => format!(
                "The order at position {position} has {count} of {} keys. The others sign it with `rampart erasure approve --order {position}`.",
                policy.threshold
            ),
            Some(Some(_)) => format!(
                "The order at position {position} exceeds today's limit of {limit} targets. Repeat the command on a later day."
            ),
            Some(None) => format!(
                "The order at position {position} has no effect, because its targets are approved or erased already."
            ),
            None => format!(
                "The order at position {position} is saved without an approval. See `rampart erasure list`."
            ),
        }
    };
    let result =
        serde_json::json!({ "position": position, "is_approved": is_approved, "targets": targets });
    output.print_result(&result, text)
}

async fn fetch_entry(client: &FederationClient, position: Position) -> Result<Entry> {
    client
        .fetch_entry(position)
        .await
        .with_context(|| format!("cannot read the entry at position {position}"))
}

fn build_target(entry: &Entry) -> Result<ErasureTarget> {
    let position = entry.position;
    let target = ErasureTarget::from_entry(entry).with_context(|| {
        format!("position {position} is a day_end entry or an authorized control event, which no order erases")
    })?;
    ensure!(
        entry.get_event().is_some_and(|event| event.get_body_length() > 0),
        "the event at position {position} has an empty body"
    );
    Ok(target)
}

async fn fetch_order_targets(
    client: &FederationClient,
    position: Position,
) -> Result<Vec<ErasureTarget>> {
    let entry = fetch_entry(client, position).await?;
    let event = entry.get_event().filter(|_| entry.is_control_record());
    match event.and_then(|event| Record::decode(event.get_body())) {
        Some(Record::Order(targets)) => Ok(targets),
        _ => bail!(
            "the entry at position {position} is no order; `rampart erasure list` shows the orders"
        ),
    }
}

fn describe_erasures(Labelled { label, body: reply }: &Labelled<ErasuresReply>) -> String {
    let mut lines = match &reply.policy {
        None => vec!["The federation has no erasure policy.".to_owned()],
        Some(policy) => {
            let mut lines = vec![format!(
                "Policy: {} of {} keys, {} days of grace; {} of {} targets approved on day {}",
                policy.threshold,
                policy.keys.len(),
                policy.grace_days,
                reply.day_target_count,
                policy.daily_target_limit,
                label.day
            )];
            lines.extend(policy.keys.iter().map(|key| format!("  key {key}")));
            lines
        }
    };
    if reply.is_enactment_suspended {
        lines.push("A change of the policy has passed, or this server cannot rule that out. It suspends enactments, and its activation cancels the open orders.".to_owned());
    }
    for order in &reply.unapproved_orders {
        let keys: Vec<_> = order.keys.iter().map(|key| key.to_string()[..12].to_owned()).collect();
        lines.push(format!(
            "Order {}: {} targets, unapproved, signed by {}",
            order.position,
            order.target_count,
            keys.join(", ")
        ));
    }
    for order in &reply.approved_orders {
        lines.push(format!(
            "Order {}: {} targets, approved, to be enacted on day {}",
            order.position, order.target_count, order.enactment_day
        ));
    }
    lines.push(format!(
        "Enacted: {} targets, of which this server has yet to remove {}",
        reply.enacted_target_count, reply.unremoved_target_count
    ));
    lines.join("\n")
}
