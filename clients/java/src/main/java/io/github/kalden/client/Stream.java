package io.github.kalden.client;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/** One stream to one gateway, which is reopened whenever it ends, and the calls in flight that depend on it. It runs on the client's thread. */
final class Stream<RequestT, ResponseT> {
  static final int TICK_MS = 20;
  private static final int REOPEN_DELAY_MS = 100;
  private static final int MIN_OPEN_TIMEOUT_MS = 2000;
  private static final int MAX_MESSAGE_ITEM_COUNT = 1000;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final Pattern RESET_PATTERN = Pattern.compile("RST_STREAM closed stream|Received Rst Stream");

  private final Gateway gateway;
  private final Protocol<RequestT, ResponseT> protocol;
  private final long silenceTimeoutMs;
  private final BiConsumer<Call, Attempt> onAttempt;
  private final Map<Long, Call> callsByItemId = new HashMap<>();
  private final Set<ClientCall<?, ?>> unaryCalls = new HashSet<>();
  private ClientCall<RequestT, ResponseT> rpc;
  /** It is null until the first heartbeat, before which the stream takes no call. */
  private ResponseT lastResponse;
  private Status failure = Status.OK;
  private long nextItemId;
  /** The items from this ID on were sent after the newest result had arrived. */
  private long unansweredItemId;
  /** It counts ticks, so that a pause of this process is not taken for silence of the gateway. */
  private long silenceMs = REOPEN_DELAY_MS;

  Stream(Gateway gateway, Protocol<RequestT, ResponseT> protocol, long silenceTimeoutMs, BiConsumer<Call, Attempt> onAttempt) {
    this.gateway = gateway;
    this.protocol = protocol;
    this.silenceTimeoutMs = silenceTimeoutMs;
    this.onAttempt = onAttempt;
  }

  boolean isOpen() {
    return lastResponse != null;
  }

  int getRank() {
    return protocol.getRank(lastResponse);
  }

  int countCalls() {
    return callsByItemId.size();
  }

  /** Returns why the stream has ended, or OK if it is open or has never ended. */
  Status getFailure() {
    return failure;
  }

  private void open() {
    gateway.channel().resetConnectBackoff();
    ClientCall<RequestT, ResponseT> opened = gateway.channel().newCall(protocol.getMethod(), CallOptions.DEFAULT);
    rpc = opened;
    silenceMs = 0;
    opened.start(new ClientCall.Listener<>() {
      @Override
      public void onMessage(ResponseT response) {
        if (rpc == opened) {
          handleResponse(response);
        }
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        if (rpc == opened) {
          end(status);
        }
      }
    }, new Metadata());
    opened.request(Integer.MAX_VALUE);
  }

  private void handleResponse(ResponseT response) {
    rpc.request(1);
    lastResponse = response;
    failure = Status.OK;
    silenceMs = 0;
    int callCount = countCalls();
    protocol.deliverResults(response, this);
    if (countCalls() < callCount) {
      unansweredItemId = nextItemId;
    }
  }

  void close() {
    end(Status.CANCELLED);
    gateway.channel().shutdownNow();
  }

  /** Cancels the stream, and ends the attempts in flight. */
  private void end(Status status) {
    if (rpc != null) {
      rpc.cancel("the stream has ended", null);
    }
    unaryCalls.forEach(unaryCall -> unaryCall.cancel("the stream has ended", null));
    rpc = null;
    lastResponse = null;
    silenceMs = 0;
    boolean isRejected = status.getCode() == Status.Code.UNAUTHENTICATED || status.getCode() == Status.Code.PERMISSION_DENIED;
    String cause = status.getCause() == null ? "" : ": " + status.getCause();
    failure = (isRejected ? status : Status.UNAVAILABLE).withDescription("gateway " + gateway.url() + ": " + status.getDescription() + cause);
    // A gateway ends a stream with these codes only after it has answered every item that it started.
    boolean isDrained = isRejected || status.getCode() == Status.Code.ABORTED;
    for (long itemId : List.copyOf(callsByItemId.keySet())) {
      endAttempt(itemId, call -> Attempt.createFailure(failure, protocol.isWriting() && !isDrained));
    }
  }

  /** Does nothing if the attempt has already ended. */
  void endAttempt(long itemId, Function<Call, Attempt> getAttempt) {
    Call call = callsByItemId.remove(itemId);
    if (call != null) {
      onAttempt.accept(call, getAttempt.apply(call));
    }
  }

  void sendCalls(List<Call> calls, long nowNanos) {
    List<Protocol.Item> items = new ArrayList<>();
    int byteCount = 0;
    for (Call call : calls) {
      long remainingMs = TimeUnit.NANOSECONDS.toMillis(call.getRemainingNanos(nowNanos));
      // The gateway times out first, so that its result arrives by the deadline.
      var item = new Protocol.Item(nextItemId++, (int) Math.max(1, remainingMs - Math.min(remainingMs / 10, 100)), call.request);
      call.attemptCount++;
      call.lastStream = this;
      callsByItemId.put(item.id(), call);
      if (call.unaryMethod != null) {
        sendUnary(call, item);
        continue;
      }
      items.add(item);
      byteCount += call.request.getSerializedSize();
      if (items.size() == MAX_MESSAGE_ITEM_COUNT || byteCount >= MAX_MESSAGE_BYTES) {
        rpc.sendMessage(protocol.buildMessage(items));
        items.clear();
        byteCount = 0;
      }
    }
    if (!items.isEmpty()) {
      rpc.sendMessage(protocol.buildMessage(items));
    }
  }

  private void sendUnary(Call call, Protocol.Item item) {
    var unaryCall = gateway.channel().newCall(call.unaryMethod, CallOptions.DEFAULT.withDeadlineAfter(item.timeoutMs(), TimeUnit.MILLISECONDS));
    unaryCalls.add(unaryCall);
    ClientCalls.asyncUnaryCall(unaryCall, call.request, new StreamObserver<Message>() {
      @Override
      public void onNext(Message response) {
        endAttempt(item.id(), ended -> Attempt.createResponse(response));
      }

      @Override
      public void onError(Throwable error) {
        endAttempt(item.id(), ended -> Attempt.createFailure(convertTransportFailure(Status.fromThrowable(error)), false));
        onCompleted();
      }

      @Override
      public void onCompleted() {
        unaryCalls.remove(unaryCall);
      }
    });
  }

  /** The gRPC library reports some failures of a connection or proxy with other codes than UNAVAILABLE. */
  private static Status convertTransportFailure(Status status) {
    boolean isTransportFailure = status.getCause() instanceof IOException || RESET_PATTERN.matcher(status.toString()).find();
    return isTransportFailure ? Status.UNAVAILABLE.withDescription(status.getDescription()) : status;
  }

  void handleTick(long nowNanos) {
    boolean isStalled = false;
    for (long itemId : callsByItemId.entrySet().stream().filter(entry -> entry.getValue().getRemainingNanos(nowNanos) <= 0).map(Map.Entry::getKey).toList()) {
      isStalled |= callsByItemId.get(itemId).unaryMethod == null && itemId >= unansweredItemId;
      Status status = Status.DEADLINE_EXCEEDED.withDescription("gateway " + gateway.url() + " has not answered");
      endAttempt(itemId, call -> Attempt.createFailure(status, protocol.isWriting()));
    }
    silenceMs += TICK_MS;
    if (rpc == null) {
      if (silenceMs >= REOPEN_DELAY_MS) {
        open();
      }
    } else if (isStalled || silenceMs > Math.max(silenceTimeoutMs, isOpen() ? 0 : MIN_OPEN_TIMEOUT_MS)) {
      end(Status.UNAVAILABLE.withDescription("no response"));
    }
  }
}
