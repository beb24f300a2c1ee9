// The notation of docs/formats.md. A codec defines both the JSON and the binary form of a value.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { bytesToHex, type ByteWriter } from "./bytes.js";
import { describeValue, requireCondition, VerificationError } from "./errors.js";

export interface Codec<T> {
  /** Returns a validated copy of a JSON value, with hex in lower case. `path` names it in errors. */
  parse(value: unknown, path: string): T;
  encode(writer: ByteWriter, value: T): ByteWriter;
  decode(reader: ByteReader): T;
}

export type ValueOf<C> = C extends Codec<infer T> ? T : never;

export class ByteReader {
  /** The number of bytes that have been read. */
  offset = 0;

  constructor(private readonly bytes: Uint8Array) {}

  hasBytes(): boolean {
    return this.offset < this.bytes.length;
  }

  readBytes(length: number): Uint8Array {
    return this.bytes.subarray(this.skipBytes(length), this.offset);
  }

  /** Reads a little-endian integer, which is rounded from 2^53. */
  readInteger(byteCount: number): number {
    const start = this.skipBytes(byteCount);
    let value = 0;
    for (let index = this.offset - 1; index >= start; index--) value = 256 * value + this.bytes[index]!;
    return value;
  }

  /** Returns the offset of the skipped bytes. */
  private skipBytes(length: number): number {
    requireCondition(this.offset + length <= this.bytes.length, "malformed", "binary data is truncated");
    this.offset += length;
    return this.offset - length;
  }
}

function defineInteger(byteCount: number): Codec<number> {
  const maximum = Math.min(256 ** byteCount - 1, Number.MAX_SAFE_INTEGER);
  const parse = (value: unknown, path: string) => {
    const isValid = typeof value === "number" && Number.isInteger(value) && value >= 0 && value <= maximum;
    if (!isValid) throw new VerificationError("malformed", `${path} must be an integer from 0 to ${maximum}, but is ${describeValue(value)}`);
    return value;
  };
  return {
    parse,
    encode: (writer, value) => writer.writeInteger(value, byteCount),
    decode: (reader) => parse(reader.readInteger(byteCount), "u64"),
  };
}

export const U8 = defineInteger(1);
export const U16 = defineInteger(2);
export const U32 = defineInteger(4);
export const U64 = defineInteger(8);

/** Bytes that JSON writes as hex: exactly `byteCount`, or else any number after a `u32` count. */
export function defineHex(byteCount?: number): Codec<string> {
  return {
    parse(value, path) {
      const isHex = typeof value === "string" && value.length % 2 === 0 && /^[0-9a-f]*$/i.test(value);
      requireCondition(isHex, "malformed", `${path} must be hex`);
      const hasLength = byteCount === undefined || value.length === 2 * byteCount;
      requireCondition(hasLength, "malformed", `${path} has ${value.length / 2} bytes; expected ${byteCount}`);
      return value.toLowerCase();
    },
    encode: (writer, value) => (byteCount === undefined ? U32.encode(writer, value.length / 2) : writer).writeHex(value),
    decode: (reader) => bytesToHex(reader.readBytes(byteCount ?? U32.decode(reader))),
  };
}

export const TEXT: Codec<string> = {
  parse(value, path) {
    requireCondition(typeof value === "string", "malformed", `${path} must be a string`);
    return value;
  },
  encode(writer, value) {
    const bytes = utf8ToBytes(value);
    return U32.encode(writer, bytes.length).writeBytes(bytes);
  },
  decode: (reader) => new TextDecoder().decode(reader.readBytes(U32.decode(reader))),
};

/** One of `names` in JSON, and its index as a `u8`. */
export function defineEnum<const T extends string>(names: readonly T[]): Codec<T> {
  const parse = (value: unknown, path: string) => {
    if (names.includes(value as T)) return value as T;
    throw new VerificationError("malformed", `${path} must be one of ${names.join(", ")}`);
  };
  return {
    parse,
    encode: (writer, value) => U8.encode(writer, names.indexOf(value)),
    decode: (reader) => parse(names[U8.decode(reader)], "tag"),
  };
}

export function defineList<T>(item: Codec<T>): Codec<T[]> {
  return {
    parse(value, path) {
      requireCondition(Array.isArray(value), "malformed", `${path} must be an array`);
      return value.map((element, index) => item.parse(element, `${path}[${index}]`));
    },
    encode(writer, values) {
      U32.encode(writer, values.length);
      for (const value of values) item.encode(writer, value);
      return writer;
    },
    decode(reader) {
      // Grown item by item, because the count is untrusted.
      const values = [];
      for (let count = U32.decode(reader); count > 0; count--) values.push(item.decode(reader));
      return values;
    },
  };
}

export function defineOption<T>(item: Codec<T>): Codec<T | null> {
  const presence = defineEnum(["absent", "present"]);
  return {
    parse: (value, path) => (value === null ? null : item.parse(value, path)),
    encode: (writer, value) => (value === null ? U8.encode(writer, 0) : item.encode(U8.encode(writer, 1), value)),
    decode: (reader) => (presence.decode(reader) === "absent" ? null : item.decode(reader)),
  };
}

/** Returns the fields of a JSON object. */
export function parseObject(value: unknown, path: string): Record<string, unknown> {
  const isObject = typeof value === "object" && value !== null && !Array.isArray(value);
  requireCondition(isObject, "malformed", `${path} must be an object, but is ${describeValue(value)}`);
  return value as Record<string, unknown>;
}

/** Throws if `object` has a field outside `names`. */
export function rejectUnknownFields(object: Record<string, unknown>, names: string[], path: string): void {
  rejectFailureReport(object, path);
  const unknownName = Object.keys(object).find((name) => !names.includes(name));
  requireCondition(unknownName === undefined, "malformed", `${path} has the unknown field ${unknownName}`);
}

/** Throws if a caller has passed an error reply of the API, or the output of a failed command. */
export function rejectFailureReport({ outcome, code = outcome, message }: Record<string, unknown>, path: string): void {
  if (typeof code === "string" && typeof message === "string") throw new VerificationError("malformed", `${path} reports a failure: ${code}: ${message}`);
}

/** A JSON object with exactly `fields`, whose binary forms are concatenated in that order. */
export function defineStruct<Fields extends Record<string, Codec<unknown>>>(fields: Fields): Codec<{ [Name in keyof Fields]: ValueOf<Fields[Name]> }>;
// Callers must not infer `T` from this signature: declaration files would have `any` for its nested fields.
export function defineStruct<T extends object>(fields: { [Name in keyof T]: Codec<T[Name]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T & string)[];
  const buildObject = (getField: (name: keyof T & string) => unknown) => {
    const object: Record<string, unknown> = {};
    for (const name of names) object[name] = getField(name);
    return object as T;
  };
  return {
    parse(value, path) {
      const object = parseObject(value, path);
      rejectUnknownFields(object, names, path);
      return buildObject((name) => fields[name].parse(object[name], `${path}.${name}`));
    },
    encode(writer, value) {
      for (const name of names) fields[name].encode(writer, value[name]);
      return writer;
    },
    decode: (reader) => buildObject((name) => fields[name].decode(reader)),
  };
}
