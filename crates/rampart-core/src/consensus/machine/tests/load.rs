//! The choice between the light and the high load (Z2).

use super::*;
use crate::consensus::common::{Load, Timing};

/// Returns the load after `author_count` of 31 authors have proposed maximum batches for 20 s.
fn measure_load(author_count: u16) -> Load {
    let fixture = Fixture::with_size(31);
    let Consensus { view, mut load_meter, .. } = fixture.start_server(Vec::new());
    let size = view.context.federation.get_max_batch_bytes() as u32;
    let add_batch =
        |body: &mut VertexBody| body.batch = Some(BatchHeader { digest: Digest::default(), size });
    let vertices: Vec<_> =
        (1..=author_count).map(|author| fixture.sign_vertex(author, &[], add_batch)).collect();
    let mut now = Timestamp::ZERO;
    for _ in 0..200 {
        now += Duration::from_millis(100);
        vertices.iter().for_each(|vertex| load_meter.observe_vertex(&view, vertex));
        load_meter.update_rates(now, view.context.federation.get_link_bytes_per_second());
    }
    load_meter.get_load(now, Round(1), false)
}

#[test]
fn the_light_interval_adds_nothing_to_an_authors_bytes_in_a_round() {
    let config = ConsensusConfig::for_committee(Committee::new(400).unwrap());
    let mut timing = Timing::new(config, Timestamp::ZERO);
    let [light_ms, high_ms] = [Load::Light, Load::High].map(|load| {
        timing.set_load(load, Timestamp::ZERO);
        timing.get_pacing_interval().as_secs_f64() * 1e3 * timing.get_author_rate_share()
    });
    assert_eq!([light_ms.round(), high_ms.round()], [200.0, 200.0]);
}

#[test]
fn the_batches_of_a_third_of_the_authors_are_no_high_load_at_any_rate() {
    assert_eq!([0, 10, 16].map(measure_load), [Load::Idle, Load::Light, Load::High]);
}
