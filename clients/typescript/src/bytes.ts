// Hex, concatenation and SHA-256. Node.js has native versions, which are several times faster.

import { sha256 } from "@noble/hashes/sha2.js";
import * as portable from "@noble/hashes/utils.js";

// An import statement would make browsers and bundlers resolve the modules.
/** @internal Its declaration would require `@types/node` in every consumer. */
export const nodeProcess = (globalThis as { process?: Partial<NodeJS.Process> }).process;
const nativeHash = nodeProcess?.getBuiltinModule?.("node:crypto").hash;
const NativeBuffer = nodeProcess?.getBuiltinModule?.("node:buffer").Buffer;

export function bytesToHex(bytes: Uint8Array): string {
  return NativeBuffer?.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("hex") ?? portable.bytesToHex(bytes);
}

/** Appends to a buffer that grows as needed. */
export class ByteWriter {
  private buffer = new Uint8Array(256);
  private length = 0;

  writeBytes(bytes: Uint8Array): this {
    const offset = this.extendBuffer(bytes.length);
    this.buffer.set(bytes, offset);
    return this;
  }

  writeAscii(text: string): this {
    const offset = this.extendBuffer(text.length);
    for (let index = 0; index < text.length; index++) this.buffer[offset + index] = text.charCodeAt(index);
    return this;
  }

  writeHex(hex: string): this {
    const offset = this.extendBuffer(Math.ceil(hex.length / 2));
    for (let index = 0; index < hex.length; index += 2) {
      const byte = ((DIGIT_VALUES[hex.charCodeAt(index)] ?? -1) << 4) | (DIGIT_VALUES[hex.charCodeAt(index + 1)] ?? -1);
      if (byte < 0) throw new RangeError(`invalid hex at index ${index}`);
      this.buffer[offset + (index >> 1)] = byte;
    }
    return this;
  }

  /** Appends `value` in little-endian order. */
  writeInteger(value: number, byteCount: number): this {
    const offset = this.extendBuffer(byteCount);
    for (let index = 0; index < byteCount; index++, value = Math.floor(value / 256)) this.buffer[offset + index] = value;
    return this;
  }

  /** Returns a view that is valid until the next call of `clearBytes`. */
  getBytes(): Uint8Array {
    return this.buffer.subarray(0, this.length);
  }

  clearBytes(): this {
    this.length = 0;
    return this;
  }

  /** Returns the offset of the added bytes. */
  private extendBuffer(byteCount: number): number {
    const offset = this.length;
    this.length += byteCount;
    if (this.length > this.buffer.length) {
      const oldBuffer = this.buffer;
      this.buffer = new Uint8Array(2 * this.length);
      this.buffer.set(oldBuffer);
    }
    return offset;
  }
}

/** The value of each ASCII character as a hex digit, or -1. */
const DIGIT_VALUES = Int8Array.from({ length: 128 }, (_, code) =>
  "0123456789abcdef".indexOf(String.fromCharCode(code).toLowerCase()),
);

/** Returns the SHA-256 hash of `bytes`, in hex. */
export function hashBytes(bytes: Uint8Array): string {
  return nativeHash?.("sha256", bytes) ?? portable.bytesToHex(sha256(bytes));
}

/** Reused, because allocating a buffer takes longer than hashing it. */
const hashInput = new ByteWriter();

/** Returns the SHA-256 hash of what `writeInput` appends, in hex. Calls must not be nested. */
export function computeHash(writeInput: (writer: ByteWriter) => unknown): string {
  writeInput(hashInput.clearBytes());
  return hashBytes(hashInput.getBytes());
}
