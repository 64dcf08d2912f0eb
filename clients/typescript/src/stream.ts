import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { type ClientDuplexStream, type ClientUnaryCall, status, type StatusObject } from "@grpc/grpc-js";

import type { Attempt, Call } from "./call.js";
import type { Failure } from "./error.js";
import type { Gateway } from "./gateway.js";
import type { RoutingHint, StreamTransfersResponse } from "./generated/kalden/v1/ledger.js";
import type { Protocol, StreamResponse } from "./protocol.js";
import { SendWindow } from "./send-window.js";
import { UploadProbe } from "./upload-probe.js";

export const TICK_MS = 20;
const REOPEN_DELAY_MS = 100;
const MIN_OPEN_TIMEOUT_MS = 2000;
/** After an overload refusal, the routing hint is ignored for this long. */
const ROUTING_PAUSE_MS = 500;
const MAX_MESSAGE_ITEM_COUNT = 1000;
const MAX_MESSAGE_BYTES = 1 << 20;
/** A gateway admits 1,024 calls on a connection, and the stream must still open. */
const MAX_UNARY_CALL_COUNT = 1000;
/**
 * A proxy that ends TLS opens a connection for each unary call, so a burst can delay the heartbeats until the stream ends, which
 * repeats the burst on the next stream. A stream that falls silent within MAX_BURST_DELAY_MS of its opening therefore reduces the
 * limit to this, from which it grows by one per tick.
 */
const REDUCED_UNARY_CALL_COUNT = 64;
const MAX_BURST_DELAY_MS = 3000;
/** A method has at most this many calls in flight for each that the limit still permits, so waiting calls leave room for other methods. */
const MAX_CALLS_PER_FREE_PERMIT = 8;
/** A method without a call in flight may exceed the limit by this many, so that several waiting methods block no other. */
const SPARE_UNARY_CALL_COUNT = 16;
/** After this long behind the window, unsent items move to another gateway. */
const MAX_BACKLOG_MS = 250;
/** A link counts as slow for this long after a late upload. If a second one is slow too, the client's own link is the likely cause. */
const SLOW_LINK_MS = 10 * 60 * 1000;
/** It exceeds a round trip, within which a gateway's own timeouts arrive. */
const MAX_LATE_RESULT_MS = 1000;
/** A gateway ends a stream with these codes only after it has answered every item that it started. */
const DRAINED_CODES = [status.ABORTED, status.UNAUTHENTICATED, status.PERMISSION_DENIED];
/** grpc-js drops the responses that it has not delivered when an error status arrives. Only this trailer shows that none is missing. */
const RESULT_COUNT_TRAILER = "kalden-result-count";

/** With these codes a gateway rejects only the stream. It still answers the unary calls, which may need other roles. */
const REJECTED_CODES = [status.UNAUTHENTICATED, status.PERMISSION_DENIED];
/** These calls repair outages, so they stay at a gateway that is not ready. */
const ADMIN_PATH_PREFIX = "/kalden.v1.Admin/";

// The field numbers are the same in both streams.
const ITEMS_FIELD = 1, ITEM_ID_FIELD = 1, TIMEOUT_FIELD = 2;

/** A proxy resets the stream of a call if its gateway fails. gRPC has no error type for that. */
const isStreamReset = ({ code, details }: StatusObject): boolean => code === status.CANCELLED || details.startsWith("Received RST_STREAM");

/** The gateway times out first, so that its result arrives by the deadline. */
const getAttemptTimeoutMs = (call: Call, now: number): number => Math.ceil(Math.max((call.deadline - now) * 0.9, call.deadline - now - 100, 1));

/** The unary calls of one method. */
interface MethodQueue extends NonNullable<Call["request"]["unaryMethod"]> {
  inFlightCount: number;
  /** The calls that wait for the limit, by item ID and oldest first. Retries go first, because they have less time left. */
  readonly retries: Map<number, Call>;
  readonly firstAttempts: Map<number, Call>;
}

/** One stream to one gateway, which is reopened whenever it ends, and the calls in flight that depend on it. */
export class Stream {
  /** The newest message. It is undefined until the first heartbeat, before which the stream takes no call. */
  lastResponse?: StreamResponse;
  /** Why the stream has ended, until it is open again. */
  failure?: Failure;
  readonly callsByItemId = new Map<number, Call>();
  readonly #unaryCalls = new Set<ClientUnaryCall>();
  readonly #queuesByPath = new Map<string, MethodQueue>();
  /** The items that wait for #window, by item ID and in the order of sending. */
  readonly #unsentItems = new Map<number, Call>();
  readonly #uploadProbe: UploadProbe;
  #window!: SendWindow;
  #routingHint?: RoutingHint;
  #routingPauseEndTime = 0;
  /** How long #unsentItems has not been empty. It counts ticks. */
  #backlogMs = 0;
  /** How long the link still counts as slow. */
  #slowLinkMs = 0;
  #unaryLimit = MAX_UNARY_CALL_COUNT;
  #rpc?: ClientDuplexStream<Uint8Array, StreamResponse>;
  #nextItemId = 0;
  /** The items from this ID on were started after the newest result had arrived. */
  #unansweredItemId = 0;
  /** The results since #lateStartTime have all been of expired items with IDs below #lateEndItemId, which is 0 if the latest one was not. */
  #lateStartTime = 0;
  #lateEndItemId = 0;
  /** It is set from an end for late results until the next heartbeat, which waits behind the rest of them, or until an opening times out beside a ready stream. */
  #keepsUnaryCalls = false;
  /** It counts ticks, so that a pause of this process is not taken for silence of the gateway. */
  #silenceMs = 0;
  /** When the first and the newest message arrived, on the clock of performance.now. */
  #openTime = 0;
  #responseTime = 0;
  #tickTime = performance.now();
  /** How long the gateway may still take for any result, once an item without one has expired. It counts ticks too. */
  #stallTimeoutMs = Infinity;
  /** How long the gateway has been unready with calls in flight, without finishing one. */
  #stuckMs = 0;

  constructor(
    private readonly gateway: Gateway,
    private readonly protocol: Protocol,
    private readonly silenceTimeoutMs: number,
    private readonly onAttempt: (call: Call, attempt: Attempt) => void,
  ) {
    this.#open();
    this.#uploadProbe = new UploadProbe(gateway, this.#window.periodMs);
  }

  get isReady(): boolean {
    return this.lastResponse?.isGatewayUnready === false;
  }

  /** Whether the stream is open, and would send an item at once. A write stays pending while the gateway does not read the stream. */
  get canSendItem(): boolean {
    return this.lastResponse !== undefined && this.#window.freeBytes > 0 && this.#rpc?.writableLength === 0;
  }

  /** It is undefined while the gateway is unready, overloaded, or has been silent for half of the timeout. */
  get usableHint(): RoutingHint | undefined {
    const isUsable = this.protocol.followsHints && this.isReady && this.#responseTime >= this.#routingPauseEndTime && this.#silenceMs <= this.silenceTimeoutMs / 2;
    return isUsable ? this.#routingHint : undefined;
  }

  pauseRouting(): void {
    this.#routingPauseEndTime = performance.now() + ROUTING_PAUSE_MS;
  }

  get hasSlowLink(): boolean {
    return this.#slowLinkMs > 0;
  }

  /** Follows handleTick. Reports whether a sent item would expire before the link has carried the stream's bytes, and then marks the link as slow. */
  detectLateUpload(now: number): boolean {
    const uploadMs = this.#window.excessiveUploadMs;
    const isLate = uploadMs > 0 && [...this.callsByItemId].some(([itemId, call]) => !call.request.unaryMethod && !this.#unsentItems.has(itemId) && call.deadline - now < uploadMs);
    this.#slowLinkMs = isLate ? SLOW_LINK_MS : this.#slowLinkMs - TICK_MS;
    return isLate;
  }

  get hasLastingBacklog(): boolean {
    return this.#backlogMs >= MAX_BACKLOG_MS;
  }

  /** Moves the unsent items to target. One of a higher rank gets them only after a period, which the growth of a new window does not take. */
  moveBacklog(target: Stream, hasHigherRank: boolean, now: number): void {
    if (hasHigherRank && this.#backlogMs < this.#window.periodMs) {
      return;
    }
    const calls = [...this.#unsentItems.values()];
    this.#unsentItems.forEach((_, itemId) => this.callsByItemId.delete(itemId));
    calls.forEach((call) => call.attemptCount--);
    this.#unsentItems.clear();
    this.#backlogMs = 0;
    target.sendCalls(calls, now);
  }

  #open(): void {
    const rpc = this.gateway.openStream(this.protocol.path, this.protocol.decode);
    let ending: StatusObject, resultCount = 0;
    this.#rpc = rpc;
    this.#window = new SendWindow(this.silenceTimeoutMs);
    this.#silenceMs = 0;
    rpc.on("data", (response: StreamResponse) => {
      resultCount += response.results.length;
      if (this.#rpc === rpc) {
        this.#handleResponse(response);
      }
    });
    rpc.on("error", () => undefined); // The event "status" has the same information.
    rpc.on("status", (received: StatusObject) => (ending = received));
    // Unlike "status", this event follows the last "data".
    rpc.on("end", () => this.#rpc === rpc && this.end(ending.code, ending.details, ending.metadata.get(RESULT_COUNT_TRAILER)[0] === String(resultCount)));
  }

  /** Cancels the stream, and ends the attempts in flight. */
  end(code: status, details: string, hasAllResults = false): void {
    const rpc = this.#rpc;
    const isDrained = hasAllResults && DRAINED_CODES.includes(code);
    const isRejected = REJECTED_CODES.includes(code);
    // A closed client ends with CANCELLED, and must start none of the waiting calls.
    const endsUnaryCalls = code === status.CANCELLED || (!isRejected && !this.#keepsUnaryCalls);
    const failure = { code: isRejected ? code : status.UNAVAILABLE, message: `gateway ${this.gateway.url}: ${details}`, isAmbiguous: false };
    this.#rpc = this.lastResponse = this.#routingHint = undefined;
    this.#silenceMs = this.#stuckMs = this.#backlogMs = this.#lateEndItemId = 0;
    this.#stallTimeoutMs = Infinity;
    this.failure = failure;
    for (const [itemId, call] of this.callsByItemId) {
      if (endsUnaryCalls || !call.request.unaryMethod) {
        this.#endAttempt(itemId, { ...failure, isAmbiguous: this.protocol.isWriting && !isDrained && !this.#unsentItems.has(itemId) });
      }
    }
    rpc?.cancel();
    if (endsUnaryCalls) {
      this.#unaryCalls.forEach((unaryCall) => unaryCall.cancel());
    }
  }

  /** Returns the map that holds call until it is sent. */
  #getUnsentCalls({ request: { unaryMethod }, attemptCount }: Call): Map<number, Call> {
    if (!unaryMethod) {
      return this.#unsentItems;
    }
    const queue = this.#queuesByPath.get(unaryMethod.path) ?? { ...unaryMethod, inFlightCount: 0, retries: new Map(), firstAttempts: new Map() };
    this.#queuesByPath.set(unaryMethod.path, queue);
    return attemptCount > 1 ? queue.retries : queue.firstAttempts;
  }

  #endAttempt(itemId: number, attempt: Attempt): void {
    const call = this.callsByItemId.get(itemId);
    if (call) {
      this.callsByItemId.delete(itemId);
      this.#getUnsentCalls(call).delete(itemId);
      this.onAttempt(call, attempt);
    }
  }

  #handleResponse(response: StreamResponse): void {
    this.#responseTime = performance.now();
    if (!this.lastResponse) {
      this.#openTime = this.#responseTime;
    }
    this.lastResponse = response;
    this.#routingHint = response.routingHint ?? this.#routingHint;
    this.failure = undefined;
    this.#silenceMs = 0;
    this.#window.recordResponse(Number(response.receivedBytes));
    for (const result of response.results) {
      const itemId = Number(result.itemId), isExpired = !this.callsByItemId.has(itemId);
      if (!isExpired || itemId >= this.#lateEndItemId) {
        this.#lateStartTime = this.#responseTime;
        this.#lateEndItemId = isExpired ? this.#nextItemId : 0;
      }
      this.#window.recordResult(itemId);
      this.#unansweredItemId = this.#nextItemId;
      this.#stallTimeoutMs = Infinity;
      this.#stuckMs = 0;
      this.#endAttempt(itemId, this.protocol.classifyResult(result, this.callsByItemId.get(itemId)?.isAmbiguous ?? false));
    }
    // A small read can have a large result, so the window does not limit those. Only the end of the stream makes the gateway drop them.
    this.#keepsUnaryCalls = !this.protocol.isWriting && response.results.length > 0 && this.#responseTime - this.#lateStartTime > MAX_LATE_RESULT_MS;
    if (this.#keepsUnaryCalls) {
      this.end(status.UNAVAILABLE, "its link carries only the results of expired reads");
    }
    this.#sendItems();
  }

  sendCalls(calls: Call[], now: number): void {
    for (const call of calls) {
      const itemId = this.#nextItemId++;
      call.attemptCount++;
      call.lastStream = this;
      call.sendTime = now;
      this.callsByItemId.set(itemId, call);
      this.#getUnsentCalls(call).set(itemId, call);
    }
    this.#sendItems();
    this.#startUnaryCalls();
  }

  /**
   * Moves the items that have less time left than the window needs, and than they have waited, behind the others.
   * In FIFO order, a lasting backlog would send every item too late for its result.
   */
  #reorderUnsentItems(now: number): void {
    for (const [itemId, call] of [...this.#unsentItems]) {
      if (call.deadline - now < Math.min(this.#window.minRemainingMs, now - call.sendTime)) {
        this.#unsentItems.delete(itemId);
        this.#unsentItems.set(itemId, call);
      }
    }
  }

  /** Sends the unsent items, as far as the window and the transport permit. */
  #sendItems(): void {
    while (this.#unsentItems.size > 0 && this.canSendItem) {
      const writer = new BinaryWriter(), now = performance.now(), maxBytes = Math.min(MAX_MESSAGE_BYTES, this.#window.freeBytes);
      const [firstItemId = 0] = this.#unsentItems.keys();
      let itemCount = 0, byteCount = 0;
      for (const [itemId, call] of this.#unsentItems) {
        const { bodyWithoutAllRemaining } = call.request;
        const body = bodyWithoutAllRemaining && !(this.lastResponse as StreamTransfersResponse).acceptsAllRemaining ? bodyWithoutAllRemaining : call.request.body;
        this.#unsentItems.delete(itemId);
        call.sendTime = now;
        writer.tag(ITEMS_FIELD, WireType.LengthDelimited).fork();
        writer.tag(ITEM_ID_FIELD, WireType.Varint).uint64(itemId).tag(TIMEOUT_FIELD, WireType.Varint).uint32(getAttemptTimeoutMs(call, now)).raw(body).join();
        byteCount += body.length;
        if (++itemCount === MAX_MESSAGE_ITEM_COUNT || byteCount >= maxBytes) {
          break;
        }
      }
      const message = writer.raw(this.protocol.header).finish();
      this.#window.recordMessage(firstItemId, message.length);
      this.#rpc?.write(message, () => this.#sendItems());
    }
  }

  #startUnaryCalls(): void {
    for (const queue of this.#queuesByPath.values()) {
      this.#startWaitingCalls(queue, queue.retries);
      this.#startWaitingCalls(queue, queue.firstAttempts);
    }
  }

  #startWaitingCalls(queue: MethodQueue, waitingCalls: Map<number, Call>): void {
    for (const [itemId, call] of waitingCalls) {
      const freeCount = this.#unaryLimit - this.#unaryCalls.size + (queue.inFlightCount === 0 ? SPARE_UNARY_CALL_COUNT : 0);
      if (queue.inFlightCount >= MAX_CALLS_PER_FREE_PERMIT * freeCount || this.#uploadProbe.isOverdue) {
        return;
      }
      waitingCalls.delete(itemId);
      queue.inFlightCount++;
      const unaryCall = this.gateway.callUnary(queue.path, call.request.body, queue.decode, getAttemptTimeoutMs(call, performance.now()), (error, response) => {
        queue.inFlightCount--;
        this.#unaryCalls.delete(unaryCall);
        if (error?.code === status.DEADLINE_EXCEEDED && this.#rpc) {
          this.#uploadProbe.recordExpiredCall();
        }
        this.#endAttempt(itemId, error ? { code: isStreamReset(error) ? status.UNAVAILABLE : error.code, message: error.details, isAmbiguous: false } : { response });
        this.#startUnaryCalls();
      });
      this.#unaryCalls.add(unaryCall);
    }
  }

  /** hasReadyStream says whether the calls of an unready gateway have a better one to move to. */
  handleTick(now: number, hasReadyStream: boolean): void {
    const openTimeoutMs = Math.max(this.silenceTimeoutMs, MIN_OPEN_TIMEOUT_MS);
    let hasMovableCall = false;
    this.#stallTimeoutMs -= TICK_MS;
    for (const [itemId, call] of this.callsByItemId) {
      if (call.deadline > now) {
        hasMovableCall ||= !call.request.unaryMethod?.path.startsWith(ADMIN_PATH_PREFIX);
        continue;
      }
      if (!call.request.unaryMethod && itemId >= this.#unansweredItemId) {
        // An item can expire within a round trip of being sent. Its result shows a stall only if it takes longer than an opening may.
        this.#stallTimeoutMs = Math.min(this.#stallTimeoutMs, Math.max(this.silenceTimeoutMs, call.sendTime + openTimeoutMs - now));
      }
      const isSent = !this.#getUnsentCalls(call).has(itemId);
      const message = isSent ? `gateway ${this.gateway.url} has not answered` : `the call has waited behind others to gateway ${this.gateway.url}, and was not sent to it`;
      this.#endAttempt(itemId, { code: status.DEADLINE_EXCEEDED, message, isAmbiguous: this.protocol.isWriting && isSent });
    }
    this.#window.handleTick(now - this.#tickTime, this.#unsentItems.size > 0);
    this.#tickTime = now;
    if (this.#window.isReorderDue) {
      this.#reorderUnsentItems(now);
    }
    this.#sendItems();
    this.#backlogMs = this.#unsentItems.size === 0 ? 0 : this.#backlogMs + TICK_MS;
    this.#uploadProbe.handleTick(TICK_MS);
    this.#unaryLimit = Math.min(this.#unaryLimit + 1, MAX_UNARY_CALL_COUNT);
    this.#startUnaryCalls();
    this.#silenceMs += TICK_MS;
    this.#stuckMs = hasMovableCall && this.lastResponse?.isGatewayUnready ? this.#stuckMs + TICK_MS : 0;
    if (!this.#rpc) {
      if (this.#silenceMs >= REOPEN_DELAY_MS) {
        this.#open();
      }
    } else if (this.#stallTimeoutMs < 0 || this.#silenceMs > (this.lastResponse ? this.silenceTimeoutMs : openTimeoutMs)) {
      const isBurst = this.#responseTime - this.#openTime < MAX_BURST_DELAY_MS || this.#unaryLimit < MAX_UNARY_CALL_COUNT;
      if (isBurst && this.#unaryCalls.size > REDUCED_UNARY_CALL_COUNT) {
        this.#unaryLimit = REDUCED_UNARY_CALL_COUNT;
      }
      this.#keepsUnaryCalls &&= !hasReadyStream;
      this.end(status.UNAVAILABLE, "no response");
    } else if (hasReadyStream && this.#stuckMs > this.silenceTimeoutMs) {
      this.end(status.UNAVAILABLE, "not ready, and has finished no call");
    }
  }
}
