import { inspect } from "node:util";

import type { MessageFns } from "./generated/kalden/v1/ledger.js";

export type Codec = Pick<MessageFns<object>, "encode" | "decode" | "fromPartial">;

const LONE_SURROGATE = /\p{Surrogate}/u;

const isRecord = (value: unknown): value is Record<string, unknown> => Object.prototype.toString.call(value) === "[object Object]";

function createFieldError(path: string, value: unknown, problem: string): TypeError {
  return new TypeError(`${path}=${inspect(value, { depth: 0, maxArrayLength: 4, maxStringLength: 128, breakLength: Infinity })} ${problem}`);
}

/**
 * Throws an error that names the field and its value unless message can be encoded unchanged. The generated codecs
 * drop unknown fields and coerce values, so the encoding is decoded again and compared with message.
 */
export function encodeRequest(codec: Codec, message: object): Uint8Array {
  const encodeMessage = (value: unknown): Uint8Array => codec.encode(codec.fromPartial(value as object)).finish();
  const body = encodeField("request", message, encodeMessage);
  requireUnchanged("request", message, codec.decode(body));
  return body;
}

/** The errors of the codecs name no field, so after one, each child of value is encoded alone. */
function encodeField(path: string, value: unknown, encodeValue: (value: unknown) => Uint8Array): Uint8Array {
  try {
    return encodeValue(value);
  } catch (error) {
    if (Array.isArray(value) && canEncode([], encodeValue)) {
      value.forEach((element, index) => encodeField(`${path}[${index}]`, element, (child) => encodeValue([child])));
    } else if (isRecord(value) && canEncode({}, encodeValue)) {
      Object.keys(value).forEach((name) => encodeField(`${path}.${name}`, value[name], (child) => encodeValue({ [name]: child })));
    }
    throw createFieldError(path, value, `cannot be encoded: ${(error as Error).message}`);
  }
}

function canEncode(value: unknown, encodeValue: (value: unknown) => Uint8Array): boolean {
  try {
    encodeValue(value);
    return true;
  } catch {
    return false;
  }
}

function requireUnchanged(path: string, value: unknown, decoded: unknown): void {
  if (Array.isArray(value) && Array.isArray(decoded)) {
    value.forEach((element, index) => requireUnchanged(`${path}[${index}]`, element, decoded[index]));
  } else if (isRecord(value) && isRecord(decoded)) {
    for (const name of Object.keys(value)) {
      if (!Object.hasOwn(decoded, name)) {
        throw createFieldError(`${path}.${name}`, value[name], "is an unknown field");
      }
      if (value[name] !== undefined) {
        requireUnchanged(`${path}.${name}`, value[name], decoded[name]);
      }
    }
  } else if (typeof value === "string" && typeof decoded === "string") {
    if (LONE_SURROGATE.test(value)) {
      throw createFieldError(path, value, "has a lone surrogate, which UTF-8 cannot encode");
    }
  } else if (!isSameScalar(value, decoded)) {
    throw createFieldError(path, value, "has the wrong type, or is out of range");
  }
}

function isSameScalar(value: unknown, decoded: unknown): boolean {
  if (typeof decoded === "bigint" && (typeof value === "string" || Number.isSafeInteger(value))) {
    return String(value) === String(decoded);
  }
  return value === decoded || (value instanceof Uint8Array && decoded instanceof Uint8Array);
}
