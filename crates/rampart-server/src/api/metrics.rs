//! The API's own metrics, and `GET /metrics`.

use super::reply::{self, Reply};
use super::{Api, shares::RequestClass};
use crate::ServerHandle;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use rampart_types::api::{ErrorCode, LatencyQuantiles};
use std::time::{Duration, Instant};

const METRICS_MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The quantiles of the status cover the current window and the one before it.
const LATENCY_WINDOW: Duration = Duration::from_secs(30);

/// Latencies in microseconds.
struct RecentLatencies {
    current: hdrhistogram::Histogram<u64>,
    previous: hdrhistogram::Histogram<u64>,
    window_start: Instant,
}

impl RecentLatencies {
    fn advance_window(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.window_start);
        if elapsed >= LATENCY_WINDOW {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.reset();
            if elapsed >= 2 * LATENCY_WINDOW {
                self.previous.reset();
            }
            self.window_start = now;
        }
    }
}

/// A quantile is interpolated within its bucket, so the alert on 5 s needs a bound at exactly that value.
fn list_submit_buckets() -> Vec<f64> {
    let mut bounds: Vec<_> = exponential_buckets(0.01, 2.0, 13).chain([5.0]).collect();
    bounds.sort_by(f64::total_cmp);
    bounds
}

pub(super) struct ApiMetrics {
    submit_seconds: Histogram,
    refused_events: Family<[(&'static str, &'static str); 1], Counter>,
    pending_events: Gauge,
    connections: Gauge,
    subscribers: Gauge,
    recent_latencies: Mutex<RecentLatencies>,
}

impl ApiMetrics {
    pub fn register(handle: &ServerHandle) -> Self {
        let current = hdrhistogram::Histogram::new(2).expect("2 significant digits are supported");
        let latencies =
            RecentLatencies { previous: current.clone(), current, window_start: Instant::now() };
        let metrics = Self {
            submit_seconds: Histogram::new(list_submit_buckets()),
            refused_events: Family::default(),
            pending_events: Gauge::default(),
            connections: Gauge::default(),
            subscribers: Gauge::default(),
            recent_latencies: Mutex::new(latencies),
        };
        // A rate misses the first increase of a series that has no earlier sample.
        for code in [ErrorCode::Overloaded, ErrorCode::Unavailable] {
            metrics.count_refusals(code, 0);
        }
        handle.register_metrics(|registry| {
            let registry = registry.sub_registry_with_prefix("api");
            let help = "Time from an event's admission to its certificate";
            registry.register("submit_seconds", help, metrics.submit_seconds.clone());
            registry.register("refused_events", "Refused events", metrics.refused_events.clone());
            registry.register("pending_events", "Pending events", metrics.pending_events.clone());
            registry.register("connections", "Client connections", metrics.connections.clone());
            registry.register("subscribers", "Open streams", metrics.subscribers.clone());
        });
        metrics
    }

    pub fn count_refusals(&self, code: ErrorCode, event_count: usize) {
        self.refused_events.get_or_create(&[("code", code.as_str())]).inc_by(event_count as u64);
    }

    pub fn record_latencies(&self, admission_times: &[Instant], now: Instant) {
        let mut latencies = self.recent_latencies.lock();
        latencies.advance_window(now);
        for times in admission_times.chunk_by(Instant::eq) {
            let (latency, count) = (now - times[0], times.len() as u64);
            (0..count).for_each(|_| self.submit_seconds.observe(latency.as_secs_f64()));
            (latencies.current.record_n(latency.as_micros() as u64, count))
                .expect("the histogram resizes itself");
        }
    }

    pub fn get_latency_quantiles(&self) -> LatencyQuantiles {
        let mut latencies = self.recent_latencies.lock();
        latencies.advance_window(Instant::now());
        let histogram = latencies.current.clone() + &latencies.previous;
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
            .map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
        LatencyQuantiles { sample_count: histogram.len(), p50, p99, p999, max }
    }
}

pub(super) fn get_metrics(api: &Api) -> Reply {
    api.metrics.pending_events.set(api.pending.lock().get_event_count() as i64);
    api.metrics.connections.set(api.shares.get_connection_count() as i64);
    api.metrics.subscribers.set(api.shares.get_used_amount(RequestClass::Stream) as i64);
    reply::build_reply(api.handle.get_label(), METRICS_MEDIA_TYPE, api.handle.encode_metrics())
}
