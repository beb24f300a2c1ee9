//! The HTTP API. `docs/api.md` specifies it.
//!
//! Its tasks never verify a signature or read the disk. The calling thread accepts connections,
//! dispatches checks and resolves pending events. Requests run on threads of their own.

mod admission;
mod chunk_cache;
mod compression;
mod control;
mod dashboard;
mod entry_query;
mod erasures;
mod events;
mod evidence;
mod fair_queue;
mod limits;
mod live_window;
mod member_monitor;
mod membership;
mod metrics;
mod order_gate;
mod outcome_channel;
mod pages;
mod pending;
mod quotas;
mod read_pool;
mod reads;
mod reply;
mod request;
mod route;
mod sender_usage;
mod service;
mod shares;
mod signature_check;
mod slot_map;
mod snapshot;
mod startup;
mod status;
mod stream;
mod stripes;
mod submission_queue;
mod sync;
mod transport;

pub use limits::MIN_DESCRIPTOR_COUNT;
#[doc(hidden)]
pub use pages::parse_page_filter;
pub(crate) use pages::read_page;
pub use transport::{ApiListeners, bind_unix_listener, build_stream_runtime};
#[doc(hidden)]
pub use transport::{Http1Request, read_http1_requests};

use crate::ServerHandle;
use crate::pool::{Priority, WorkerPool};
use futures::FutureExt;
pub(crate) use member_monitor::MemberReport;
use parking_lot::Mutex;
use rampart_core::ledger::StoreError;
use rampart_storage::LogReader;
use rampart_types::api::{ErrorCode, ErrorReply};

use shares::{Lease, ShareTable};
use std::sync::{Arc, Weak};
use tokio::sync::mpsc;

/// What all requests share.
struct Api {
    handle: ServerHandle,

    limits: limits::ApiLimits,
    shares: Arc<ShareTable>,
    quotas: Arc<Mutex<quotas::Quotas>>,
    control_quotas: Mutex<control::ControlQuotas>,
    sender_usage: Mutex<sender_usage::SenderUsage>,
    signature_checker: signature_check::SignatureChecker,
    metrics: metrics::ApiMetrics,
    pending: Mutex<pending::PendingTable>,
    /// The size of all events that consensus has got from this process.
    submitted_bytes: Mutex<u64>,
    /// Each queued submission holds a lease, which bounds the queue.
    submissions: mpsc::UnboundedSender<admission::Submission>,
    live_window: Mutex<live_window::LiveWindow>,
    /// Lives as long as some stream uses it.
    chunk_cache: Mutex<Weak<chunk_cache::ChunkCache>>,
    read_pools: read_pool::ReadPools,
    /// Looks up the events of submissions that are refused, while the workers are busy.
    refusal_pool: Arc<WorkerPool>,
    /// The thread limit of the server's workers, which check signatures.
    worker_count: usize,
    started_at: tokio::time::Instant,
    pause_detector: Mutex<order_gate::PauseDetector>,
    /// The earliest time at which a read may make the ledger check its chain.
    next_chain_check_at: Mutex<rampart_core::Timestamp>,
}

/// A proof needs at most two pruned stripes, and pruning may overtake a read meanwhile.
const MAX_HISTORY_ATTEMPT_COUNT: usize = rampart_types::MAX_PROVEN_ORDER_COUNT + 2;

/// Serves the API on `listeners` until the future is dropped. It opens at most `descriptor_count`
/// sockets, which must be at least [`MIN_DESCRIPTOR_COUNT`]. `stream_runtime` is a handle of the
/// result of [`build_stream_runtime`].
pub async fn serve(
    listeners: ApiListeners,
    handle: ServerHandle,

    home: crate::Home,
    descriptor_count: usize,
    stream_runtime: tokio::runtime::Handle,
) -> std::io::Result<()> {
    let (submissions, submission_receiver) = mpsc::unbounded_channel();
    let (config, server_count) =
        (handle.get_config(), handle.get_federation().committee.get_size());
    let limits = limits::ApiLimits::new(config, descriptor_count);
    let worker_count = config.get_worker_thread_count();
    let api = Arc::new(Api {
        shares: ShareTable::new(limits.max_connection_count, |class| limits.get_share_limit(class)),
        quotas: Arc::new(Mutex::new(quotas::Quotas::new(config, server_count))),
        control_quotas: Mutex::new(control::ControlQuotas::new(server_count)),
        sender_usage: Mutex::default(),
        signature_checker: signature_check::SignatureChecker::new(),
        metrics: metrics::ApiMetrics::register(&handle),
        pending: Mutex::new(pending::PendingTable::new(limits.max_pending_event_count)),
        submitted_bytes: Mutex::default(),
        submissions,
        live_window: live_window::LiveWindow::new(handle.get_label().committed_position).into(),
        chunk_cache: Mutex::default(),
        read_pools: read_pool::ReadPools::new(worker_count)?,
        refusal_pool: WorkerPool::new("api-refusal", Priority::Normal, 1)?,

        started_at: tokio::time::Instant::now(),
        pause_detector: order_gate::PauseDetector::new().into(),
        next_chain_check_at: Mutex::default(),
        worker_count,
        limits,
        handle,
    });
    let debt_file_pool = WorkerPool::new("api-debts", Priority::Normal, 1)?;
    // Open connections outlive this future, and a retry on one of them must still get its position.
    let admission_api = api.clone();
    tokio::spawn(async move {
        submission_queue::admit_submissions(&admission_api, submission_receiver).await
    });
    tokio::try_join!(
        transport::accept_connections(listeners, &api, stream_runtime),
        control::submit_own_records(&api).map(Ok),
        member_monitor::monitor_members(&api.handle, &home).map(Ok),
        control::resubmit_pending_events(&api).map(Ok),
        sync::relay_submissions(&api).map(Ok),
        api.handle.0.old_stripes.evict_idle_stripes().map(Ok),
        order_gate::confirm_log(&api).map(Ok),
        admission::resolve_pending_events(&api, api.handle.subscribe_blocks()).map(Ok),
        quotas::measure_log(
            &api,
            api.handle.subscribe_blocks(),
            debt_file_pool,
            Arc::new(home.clone())
        )
        .map(Ok),
    )?;
    Ok(())
}

impl Api {
    /// Runs the lookup `read` on a thread of the class of `lease`.
    async fn read_log<T: Send + 'static>(
        &self,
        lease: &Arc<Lease>,
        read: impl FnOnce(&LogReader) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, ErrorReply> {
        self.read_entries(lease.class, lease, 0, read).await
    }

    /// Runs `read`, which reads about `entry_count` entries, on a thread of `class`.
    async fn read_entries<T: Send + 'static>(
        &self,
        class: shares::RequestClass,
        lease: &Arc<Lease>,
        entry_count: usize,
        read: impl FnOnce(&LogReader) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, ErrorReply> {
        let (pool, reader) =
            (self.read_pools.get_pool(class), self.handle.get_log_reader().clone());
        let job = move || read(&reader).map_err(convert_store_error);
        pool.run_job(lease, entry_count, job).await
    }

    /// Like [`Self::read_entries`], but fetches each pruned stripe that `read` needs, and repeats it (H4).
    async fn read_history<T: Send + 'static>(
        &self,
        class: shares::RequestClass,
        lease: &Arc<Lease>,
        entry_count: usize,
        read: impl FnOnce(&LogReader) -> Result<T, StoreError> + Clone + Send + 'static,
    ) -> Result<T, ErrorReply> {
        let (pool, log) = (self.read_pools.get_pool(class), self.handle.get_log_reader());
        let mut stripes = Vec::new();
        for _ in 0..MAX_HISTORY_ATTEMPT_COUNT {
            let (reader, read) = (log.with_old_stripes(stripes.clone()), read.clone());
            let first_position = log.get_first_position();
            match pool.run_job(lease, entry_count, move || read(&reader)).await {
                Err(StoreError::MissingStripe(position)) => {
                    let stripe = self.handle.read_stripe_for(lease.connection_id.0, position).await;
                    stripes.push(stripe.ok_or_else(|| ErrorReply {
                        message: format!(
                            "the peers have not supplied the pruned position {position} in time"
                        ),
                        ..convert_store_error(StoreError::Pruned(log.get_first_position()))
                    })?);
                }
                // Pruning has overtaken the read.
                Err(_) if log.get_first_position() > first_position => {}
                result => return result.map_err(convert_store_error),
            }
        }
        Err(convert_store_error(StoreError::Pruned(log.get_first_position())))
    }

    /// Gives every `history_pruned` its `first_indexed_position`.
    fn add_first_position(&self, mut error: ErrorReply) -> ErrorReply {
        if error.code == ErrorCode::HistoryPruned {
            let log = self.handle.get_log_reader();
            error.first_indexed_position.get_or_insert_with(|| log.get_first_position());
        }
        error
    }
}

/// Keeps the text of an I/O error, which may name paths, in the operator's log.
fn convert_store_error(error: StoreError) -> ErrorReply {
    tracing::debug!(%error, "a read of the API failed");
    match error {
        StoreError::Corrupt(_) => ErrorReply::new(ErrorCode::StorageError, error),
        StoreError::Pruned(position) => ErrorReply {
            first_indexed_position: Some(position),
            ..ErrorReply::new(ErrorCode::HistoryPruned, error)
        },
        StoreError::MissingStripe(_) => ErrorReply::new(ErrorCode::HistoryPruned, error),
        StoreError::Io(_) => ErrorCode::StorageError.into(),
    }
}
