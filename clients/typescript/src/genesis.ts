// The genesis file in both of its versions.

import { type Codec, defineEnum, defineHex, defineList, defineOption, defineStruct, parseObject } from "./codec.js";
import { TEXT, U8, U32, U64, type ValueOf } from "./codec.js";
import { requireCondition } from "./errors.js";
import { SERVERS } from "./formats.js";

export type ParameterValue = number | boolean | string[];

const KEYS = defineList(defineHex(32));
const VALUE_TYPE = defineEnum(["integer", "boolean", "keys"]);

const PARAMETER_VALUE: Codec<ParameterValue> = {
  parse: (value, path) => (typeof value === "boolean" ? value : (Array.isArray(value) ? KEYS : U64).parse(value, path)),
  encode(writer, value) {
    if (typeof value === "number") return U64.encode(VALUE_TYPE.encode(writer, "integer"), value);
    if (typeof value === "boolean") return U8.encode(VALUE_TYPE.encode(writer, "boolean"), Number(value));
    return KEYS.encode(VALUE_TYPE.encode(writer, "keys"), value);
  },
  decode(reader) {
    const type = VALUE_TYPE.decode(reader);
    return type === "boolean" ? U8.decode(reader) === 1 : (type === "keys" ? KEYS : U64).decode(reader);
  },
};

/** Parameters of any names, which are ASCII. The binary form lists them in ascending order. */
export const PARAMETER_MAP: Codec<Record<string, ParameterValue>> = {
  parse(value, path) {
    const fields = Object.entries(parseObject(value, path));
    return Object.fromEntries(fields.map(([name, field]) => [name, PARAMETER_VALUE.parse(field, `${path}.${name}`)]));
  },
  encode(writer, parameters) {
    const names = Object.keys(parameters).sort();
    U32.encode(writer, names.length);
    for (const name of names) PARAMETER_VALUE.encode(TEXT.encode(writer, name), parameters[name]!);
    return writer;
  },
  decode(reader) {
    const parameters = defineList(defineStruct({ name: TEXT, value: PARAMETER_VALUE })).decode(reader);
    return Object.fromEntries(parameters.map(({ name, value }) => [name, value]));
  },
};

const VERSION_1_FIELDS = {
  wave_length: U64,
  leader_slot_count: U64,
  gc_depth: U64,
  round_payload_bytes: U64,
  replay_window: U64,
  day_iterations: U64,
  day_min_duration_ms: U64,
  post_min_age: U32,
  moderation_min_age: U32,
};

type GenesisParameters = Record<keyof typeof VERSION_1_FIELDS, number> & Record<string, ParameterValue>;

const VERSION_2_PARAMETERS: Codec<GenesisParameters> = {
  parse(value, path) {
    const parameters = PARAMETER_MAP.parse(value, path);
    for (const [name, codec] of Object.entries(VERSION_1_FIELDS)) codec.parse(parameters[name], `${path}.${name}`);
    return parameters as GenesisParameters;
  },
  encode: (writer, parameters) => PARAMETER_MAP.encode(writer, parameters),
  decode: (reader) => VERSION_2_PARAMETERS.parse(PARAMETER_MAP.decode(reader), "parameters"),
};

function defineGenesis(parameters: Codec<GenesisParameters>) {
  const accounts = defineOption(defineStruct({ digest: defineHex(32), count: U64 }));
  return defineStruct({ version: U32, parameters, servers: SERVERS, coin_public_key: defineHex(96), accounts });
}

export type Genesis = ValueOf<ReturnType<typeof defineGenesis>>;

/** Returns the codec for the `version` field of the parsed JSON `genesis`. */
export function selectGenesisCodec(genesis: unknown): Codec<Genesis> {
  const version = U32.parse(parseObject(genesis, "genesis").version, "genesis.version");
  requireCondition(version === 1 || version === 2, "malformed", `genesis version is ${version}; expected 1 or 2`);
  return defineGenesis(version === 1 ? defineStruct(VERSION_1_FIELDS) : VERSION_2_PARAMETERS);
}
