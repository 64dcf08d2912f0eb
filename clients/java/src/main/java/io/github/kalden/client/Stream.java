package io.github.kalden.client;

import com.google.protobuf.Message;
import io.github.kalden.v1.AdminGrpc;
import io.github.kalden.v1.RoutingHint;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** One stream to one gateway, which is reopened whenever it ends, and the calls in flight that depend on it. It runs on the client's thread. */
final class Stream<RequestT extends Message, ResponseT> {
  static final int TICK_MS = 20;
  private static final int REOPEN_DELAY_MS = 100;
  private static final int MIN_OPEN_TIMEOUT_MS = 2000;
  private static final int MAX_MESSAGE_ITEM_COUNT = 1000;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  /** A gateway admits 1,024 calls on a connection, and the stream must still open. */
  private static final int MAX_UNARY_CALL_COUNT = 1000;
  /**
   * A proxy that ends TLS opens a connection for each unary call, so a burst can delay the heartbeats until the stream ends, which
   * repeats the burst on the next stream. A stream that falls silent within MAX_BURST_DELAY_MS of its opening therefore reduces the
   * limit to this, from which it grows by one per tick.
   */
  private static final int REDUCED_UNARY_CALL_COUNT = 64;
  private static final int MAX_BURST_DELAY_MS = 3000;
  /** A method has at most this many calls in flight for each that the limit still permits, so waiting calls leave room for other methods. */
  private static final int MAX_CALLS_PER_FREE_PERMIT = 8;
  /** A method without a call in flight may exceed the limit by this many, so that several waiting methods block no other. */
  private static final int SPARE_UNARY_CALL_COUNT = 16;
  /** After this long behind the window, unsent items move to another gateway. */
  private static final int MAX_BACKLOG_MS = 250;
  /** A link counts as slow for this long after a late upload. If a second one is slow too, the client's own link is the likely cause. */
  private static final long SLOW_LINK_MS = TimeUnit.MINUTES.toMillis(10);
  /** It exceeds a round trip, within which a gateway's own timeouts arrive. */
  private static final long MAX_LATE_RESULT_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** The client's thread decodes at most this many responses of one stream before its other tasks run. */
  private static final int MAX_REQUESTED_MESSAGE_COUNT = 4;
  /** After an overload refusal, the routing hint is ignored for this long. */
  private static final long ROUTING_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long NO_TIMEOUT = Long.MAX_VALUE;
  private static final Pattern RESET_PATTERN = Pattern.compile("RST_STREAM closed stream|Received Rst Stream");

  /** The unary calls of one method. */
  private static final class MethodQueue {
    /** The item IDs of the calls that wait for unaryLimit, oldest first. Retries go first, because they have less time left. */
    final Set<Long> retryIds = new LinkedHashSet<>();
    final Set<Long> firstAttemptIds = new LinkedHashSet<>();
    int inFlightCount;
  }

  private final Gateway gateway;
  private final Protocol<RequestT, ResponseT> protocol;
  private final long silenceTimeoutMs;
  private final BiConsumer<Call, Attempt> onAttempt;
  private final Map<Long, Call> callsByItemId = new HashMap<>();
  private final Set<ClientCall<?, ?>> unaryCalls = new HashSet<>();
  private final Map<String, MethodQueue> queuesByMethod = new HashMap<>();
  /** The IDs of the items that wait for window, in the order of sending. */
  private final Set<Long> unsentItemIds = new LinkedHashSet<>();
  private final UploadProbe uploadProbe;
  private SendWindow window;
  /** How long unsentItemIds has not been empty. It counts ticks. */
  private long backlogMs;
  /** How long the link still counts as slow. */
  private long slowLinkMs;
  private int unaryLimit = MAX_UNARY_CALL_COUNT;
  private ClientCall<RequestT, ResponseT> rpc;
  /** It is null until the first heartbeat, before which the stream takes no call. */
  private ResponseT lastResponse;
  private RoutingHint routingHint = RoutingHint.getDefaultInstance();
  private long routingPauseEndNanos = System.nanoTime();
  private Status failure = Status.OK;
  private long nextItemId;
  /** The items from this ID on were started after the newest result had arrived. */
  private long unansweredItemId;
  /** The results since lateStartNanos have all been of expired items with IDs below lateEndItemId, which is 0 if the latest one was not. */
  private long lateStartNanos;
  private long lateEndItemId;
  private boolean hasOnlyLateResults;
  /** It is set from an end for late results until the next heartbeat, which waits behind the rest of them, or until an opening times out beside a ready stream. */
  private boolean keepsUnaryCalls;
  /** It counts ticks, so that a pause of this process is not taken for silence of the gateway. */
  private long silenceMs = REOPEN_DELAY_MS;
  /** While it is set, the transport's thread may hold back responses, so a tick is no silence. */
  private boolean isAwaitingTransport;
  /** When the first and the newest response arrived, on the clock of System.nanoTime. */
  private long openNanos;
  private long responseNanos;
  private long tickNanos = System.nanoTime();
  /** How long the gateway may still take for any result, once an item without one has expired. It counts ticks too. */
  private long stallTimeoutMs = NO_TIMEOUT;
  /** How long the gateway has been unready with calls in flight, without finishing one. */
  private long stuckMs;

  Stream(Gateway gateway, Protocol<RequestT, ResponseT> protocol, long silenceTimeoutMs, BiConsumer<Call, Attempt> onAttempt) {
    this.gateway = gateway;
    this.protocol = protocol;
    this.silenceTimeoutMs = silenceTimeoutMs;
    this.onAttempt = onAttempt;
    window = new SendWindow(silenceTimeoutMs);
    uploadProbe = new UploadProbe(gateway, window.getPeriodMs());
  }

  boolean isOpen() {
    return lastResponse != null;
  }

  boolean isReady() {
    return isOpen() && getRank() != Protocol.UNREADY_RANK;
  }

  int getRank() {
    return protocol.getRank(lastResponse);
  }

  /** Returns an empty hint while the gateway is unready, overloaded, or has been silent for half of the timeout. */
  RoutingHint getUsableHint() {
    return isReady() && responseNanos - routingPauseEndNanos >= 0 && silenceMs <= silenceTimeoutMs / 2 ? routingHint : RoutingHint.getDefaultInstance();
  }

  void pauseRouting() {
    routingPauseEndNanos = System.nanoTime() + ROUTING_PAUSE_NANOS;
  }

  /** Returns the least delay before a retry of an item that the newest response refuses for overload. */
  long getRetryDelayMs() {
    return isOpen() ? protocol.getRetryDelayMs(lastResponse) : 0;
  }

  int countCalls() {
    return callsByItemId.size();
  }

  /** Reports whether the stream is open, and would send an item at once. The transport is not ready while the gateway does not read the stream. */
  boolean canSendItem() {
    return isOpen() && window.getFreeBytes() > 0 && rpc.isReady();
  }

  boolean hasSlowLink() {
    return slowLinkMs > 0;
  }

  /** Follows handleTick. Reports whether a sent item would expire before the link has carried the stream's bytes, and then marks the link as slow. */
  boolean detectLateUpload(long nowNanos) {
    long uploadNanos = TimeUnit.MILLISECONDS.toNanos(window.getExcessiveUploadMs());
    boolean isLate = uploadNanos > 0 && listItemIds(call -> call.unaryMethod == null && call.getRemainingNanos(nowNanos) < uploadNanos).stream()
        .anyMatch(itemId -> !unsentItemIds.contains(itemId));
    slowLinkMs = isLate ? SLOW_LINK_MS : slowLinkMs - TICK_MS;
    return isLate;
  }

  boolean hasLastingBacklog() {
    return backlogMs >= MAX_BACKLOG_MS;
  }

  /** Moves the unsent items to target. One of a higher rank gets them only after a period, which the growth of a new window does not take. */
  void moveBacklog(Stream<?, ?> target, long nowNanos) {
    if (target.getRank() > getRank() && backlogMs < window.getPeriodMs()) {
      return;
    }
    List<Call> calls = unsentItemIds.stream().map(callsByItemId::remove).toList();
    calls.forEach(call -> call.attemptCount--);
    unsentItemIds.clear();
    backlogMs = 0;
    target.sendCalls(calls, nowNanos);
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
          gateway.executor().execute(() -> opened.request(1));
        }
      }

      @Override
      public void onReady() {
        sendItems();
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        if (rpc == opened) {
          end(status);
        }
      }
    }, new Metadata());
    opened.request(MAX_REQUESTED_MESSAGE_COUNT);
  }

  private void handleResponse(ResponseT response) {
    responseNanos = System.nanoTime();
    if (!isOpen()) {
      openNanos = responseNanos;
    }
    lastResponse = response;
    routingHint = Objects.requireNonNullElse(protocol.getRoutingHint(response), routingHint);
    failure = Status.OK;
    silenceMs = 0;
    window.recordResponse(protocol.getReceivedBytes(response));
    hasOnlyLateResults = false;
    protocol.deliverResults(response, this);
    // A small read can have a large result, so the window does not limit those. Only the end of the stream makes the gateway drop them.
    keepsUnaryCalls = hasOnlyLateResults && !protocol.isWriting();
    if (keepsUnaryCalls) {
      end(Status.UNAVAILABLE.withDescription("its link carries only the results of expired reads"));
    }
    sendItems();
  }

  /** Ends the attempt of an item. The result of one that has expired still shows that the gateway receives items. */
  void handleResult(long itemId, Function<Call, Attempt> getAttempt) {
    boolean isExpired = !callsByItemId.containsKey(itemId);
    if (!isExpired || itemId >= lateEndItemId) {
      lateStartNanos = responseNanos;
      lateEndItemId = isExpired ? nextItemId : 0;
    }
    hasOnlyLateResults = responseNanos - lateStartNanos > MAX_LATE_RESULT_NANOS;
    window.recordResult(itemId);
    unansweredItemId = nextItemId;
    stallTimeoutMs = NO_TIMEOUT;
    stuckMs = 0;
    endAttempt(itemId, getAttempt);
  }

  void close() {
    end(Status.CANCELLED);
    gateway.channel().shutdownNow();
  }

  /** Cancels the stream, and ends the attempts in flight. */
  void end(Status status) {
    if (rpc != null) {
      rpc.cancel("the stream has ended", null);
    }
    rpc = null;
    lastResponse = null;
    routingHint = RoutingHint.getDefaultInstance();
    window = new SendWindow(silenceTimeoutMs);
    silenceMs = 0;
    stuckMs = 0;
    backlogMs = 0;
    lateEndItemId = 0;
    stallTimeoutMs = NO_TIMEOUT;
    // With these codes a gateway rejects only the stream. It still answers the unary calls, which may need other roles.
    boolean isRejected = status.getCode() == Status.Code.UNAUTHENTICATED || status.getCode() == Status.Code.PERMISSION_DENIED;
    boolean endsUnaryCalls = !isRejected && !keepsUnaryCalls;
    if (endsUnaryCalls) {
      unaryCalls.forEach(unaryCall -> unaryCall.cancel("the stream has ended", null));
    }
    String cause = status.getCause() == null ? "" : ": " + status.getCause();
    failure = (isRejected ? status : Status.UNAVAILABLE).withDescription("gateway " + gateway.url() + ": " + status.getDescription() + cause);
    // A gateway ends a stream with these codes only after it has answered every item that it started.
    boolean isDrained = isRejected || status.getCode() == Status.Code.ABORTED;
    for (long itemId : listItemIds(call -> endsUnaryCalls || call.unaryMethod == null)) {
      boolean isSent = !unsentItemIds.contains(itemId);
      endAttempt(itemId, call -> Attempt.createFailure(failure, protocol.isWriting() && isSent && !isDrained));
    }
  }

  private List<Long> listItemIds(Predicate<Call> isSelected) {
    return callsByItemId.entrySet().stream().filter(entry -> isSelected.test(entry.getValue())).map(Map.Entry::getKey).toList();
  }

  /** Returns the set that holds the item ID of call until it is sent. */
  private Set<Long> getUnsentIds(Call call) {
    if (call.unaryMethod == null) {
      return unsentItemIds;
    }
    MethodQueue queue = queuesByMethod.computeIfAbsent(call.unaryMethod.getFullMethodName(), name -> new MethodQueue());
    return call.attemptCount > 1 ? queue.retryIds : queue.firstAttemptIds;
  }

  /** Does nothing if the attempt has already ended. */
  private void endAttempt(long itemId, Function<Call, Attempt> getAttempt) {
    Call call = callsByItemId.remove(itemId);
    if (call != null) {
      getUnsentIds(call).remove(itemId);
      onAttempt.accept(call, getAttempt.apply(call));
    }
  }

  void sendCalls(List<Call> calls, long nowNanos) {
    for (Call call : calls) {
      long itemId = nextItemId++;
      call.attemptCount++;
      call.lastStream = this;
      call.sendNanos = nowNanos;
      callsByItemId.put(itemId, call);
      getUnsentIds(call).add(itemId);
    }
    sendItems();
    startUnaryCalls();
  }

  /**
   * Moves the items that have less time left than the window needs, and than they have waited, behind the others.
   * In FIFO order, a lasting backlog would send every item too late for its result.
   */
  private void reorderUnsentItems(long nowNanos) {
    long minRemainingNanos = TimeUnit.MILLISECONDS.toNanos(window.getMinRemainingMs());
    for (Long itemId : List.copyOf(unsentItemIds)) {
      Call call = callsByItemId.get(itemId);
      if (call.getRemainingNanos(nowNanos) < Math.min(minRemainingNanos, nowNanos - call.sendNanos)) {
        unsentItemIds.remove(itemId);
        unsentItemIds.add(itemId);
      }
    }
  }

  /** Sends the unsent items, as far as the window and the transport permit. */
  private void sendItems() {
    while (!unsentItemIds.isEmpty() && canSendItem()) {
      List<Protocol.Item> items = new ArrayList<>();
      long nowNanos = System.nanoTime();
      long freeBytes = Math.min(MAX_MESSAGE_BYTES, window.getFreeBytes());
      for (var itemIds = unsentItemIds.iterator(); itemIds.hasNext() && items.size() < MAX_MESSAGE_ITEM_COUNT && freeBytes > 0; itemIds.remove()) {
        long itemId = itemIds.next();
        Call call = callsByItemId.get(itemId);
        call.sendNanos = nowNanos;
        items.add(createItem(itemId, call, nowNanos));
        freeBytes -= call.request.getSerializedSize();
      }
      RequestT message = protocol.buildMessage(items, lastResponse);
      window.recordMessage(items.get(0).id(), message.getSerializedSize());
      rpc.sendMessage(message);
    }
  }

  private static Protocol.Item createItem(long itemId, Call call, long nowNanos) {
    long remainingMs = TimeUnit.NANOSECONDS.toMillis(call.getRemainingNanos(nowNanos));
    // The gateway times out first, so that its result arrives by the deadline.
    return new Protocol.Item(itemId, (int) Math.max(1, remainingMs - Math.min(remainingMs / 10, 100)), call.request);
  }

  private boolean canStartUnaryCall(MethodQueue queue) {
    int freeCount = unaryLimit - unaryCalls.size() + (queue.inFlightCount == 0 ? SPARE_UNARY_CALL_COUNT : 0);
    return queue.inFlightCount < MAX_CALLS_PER_FREE_PERMIT * freeCount && !uploadProbe.isOverdue();
  }

  private void startUnaryCalls() {
    for (MethodQueue queue : queuesByMethod.values()) {
      for (Set<Long> itemIds : List.of(queue.retryIds, queue.firstAttemptIds)) {
        while (!itemIds.isEmpty() && canStartUnaryCall(queue)) {
          long itemId = itemIds.iterator().next();
          itemIds.remove(itemId);
          Call call = callsByItemId.get(itemId);
          sendUnary(queue, call, createItem(itemId, call, System.nanoTime()));
        }
      }
    }
  }

  private void sendUnary(MethodQueue queue, Call call, Protocol.Item item) {
    var unaryCall = gateway.channel().newCall(call.unaryMethod, CallOptions.DEFAULT.withDeadlineAfter(item.timeoutMs(), TimeUnit.MILLISECONDS));
    unaryCalls.add(unaryCall);
    queue.inFlightCount++;
    ClientCalls.asyncUnaryCall(unaryCall, call.request, new StreamObserver<Message>() {
      @Override
      public void onNext(Message response) {
        endAttempt(item.id(), ended -> Attempt.createResponse(response));
      }

      @Override
      public void onError(Throwable error) {
        Status status = Status.fromThrowable(error);
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
          uploadProbe.recordExpiredCall();
        }
        endAttempt(item.id(), ended -> Attempt.createFailure(convertTransportFailure(status), false));
        onCompleted();
      }

      @Override
      public void onCompleted() {
        unaryCalls.remove(unaryCall);
        queue.inFlightCount--;
        startUnaryCalls();
      }
    });
  }

  /** The gRPC library reports some failures of a connection or proxy with other codes than UNAVAILABLE. */
  private static Status convertTransportFailure(Status status) {
    boolean isTransportFailure = status.getCause() instanceof IOException || RESET_PATTERN.matcher(status.toString()).find();
    return isTransportFailure ? Status.UNAVAILABLE.withDescription(status.getDescription()) : status;
  }

  /** Admin calls repair outages, so they stay at a gateway that is not ready. */
  private static boolean isMovable(Call call) {
    return call.unaryMethod == null || !AdminGrpc.SERVICE_NAME.equals(call.unaryMethod.getServiceName());
  }

  /** Halfway to silenceTimeoutMs and just before it, the count waits for the transport's thread, which can be behind this one. */
  private void countSilentTick() {
    if (isAwaitingTransport) {
      return;
    }
    silenceMs += TICK_MS;
    long tickCount = silenceMs / TICK_MS;
    long maxTickCount = silenceTimeoutMs / TICK_MS;
    if (isOpen() && (tickCount == maxTickCount / 2 || tickCount == maxTickCount)) {
      isAwaitingTransport = true;
      gateway.runAfterTransportTasks(() -> isAwaitingTransport = false);
    }
  }

  /** With hasReadyStream, the calls of an unready gateway have a better one to move to. */
  void handleTick(long nowNanos, boolean hasReadyStream) {
    long openTimeoutMs = Math.max(silenceTimeoutMs, MIN_OPEN_TIMEOUT_MS);
    stallTimeoutMs -= TICK_MS;
    for (long itemId : listItemIds(call -> call.getRemainingNanos(nowNanos) <= 0)) {
      Call expired = callsByItemId.get(itemId);
      if (expired.unaryMethod == null && itemId >= unansweredItemId) {
        // An item can expire within a round trip of being sent. Its result shows a stall only if it takes longer than an opening may.
        stallTimeoutMs = Math.min(stallTimeoutMs, Math.max(silenceTimeoutMs, openTimeoutMs - TimeUnit.NANOSECONDS.toMillis(nowNanos - expired.sendNanos)));
      }
      boolean isSent = !getUnsentIds(expired).contains(itemId);
      Status status = Status.DEADLINE_EXCEEDED.withDescription(
          isSent ? "gateway " + gateway.url() + " has not answered" : "the call has waited behind others to gateway " + gateway.url() + ", and was not sent to it");
      endAttempt(itemId, call -> Attempt.createFailure(status, protocol.isWriting() && isSent));
    }
    window.handleTick(TimeUnit.NANOSECONDS.toMillis(nowNanos - tickNanos), !unsentItemIds.isEmpty());
    tickNanos = nowNanos;
    if (window.isReorderDue()) {
      reorderUnsentItems(nowNanos);
    }
    sendItems();
    backlogMs = unsentItemIds.isEmpty() ? 0 : backlogMs + TICK_MS;
    uploadProbe.handleTick();
    unaryLimit = Math.min(unaryLimit + 1, MAX_UNARY_CALL_COUNT);
    startUnaryCalls();
    countSilentTick();
    stuckMs = isOpen() && !isReady() && callsByItemId.values().stream().anyMatch(Stream::isMovable) ? stuckMs + TICK_MS : 0;
    if (rpc == null) {
      if (silenceMs >= REOPEN_DELAY_MS) {
        open();
      }
    } else if (stallTimeoutMs < 0 || silenceMs > (isOpen() ? silenceTimeoutMs : openTimeoutMs)) {
      boolean isBurst = TimeUnit.NANOSECONDS.toMillis(responseNanos - openNanos) < MAX_BURST_DELAY_MS || unaryLimit < MAX_UNARY_CALL_COUNT;
      if (isBurst && unaryCalls.size() > REDUCED_UNARY_CALL_COUNT) {
        unaryLimit = REDUCED_UNARY_CALL_COUNT;
      }
      keepsUnaryCalls &= !hasReadyStream;
      end(Status.UNAVAILABLE.withDescription("no response"));
    } else if (hasReadyStream && stuckMs > silenceTimeoutMs) {
      end(Status.UNAVAILABLE.withDescription("not ready, and has finished no call"));
    }
  }
}
