import { status } from "@grpc/grpc-js";

import { ACCOUNT_BATCH_PATH, mergeAccountResults } from "./account-batch.js";
import type { Attempt, Call, Request } from "./call.js";
import type { Failure } from "./error.js";
import type { Gateway } from "./gateway.js";
import type { BatchOpenAccountsResponse } from "./generated/kalden/v1/ledger.js";
import type { Limits } from "./options.js";
import type { Protocol } from "./protocol.js";
import { sendRoutedCalls } from "./routing.js";
import { Stream, TICK_MS } from "./stream.js";

const MAX_TIMEOUT_MS = 2 ** 31 - 1;
const MIN_RETRY_DELAY_MS = 10;
const MAX_RETRY_DELAY_MS = 320;
/** An answered call earns one token, and a retry after an overload refusal costs RETRY_TOKEN_COUNT. */
const RETRY_TOKEN_COUNT = 10;
const MAX_TOKEN_COUNT = 20_000 * RETRY_TOKEN_COUNT;
const CLOSED: Failure = { code: status.CANCELLED, message: "the client is closed", isAmbiguous: false };

const getRank = (stream: Stream): number => (stream.lastResponse?.isGatewayUnready === false ? stream.lastResponse.gatewayRank : Number.MAX_SAFE_INTEGER);

/** Spreads the calls of one protocol over the gateways, and repeats them until their deadline. */
export class Dispatcher {
  #streams: Stream[] = [];
  #ticker?: NodeJS.Timeout;
  #isClosed = false;
  readonly #pendingCalls = new Set<Call>();
  #queuedCalls: Call[] = [];
  #tokenCount = MAX_TOKEN_COUNT;

  constructor(private readonly gateways: Gateway[], private readonly protocol: Protocol, private readonly limits: Limits) {}

  /** The promise is rejected with a Failure. The first call opens the streams. */
  submitCall(request: Request, timeoutMs: number): Promise<unknown> {
    if (this.#isClosed) {
      return Promise.reject(CLOSED);
    }
    if (timeoutMs <= 0) {
      return Promise.reject({ code: status.DEADLINE_EXCEEDED, message: `timeoutMs=${timeoutMs} has passed`, isAmbiguous: false });
    }
    if (this.#pendingCalls.size >= this.limits.maxPendingCalls) {
      return Promise.reject({ code: status.RESOURCE_EXHAUSTED, message: `the client has maxPendingCalls=${this.limits.maxPendingCalls} unfinished calls`, isAmbiguous: false });
    }
    if (!this.#ticker) {
      this.#streams = this.gateways.map((gateway) => new Stream(gateway, this.protocol, this.limits.silenceTimeoutMs, this.#handleAttempt.bind(this)));
      this.#ticker = setInterval(() => this.#handleTick(), TICK_MS);
    }
    return new Promise((resolve, reject) => {
      const call: Call = { request, deadline: performance.now() + Math.min(timeoutMs, MAX_TIMEOUT_MS), resolve, reject, attemptCount: 0, sendTime: 0, isAmbiguous: false };
      this.#pendingCalls.add(call);
      this.#queueCall(call);
    });
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#ticker);
    this.#streams.forEach((stream) => stream.end(CLOSED.code, CLOSED.message));
    this.gateways.forEach((gateway) => gateway.close());
    this.#pendingCalls.forEach((call) => this.#failCall(call, CLOSED));
  }

  #queueCall(call: Call): void {
    if (this.#queuedCalls.push(call) === 1) {
      setImmediate(() => this.#sendQueuedCalls());
    }
  }

  #sendQueuedCalls(): void {
    const now = performance.now();
    this.#queuedCalls = this.#queuedCalls.filter((call) => call.deadline > now);
    const openStreams = this.#streams.filter((stream) => stream.lastResponse)
      .sort((left, right) => getRank(left) - getRank(right) || left.callsByItemId.size - right.callsByItemId.size);
    const [best, second] = openStreams;
    if (!best || this.#queuedCalls.length === 0) {
      return;
    }
    const calls = sendRoutedCalls(this.#queuedCalls.splice(0), openStreams.filter((stream) => getRank(stream) === getRank(best)), this.protocol.isWriting, now);
    // Equally loaded gateways take turns.
    this.#streams = [...this.#streams.filter((stream) => stream !== best), best];
    const isRepeatedAtBest = (call: Call): boolean => second !== undefined && (second.isReady || !best.isReady) && call.lastStream === best;
    const repeatedCalls = calls.filter(isRepeatedAtBest);
    best.sendCalls(calls.filter((call) => !isRepeatedAtBest(call)), now);
    second?.sendCalls(repeatedCalls, now);
  }

  #handleAttempt(call: Call, attempt: Attempt): void {
    if ("response" in attempt && call.request.unaryMethod?.path === ACCOUNT_BATCH_PATH) {
      attempt = mergeAccountResults(call, attempt.response as BatchOpenAccountsResponse);
    }
    if ("response" in attempt) {
      this.#tokenCount = Math.min(this.#tokenCount + 1, MAX_TOKEN_COUNT);
      this.#pendingCalls.delete(call);
      call.resolve(attempt.response);
      return;
    }
    if (attempt.code === status.RESOURCE_EXHAUSTED) {
      call.lastStream?.pauseRouting();
    }
    call.isAmbiguous ||= attempt.isAmbiguous;
    call.lastFailure = attempt;
    if (this.#acquireRetry(attempt)) {
      const overloadDelayMs = attempt.code === status.RESOURCE_EXHAUSTED ? (call.lastStream?.lastResponse?.retryDelayMs ?? 0) : 0;
      const delayMs = Math.max(Math.min(MIN_RETRY_DELAY_MS * 2 ** (call.attemptCount - 1), MAX_RETRY_DELAY_MS), 2 * overloadDelayMs);
      setTimeout(() => this.#queueCall(call), (delayMs * (1 + Math.random())) / 2).unref();
    } else {
      this.#failCall(call, attempt);
    }
  }

  #acquireRetry({ code, isAmbiguous }: Failure): boolean {
    if (code === status.RESOURCE_EXHAUSTED && this.#tokenCount >= RETRY_TOKEN_COUNT) {
      this.#tokenCount -= RETRY_TOKEN_COUNT;
      return true;
    }
    return code === status.UNAVAILABLE || isAmbiguous;
  }

  #failCall(call: Call, failure: Failure): void {
    this.#pendingCalls.delete(call);
    if (call.partialResponse) {
      call.resolve(call.partialResponse);
    } else {
      call.reject({ ...failure, isAmbiguous: call.isAmbiguous });
    }
  }

  /** Moves the calls that the link of stream delays, if another gateway can take them. */
  #leaveSlowLink(stream: Stream, now: number): void {
    const targets = this.#streams.filter((other) => other !== stream && other.isReady && other.canSendItem).sort((left, right) => getRank(left) - getRank(right));
    if (stream.detectLateUpload(now) && targets.some((target) => !target.hasSlowLink)) {
      stream.end(status.UNAVAILABLE, "receives its calls too slowly");
    } else if (stream.hasLastingBacklog && targets[0]) {
      stream.moveBacklog(targets[0], getRank(targets[0]) > getRank(stream), now);
    }
  }

  #handleTick(): void {
    const now = performance.now();
    // The streams come first, because they mark their expired operations as ambiguous.
    const hasReadyStream = this.#streams.some((stream) => stream.isReady);
    this.#streams.forEach((stream) => stream.handleTick(now, hasReadyStream));
    this.#streams.forEach((stream) => this.#leaveSlowLink(stream, now));
    const isRejected = this.#streams.every((stream) => stream.failure?.code === status.UNAUTHENTICATED);
    const failure = this.#streams.find((stream) => stream.failure)?.failure ?? { code: status.DEADLINE_EXCEEDED, message: "no gateway has answered", isAmbiguous: false };
    for (const call of this.#pendingCalls) {
      if (call.deadline <= now) {
        this.#failCall(call, call.lastFailure ?? failure);
      }
    }
    if (isRejected) {
      this.#queuedCalls.splice(0).forEach((call) => this.#failCall(call, failure));
    }
    this.#sendQueuedCalls();
  }
}
