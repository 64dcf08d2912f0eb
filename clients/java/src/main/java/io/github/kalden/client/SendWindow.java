package io.github.kalden.client;

/**
 * Limits the bytes that a stream has sent and its gateway has not received to what the link carries in one period.
 * The transport cannot take bytes back, so a longer queue in it would delay new calls behind expired ones.
 *
 * <p>received_bytes also counts framing and the other calls of the connection. The window therefore never waits for bytes that
 * have arrived, but can admit too many. A drain removes that excess: it sends nothing until the latest message has a result.
 */
final class SendWindow {
  private static final long MIN_WINDOW_BYTES = 16 << 10;
  /** It must exceed a round trip. A longer silence timeout replaces it. */
  private static final long MIN_PERIOD_MS = 1000;
  /** The number of periods with a backlog after which a stream drains. */
  private static final int MAX_SATURATED_PERIOD_COUNT = 4;
  /** A call with less than this many periods left may expire in the transport's queue. */
  private static final int MIN_REMAINING_PERIOD_COUNT = 2;
  /** It limits the cost of reordering a backlog. */
  private static final int REORDER_TICK_COUNT = 5;
  /** A period has at least this many ticks, between which responses are read, so a pause of this process does not look like a slow link. */
  private static final int MIN_PERIOD_TICK_COUNT = 4;

  private static final class Period {
    long durationMs;
    long receivedBytes;
    long initialUnreceivedBytes;
    boolean wasIdle;
    boolean hasResult;
  }

  private final long periodMs;
  /** That of the latest response. A gateway that reports 0 has no limit. */
  private long receivedBytes;
  private long sizeBytes = MIN_WINDOW_BYTES;
  private long unreceivedBytes;
  /** The first item ID of the latest message. After a reordering, an earlier message can have higher IDs, and end a drain early. */
  private long lastMessageItemId;
  private boolean isDraining;
  private int saturatedPeriodCount;
  private Period period = new Period();
  private long excessiveUploadMs;
  private long tickCount;

  SendWindow(long silenceTimeoutMs) {
    periodMs = Math.max(MIN_PERIOD_MS, silenceTimeoutMs);
  }

  long getFreeBytes() {
    if (receivedBytes == 0) {
      return Long.MAX_VALUE;
    }
    return isDraining ? 0 : sizeBytes - unreceivedBytes;
  }

  long getPeriodMs() {
    return periodMs;
  }

  long getMinRemainingMs() {
    return MIN_REMAINING_PERIOD_COUNT * periodMs;
  }

  /** At the tick that ends a period, returns how long the unreceived bytes take at its rate, if that is far more than a period. Otherwise returns 0. */
  long getExcessiveUploadMs() {
    return excessiveUploadMs;
  }

  boolean isReorderDue() {
    return tickCount % REORDER_TICK_COUNT == 0;
  }

  void recordMessage(long firstItemId, int byteCount) {
    period.wasIdle |= unreceivedBytes == 0;
    lastMessageItemId = firstItemId;
    unreceivedBytes += byteCount;
  }

  void recordResponse(long reportedBytes) {
    long addedBytes = Math.min(Math.max(reportedBytes - receivedBytes, 0), unreceivedBytes);
    receivedBytes = reportedBytes;
    unreceivedBytes -= addedBytes;
    period.receivedBytes += addedBytes;
    sizeBytes = Math.max(sizeBytes, period.receivedBytes);
  }

  void recordResult(long itemId) {
    period.hasResult = true;
    isDraining &= itemId < lastMessageItemId;
  }

  /** Takes the time since the previous tick, which a large backlog or busy processors prolong. */
  void handleTick(long elapsedMs, boolean hasBacklog) {
    tickCount++;
    excessiveUploadMs = 0;
    period.durationMs += Math.min(elapsedMs, periodMs / MIN_PERIOD_TICK_COUNT);
    if (period.durationMs < periodMs) {
      return;
    }
    boolean isBusy = !period.wasIdle && unreceivedBytes > 0;
    if (isBusy) {
      sizeBytes = Math.max(MIN_WINDOW_BYTES, period.receivedBytes);
    }
    // The period has measured the link only if some bytes have waited throughout it.
    if (receivedBytes > 0 && period.receivedBytes < period.initialUnreceivedBytes) {
      long uploadMs = unreceivedBytes * periodMs / Math.max(period.receivedBytes, 1);
      excessiveUploadMs = uploadMs > getMinRemainingMs() ? uploadMs : 0;
    }
    saturatedPeriodCount = isBusy && hasBacklog && !isDraining ? saturatedPeriodCount + 1 : 0;
    // The latest message can wait in the gateway, so a period without any result ends a drain too.
    isDraining = period.hasResult && (isDraining || saturatedPeriodCount >= MAX_SATURATED_PERIOD_COUNT);
    period = new Period();
    period.initialUnreceivedBytes = unreceivedBytes;
  }
}
