//! The `liar` command: a real server process that lies.

use super::late_pong::LatePongLiar;
use super::{Behaviour, LiarPlan, LyingConsensus, LyingLedger, create_event_signer};
use anyhow::ensure;
use rampart_core::Context;
use rampart_server::{Extensions, Home, run_server};
use rampart_types::{Round, ServerIndex, ServerSet};
use std::path::PathBuf;
use std::sync::Arc;

/// The arguments of `liar`.
#[derive(clap::Args)]
pub struct LiarArguments {
    /// The server's home directory, as for `rampart run`.
    #[arg(long)]
    home: PathBuf,
    /// One or more behaviours, separated by commas.
    #[arg(long, value_name = "NAME", value_delimiter = ',', required = true)]
    behaviour: Vec<Behaviour>,
    /// The indexes of the other liars, separated by commas. This server's may be among them.
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    accomplices: Vec<u16>,
    /// Seeds the choices that accomplices share. All of them need the same value.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The round before which no behaviour applies [default: twins from a round below 24, by the
    /// seed, partial batches from round 24, and the rest at once].
    #[arg(long, alias = "first-twin-round", value_name = "ROUND")]
    onset_round: Option<u64>,
}

/// Runs a lying server until SIGTERM or SIGINT.
pub fn run_liar(arguments: LiarArguments) -> anyhow::Result<()> {
    let LiarArguments { home, behaviour, accomplices, seed, onset_round } = arguments;
    let home = Home::new(home);
    let server_count = home.read_federation()?.committee.get_size();
    for index in &accomplices {
        ensure!(
            usize::from(*index) < server_count,
            "accomplice {index} is not a member; the federation has {server_count} servers"
        );
    }
    let accomplices: ServerSet = accomplices.into_iter().map(ServerIndex).collect();
    // The server wraps its context first, so the plan gets the truthful signer.
    let plans = Arc::new(parking_lot::Mutex::new(std::collections::BTreeMap::new()));
    let get_plan = move |context: &Context| {
        let create_plan = || {
            LiarPlan::new(&behaviour, accomplices, context, seed)
                .with_onset_round(onset_round.map(Round))
        };
        plans
            .lock()
            .entry(context.federation.configuration.number)
            .or_insert_with(create_plan)
            .clone()
    };
    let (get_consensus_plan, get_ledger_plan) = (get_plan.clone(), get_plan.clone());
    let extensions = Extensions {
        adjust_config: None,
        application: None,
        wrap_context: Some(Box::new(move |context| {
            let plan = get_plan(&context);
            tracing::warn!(behaviours = ?plan.get_behaviours(), ?accomplices, "this server lies");
            Context { signer: plan.wrap_signer(context.signer.clone()), ..context }
        })),
        wrap_consensus: Some(Box::new(move |inner, context, config| {
            let (plan, sign_event) =
                (get_consensus_plan(context), create_event_signer(context.federation.id));
            let liar =
                LyingConsensus::new(plan.clone(), context.clone(), config, inner, sign_event);
            Box::new(LatePongLiar::new(plan, liar))
        })),
        wrap_ledger: Some(Box::new(move |inner, context, _| {
            Box::new(LyingLedger::new(get_ledger_plan(context), inner).deceive_joiners())
        })),
    };
    run_server(&home, extensions)
}
