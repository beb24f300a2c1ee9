#!/usr/bin/env bash
# Plants one bug at a time in a temporary copy of the source, and requires that the simulator
# detects it. Arguments select bugs by name. JOBS limits the cores, and SEEDS the seeds.
set -euo pipefail
cd "$(dirname "$0")/../.."
copy_directory=$(mktemp -d)
trap 'rm -rf "$copy_directory"' EXIT
git ls-files -z | tar --null -T - -c | tar -x -C "$copy_directory"
cd "$copy_directory"
export CARGO_BUILD_JOBS=${JOBS:-$(nproc)} RUST_BACKTRACE=0
selected_names=" $* "
missed_count=0

# Prints the first violation of the seeds or, if they all pass, the failed scripted tests.
find_failure() {
  cargo build --quiet --package rampart-testbed 2>build.log || { cat build.log >&2; exit 2; }
  "${CARGO_TARGET_DIR:-target}/debug/rampart-testbed" simulate --seeds "${SEEDS:-0..10000}" \
    --jobs "$CARGO_BUILD_JOBS" --max-failures 1 "$@" >run.log 2>&1 &&
    cargo test --package rampart-testbed --test simulation >run.log 2>&1 && return
  grep -m1 -E '^seed |FAILED$' run.log | cut -c1-150
}

# Usage: plant_bug NAME FILE CORRECT_TEXT WRONG_TEXT [OPTION_OF_SIMULATE]
plant_bug() {
  [[ $selected_names == "  " || $selected_names == *" $1 "* ]] || return 0
  local path="crates/$2" source failure
  source=$(<"$path")
  [[ $source == *"$3"* ]] || { echo "$1: $path does not contain: $3" >&2; exit 2; }
  printf '%s\n' "${source/"$3"/"$4"}" >"$path"
  failure=$(find_failure "${@:5}")
  printf '%s\n' "$source" >"$path"
  [[ -n $failure ]] || missed_count=$((missed_count + 1))
  echo "$1: ${failure:-NOT DETECTED}"
}

consensus=rampart-core/src/consensus
plant_bug quorum-one-too-small rampart-types/src/committee.rs \
  'self.size - self.get_max_faulty()' 'self.size - self.get_max_faulty() - 1'
plant_bug quorum-of-2f-plus-1 rampart-types/src/committee.rs \
  'self.size - self.get_max_faulty()' '2 * self.get_max_faulty() + 1'
plant_bug send-before-fsync $consensus/common/effects.rs \
  'self.push(ConsensusOutput::Write(PendingWrite::new(write, envelopes)));' \
  'self.outputs.extend(Vec::into_iter(envelopes).map(ConsensusOutput::Send));
   self.push(ConsensusOutput::Write(PendingWrite::new(write, Vec::new())));'
plant_bug wal-without-fsync rampart-storage/src/wal/mod.rs '.and_then(|()| file.sync())' ''
plant_bug log-without-fsync rampart-storage/src/log/mod.rs \
  'Ok(self.segments.locate(end_offset - 1)?.0.sync()?)' 'Ok(())'
plant_bug lost-disk-ignored $consensus/recovery/signing_guard.rs \
  'self.store_phase(Phase::Recovering,' 'self.store_phase(Phase::Signing,'
plant_bug skip-on-too-few-abstentions $consensus/committer/decision.rs \
  'self.abstainers.len() >= quorum' 'self.abstainers.len() >= self.committee.get_max_faulty()'
plant_bug anchor-always-skips $consensus/committer/decision.rs \
  'certified.map_or(Decision::Skip, Decision::Commit)' 'certified.map_or(Decision::Skip, |_| Decision::Skip)'
plant_bug acknowledge-without-batch $consensus/proposer/edge_selector.rs \
  '(parents & vertices.batch_authors) - available' 'ServerSet::EMPTY'
plant_bug batch-never-proposed-again $consensus/mempool/own_batches.rs \
  '.find(|own| own.round.is_none())?;' '.find(|_| false)?;'
plant_bug tips-never-announced $consensus/machine/poll.rs 'messages.extend(self.build_own_tip());' ''
plant_bug peer-controls-timeout rampart-core/src/link/peer_table.rs \
  '.min(self.get_round_trip_bound())' ''
plant_bug duplicates-take-positions rampart-core/src/ledger/executor.rs \
  'if !self.replay_set.insert(event)' 'if !self.replay_set.insert(event) && false'
plant_bug day-clock-ignored rampart-core/src/ledger/day/current_day.rs \
  'self.counting_since + remaining' 'self.counting_since + remaining / 2'
plant_bug forward-blocks-batches $consensus/mempool/mod.rs \
  'limit_bytes = self.controller.get_max_item_bytes(view);' 'limit_bytes = max_bytes;' --sustained
exit $((missed_count > 0))
