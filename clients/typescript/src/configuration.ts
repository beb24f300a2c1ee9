// The configurations of docs/formats.md, and the changes between them.

import { computeHash } from "./bytes.js";
import { defineHex, defineList, defineOption, defineStruct, TEXT, U32, type ValueOf } from "./codec.js";
import { requireCondition } from "./errors.js";
import { CERTIFICATE } from "./formats.js";
import { PARAMETER_MAP, type ParameterValue } from "./genesis.js";

const MAX_MEMBER_COUNT = 1024;
const BYTES_32 = defineHex(32);
const MEMBER = defineStruct({
  id: BYTES_32,
  name: TEXT,
  operator_key: BYTES_32,
  identity_key: BYTES_32,
  certificate_key: defineHex(96),
  proof_of_possession: defineHex(48),
});
const CHANGE = defineStruct({
  number: U32,
  protocol_version: U32,
  parameters: PARAMETER_MAP,
  removed_members: defineList(BYTES_32),
  members: defineList(MEMBER),
  dealings_digest: defineOption(BYTES_32),
});
const DIGESTS = defineStruct({ control_state: BYTES_32, sealed_segment: BYTES_32 });
export const TRANSITION = defineStruct({ change: CHANGE, digests: DIGESTS, certificate: CERTIFICATE });
/** A transition with the digest of the next configuration in place of its change. */
export const TRANSITION_HEADER = defineStruct({ next_digest: BYTES_32, digests: DIGESTS, certificate: CERTIFICATE });

export type Member = ValueOf<typeof MEMBER>;
export type Transition = ValueOf<typeof TRANSITION>;
export type TransitionHeader = ValueOf<typeof TRANSITION_HEADER>;

export interface Configuration {
  digest: string;
  committeeDigest: string;
  members: readonly Member[];
  parameters: Readonly<Record<string, ParameterValue>>;
}

/** Returns the digest of the configuration that `change` makes of `previous`. */
export function computeNextDigest(previous: Configuration, change: Transition["change"]): string {
  return computeHash((writer) => CHANGE.encode(writer.writeAscii("rampart/configuration/v1").writeHex(previous.digest), change));
}

/** Returns the configuration that `change` makes of `previous`. Throws if that is invalid. */
export function applyChange(previous: Configuration, change: Transition["change"]): Configuration {
  const membersById = new Map(previous.members.map((member) => [member.id, member]));
  for (const id of change.removed_members) requireCondition(membersById.delete(id), "change", `the removed member ${id} does not exist`);
  for (const member of change.members) membersById.set(member.id, member);
  const members = [...membersById.values()];
  requireCondition(members.length >= 1 && members.length <= MAX_MEMBER_COUNT, "change", `there are ${members.length} members; expected 1 to ${MAX_MEMBER_COUNT}`);
  const keys = new Set(members.flatMap((member) => [member.identity_key, member.certificate_key]));
  requireCondition(keys.size === 2 * members.length, "change", "two members have the same key");
  const joinKeys = (list: readonly Member[]) => list.map((member) => member.id + member.identity_key + member.certificate_key).join();
  const hasNewKeys = joinKeys(members) !== joinKeys(previous.members);
  requireCondition(hasNewKeys === (change.dealings_digest !== null), "change", "dealings_digest must be set exactly if the members or their keys change");
  const digest = computeNextDigest(previous, change);
  return { digest, committeeDigest: hasNewKeys ? digest : previous.committeeDigest, members, parameters: { ...previous.parameters, ...change.parameters } };
}
