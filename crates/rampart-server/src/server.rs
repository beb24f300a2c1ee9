//! Starts and stops one server.

mod membership;
mod mirror;

use crate::api::{ApiListeners, bind_unix_listener, build_stream_runtime};
use crate::drivers::Drivers;
use crate::health::{Health, monitor_disk_space, monitor_health};
use crate::logging::LogOutput;
use crate::network::{LinkSettings, Network, NetworkSetup};
use crate::rollback_detector::{RollbackDetector, StampRenewer};
use crate::{
    Config, ConsensusMachine, Extensions, Home, HomeKeyring, LedgerMachine, MachineWrapper,
    ServerHandle, generate_seed, get_version, read_clock, supervision,
};
use anyhow::{Context as _, Result, anyhow};
use futures::future::{join3, join5};
use rampart_core::Context;
use rampart_core::consensus::{ConfigurationSwitch, Consensus, ConsensusConfig, ConsensusSetup};
use rampart_core::ledger::{
    AccountRules, Application, HaltReason, Keyring, Ledger, LedgerConfig, LedgerStore,
};
use rampart_storage::{LogMaintenance, LogStore, Storage};

use rampart_types::{Digest, Transition};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::{pin::pin, sync::Arc, thread::JoinHandle, time::Duration};
use tokio::net::{TcpListener, TcpSocket};
use tokio::{task::spawn_blocking, time::timeout};

/// All peers may connect at once.
const LISTEN_BACKLOG: u32 = 4096;
/// The descriptors that clients cannot take: 256 for files, and 384 for handshakes of peers.
const RESERVED_DESCRIPTOR_COUNT: usize = 640;
/// One for a peer's link or a slow attempt to dial it, and three for the DNS lookup of a new attempt.
/// Any peer can announce a name, whatever `peers` lists.
const DESCRIPTORS_PER_PEER: usize = 4;
/// The wait for threads at a stop. Exiting without them is as safe as a crash.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs the server of `home` on the calling thread until SIGTERM or SIGINT.
///
/// A storage error after the start does not end the call: the API goes on serving as `halted`,
/// and the liveness check fails.
pub fn run_server(home: &Home, extensions: Extensions) -> Result<()> {
    // A core dump would contain the secret keys and erased bodies.
    setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })
        .context("cannot disable core dumps")?;
    let mut config = home.read_config()?;
    if let Some(adjust_config) = extensions.adjust_config {
        adjust_config(&mut config);
    }
    let log_output = LogOutput::start(&config).context("cannot start the log-output thread")?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .thread_name("blocking")
        // `spawn_blocking` panics if its pool is empty and the system refuses a new thread.
        .thread_keep_alive(Duration::from_secs(u32::MAX.into()))
        .enable_all()
        .build()
        .context("cannot start the asynchronous runtime")?;
    let stream_runtime = build_stream_runtime().context("cannot start the threads of streams")?;
    let stream_handle = stream_runtime.handle().clone();
    let result = match home.is_mirror(&config) {
        true => {
            runtime.block_on(mirror::serve_until_signal(home, config, &log_output, stream_handle))
        }
        false => runtime.block_on(serve_until_signal(
            home,
            config,
            extensions,
            &log_output,
            stream_handle,
        )),
    };
    drop(stream_runtime);
    runtime.shutdown_background();
    if result.is_ok() {
        tracing::info!("stopped");
    }
    log_output.flush_queue();
    result
}

/// What a server reads from its home before it listens.
struct OpenedHome {
    context: Context,
    keyring: Arc<HomeKeyring>,
    known_transitions: Vec<Transition>,
    storage: Storage,
    detector: RollbackDetector,
    api_descriptor_count: usize,
}

async fn serve_until_signal(
    home: &Home,
    mut config: Config,
    mut extensions: Extensions,
    log_output: &LogOutput,
    stream_runtime: tokio::runtime::Handle,
) -> Result<()> {
    let mut stop_signal = pin!(supervision::handle_signals(log_output)?);
    let opening = spawn_blocking({
        let (home, config) = (home.clone(), config.clone());
        move || open_home(&home, &config)
    });
    let OpenedHome {
        mut context,
        keyring,
        known_transitions,
        storage,
        detector,
        api_descriptor_count,
    } = tokio::select! {
        result = opening => result??,
        () = &mut stop_signal => return Ok(()),
    };
    if config.peers.is_empty() {
        let bound = config.compute_freshness_bound(context.federation.committee.get_size());
        config.freshness_bound_ms = Some(bound.as_millis() as u64);
    }
    if let Some(wrap_context) = extensions.wrap_context.as_mut().filter(|_| context.is_member()) {
        context = wrap_context(context);
    }
    let peer_listener = bind_listener("peer_listen_address", config.peer_listen_address)?;
    let api_listeners = bind_api_listeners(&config).await?;
    tracing::info!(
        version = get_version(),
        member_id = %keyring.get_member_id(),
        federation_id = %context.federation.id,
        position = storage.log_reader.get_log_size().0,
        peer_address = %config.peer_listen_address,
        api_address = %config.api_listen_address,
        "started"
    );

    let health = Health::new(log_output.stall_detector.clone());
    let handle = ServerHandle::new(
        context,
        Some(keyring.clone()),
        config,
        storage.log_reader.clone(),
        health,
    )?;

    let is_disk_copy = !detector.is_confirmed();
    let renewer = StampRenewer::new(detector, handle.clone());
    let (drivers, threads) = start_threads(
        home.clone(),
        &handle,
        (&keyring, known_transitions),
        storage,
        is_disk_copy,
        peer_listener,
        extensions,
    )?;
    let result = tokio::select! {
            result = crate::api::serve(api_listeners, handle.clone(),  home.clone(), api_descriptor_count, stream_runtime) => {
                result.context("the API has failed").map(|()| None) }
    epoch = membership::wait_for_later_epoch(&handle, home) => Ok(Some(epoch)),
            _ = join5(
                join3(renewer.clone().renew_regularly(), membership::maintain_home(handle.clone(), home.clone(), drivers.clone()), membership::store_addresses(&handle, home)),
                crate::data_owner::write_owner_once_current(handle.clone(), home.get_data_directory()),
                monitor_health(handle.clone()),
                monitor_disk_space(handle.clone(), home.get_data_directory()),
                supervision::notify_systemd(handle.clone(), home.get_data_directory()),
            ) => unreachable!("the monitors never return"),
            () = stop_signal => Ok(None), };
    let renew_stamps = renewer.prepare_last_renewal();
    drivers.stop();
    // A panic has aborted the process or, with unwinding, was caught by `spawn_thread`.
    let joining = spawn_blocking(move || {
        threads.into_iter().for_each(|thread| drop(thread.join()));
        renew_stamps();
    });
    if timeout(STOP_TIMEOUT, joining).await.is_err() {
        tracing::warn!("a thread is still blocked after {STOP_TIMEOUT:?}; stopping without it");
    }
    result?.map_or(Ok(()), |epoch| mirror::restart_in_epoch(home, &handle, epoch, log_output))
}

fn open_home(home: &Home, config: &Config) -> Result<OpenedHome> {
    anyhow::ensure!(
        home.get_genesis_path().exists(),
        "{} is missing; `rampart genesis finish` installs it",
        home.get_genesis_path().display()
    );
    let federation = Arc::new(home.read_federation()?);
    let keys = home.read_member_keys()?;
    // The founders dial a server that joins later, and the log has the addresses of all others.
    if !config.peers.is_empty()
        || crate::data_owner::find_founder(&federation, keys.member_id).is_some()
    {
        config
            .validate_peer_count(federation.committee)
            .with_context(|| format!("{} is invalid", home.get_config_path().display()))?;
    }
    let known_transitions = home.read_chain()?;
    let changes =
        known_transitions.iter().map(|it| &it.change).filter(|it| it.dealings_digest.is_some());
    let member_count = changes.fold(federation.committee.get_size(), |count, it| {
        (count + it.members.len()).saturating_sub(it.removed_members.len())
    });
    let api_descriptor_count =
        raise_descriptor_limit(member_count.min(rampart_types::MAX_SERVER_COUNT))?;
    let keyring = Arc::new(HomeKeyring::open(home, config.select_signature_backend()?)?);
    let context = keyring.build_first_context(federation.clone())?;
    let storage = home.open_server_storage(&federation, keys, config)?;
    let detector = RollbackDetector::open(home);
    if let Some(doubt) = detector.get_doubt() {
        tracing::warn!("data/ is unconfirmed, because {doubt}");
    }
    Ok(OpenedHome { context, keyring, known_transitions, storage, detector, api_descriptor_count })
}

/// Returns the number of descriptors that files and peers leave for clients.
fn raise_descriptor_limit(peer_count: usize) -> Result<usize> {
    let limit = getrlimit(Resource::Nofile);
    // A failure matters only if the limit stays too low, which is checked next.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let reserved_count = RESERVED_DESCRIPTOR_COUNT + DESCRIPTORS_PER_PEER * peer_count;
    let required_count = reserved_count + crate::api::MIN_DESCRIPTOR_COUNT;
    anyhow::ensure!(
        limit >= required_count,
        "the limit on open files (ulimit -n) is {limit}; expected at least {required_count}"
    );
    Ok(limit - reserved_count)
}

async fn bind_api_listeners(config: &Config) -> Result<ApiListeners> {
    let tcp = bind_listener("api_listen_address", config.api_listen_address)?;
    let Some(path) = &config.api_socket_path else { return Ok(ApiListeners { tcp, unix: None }) };
    let unix = (bind_unix_listener(path).await)
        .with_context(|| format!("cannot listen on {} (api_socket_path)", path.display()))?;
    Ok(ApiListeners { tcp, unix: Some(unix) })
}

/// `[::]` stands for every interface: it includes IPv4, and means `0.0.0.0` on a host without IPv6.
fn bind_listener(config_key: &str, address: SocketAddr) -> Result<TcpListener> {
    let bind = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if address.is_ipv6() {
            socket2::SockRef::from(&socket).set_only_v6(false)?;
        }
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    let lacks_ipv6 = address.ip() == Ipv6Addr::UNSPECIFIED && TcpSocket::new_v6().is_err();
    bind(if lacks_ipv6 { (Ipv4Addr::UNSPECIFIED, address.port()).into() } else { address })
        .with_context(|| format!("cannot listen on {address} ({config_key})"))
}

/// Returns the threads to join at the stop. Each machine is built on its own thread, so that the
/// API serves the stored log meanwhile.
fn start_threads(
    home: Home,
    handle: &ServerHandle,
    (keyring, known_transitions): (&HomeKeyring, Vec<Transition>),
    storage: Storage,
    is_disk_copy: bool,
    peer_listener: TcpListener,
    extensions: Extensions,
) -> Result<(Arc<Drivers>, Vec<JoinHandle<()>>)> {
    let Storage { wal, wal_contents, log_store, maintenance, .. } = storage;
    let context = handle.get_context();
    let config = handle.get_config().build_consensus_config(context.federation.committee);
    let setup = NetworkSetup {
        federation: context.federation.clone(),
        own_id: keyring.get_member_id(),
        identity_seeds: keyring.list_identity_seeds(),
        addresses: handle.get_config().peers.clone(),
        settings: LinkSettings::new(&context.federation, &config),
        peers: handle.0.peers.clone(),
        counters: handle.0.metrics.network.clone(),
        inboxes: handle.0.inboxes.clone(),
    };
    let (network, run_network) = Network::start(setup, peer_listener)?;
    let drivers = Drivers::new(handle.clone(), Some(network))?;
    // Consensus must not take a step before the ledger reports an earlier halt.
    if let Some(reason) = HaltReason::read_record(&log_store, context.federation.epoch)? {
        drivers.handle_ledger_halt(reason);
    }

    let Extensions { application, mut wrap_context, mut wrap_consensus, wrap_ledger, .. } =
        extensions;
    let setup = ConsensusSetup {
        context: context.clone(),
        config: config.clone(),
        wal: wal_contents,
        head: log_store.get_head(),
        is_disk_copy,
    };
    let (server_config, process_seed) = (handle.get_config().clone(), generate_seed()?);
    let create_machine = move |setup: ConsensusSetup, now| -> ConsensusMachine {
        let ConsensusSetup { mut context, config, wal, head, is_disk_copy } = setup;
        let number = context.federation.configuration.number.0;
        if let Some(wrap) = wrap_context.as_mut().filter(|_| number > 0) {
            context = wrap(context);
        }
        let config = ConsensusConfig {
            recovery_grace_period: config.recovery_grace_period,
            ..server_config.build_consensus_config(context.federation.committee)
        };
        let seed = Digest::compute_sha256(&[&process_seed, &number.to_le_bytes()]).0;
        let mut consensus = Consensus::new(context.clone(), config.clone(), wal, head, seed, now);
        if is_disk_copy {
            consensus.mark_disk_as_copy();
        }
        match &mut wrap_consensus {
            Some(wrap) => wrap(consensus, &context, &config),
            None => Box::new(consensus),
        }
    };
    let run_consensus = move |drivers: &Drivers| {
        let machine = ConfigurationSwitch::new(setup, Box::new(create_machine), read_clock());
        drivers.run_consensus(Box::new(machine));
        Ok(())
    };
    let ledger_thread = start_ledger(
        &drivers,
        handle,
        home,
        (log_store, known_transitions),
        maintenance,
        application,
        wrap_ledger,
    )?;
    let threads = vec![
        drivers.spawn_thread("network", |_| {
            run_network().map_err(|error| anyhow!("cannot poll peer links: {error}"))
        })?,
        drivers.spawn_thread("wal", |drivers| drivers.run_wal(wal))?,
        ledger_thread,
        drivers.spawn_thread("consensus", run_consensus)?,
    ];
    Ok((drivers, threads))
}

/// Starts the threads of the ledger and of maintenance, and returns the first.
fn start_ledger(
    drivers: &Arc<Drivers>,
    handle: &ServerHandle,
    home: Home,
    (mut log_store, known_transitions): (LogStore, Vec<Transition>),
    maintenance: LogMaintenance,
    application: Option<Box<dyn Application>>,
    wrap_ledger: Option<MachineWrapper<LedgerMachine>>,
) -> Result<JoinHandle<()>> {
    crate::stores::start_stores(handle, &home, &mut log_store)?;
    let context = handle.get_context().clone();
    let config = handle.get_config().build_consensus_config(context.federation.committee);
    let ledger_config = LedgerConfig {
        keyring: handle.0.keyring.clone().map(|keyring| keyring as _),
        known_transitions,
        known_addresses: (!handle.uses_upstreams())
            .then(|| home.read_known_addresses(&context.federation, handle.get_config())),
        history_bytes_per_second: handle
            .get_config()
            .get_history_bytes_per_second(context.federation.committee),
        upstream_count: handle.uses_upstreams().then(|| handle.get_config().upstreams.len()),
        ..build_ledger_config(handle.get_config(), &config)
    };
    let application = application
        .unwrap_or_else(|| Box::new(AccountRules::new(context.federation.get_parameters())));
    let run_ledger = move |drivers: &Drivers| {
        let (store, seed) = (Box::new(log_store), generate_seed()?);
        let mut machine: LedgerMachine = Box::new(Ledger::new(
            context.clone(),
            ledger_config,
            store,
            application,
            seed,
            read_clock(),
        )?);
        if let Some(mut wrap) = wrap_ledger.filter(|_| context.is_member()) {
            machine = wrap(machine, &context, &config);
        }
        drivers.run_ledger(machine);
        Ok(())
    };

    // Maintenance is not joined: a step may be long, and the log tolerates its interruption.
    drivers
        .spawn_thread("maintenance", move |drivers| drivers.run_maintenance(&maintenance, home))?;
    drivers.spawn_thread("ledger", run_ledger)
}

fn build_ledger_config(config: &Config, consensus: &ConsensusConfig) -> LedgerConfig {
    let defaults = LedgerConfig::default();
    LedgerConfig {
        request_timeout: defaults.request_timeout.max(consensus.round_interval * 4),
        chunk_bytes: LedgerConfig::compute_chunk_bytes(consensus.upload_bytes_per_second),
        disk_limit: Some(config.max_disk_bytes.unwrap_or_default()),
        // A queued job for each running one keeps all cores busy.
        max_verification_job_count: config.get_worker_thread_count() * 2,
        ..defaults
    }
}
