import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { ByteWriter, computeHash } from "./bytes.js";
import { parseObject, rejectFailureReport, TEXT, U8, U64 } from "./codec.js";
import { requireCondition } from "./errors.js";
import { type Certificate, CHECKPOINT, type Quorum, SERVERS } from "./formats.js";
import { type Genesis, selectGenesisCodec } from "./genesis.js";
import { runSteps, type Steps } from "./steps.js";

type PublicKey = InstanceType<typeof bls12_381.G2.Point>;

const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const EPOCH = 0;
const MAX_CACHED_SIGNATURE_COUNT = 256;
const LABEL_FIELD_NAMES = ["committed_position", "day", "state"];

/** A federation's keys and parameters: all that verification trusts. */
export class Federation {
  readonly genesis: Genesis;
  readonly id: string;
  readonly committeeDigest: string;
  /** `f`, the number of faulty servers that the federation tolerates. */
  readonly maxFaultyCount: number;
  /** Filled on first use, because decoding a key takes milliseconds. */
  private readonly certificateKeys: PublicKey[] = [];
  /** The hashes of the latest valid quorum signatures with their signers and messages, oldest first. */
  private readonly validSignatures = new Set<string>();

  /** Takes the parsed JSON of a genesis file, or of a reply of `GET /v1/genesis`. */
  constructor(genesis: unknown) {
    rejectFailureReport(parseObject(genesis, "genesis"), "genesis");
    const fields = Object.entries(genesis as object);
    const unlabelled = fields.filter(([name]) => !LABEL_FIELD_NAMES.includes(name));
    const codec = selectGenesisCodec(genesis);
    this.genesis = codec.parse(Object.fromEntries(unlabelled), "genesis");
    const { servers } = this.genesis;
    requireCondition(servers.length > 0, "malformed", "genesis lists no servers");
    this.id = computeHash((writer) => codec.encode(writer.writeAscii("rampart/federation/v1"), this.genesis));
    this.committeeDigest = computeHash((writer) => SERVERS.encode(writer.writeAscii("rampart/committee/v1"), servers));
    this.maxFaultyCount = Math.floor((servers.length - 1) / 3);
  }

  /** Throws unless `certificate` names this federation's servers. */
  checkCommittee({ checkpoint }: Certificate): void {
    const message = `the certificate is of another federation than the genesis: committee_digest is ${checkpoint.committee_digest}; expected ${this.committeeDigest}`;
    requireCondition(checkpoint.committee_digest === this.committeeDigest, "committee_digest", message);
  }

  /** Throws unless a quorum signed the checkpoint of `certificate`. */
  verifyCertificate(certificate: Certificate): void {
    runSteps(this.verifyCertificateInSteps(certificate));
  }

  /** The steps of `verifyCertificate`. The longest one is the pairing check. */
  *verifyCertificateInSteps(certificate: Certificate): Steps<void> {
    this.checkCommittee(certificate);
    const content = CHECKPOINT.encode(new ByteWriter(), certificate.checkpoint).getBytes();
    yield* this.verifyQuorumInSteps("rampart/checkpoint/v1", content, certificate.quorum);
  }

  /** Throws unless `quorum` signed `content` under the domain tag `tag`. */
  *verifyQuorumInSteps(tag: string, content: Uint8Array, quorum: Quorum): Steps<void> {
    const signerIndexes = this.decodeSigners(hexToBytes(quorum.signers));
    const prefix = U8.encode(new ByteWriter(), tag.length).writeAscii(tag).writeHex(this.id);
    const message = U64.encode(prefix, EPOCH).writeBytes(content).getBytes();
    const cacheKey = computeHash((writer) => TEXT.encode(writer, `${quorum.signers}/${quorum.signature}`).writeBytes(message));
    if (this.validSignatures.has(cacheKey)) return;
    const isValid = yield* this.checkSignature(hexToBytes(quorum.signature), message, signerIndexes);
    requireCondition(isValid, "certificate_signature", "the aggregate signature is invalid");
    const [oldestKey] = this.validSignatures.add(cacheKey);
    if (this.validSignatures.size > MAX_CACHED_SIGNATURE_COUNT) this.validSignatures.delete(oldestKey!);
  }

  private decodeSigners(bitmap: Uint8Array): number[] {
    const serverCount = this.genesis.servers.length;
    const expectedSize = Math.ceil(serverCount / 8);
    const quorumSize = serverCount - this.maxFaultyCount;
    requireCondition(bitmap.length === expectedSize, "bitmap_size", `signers must have ${expectedSize} bytes`);
    const allIndexes = Array.from({ length: 8 * expectedSize }, (_, index) => index);
    const indexes = allIndexes.filter((index) => (bitmap[index >> 3]! >> (index & 7)) & 1);
    const areKnown = indexes.every((index) => index < serverCount);
    requireCondition(areKnown, "unknown_signer", `a signer index is ${serverCount} or above`);
    const message = `the certificate has ${indexes.length} signers; a quorum is ${quorumSize}`;
    requireCondition(indexes.length >= quorumSize, "too_few_signers", message);
    return indexes;
  }

  private *checkSignature(signatureBytes: Uint8Array, message: Uint8Array, signerIndexes: number[]): Steps<boolean> {
    const scheme = bls12_381.shortSignatures;
    try {
      let keySum = bls12_381.G2.Point.ZERO;
      for (const index of signerIndexes) {
        const encodedKey = this.genesis.servers[index]!.certificate_key;
        const key = (this.certificateKeys[index] ??= bls12_381.G2.Point.fromHex(encodedKey));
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
