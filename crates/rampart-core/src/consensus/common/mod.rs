//! What every component reads ([`View`]) and writes ([`Effects`]), and the interface of the machine.

mod cpu_shortage;
mod effects;
mod interface;
mod timing;
mod verification_job;
mod view;

pub use effects::Effects;
pub use interface::{
    Admission, BusyTime, ConsensusConfig, ConsensusCounters, ConsensusInput, ConsensusOutput,
    ConsensusStatus, ForwardHeader, PayloadPurpose, RECOVERY_GRACE_PERIOD, ResumeCause,
    RoundSummary,
};
pub use timing::{LONG_STALL_TIMEOUT_COUNT, Load, Timing};
pub use verification_job::{VerificationJob, VerificationResult};
pub use view::View;
