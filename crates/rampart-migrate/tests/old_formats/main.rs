//! The data directories that the released programs have written migrate whole, under every fault.

mod damage;
mod fixture;
mod intact;
mod interruptions;
