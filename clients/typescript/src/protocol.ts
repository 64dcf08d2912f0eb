import { status } from "@grpc/grpc-js";

import type { Attempt } from "./call.js";
import type { Failure } from "./error.js";
import {
  Outcome, type ReadItemResult, Reason, StreamReadsResponse, StreamTransfersRequest, StreamTransfersResponse, type TransferItemResult, TransferResult,
} from "./generated/kalden/v1/ledger.js";

export type StreamResponse = StreamTransfersResponse | StreamReadsResponse;

/** What differs between the two streams of the service Ledger. */
export interface Protocol {
  path: string;
  /** The encoded fields of each request message, except its items. */
  header: Uint8Array;
  /** Whether an item without a result may have had an effect. */
  isWriting: boolean;
  /** Bulk work follows no routing hints. */
  followsHints: boolean;
  decode: (bytes: Buffer) => StreamResponse;
  classifyResult(result: StreamResponse["results"][number], isAmbiguous: boolean): Attempt;
}

const CODES_BY_REASON = new Map([
  [Reason.OVERLOADED, status.RESOURCE_EXHAUSTED],
  [Reason.DEADLINE_EXCEEDED, status.DEADLINE_EXCEEDED],
  [Reason.UNAVAILABLE, status.UNAVAILABLE],
  [Reason.INVALID_FIELD, status.INVALID_ARGUMENT],
]);

export function createTransferProtocol(isBulk: boolean): Protocol {
  return {
    path: "/kalden.v1.Ledger/StreamTransfers",
    header: StreamTransfersRequest.encode({ items: [], isBulk, withheldCount: 0 }).finish(),
    isWriting: true,
    followsHints: !isBulk,
    decode: (bytes) => StreamTransfersResponse.decode(bytes),
    classifyResult({ result = TransferResult.create() }: TransferItemResult, isAmbiguous: boolean): Attempt {
      // Gateways can differ in roles and validation, so only the outcome of another body disproves an earlier attempt.
      if (result.isFinal || (result.outcome === Outcome.INVALID && (!isAmbiguous || result.reason === Reason.REQUEST_KEY_REUSED))) {
        return { response: result };
      }
      return { code: CODES_BY_REASON.get(result.reason) ?? status.UNAVAILABLE, message: result.message, isAmbiguous: result.outcome !== Outcome.NOT_ATTEMPTED };
    },
  };
}

export const READ_PROTOCOL: Protocol = {
  path: "/kalden.v1.Ledger/StreamReads",
  header: new Uint8Array(),
  isWriting: false,
  followsHints: true,
  decode: (bytes) => StreamReadsResponse.decode(bytes),
  classifyResult(result: ReadItemResult): Attempt {
    const response: unknown = Object.values(result).find((value) => typeof value === "object");
    if (result.error || !response) {
      return { code: status.INTERNAL, message: "the result of the read is empty", ...result.error, isAmbiguous: false };
    }
    return { response };
  },
};

/** Returns the result of an operation that has ended without a final outcome. */
export function convertFailure(requestKey: string, { code, message, isAmbiguous }: Failure): TransferResult {
  const reason = [...CODES_BY_REASON].find((entry) => entry[1] === code)?.[0];
  const outcome = reason === Reason.INVALID_FIELD ? Outcome.INVALID : Outcome.NOT_ATTEMPTED;
  return TransferResult.create({ requestKey, outcome: isAmbiguous ? Outcome.UNKNOWN : outcome, reason, message });
}
