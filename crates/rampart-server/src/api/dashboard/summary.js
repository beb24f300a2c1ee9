// Renders the members and the disk from the status.

import { formatNumber, getElement, setText } from "./dom.js";

const BYTE_UNITS = [["TB", 1e12], ["GB", 1e9], ["MB", 1e6], ["kB", 1e3]];
const joinLines = (lines) => lines.filter(Boolean).join("\n");

function formatBytes(byteCount) {
  const [unit, unitBytes] = BYTE_UNITS.find(([, unitBytes]) => byteCount >= unitBytes) ?? [];
  return unit ? `${(byteCount / unitBytes).toFixed(1)} ${unit}` : `${byteCount} B`;
}

export function renderMembers({ member_count: memberCount, configuration_number: number, membership }) {
  const { absent_member_count: absentCount, fault_margin: margin, upgraded_member_count: upgradedCount, open_proposal_count: proposalCount } = membership;
  setText("configuration", `configuration ${number} · protocol version ${membership.protocol_version}`);
  setText("members", absentCount === null ? formatNumber(memberCount) : `${formatNumber(memberCount - absentCount)} of ${formatNumber(memberCount)} present`);
  const lines = [
    margin !== null && (margin < 0 ? `a quorum needs ${-margin} more` : `further failures tolerated: ${margin}`),
    upgradedCount > 0 && `ready for a later protocol version: ${upgradedCount}`,
    proposalCount > 0 ? `open proposals: ${proposalCount} · without this server's vote: ${membership.unvoted_proposal_count}` : "no open proposal",
    membership.waiting_reason && `next change: ${membership.waiting_reason}`,
  ];
  setText("members-detail", joinLines(lines));
}

export function renderDisk({ disk, history, storage }) {
  const { used_bytes: usedBytes, capacity_bytes: capacityBytes, days_until_full: dayCount } = storage;
  setText("disk", capacityBytes ? `${formatBytes(usedBytes)} of ${formatBytes(capacityBytes)}` : formatBytes(usedBytes));
  getElement("disk-progress").value = capacityBytes ? usedBytes / capacityBytes : 0;
  const parts = [
    `shards ${formatBytes(storage.shard_bytes)}`,
    storage.max_bytes === null ? "archive" : `prunable ${formatBytes(storage.prunable_bytes)}`,
    ...(disk ? [`${formatBytes(disk.free_bytes)} free on the file system`] : []),
  ];
  const sealing = history.sealed_position > 0 ? `sealed up to ${formatNumber(history.sealed_position)}` : "no sealed segment";
  const lines = [
    parts.join(" · "),
    dayCount !== null && `days until full: ${formatNumber(dayCount)}`,
    `full entries from position ${formatNumber(history.first_indexed_position)} · ${sealing}`,
    storage.pruning_wait && `pruning waits: ${storage.pruning_wait}`,
    storage.missing_shard_count > 0 && `shards to restore: ${formatNumber(storage.missing_shard_count)}`,
  ];
  setText("disk-detail", joinLines(lines));
}
