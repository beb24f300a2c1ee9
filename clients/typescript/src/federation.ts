import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { ByteWriter, computeHash } from "./bytes.js";
import { defineList, parseObject, rejectFailureReport, TEXT, U8, U64 } from "./codec.js";
import { applyChange, computeNextDigest, type Configuration, TRANSITION, type Transition, type TransitionHeader } from "./configuration.js";
import { getEpoch, isEpochStart } from "./continuity.js";
import { requireCondition, VerificationError } from "./errors.js";
import { type Certificate, CHECKPOINT, type Checkpoint, type Quorum, SERVERS } from "./formats.js";
import { type Genesis, selectGenesisCodec } from "./genesis.js";
import { KnownOrders } from "./orders.js";
import { runSteps, type Steps } from "./steps.js";

type PublicKey = InstanceType<typeof bls12_381.G2.Point>;

const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const EPOCH = 0;
const MAX_CACHED_SIGNATURE_COUNT = 256;
const LABEL_FIELD_NAMES = ["committed_position", "day", "state"];

const countMaxFaulty = ({ members }: Configuration) => Math.floor((members.length - 1) / 3);
/** A resume can certify a transition's commit again under another index. */
const isSameCommit = (left: Checkpoint, right: Checkpoint) =>
  left.log_size === right.log_size && left.log_root === right.log_root && left.resume_digest === right.resume_digest;

function parseIfText(value: unknown, name: string): unknown {
  try {
    // `trim` also removes a byte order mark, which `JSON.parse` refuses.
    return typeof value === "string" ? JSON.parse(value.trim()) : value;
  } catch {
    // The parser's message quotes the text, which may be a key file.
    throw new VerificationError("malformed", `${name} is a string but not JSON; expected the content of its file`);
  }
}

/** A federation's keys and parameters: all that verification trusts. */
export class Federation {
  readonly genesis: Genesis;
  readonly id: string;
  /** That of the genesis. */
  readonly committeeDigest: string;
  /** The erasure orders that have been verified with this object. */
  readonly orders = new KnownOrders();
  private configurations: Configuration[];
  /** Element `i` leads from configuration `i` to `i + 1`. */
  private transitions: Transition[] = [];
  /** Once it is set, no certificate verifies. */
  private conflict?: VerificationError;
  /** Filled on first use, because decoding a key takes milliseconds. */
  private readonly certificateKeys: Record<string, PublicKey> = {};
  /** The hashes of the latest valid quorum signatures with their signers and messages, oldest first. */
  private readonly validSignatures = new Set<string>();

  /** Takes a genesis file or a reply of `GET /v1/genesis`, as text or as parsed JSON. */
  constructor(textOrJson: unknown) {
    const genesis = parseIfText(textOrJson, "genesis");
    rejectFailureReport(parseObject(genesis, "genesis"), "genesis");
    const fields = Object.entries(genesis as object);
    const unlabelled = fields.filter(([name]) => !LABEL_FIELD_NAMES.includes(name));
    const codec = selectGenesisCodec(genesis);
    this.genesis = codec.parse(Object.fromEntries(unlabelled), "genesis");
    const { servers } = this.genesis;
    requireCondition(servers.length > 0, "malformed", "genesis lists no servers");
    this.id = computeHash((writer) => codec.encode(writer.writeAscii("rampart/federation/v1"), this.genesis));
    this.committeeDigest = computeHash((writer) => SERVERS.encode(writer.writeAscii("rampart/committee/v1"), servers));
    const members = servers.map(({ name, identity_key: key, certificate_key, proof_of_possession }) => {
      return { id: key, name, operator_key: key, identity_key: key, certificate_key, proof_of_possession };
    });
    this.configurations = [{ digest: this.id, committeeDigest: this.committeeDigest, members, parameters: this.genesis.parameters }];
  }

  /** `f`, the number of faulty servers that the newest known configuration tolerates. */
  get maxFaultyCount(): number {
    return countMaxFaulty(this.findConfiguration());
  }

  /** The number of the newest known configuration. */
  get configurationNumber(): number {
    return this.transitions.length;
  }

  /** Returns the known configuration that has ordered the entry at `position`, or by default the newest. */
  findConfiguration(position = Infinity): Configuration {
    return this.configurations[this.transitions.findLastIndex(({ certificate }) => certificate.checkpoint.log_size < position) + 1]!;
  }

  /** Returns the verified chain. Store its JSON, and pass that to `importChain` after a restart, so that retired keys stay untrusted. */
  exportChain(): { configuration_number: number; configurations: Transition[] } {
    return { configuration_number: this.configurationNumber, configurations: structuredClone(this.transitions) };
  }

  /** Verifies the JSON or its text, of `exportChain` or of `GET /v1/configurations`, and adds its new transitions. Those before an error stay. */
  importChain(chain: unknown): void {
    for (const transition of parseTransitions(parseIfText(chain, "chain"))) runSteps(this.addTransitionInSteps(transition));
  }

  /** Verifies `transition`, and appends it unless the chain has it. */
  *addTransitionInSteps(transition: Transition): Steps<void> {
    const { change, digests, certificate } = transition;
    const [{ number }, { checkpoint }, previous] = [change, certificate, this.configurations[change.number - 1]];
    requireCondition(previous, "configuration_number", `configuration ${number} cannot follow configuration ${this.configurationNumber}`);
    yield* this.verifyHeaderInSteps({ next_digest: computeNextDigest(previous, change), digests, certificate }, number);
    const knownCheckpoint = this.transitions[number - 1]?.certificate.checkpoint;
    if (knownCheckpoint && isSameCommit(knownCheckpoint, checkpoint)) return;
    if (knownCheckpoint) throw this.recordConflict(number);
    this.configurations.push(applyChange(previous, change));
    this.transitions.push(transition);
  }

  /** Throws unless the members of configuration `number - 1`, by default the newest, have certified `header` as their final commit. */
  *verifyHeaderInSteps(header: TransitionHeader, number = this.configurationNumber + 1): Steps<void> {
    const [{ next_digest: nextDigest, digests, certificate }, { checkpoint }] = [header, header.certificate];
    const previousSize = this.transitions[number - 2]?.certificate.checkpoint.log_size ?? 0;
    requireCondition(checkpoint.log_size > previousSize, "position", `configuration ${number} does not start at a later position than the previous one`);
    const inputs = nextDigest + digests.control_state + digests.sealed_segment;
    const resumeDigest = computeHash((writer) => writer.writeAscii("rampart/transition/v1").writeHex(inputs));
    requireCondition(checkpoint.resume_digest === resumeDigest, "resume_digest", `configuration ${number} does not match the resume_digest of its certificate`);
    yield* this.verifyCertificateInSteps(certificate, this.configurations[number - 1]);
  }

  /** Stops all verification, because a quorum has contradicted the transition to configuration `number`. */
  recordConflict(number: number): VerificationError {
    const advice = "if a resume has voided that transition, start again without the stored chain";
    return (this.conflict ??= new VerificationError("conflict", `a quorum has certified both the transition to configuration ${number} and a log without it; ${advice}`));
  }

  /** Throws after `recordConflict`. */
  checkConflict(): void {
    if (this.conflict) throw this.conflict;
  }

  /** Returns the transition to configuration `number`, or by default the last one. */
  getTransition(number = this.configurationNumber): Transition | undefined {
    return this.transitions[number - 1];
  }

  /** Returns a federation with the configurations up to `number`, for a tentative change of the chain. It shares only caches with this one. */
  copyChain(number = this.configurationNumber): Federation {
    const chain = { configurations: this.configurations.slice(0, number + 1), transitions: this.transitions.slice(0, number), conflict: undefined, orders: new KnownOrders() };
    return Object.assign(Object.create(Federation.prototype) as Federation, this, chain);
  }

  /** Replaces the chain by that of a result of `copyChain`. */
  adoptChain({ configurations, transitions }: Federation): void {
    [this.configurations, this.transitions] = [configurations, transitions];
  }

  /** Returns whether `checkpoint` names the newest members. */
  hasPresentSigners(checkpoint: Checkpoint): boolean {
    return checkpoint.committee_digest === this.configurations.at(-1)!.committeeDigest;
  }

  /** Returns whether the newest members must sign `checkpoint`, or it is the transition to them. */
  isCurrentCheckpoint(checkpoint: Checkpoint): boolean {
    if (!this.hasExpectedSigners(checkpoint)) return false;
    return this.hasPresentSigners(checkpoint) || isSameCommit(this.transitions.findLast(({ change }) => change.dealings_digest !== null)!.certificate.checkpoint, checkpoint);
  }

  /** Returns whether the chain lacks proof that the log still has the entries of the verified `certificate`, because its keys are retired or a resume has followed it. */
  isSuperseded({ checkpoint, quorum }: Certificate): boolean {
    const isTransition = ({ certificate: { checkpoint: final } }: Transition) => final.log_size === checkpoint.log_size && final.log_root === checkpoint.log_root;
    return (getEpoch(checkpoint) < this.getLatestEpoch() || !this.hasPresentWitness(this.selectSigners({ checkpoint }), quorum)) && !this.transitions.some(isTransition);
  }

  /** Returns the first configuration that the log of the unverified `certificate` lacks, if that is of a later epoch than the chain. */
  findContradictedNumber({ checkpoint }: Certificate): number | undefined {
    if (getEpoch(checkpoint) <= this.getLatestEpoch()) return undefined;
    const isReached = ({ committeeDigest }: Configuration, number: number) =>
      committeeDigest === checkpoint.committee_digest && (this.getTransition(number)?.certificate.checkpoint.log_size ?? 0) <= checkpoint.log_size;
    const number = this.configurations.findLastIndex(isReached) + 1;
    return number > 0 && number <= this.configurationNumber ? number : undefined;
  }

  /** Checks whether configuration `number` has continued the log in a later epoch than the chain. That is `proven` if an honest member of the newest one has signed. */
  *verifyRollbackInSteps(number: number, certificate: Certificate): Steps<"proven" | "unproven" | undefined> {
    const [{ checkpoint }, next, signers] = [certificate, this.transitions[number], this.configurations[number]!];
    // Anyone can assemble an epoch's first certificate from the files of an abandoned resume.
    if (!next || getEpoch(checkpoint) <= this.getLatestEpoch() || isEpochStart(checkpoint) || isSameCommit(next.certificate.checkpoint, checkpoint)) return undefined;
    try {
      yield* this.verifyCertificateInSteps(certificate, signers);
    } catch {
      return undefined;
    }
    return this.hasPresentWitness(signers, certificate.quorum) ? "proven" : "unproven";
  }

  /** Returns whether a change of the erasure policy has cancelled the order at `position`, unless that was enacted before. */
  hasPolicyChangeAfter(position: number): boolean {
    const changesPolicy = ({ change }: Transition) => Object.keys(change.parameters).some((name) => name.startsWith("erasure_policy."));
    return this.transitions.some((transition) => transition.certificate.checkpoint.log_size >= position && changesPolicy(transition));
  }

  private getLatestEpoch(): number {
    return getEpoch(this.getTransition()?.certificate.checkpoint ?? { commit_index: 0 });
  }

  /** Anyone may have the retired keys, and `f` of the present ones. Returns whether `quorum` has more of those. */
  private hasPresentWitness(signers: Configuration, quorum: Quorum): boolean {
    const latest = this.configurations.at(-1)!;
    if (signers.committeeDigest === latest.committeeDigest) return true;
    const presentKeys = new Set(latest.members.map((member) => member.certificate_key));
    const indexes = this.decodeSigners(hexToBytes(quorum.signers), signers);
    return indexes.filter((index) => presentKeys.has(signers.members[index]!.certificate_key)).length > countMaxFaulty(latest);
  }

  /** At a transition's position, the old members sign only its own commit. They sign no later `commit_index` at all. */
  private selectSigners({ checkpoint }: Pick<Certificate, "checkpoint">): Configuration {
    const isPassed = ({ certificate: { checkpoint: final } }: Transition) =>
      final.commit_index < checkpoint.commit_index || (final.log_size <= checkpoint.log_size && !isSameCommit(final, checkpoint));
    return this.configurations[this.transitions.findLastIndex(isPassed) + 1]!;
  }

  /** Returns whether `checkpoint` names the members that must sign it. A further transition can change that. */
  hasExpectedSigners(checkpoint: Certificate["checkpoint"]): boolean {
    return checkpoint.committee_digest === this.selectSigners({ checkpoint }).committeeDigest;
  }

  /** Returns whether some configuration of the chain has the `committee_digest` `digest`. */
  hasCommittee(digest: string): boolean {
    return this.findConfiguration().committeeDigest === digest || this.transitions.some(({ certificate }) => certificate.checkpoint.committee_digest === digest);
  }

  /** Throws unless `certificate` names the members that must sign it. */
  checkCommittee(certificate: Certificate, { committeeDigest: expected } = this.selectSigners(certificate)): void {
    this.checkConflict();
    const stated = certificate.checkpoint.committee_digest;
    const message = `the certificate is of another federation than the genesis, or needs the chain of a later configuration: committee_digest is ${stated}; expected ${expected}`;
    requireCondition(stated === expected, "committee_digest", message);
  }

  /** Throws unless a quorum signed the checkpoint of `certificate`. */
  verifyCertificate(certificate: Certificate): void {
    runSteps(this.verifyCertificateInSteps(certificate));
  }

  /** The steps of `verifyCertificate`. The longest one is the pairing check. */
  *verifyCertificateInSteps(certificate: Certificate, configuration = this.selectSigners(certificate)): Steps<void> {
    this.checkCommittee(certificate, configuration);
    const content = CHECKPOINT.encode(new ByteWriter(), certificate.checkpoint).getBytes();
    yield* this.verifyQuorumInSteps("rampart/checkpoint/v1", content, certificate.quorum, configuration);
    this.orders.observeCheckpoint(certificate.checkpoint);
  }

  /** Throws unless `quorum` signed `content` under the domain tag `tag`. */
  *verifyQuorumInSteps(tag: string, content: Uint8Array, quorum: Quorum, configuration: Configuration): Steps<void> {
    const signerIndexes = this.decodeSigners(hexToBytes(quorum.signers), configuration);
    const prefix = U8.encode(new ByteWriter(), tag.length).writeAscii(tag).writeHex(this.id);
    const message = U64.encode(prefix, EPOCH).writeBytes(content).getBytes();
    const cacheKey = computeHash((writer) => TEXT.encode(writer, `${configuration.committeeDigest}/${quorum.signers}/${quorum.signature}`).writeBytes(message));
    if (this.validSignatures.has(cacheKey)) return;
    const isValid = yield* this.checkSignature(hexToBytes(quorum.signature), message, signerIndexes.map((index) => configuration.members[index]!.certificate_key));
    requireCondition(isValid, "certificate_signature", "the aggregate signature is invalid");
    const [oldestKey] = this.validSignatures.add(cacheKey);
    if (this.validSignatures.size > MAX_CACHED_SIGNATURE_COUNT) this.validSignatures.delete(oldestKey!);
  }

  private decodeSigners(bitmap: Uint8Array, configuration: Configuration): number[] {
    const serverCount = configuration.members.length;
    const expectedSize = Math.ceil(serverCount / 8);
    const quorumSize = serverCount - countMaxFaulty(configuration);
    requireCondition(bitmap.length === expectedSize, "bitmap_size", `signers must have ${expectedSize} bytes`);
    const allIndexes = Array.from({ length: 8 * expectedSize }, (_, index) => index);
    const indexes = allIndexes.filter((index) => (bitmap[index >> 3]! >> (index & 7)) & 1);
    const areKnown = indexes.every((index) => index < serverCount);
    requireCondition(areKnown, "unknown_signer", `a signer index is ${serverCount} or above`);
    const message = `the certificate has ${indexes.length} signers; a quorum is ${quorumSize}`;
    requireCondition(indexes.length >= quorumSize, "too_few_signers", message);
    return indexes;
  }

  private *checkSignature(signatureBytes: Uint8Array, message: Uint8Array, encodedKeys: string[]): Steps<boolean> {
    const scheme = bls12_381.shortSignatures;
    try {
      let keySum = bls12_381.G2.Point.ZERO;
      for (const encodedKey of encodedKeys) {
        const key = (this.certificateKeys[encodedKey] ??= bls12_381.G2.Point.fromHex(encodedKey));
        if (key.is0()) return false;
        keySum = keySum.add(key);
        yield;
      }
      keySum.assertValidity();
      yield;
      const signature = scheme.Signature.fromBytes(signatureBytes);
      const messagePoint = scheme.hash(message, CIPHERSUITE);
      yield;
      return !signature.is0() && !keySum.is0() && scheme.verify(signature, messagePoint, keySum);
    } catch {
      // The library throws for bytes that are not a point of the subgroup.
      return false;
    }
  }
}

/** Returns the unverified transitions in the JSON of a chain. */
export function parseTransitions(chain: unknown): Transition[] {
  const fields = parseObject(chain, "chain");
  rejectFailureReport(fields, "chain");
  return defineList(TRANSITION).parse(fields.configurations, "configurations");
}
