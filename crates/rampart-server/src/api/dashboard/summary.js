// Renders the members and the disk from the status.

import { formatDuration, formatNumber, getElement, setText } from "./dom.js";

const DAY_MS = 86_400_000;

const formatBytes = (bytes) => `${(bytes / 1e9).toFixed(bytes < 1e9 ? 3 : 1)} GB`;
const joinLines = (lines) => lines.filter(Boolean).join("\n");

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

export function renderDisk({ disk, history }) {
  setText("disk", disk ? `${formatBytes(disk.free_bytes)} free` : "–");
  getElement("disk-progress").value = disk ? 1 - disk.free_bytes / disk.total_bytes : 0;
  const growth = disk?.growth_bytes_per_day;
  const lines = [
    growth > 0 && `full in ${formatDuration((DAY_MS * disk.free_bytes) / growth)}, at ${formatBytes(growth)} a day`,
    `full entries from position ${formatNumber(history.first_indexed_position)} · sealed up to ${formatNumber(history.sealed_position)}`,
  ];
  setText("disk-detail", joinLines(lines));
}
