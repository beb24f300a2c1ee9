//! The HTTP API. `docs/api.md` specifies it.
//!
//! Its tasks never verify a signature or read the disk. They share one thread on a small machine.

mod admission;
mod budget;
mod chunk_cache;
mod dashboard;
mod events;
mod listener;
mod metrics;
mod pending;
mod reads;
mod reply;
mod request;
mod snapshot;
mod status;
mod stream;
mod submission_queue;

use crate::ServerHandle;
use crate::pool::{Priority, WorkerPool};
use axum::Router;
use axum::routing::{get, post};
use budget::Budgets;
use parking_lot::Mutex;
use rampart_core::ledger::StoreError;
use rampart_storage::LogReader;
use rampart_types::api::{ErrorCode, ErrorReply};
use std::sync::{Arc, Weak};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

/// The number of threads in each of the API's two pools for disk reads.
const READ_THREAD_COUNT: usize = 2;

/// What all requests share.
struct Api {
    handle: ServerHandle,
    budgets: Budgets,
    metrics: metrics::ApiMetrics,
    pending: Mutex<pending::PendingTable>,
    /// Each queued submission holds permits of `budgets`, which bound the queue.
    submissions: mpsc::UnboundedSender<admission::Submission>,
    /// Lives as long as some stream uses it.
    chunk_cache: Mutex<Weak<chunk_cache::ChunkCache>>,
    /// Builds the proofs of submissions, so that readers of history cannot delay a receipt.
    proof_pool: Arc<WorkerPool>,
    read_pool: Arc<WorkerPool>,
    /// The thread limit of the server's workers, which check signatures.
    worker_count: usize,
}

type ApiState = axum::extract::State<Arc<Api>>;

/// Serves the API on `listener` until the future is dropped.
pub async fn serve(listener: TcpListener, handle: ServerHandle) -> std::io::Result<()> {
    let (submissions, submission_receiver) = mpsc::unbounded_channel();
    let blocks = handle.subscribe_blocks();
    let budgets = Budgets::new(handle.get_config());
    let api = Arc::new(Api {
        metrics: metrics::ApiMetrics::register(&handle),
        pending: Mutex::new(pending::PendingTable::new(budgets.max_pending_event_count)),
        budgets,
        submissions,
        chunk_cache: Mutex::default(),
        proof_pool: WorkerPool::new("api-proof", Priority::Normal, READ_THREAD_COUNT),
        read_pool: WorkerPool::new("api-read", Priority::Normal, READ_THREAD_COUNT),
        worker_count: handle.get_config().get_worker_thread_count(),
        handle,
    });
    tokio::join!(
        listener::accept_connections(listener, &api, build_router(&api)),
        submission_queue::admit_submissions(&api, submission_receiver),
        admission::resolve_pending_events(&api, blocks),
    );
    Ok(())
}

fn build_router(api: &Arc<Api>) -> Router {
    let routes = Router::new()
        .route("/v1/events", post(events::submit_events))
        .route("/v1/events/{id}", get(events::get_event))
        .route("/v1/entries", get(reads::get_entries))
        .route("/v1/stream", get(stream::stream_entries))
        .route("/v1/status", get(status::get_status))
        .route("/v1/diagnostics", get(status::get_diagnostics))
        .route("/v1/genesis", get(status::get_genesis))
        .route("/v1/checkpoint", get(reads::get_checkpoint))
        .route("/v1/checkpoint/stream", get(stream::stream_checkpoints))
        .route("/v1/proofs/inclusion", get(reads::get_inclusion_proof))
        .route("/v1/proofs/consistency", get(reads::get_consistency_proof))
        .route("/v1/days/{day}", get(reads::get_day))
        .route("/v1/accounts/{key}", get(reads::get_account))
        .route("/livez", get(status::get_liveness))
        .route("/readyz", get(status::get_readiness))
        .route("/metrics", get(metrics::get_metrics))
        .merge(dashboard::build_router())
        .fallback(async || reply::ApiError::new(ErrorCode::NotFound, "the API has no such path"))
        .method_not_allowed_fallback(async || reply::ApiError::from(ErrorCode::MethodNotAllowed));
    reply::finish_router(routes, api)
}

impl Api {
    /// Runs `read` on a thread of `pool`, unless its caller has gone by then.
    ///
    /// Each caller holds a permit of `budgets`, which bounds the pool's queue.
    async fn read_log<T: Send + 'static>(
        &self,
        pool: &Arc<WorkerPool>,
        read: impl FnOnce(&LogReader) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, ErrorReply> {
        let (sender, receiver) = oneshot::channel();
        let reader = self.handle.get_log_reader().clone();
        pool.spawn_job(move || {
            if !sender.is_closed() {
                let _ = sender.send(read(&reader));
            }
        });
        receiver.await.expect("a read job panicked").map_err(convert_store_error)
    }
}

/// Keeps the text of an I/O error, which may name paths, in the operator's log.
fn convert_store_error(error: StoreError) -> ErrorReply {
    tracing::debug!(%error, "a read of the API failed");
    match error {
        StoreError::Corrupt(_) => ErrorReply::new(ErrorCode::StorageError, error),
        StoreError::Io(_) => ErrorCode::StorageError.into(),
    }
}
