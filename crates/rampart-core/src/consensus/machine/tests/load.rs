//! The choice between the light and the high load (Z2).

use super::*;
use crate::consensus::common::Load;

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
fn the_batches_of_a_third_of_the_authors_are_no_high_load_at_any_rate() {
    assert_eq!([0, 10, 16].map(measure_load), [Load::Idle, Load::Light, Load::High]);
}
