// RFC 6962 proofs. Hashes are hex, and leaf indexes start at 0.

import { computeHash, hashBytes } from "./bytes.js";
import { requireCondition } from "./errors.js";
import type { Steps } from "./steps.js";

/** The size of the largest subtree that is hashed in one step. */
const STEP_LEAF_COUNT = 256;

interface Tree {
  log_size: number;
  log_root: string;
}

function hashChildren(left: string, right: string): string {
  return computeHash((writer) => writer.writeAscii("\x01").writeHex(left).writeHex(right));
}

/** Returns the index of the first leaf in the right child of the subtree of leaves `start..end`. */
function findSplit(start: number, end: number): number {
  let leftSize = 1;
  while (2 * leftSize < end - start) leftSize *= 2;
  return start + leftSize;
}

/** Supplies the hashes of a proof in order. */
class ProofReader {
  private usedCount = 0;

  constructor(private readonly hashes: string[]) {}

  takeHash(): string {
    const hash = this.hashes[this.usedCount++];
    requireCondition(hash !== undefined, "inclusion", "the proof is too short");
    return hash;
  }

  /** Throws unless all hashes are taken and `root` is that of `tree`. */
  checkRoot(tree: Tree, root: string): void {
    requireCondition(this.usedCount === this.hashes.length, "inclusion", "the proof is too long");
    requireCondition(root === tree.log_root, "inclusion", "the proof does not lead to log_root");
  }
}

/** Hashes the leaf at `index` with each sibling in `proof`. `addRightSibling` does so for those after it. */
function foldAuditPath(tree: Tree, index: number, leafHash: string, proof: ProofReader, addRightSibling: typeof hashChildren): string {
  const hashSubtree = (start: number, end: number): string => {
    if (end - start === 1) return leafHash;
    const split = findSplit(start, end);
    const isInLeftChild = index < split;
    const child = isInLeftChild ? hashSubtree(start, split) : hashSubtree(split, end);
    return isInLeftChild ? addRightSibling(child, proof.takeHash()) : hashChildren(proof.takeHash(), child);
  };
  return hashSubtree(0, tree.log_size);
}

/** Checks the audit path of the leaf at `index`, which must be in the tree. */
export function verifyAuditPath(tree: Tree, index: number, leafHash: string, hashes: string[]): void {
  const proof = new ProofReader(hashes);
  proof.checkRoot(tree, foldAuditPath(tree, index, leafHash, proof, hashChildren));
}

/** Returns the root of the tree that ends with the leaf at `index`, from that leaf's verified audit path in `tree`. */
export function computePrefixRoot(tree: Tree, index: number, leafHash: string, hashes: string[]): string {
  return foldAuditPath(tree, index, leafHash, new ProofReader(hashes), (child) => child);
}

/** Checks the multiproof of `leaves`, which must be distinct and in the tree, and returns the audit path of each. */
export function verifyLeaves(tree: Tree, leaves: { index: number; hash: string }[], hashes: string[]): string[][] {
  const proof = new ProofReader(hashes);
  const allLeaves = leaves.map((leaf) => ({ ...leaf, path: [] as string[] }));
  const hashSubtree = (start: number, end: number, ownLeaves: typeof allLeaves): string => {
    if (ownLeaves.length === 0) return proof.takeHash();
    if (end - start === 1) return ownLeaves[0]!.hash;
    const split = findSplit(start, end);
    const left = hashSubtree(start, split, ownLeaves.filter(({ index }) => index < split));
    const right = hashSubtree(split, end, ownLeaves.filter(({ index }) => index >= split));
    for (const { index, path } of ownLeaves) path.push(index < split ? right : left);
    return hashChildren(left, right);
  };
  proof.checkRoot(tree, hashSubtree(0, tree.log_size, allLeaves));
  return allLeaves.map(({ path }) => path);
}

/** Returns the root of the first `logSize` entries, or undefined unless that is a position of the page or the one before it. */
export type ComputeRoot = (logSize: number) => string | undefined;

/** Checks the multiproof of consecutive leaves from `firstIndex`, which must all be in the tree. */
export function* verifyLeafRange(tree: Tree, firstIndex: number, leafHashes: string[], hashes: string[]): Steps<ComputeRoot> {
  const proof = new ProofReader(hashes);
  /** Nodes by the first leaf of their right child. Those within one step are stored only once a root needs them. */
  const nodeHashes = new Map<number, string>();
  const hashNode = (split: number, left: string, right: string) => {
    const hash = hashChildren(left, right);
    nodeHashes.set(split, hash);
    return hash;
  };
  const isOutsideRange = (start: number, end: number) => end <= firstIndex || start >= firstIndex + leafHashes.length;
  const hashSubtree = (start: number, end: number): string => {
    if (isOutsideRange(start, end)) return proof.takeHash();
    if (end - start === 1) return leafHashes[start - firstIndex]!;
    const split = findSplit(start, end);
    return hashChildren(hashSubtree(start, split), hashSubtree(split, end));
  };
  function* hashSubtreeInSteps(start: number, end: number): Steps<string> {
    yield;
    if (isOutsideRange(start, end) || end - start <= STEP_LEAF_COUNT) return hashSubtree(start, end);
    const split = findSplit(start, end);
    return hashNode(split, yield* hashSubtreeInSteps(start, split), yield* hashSubtreeInSteps(split, end));
  }
  proof.checkRoot(tree, yield* hashSubtreeInSteps(0, tree.log_size));
  return (logSize) => {
    if (logSize < firstIndex || logSize > firstIndex + leafHashes.length) return undefined;
    // The multiproof starts with the perfect subtrees that precede the page.
    const frontier = new ProofReader(hashes);
    const hashPrefix = (start: number, end: number): string => {
      const split = findSplit(start, end);
      const isPerfect = end - start === 1 || end - split === split - start;
      if (isPerfect && end <= firstIndex) return frontier.takeHash();
      if (end - start === 1) return leafHashes[start - firstIndex]!;
      if (isPerfect) return nodeHashes.get(split) ?? hashNode(split, hashPrefix(start, split), hashPrefix(split, end));
      return hashChildren(hashPrefix(start, split), hashPrefix(split, end));
    };
    return logSize === 0 ? hashBytes(new Uint8Array()) : hashPrefix(0, logSize);
  };
}
