// The first attempt of an item goes to the gateway whose hint names its hash, because its leader runs on that machine.
import { createHash } from "node:crypto";

import { BinaryWriter } from "@bufbuild/protobuf/wire";

import type { Call } from "./call.js";
import type { ReadItem, RoutingHint } from "./generated/kalden/v1/ledger.js";
import type { Stream } from "./stream.js";

/** A stream takes routed items while it has fewer calls than these. */
const MAX_OPERATION_COUNT = 1200;
const MAX_READ_COUNT = 2400;
/** The last byte is the record type of a transfer. */
const DIGEST_PREFIX = "kalden request v1\n\x01";
const CASTAGNOLI_POLYNOMIAL = 0x82f63b78;

/** Returns the request key or the account ID from which the hash of a valid item is computed. */
export function getRoutingKey(item: Partial<ReadItem>, isWriting: boolean): string | undefined {
  if (isWriting) {
    return (Object.values(item)[0] as { requestKey?: string } | undefined)?.requestKey;
  }
  return item.getAccount?.id ?? item.listEntries?.id ?? item.readBalances?.accountIds?.[0];
}

/** The digest has each string after the varint of its size, as protobuf does. */
function hashOperation(identity: string, requestKey: string): number {
  return createHash("sha256").update(DIGEST_PREFIX).update(new BinaryWriter().string(identity).string(requestKey).finish()).digest().readUInt32BE();
}

/** Returns the CRC-32C of accountId, which Node.js lacks. */
function hashAccount(accountId: string): number {
  let checksum = ~0;
  for (const byte of Buffer.from(accountId)) {
    checksum ^= byte;
    for (let bitIndex = 0; bitIndex < 8; bitIndex++) {
      checksum = (checksum >>> 1) ^ (CASTAGNOLI_POLYNOMIAL & -(checksum & 1));
    }
  }
  return ~checksum >>> 0;
}

function containsHash({ hashBounds }: RoutingHint, hash: number): boolean {
  const index = hashBounds.findIndex((bound) => bound >= hash);
  return hashBounds[index] === hash || index % 2 === 1;
}

/** Returns the calls that it has not sent. streams are the open ones of the lowest rank. */
export function sendRoutedCalls(calls: Call[], streams: Stream[], isWriting: boolean, now: number): Call[] {
  const routes = streams.flatMap((stream) => (stream.usableHint?.hashBounds.length ? [{ stream, hint: stream.usableHint, calls: [] as Call[] }] : []));
  const identity = routes[0]?.hint.identity, maxCount = isWriting ? MAX_OPERATION_COUNT : MAX_READ_COUNT;
  const otherCalls = calls.filter((call) => {
    const { routingKey } = call.request;
    if (identity === undefined || routingKey === undefined || call.attemptCount > 0) {
      return true;
    }
    const hash = isWriting ? hashOperation(identity, routingKey) : hashAccount(routingKey);
    const target = routes.find((route) => containsHash(route.hint, hash) && route.stream.callsByItemId.size + route.calls.length < maxCount);
    target?.calls.push(call);
    return !target;
  });
  routes.forEach((route) => route.stream.sendCalls(route.calls, now));
  return otherCalls;
}
