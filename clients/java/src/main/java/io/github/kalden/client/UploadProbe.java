package io.github.kalden.client;

import io.grpc.ClientCall;
import java.util.ArrayList;
import java.util.List;

/**
 * The transport keeps an expired unary call until the link has carried all earlier frames. A health check that follows it shows
 * when that has happened. One that is overdue is repeated, because a proxy may have passed it to a gateway that hangs.
 */
final class UploadProbe {
  private final Gateway gateway;
  private final long periodMs;
  private final List<ClientCall<?, ?>> checks = new ArrayList<>();
  private long durationMs;

  UploadProbe(Gateway gateway, long periodMs) {
    this.gateway = gateway;
    this.periodMs = periodMs;
  }

  /** While it is true, further unary calls would only lengthen the transport's queue. */
  boolean isOverdue() {
    return checks.size() > 1;
  }

  void recordExpiredCall() {
    if (checks.isEmpty()) {
      durationMs = 0;
      sendCheck();
    }
  }

  void handleTick() {
    durationMs += Stream.TICK_MS;
    if (!checks.isEmpty() && durationMs >= periodMs << (checks.size() - 1)) {
      sendCheck();
    }
  }

  private void sendCheck() {
    checks.add(gateway.startHealthCheck(check -> {
      if (checks.remove(check)) {
        checks.forEach(other -> other.cancel("another health check has ended", null));
        checks.clear();
      }
    }));
  }
}
