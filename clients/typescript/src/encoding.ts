import { inspect } from "node:util";

import type { Request } from "./call.js";
import type { MessageFns, ReverseTransferRequest } from "./generated/kalden/v1/ledger.js";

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

/**
 * Is encodeRequest for an item of a stream. Unlike protobuf, an object can tell an absent list from an empty one,
 * so a reversal that has neither property reverses all that remains, as over HTTP.
 */
export function encodeItem(codec: Codec, item: { reverseTransfer?: Partial<ReverseTransferRequest> }): Pick<Request, "body" | "bodyWithoutAllRemaining"> {
  const body = encodeRequest(codec, item), given = item.reverseTransfer;
  if (!given) {
    return { body };
  }
  const { reverseTransfer: encoded } = codec.decode(body) as typeof item;
  const isAbsent = (name: keyof ReverseTransferRequest): boolean => !(name in given) && given[name] === undefined;
  if (encoded?.amounts?.length) {
    return { body };
  }
  const encodeReversal = (fields: Partial<ReverseTransferRequest>): Uint8Array => codec.encode(codec.fromPartial({ reverseTransfer: { ...encoded, ...fields } })).finish();
  if (encoded?.allRemaining || (isAbsent("amounts") && isAbsent("allRemaining"))) {
    return { body: encodeReversal({ allRemaining: true }), bodyWithoutAllRemaining: encodeReversal({ allRemaining: false }) };
  }
  // An older gateway would reverse all that remains for amounts=[], whereas amounts=[0] is invalid.
  return { body, bodyWithoutAllRemaining: encodeReversal({ amounts: [0n] }) };
}

/** The errors of the codecs name no field, so after one, each child of value is encoded alone. */
function encodeField(path: string, value: unknown, encodeValue: (value: unknown) => Uint8Array): Uint8Array {
  try {
    return encodeValue(value);
  } catch (error) {
    if (Array.isArray(value) && canEncode([], encodeValue)) {
      value.forEach((element, index) => encodeField(`${path}[${index}]`, element, (child) => encodeValue([child])));
    } else if (isRecord(value) && canEncode({}, encodeValue)) {
      listPropertyNames(value).forEach((name) => encodeField(`${path}.${name}`, value[name], (child) => encodeValue({ [name]: child })));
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

/** Returns the names of the own and inherited properties of value, with those of getters, and without those of methods. */
function listPropertyNames(value: object): string[] {
  const names = Object.getOwnPropertyNames(value);
  // The root of the chain is the Object.prototype of any realm, unless it is an object without a prototype.
  for (let parent = Object.getPrototypeOf(value); parent && !Object.hasOwn(parent, "isPrototypeOf"); parent = Object.getPrototypeOf(parent)) {
    names.push(...Object.entries(Object.getOwnPropertyDescriptors(parent)).filter(([, property]) => typeof property.value !== "function").map(([name]) => name));
  }
  return names;
}

function requireUnchanged(path: string, value: unknown, decoded: unknown): void {
  if (Array.isArray(value) && Array.isArray(decoded)) {
    // Unlike forEach, entries visits the holes of a sparse array.
    for (const [index, element] of value.entries()) {
      requireUnchanged(`${path}[${index}]`, element, decoded[index]);
    }
  } else if (isRecord(value) && isRecord(decoded)) {
    const unknownName = listPropertyNames(value).find((name) => !Object.hasOwn(decoded, name));
    if (unknownName !== undefined) {
      throw createFieldError(`${path}.${unknownName}`, value[unknownName], "is an unknown field");
    }
    // The encoder reads each field by its name, whichever way value provides it.
    for (const name of Object.keys(decoded)) {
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
