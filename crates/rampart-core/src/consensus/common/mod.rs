//! What every component reads ([`View`]) and writes ([`Effects`]), and the interface of the machine.

mod effects;
mod environment;
mod interface;
mod timing;
mod verification_job;
mod view;

pub use effects::Effects;
pub use environment::Environment;
pub use interface::{
    Admission, ConsensusConfig, ConsensusCounters, ConsensusInput, ConsensusOutput,
    ConsensusStatus, ForwardHeader, PayloadPurpose, ResumeCause, RoundSummary,
};
pub use timing::Timing;
pub use verification_job::{VerificationJob, VerificationResult};
pub use view::View;
