//! The packet rate of machines that several servers share.

use super::network::Transmission;
use std::time::Duration;

/// The largest packet between the machines. Segmentation offload gives similar sizes.
const MAX_PACKET_BYTES: usize = 60_000;
/// The data packets for each TCP acknowledgement that needs a packet of its own.
const PACKETS_PER_ACKNOWLEDGEMENT: u32 = 2;

/// The placement of the servers. Without machines, packets cost no time.
#[derive(Clone, Debug, Default)]
pub struct MachineLayout {
    /// The index of each server's machine.
    pub machine_indexes: Vec<usize>,
    /// The packets a second that each machine sends, and that it receives.
    pub packet_rates: Vec<f64>,
}

/// One queue for each machine and direction.
pub struct MachineQueues {
    layout: MachineLayout,
    /// The times at which each machine has sent, and received, its queued packets.
    sent_at: Vec<Duration>,
    received_at: Vec<Duration>,
}

impl MachineQueues {
    /// Returns empty queues.
    pub fn new(layout: MachineLayout) -> Self {
        let times = vec![Duration::ZERO; layout.packet_rates.len()];
        Self { layout, sent_at: times.clone(), received_at: times }
    }

    /// Queues `transmission` on its sender's machine, and returns when it has left.
    pub fn send_packets(&mut self, now: Duration, transmission: &Transmission) -> Duration {
        let Some([(sender, duration), _]) = self.compute_durations(transmission) else {
            return now;
        };
        add_duration(&mut self.sent_at[sender], now, duration)
    }

    /// Queues `transmission` on its recipient's machine and its acknowledgement on both, and returns
    /// when it has arrived.
    pub fn receive_packets(&mut self, now: Duration, transmission: &Transmission) -> Duration {
        let Some([(sender, sender_duration), (recipient, duration)]) =
            self.compute_durations(transmission)
        else {
            return now;
        };
        add_duration(&mut self.sent_at[recipient], now, duration / PACKETS_PER_ACKNOWLEDGEMENT);
        let acknowledgement_duration = sender_duration / PACKETS_PER_ACKNOWLEDGEMENT;
        add_duration(&mut self.received_at[sender], now, acknowledgement_duration);
        add_duration(&mut self.received_at[recipient], now, duration)
    }

    /// Returns the machines of the sender and the recipient, if they differ, each with the time that
    /// it needs for `transmission`.
    fn compute_durations(&self, transmission: &Transmission) -> Option<[(usize, Duration); 2]> {
        let sender = *self.layout.machine_indexes.get(transmission.sender.as_usize())?;
        let recipient = self.layout.machine_indexes[transmission.recipient.as_usize()];
        let packet_count = transmission.byte_count.div_ceil(MAX_PACKET_BYTES) as f64;
        let compute_duration = |machine: usize| {
            (machine, Duration::from_secs_f64(packet_count / self.layout.packet_rates[machine]))
        };
        (sender != recipient).then(|| [sender, recipient].map(compute_duration))
    }
}

fn add_duration(done_at: &mut Duration, now: Duration, duration: Duration) -> Duration {
    *done_at = now.max(*done_at) + duration;
    *done_at
}
