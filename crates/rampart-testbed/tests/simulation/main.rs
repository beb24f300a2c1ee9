//! Seeded and scripted simulations. Every run is also checked by all of the simulator's checkers.

mod absences;
mod bandwidth;
mod certificates;
mod control;
mod days;
mod delays;
mod distance;
mod exclusions;
mod forks;
mod freshness;
mod heavy_histories;
mod latency_limits;
mod lies;
mod log_damage;
mod lost_disks;
mod partial_batches;
mod puppet;
mod queues;
mod restarts;
mod returns_beside_liars;
mod round_trips;
mod seeds;
mod slow_uplinks;
mod support;
mod undecided_slots;
mod withheld_vertices;
