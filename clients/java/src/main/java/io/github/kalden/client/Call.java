package io.github.kalden.client;

import com.google.protobuf.Message;
import io.github.kalden.v1.BatchOpenAccountsResponse;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** An unfinished call, which is queued, in flight, or waiting for a retry. */
final class Call {
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(Integer.MAX_VALUE);

  /** It is null if the request is an item of a stream. */
  final MethodDescriptor<Message, Message> unaryMethod;
  final CompletableFuture<Attempt> result = new CompletableFuture<>();
  private final long deadlineNanos;
  Message request;
  /** The latest result of each item of BatchOpenAccounts, or null. */
  BatchOpenAccountsResponse partialResponse;
  int attemptCount;
  /** When the latest attempt started, on the clock of System.nanoTime. */
  long sendNanos;
  /** Whether any attempt may have committed. */
  boolean isAmbiguous;
  Stream<?, ?> lastStream;
  Status lastStatus;

  Call(Message request, MethodDescriptor<Message, Message> unaryMethod, Duration timeout) {
    this.request = request;
    this.unaryMethod = unaryMethod;
    deadlineNanos = System.nanoTime() + Math.max(0, Math.min(TimeUnit.NANOSECONDS.convert(timeout), MAX_TIMEOUT_NANOS));
  }

  long getRemainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }
}
