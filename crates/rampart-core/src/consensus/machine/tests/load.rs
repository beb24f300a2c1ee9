//! The choice between the light and the high load (Z2).

use super::*;
use crate::consensus::common::Load;
use crate::protocol::LedgerRequest;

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

#[test]
fn a_shortage_of_cpu_time_throttles_the_chain_only_while_own_vertices_are_late_under_high_load() {
    let is_throttled = |(cpu_wait_ms, load, age_ms)| {
        let mut server = Fixture::new().start_paced_server();
        let cpu_wait = ConsensusInput::CpuWait(Duration::from_millis(cpu_wait_ms));
        server.handle_input(Timestamp::ZERO, cpu_wait);
        server.view.timing.set_load(load, Timestamp::ZERO);
        server.own_vertex_age = Duration::from_millis(age_ms);
        server.update_follower_mode();
        server.poll_outputs(Timestamp::ZERO).iter().any(|output| {
            matches!(output, ConsensusOutput::Ledger(LedgerRequest::SetChainThrottled(true)))
        })
    };
    let cases = [
        (300, Load::High, 600),
        (300, Load::Backlogged, 600),
        (200, Load::High, 600),
        (300, Load::Light, 600),
        (300, Load::High, 400),
    ];
    assert_eq!(cases.map(is_throttled), [true, true, false, false, false]);
}
