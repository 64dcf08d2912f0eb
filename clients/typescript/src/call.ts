import type { Failure } from "./error.js";
import type { BatchOpenAccountsResponse } from "./generated/kalden/v1/ledger.js";
import type { Stream } from "./stream.js";

/** The end of one attempt. */
export type Attempt = { response: unknown } | Failure;

/** What to send in each attempt. */
export interface Request {
  /** The encoded item without its ID and timeout, or the encoded request of a unary call. */
  body: Uint8Array;
  /** The body of a reversal without amounts for a gateway without acceptsAllRemaining. */
  bodyWithoutAllRemaining?: Uint8Array;
  /** The request key or account ID of an item that follows routing hints. */
  routingKey?: string;
  unaryMethod?: { path: string; decode: (bytes: Buffer) => unknown };
}

/** An unfinished call, which is queued, in flight, or waiting for a retry. */
export interface Call {
  readonly request: Request;
  /** On the clock of performance.now. */
  readonly deadline: number;
  readonly resolve: (response: unknown) => void;
  readonly reject: (failure: Failure) => void;
  attemptCount: number;
  /** When the latest attempt started, on the same clock. */
  sendTime: number;
  /** Whether any attempt may have committed. */
  isAmbiguous: boolean;
  lastStream?: Stream;
  lastFailure?: Failure;
  /** The latest result of each item of BatchOpenAccounts. */
  partialResponse?: BatchOpenAccountsResponse;
}
