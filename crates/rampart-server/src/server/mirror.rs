//! Starts and stops a mirror: the ledger and the API, without keys, peer links or consensus (M11).

use super::{STOP_TIMEOUT, bind_api_listeners, raise_descriptor_limit, start_ledger};
use crate::drivers::Drivers;
use crate::health::{Health, monitor_disk_space, monitor_health};
use crate::logging::LogOutput;
use crate::upstream::{Resume, VOID_TRANSITION_VARIABLE, VoidTransition};
use crate::{Config, EpochState, Home, ServerHandle, get_version, supervision, upstream};
use anyhow::{Context as _, Result};
use futures::future::join4;
use rampart_core::{Context, ledger::HaltReason};
use rampart_storage::Storage;
use rampart_types::{Epoch, crypto::FederationVerifier};
use std::{os::unix::process::CommandExt, pin::pin, process::Command, sync::Arc};
use tokio::{task::spawn_blocking, time::timeout};

pub(super) async fn serve_until_signal(
    home: &Home,
    mut config: Config,
    log_output: &LogOutput,
    stream_runtime: tokio::runtime::Handle,
) -> Result<()> {
    let mut stop_signal = pin!(supervision::handle_signals(log_output)?);
    let api_descriptor_count = raise_descriptor_limit(0)?;
    let opening = spawn_blocking({
        let (home, config) = (home.clone(), config.clone());
        move || open_home(&home, &config)
    });
    let (context, Storage { log_store, log_reader, maintenance, .. }) = tokio::select! {
        result = opening => result??,
        () = &mut stop_signal => return Ok(()),
    };
    let federation = context.federation.clone();
    // The upstreams' staleness counts toward this bound, so its default is theirs.
    let bound = config.compute_freshness_bound(federation.committee.get_size());
    config.freshness_bound_ms = Some(bound.as_millis() as u64);
    let listeners = bind_api_listeners(&config).await?;
    tracing::info!(
        version = get_version(),
        upstream_count = config.upstreams.len(),
        federation_id = %federation.id,
        position = log_reader.get_log_size().0,
        api_address = %config.api_listen_address,
        "started as a mirror"
    );

    let health = Health::new(log_output.stall_detector.clone());
    let handle = ServerHandle::new(context, None, config, log_reader, health)?;
    // The ledger's reports have no reader.
    handle.0.inboxes.consensus.close();
    let drivers = Drivers::new(handle.clone(), None)?;
    if let Some(reason) = HaltReason::read_record(&log_store, federation.epoch)? {
        drivers.handle_ledger_halt(reason);
    }
    let ledger_thread = start_ledger(
        &drivers,
        &handle,
        home.clone(),
        (log_store, home.read_chain()?),
        maintenance,
        None,
        None,
    )?;
    let wait_for_restart = async {
        match upstream::follow_upstreams(&handle).await {
            Resume::Proven(epoch, void_transition) => (epoch, void_transition),
            Resume::Unproven(void_transition) => {
                let path = home.get_chain_path();
                tracing::error!(path = %path.display(), "if a resume has voided a change of the members, delete this file and data/");
                drivers.handle_ledger_halt(void_transition.build_halt_reason());
                std::future::pending().await
            }
        }
    };
    let result = tokio::select! {
        result = crate::api::serve(listeners, handle.clone(), home.clone(), api_descriptor_count, stream_runtime) => {
            result.context("the API has failed").map(|()| None)
        }
        restart = wait_for_restart => Ok(Some(restart)),
        _ = join4(super::membership::maintain_home(handle.clone(), home.clone(), drivers.clone()), monitor_health(handle.clone()),
            monitor_disk_space(handle.clone(), home.get_data_directory()),
            supervision::notify_systemd(handle.clone(), home.get_data_directory()),
        ) => unreachable!("the monitors never return"),
        () = stop_signal => Ok(None),
    };
    drivers.stop();
    // Exiting without the thread is as safe as a crash.
    let _ = timeout(STOP_TIMEOUT, spawn_blocking(move || ledger_thread.join())).await;
    result?.map_or(Ok(()), |restart| restart_process(home, &handle, restart, log_output))
}

fn open_home(home: &Home, config: &Config) -> Result<(Context, Storage)> {
    let federation = Arc::new(home.read_federation()?);
    let verifier = FederationVerifier::new(federation.clone())
        .context("genesis.json is invalid")?
        .with_signature_backend(config.select_signature_backend()?);
    let mut storage = home.open_mirror_storage(&federation, config)?;
    if let Some(void_transition) = VoidTransition::read_environment()? {
        void_transition.remove_transitions(home, &mut storage.log_store)?;
    }
    Ok((Context::for_non_member(federation, Arc::new(verifier)), storage))
}

/// Replaces this process under its ID. The epoch is constant in a process, as it is for a member.
pub(super) fn restart_in_epoch(
    home: &Home,
    handle: &ServerHandle,
    epoch: Epoch,
    log_output: &LogOutput,
) -> Result<()> {
    restart_process(home, handle, (epoch, None), log_output)
}

fn restart_process(
    home: &Home,
    handle: &ServerHandle,
    (epoch, void_transition): (Epoch, Option<VoidTransition>),
    log_output: &LogOutput,
) -> Result<()> {
    home.write_epoch_state(
        handle.get_federation().id,
        EpochState { epoch, ..EpochState::default() },
    )?;
    tracing::info!(%epoch, "the federation has resumed in a later epoch; restarting in it");
    log_output.flush_queue();
    let mut arguments = std::env::args_os();
    let program = arguments.next().context("the process has no program name")?;
    let mut command = Command::new(program);
    match void_transition {
        Some(it) => command.env(VOID_TRANSITION_VARIABLE, serde_json::to_string(&it)?),
        None => command.env_remove(VOID_TRANSITION_VARIABLE),
    };
    Err(command.args(arguments).exec()).context("cannot restart in the new epoch")
}
