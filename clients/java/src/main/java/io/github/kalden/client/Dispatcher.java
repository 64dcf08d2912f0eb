package io.github.kalden.client;

import io.github.kalden.v1.BatchOpenAccountsResponse;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Spreads the calls of one protocol over the gateways, and repeats them until their deadline. Its private methods run on the executor's only thread. */
final class Dispatcher {
  private static final long LINGER_MICROS = 200;
  private static final long MIN_RETRY_DELAY_MS = 10;
  private static final int MAX_RETRY_DELAY_EXPONENT = 5;
  /** An answered call earns one token, and a retry after an overload refusal costs this many. */
  private static final int RETRY_TOKEN_COUNT = 10;
  private static final int MAX_TOKEN_COUNT = 20_000 * RETRY_TOKEN_COUNT;
  /** No valid item is larger. A far larger one would end the stream that it shares with other calls. */
  private static final int MAX_ITEM_BYTES = 1 << 20;
  /** A gateway refuses a larger message with the status of an overload, which would be retried. */
  private static final int MAX_REQUEST_BYTES = 32 << 20;
  private static final Status CLOSED = Status.CANCELLED.withDescription("the client is closed");

  private final ScheduledExecutorService executor;
  private final boolean isWriting;
  private final Semaphore callLimit;
  private final Status overloaded;
  private final List<Stream<?, ?>> streams = new ArrayList<>();
  private final Set<Call> pendingCalls = new HashSet<>();
  private final List<Call> queuedCalls = new ArrayList<>();
  private int tokenCount = MAX_TOKEN_COUNT;
  // The monitor guards these two fields.
  private ScheduledFuture<?> ticker;
  private boolean isClosed;

  Dispatcher(Protocol<?, ?> protocol, Options options, ScheduledExecutorService executor) throws IOException {
    this.executor = executor;
    isWriting = protocol.isWriting();
    callLimit = new Semaphore(options.maxPendingCalls);
    overloaded = Status.RESOURCE_EXHAUSTED.withDescription("the client has maxPendingCalls=" + options.maxPendingCalls + " unfinished calls");
    // Streams of one connection share its flow control, so each has its own.
    for (String url : options.urls) {
      streams.add(new Stream<>(Gateway.connect(url, options, executor), protocol, options.silenceTimeout.toMillis(), this::handleAttempt));
    }
  }

  /** Can be called on any thread. The first call opens the streams. */
  CompletableFuture<Attempt> submitCall(Call call) {
    String error = TextValidator.findLoneSurrogate(call.request);
    if (error != null) {
      return CompletableFuture.completedFuture(Attempt.createFailure(Status.INVALID_ARGUMENT.withDescription(error), false));
    }
    return admitCall(call);
  }

  private synchronized CompletableFuture<Attempt> admitCall(Call call) {
    Status refusal = overloaded;
    int maxBytes = call.unaryMethod == null ? MAX_ITEM_BYTES : MAX_REQUEST_BYTES;
    if (isClosed) {
      refusal = CLOSED;
    } else if (call.getRemainingNanos(System.nanoTime()) <= 0) {
      refusal = Status.DEADLINE_EXCEEDED.withDescription("the timeout has passed");
    } else if (call.request.getSerializedSize() > maxBytes) {
      refusal = Status.INVALID_ARGUMENT.withDescription("the request has " + call.request.getSerializedSize() + " bytes, expected at most " + maxBytes);
    } else if (callLimit.tryAcquire()) {
      if (ticker == null) {
        ticker = executor.scheduleWithFixedDelay(this::handleTick, 0, Stream.TICK_MS, TimeUnit.MILLISECONDS);
      }
      executor.execute(() -> {
        pendingCalls.add(call);
        queueCall(call);
      });
      return call.result;
    }
    return CompletableFuture.completedFuture(Attempt.createFailure(refusal, false));
  }

  /** Can be called on any thread. */
  synchronized void close() {
    isClosed = true;
    if (ticker != null) {
      ticker.cancel(false);
    }
    executor.execute(() -> {
      streams.forEach(Stream::close);
      List.copyOf(pendingCalls).forEach(call -> failCall(call, CLOSED));
    });
  }

  private void queueCall(Call call) {
    queuedCalls.add(call);
    if (queuedCalls.size() == 1) {
      executor.schedule(this::sendQueuedCalls, LINGER_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void sendQueuedCalls() {
    long nowNanos = System.nanoTime();
    queuedCalls.removeIf(call -> call.getRemainingNanos(nowNanos) <= 0);
    List<Stream<?, ?>> openStreams = streams.stream().filter(Stream::isOpen)
        .sorted(Comparator.<Stream<?, ?>>comparingInt(Stream::getRank).thenComparingInt(Stream::countCalls)).toList();
    if (openStreams.isEmpty() || queuedCalls.isEmpty()) {
      return;
    }
    Routing.sendRoutedCalls(queuedCalls, openStreams, isWriting, nowNanos);
    Stream<?, ?> best = openStreams.get(0);
    // Equally loaded gateways take turns.
    streams.remove(best);
    streams.add(best);
    boolean hasAlternative = openStreams.size() > 1 && (openStreams.get(1).isReady() || !best.isReady());
    queuedCalls.stream().collect(Collectors.groupingBy(call -> call.lastStream == best && hasAlternative ? 1 : 0))
        .forEach((streamIndex, calls) -> openStreams.get(streamIndex).sendCalls(calls, nowNanos));
    queuedCalls.clear();
  }

  private void handleAttempt(Call call, Attempt received) {
    Attempt attempt = received.response() instanceof BatchOpenAccountsResponse batch ? AccountBatch.mergeResults(call, batch) : received;
    if (attempt.response() != null) {
      tokenCount = Math.min(tokenCount + 1, MAX_TOKEN_COUNT);
      finishCall(call, attempt);
      return;
    }
    if (attempt.status().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
      call.lastStream.pauseRouting();
    }
    call.isAmbiguous |= attempt.isAmbiguous();
    call.lastStatus = attempt.status();
    if (acquireRetry(attempt)) {
      long delayMs = MIN_RETRY_DELAY_MS << Math.min(call.attemptCount - 1, MAX_RETRY_DELAY_EXPONENT);
      if (attempt.status().getCode() == Status.Code.RESOURCE_EXHAUSTED && call.lastStream != null) {
        delayMs = Math.max(delayMs, 2 * call.lastStream.getRetryDelayMs());
      }
      executor.schedule(() -> queueCall(call), ThreadLocalRandom.current().nextLong(delayMs / 2, delayMs), TimeUnit.MILLISECONDS);
    } else {
      failCall(call, attempt.status());
    }
  }

  private boolean acquireRetry(Attempt attempt) {
    if (attempt.status().getCode() == Status.Code.RESOURCE_EXHAUSTED && tokenCount >= RETRY_TOKEN_COUNT) {
      tokenCount -= RETRY_TOKEN_COUNT;
      return true;
    }
    return attempt.status().getCode() == Status.Code.UNAVAILABLE || attempt.isAmbiguous();
  }

  private void failCall(Call call, Status status) {
    finishCall(call, call.partialResponse == null ? Attempt.createFailure(status, call.isAmbiguous) : Attempt.createResponse(call.partialResponse));
  }

  private void finishCall(Call call, Attempt attempt) {
    if (pendingCalls.remove(call)) {
      callLimit.release();
      call.result.complete(attempt);
    }
  }

  /** Moves the calls that the link of stream delays, if another gateway can take them. */
  private void leaveSlowLink(Stream<?, ?> stream, long nowNanos) {
    var targets = streams.stream().filter(other -> other != stream && other.isReady() && other.canSendItem());
    if (stream.detectLateUpload(nowNanos)) {
      if (targets.anyMatch(target -> !target.hasSlowLink())) {
        stream.end(Status.UNAVAILABLE.withDescription("receives its calls too slowly"));
      }
    } else if (stream.hasLastingBacklog()) {
      targets.min(Comparator.comparingInt(Stream::getRank)).ifPresent(target -> stream.moveBacklog(target, nowNanos));
    }
  }

  private void handleTick() {
    long nowNanos = System.nanoTime();
    // The streams come first, because they mark their expired operations as ambiguous.
    boolean hasReadyStream = streams.stream().anyMatch(Stream::isReady);
    streams.forEach(stream -> stream.handleTick(nowNanos, hasReadyStream));
    streams.forEach(stream -> leaveSlowLink(stream, nowNanos));
    Status failure = streams.stream().map(Stream::getFailure).filter(status -> !status.isOk()).findFirst()
        .orElse(Status.DEADLINE_EXCEEDED.withDescription("no gateway has answered"));
    for (Call call : pendingCalls.stream().filter(call -> call.getRemainingNanos(nowNanos) <= 0).toList()) {
      failCall(call, Objects.requireNonNullElse(call.lastStatus, failure));
    }
    if (streams.stream().allMatch(stream -> stream.getFailure().getCode() == Status.Code.UNAUTHENTICATED)) {
      queuedCalls.forEach(call -> failCall(call, failure));
      queuedCalls.clear();
    }
    sendQueuedCalls();
  }
}
