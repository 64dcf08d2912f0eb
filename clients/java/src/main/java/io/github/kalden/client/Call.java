package io.github.kalden.client;

import com.google.protobuf.Message;
import io.github.kalden.v1.BatchOpenAccountsResponse;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** An unfinished call, which is queued, in flight, or waiting for a retry. */
final class Call {
  /** It is null if the request is an item of a stream. */
  final MethodDescriptor<Message, Message> unaryMethod;
  final CompletableFuture<Attempt> result = new CompletableFuture<>();
  private final long deadlineNanos;
  Message request;
  /** The latest result of each item of BatchOpenAccounts, or null. */
  BatchOpenAccountsResponse partialResponse;
  int attemptCount;
  /** Whether any attempt may have committed. */
  boolean isAmbiguous;
  Stream<?, ?> lastStream;
  Status lastStatus;

  Call(Message request, MethodDescriptor<Message, Message> unaryMethod, Duration timeout) {
    this.request = request;
    this.unaryMethod = unaryMethod;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  long getRemainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }
}
