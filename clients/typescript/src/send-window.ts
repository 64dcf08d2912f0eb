const MIN_WINDOW_BYTES = 16 << 10;
/** It must exceed a round trip. A longer silence timeout replaces it. */
const MIN_PERIOD_MS = 1000;
/** The number of periods with a backlog after which a stream drains. */
const MAX_SATURATED_PERIOD_COUNT = 4;
/** A call with less than this many periods left may expire in the transport's queue. */
const MIN_REMAINING_PERIOD_COUNT = 2;
/** It limits the cost of reordering a backlog. */
const REORDER_TICK_COUNT = 5;
/** A period has at least this many ticks, between which responses are read, so a pause of this process does not look like a slow link. */
const MIN_PERIOD_TICK_COUNT = 4;

const createPeriod = (initialUnreceivedBytes: number) => ({ initialUnreceivedBytes, durationMs: 0, receivedBytes: 0, wasIdle: false, hasResult: false });

/**
 * Limits the bytes that a stream has sent and its gateway has not received to what the link carries in one period.
 * The transport cannot take bytes back, so a longer queue in it would delay new calls behind expired ones.
 *
 * received_bytes also counts framing and the other calls of the connection. The window therefore never waits for bytes that
 * have arrived, but can admit too many. A drain removes that excess: it sends nothing until the latest message has a result.
 */
export class SendWindow {
  /** At the tick that ends a period: how long the unreceived bytes take at its rate, if that is far more than a period. Otherwise 0. */
  excessiveUploadMs = 0;
  /** That of the latest response. A gateway that reports 0 has no limit. */
  #receivedBytes = 0;
  #sizeBytes = MIN_WINDOW_BYTES;
  #unreceivedBytes = 0;
  /** The first item ID of the latest message. After a reordering, an earlier message can have higher IDs, and end a drain early. */
  #lastMessageItemId = 0;
  #isDraining = false;
  #saturatedPeriodCount = 0;
  #period = createPeriod(0);
  #tickCount = 0;
  readonly periodMs: number;

  constructor(silenceTimeoutMs: number) {
    this.periodMs = Math.max(MIN_PERIOD_MS, silenceTimeoutMs);
  }

  get freeBytes(): number {
    if (this.#receivedBytes === 0) {
      return Infinity;
    }
    return this.#isDraining ? 0 : this.#sizeBytes - this.#unreceivedBytes;
  }

  get minRemainingMs(): number {
    return MIN_REMAINING_PERIOD_COUNT * this.periodMs;
  }

  get isReorderDue(): boolean {
    return this.#tickCount % REORDER_TICK_COUNT === 0;
  }

  recordMessage(firstItemId: number, byteCount: number): void {
    this.#period.wasIdle ||= this.#unreceivedBytes === 0;
    this.#lastMessageItemId = firstItemId;
    this.#unreceivedBytes += byteCount;
  }

  recordResponse(receivedBytes: number): void {
    const addedBytes = Math.min(Math.max(receivedBytes - this.#receivedBytes, 0), this.#unreceivedBytes);
    this.#receivedBytes = receivedBytes;
    this.#unreceivedBytes -= addedBytes;
    this.#period.receivedBytes += addedBytes;
    this.#sizeBytes = Math.max(this.#sizeBytes, this.#period.receivedBytes);
  }

  recordResult(itemId: number): void {
    this.#period.hasResult = true;
    this.#isDraining &&= itemId < this.#lastMessageItemId;
  }

  /** Takes the time since the previous tick, which a large backlog or busy processors prolong. */
  handleTick(elapsedMs: number, hasBacklog: boolean): void {
    this.#tickCount++;
    this.excessiveUploadMs = 0;
    if ((this.#period.durationMs += Math.min(elapsedMs, this.periodMs / MIN_PERIOD_TICK_COUNT)) < this.periodMs) {
      return;
    }
    const isBusy = !this.#period.wasIdle && this.#unreceivedBytes > 0;
    if (isBusy) {
      this.#sizeBytes = Math.max(MIN_WINDOW_BYTES, this.#period.receivedBytes);
    }
    // The period has measured the link only if some bytes have waited throughout it.
    if (this.#receivedBytes > 0 && this.#period.receivedBytes < this.#period.initialUnreceivedBytes) {
      const uploadMs = (this.#unreceivedBytes * this.periodMs) / Math.max(this.#period.receivedBytes, 1);
      this.excessiveUploadMs = uploadMs > this.minRemainingMs ? uploadMs : 0;
    }
    this.#saturatedPeriodCount = isBusy && hasBacklog && !this.#isDraining ? this.#saturatedPeriodCount + 1 : 0;
    // The latest message can wait in the gateway, so a period without any result ends a drain too.
    this.#isDraining = this.#period.hasResult && (this.#isDraining || this.#saturatedPeriodCount >= MAX_SATURATED_PERIOD_COUNT);
    this.#period = createPeriod(this.#unreceivedBytes);
  }
}
