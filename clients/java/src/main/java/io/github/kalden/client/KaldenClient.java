package io.github.kalden.client;

import com.google.protobuf.Message;
import io.github.kalden.v1.BatchPostTransfersRequest;
import io.github.kalden.v1.BatchPostTransfersResponse;
import io.github.kalden.v1.LedgerGrpc;
import io.github.kalden.v1.ListEntriesRequest;
import io.github.kalden.v1.ReadBalancesRequest;
import io.github.kalden.v1.TransferRequest;
import io.github.kalden.v1.TransferResult;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Batches concurrent calls, fails over between gateways, and retries with the same request key. One client serves a whole program.
 *
 * <p>Its methods are thread-safe and never block. Futures complete on the client's only thread, so an action that blocks
 * needs an executor of its own, as with {@code thenAcceptAsync}. Cancelling a future does not cancel its call.
 */
public final class KaldenClient implements AutoCloseable {
  private static final int MAX_ONLINE_POSTING_COUNT = 128;
  private static final int MAX_ONLINE_ROW_COUNT = 128;

  private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1, task -> {
    Thread thread = new Thread(task, "kalden-client");
    thread.setDaemon(true);
    return thread;
  });
  private final Duration defaultTimeout;
  private final Dispatcher transfers;
  private final Dispatcher bulkTransfers;
  private final Dispatcher reads;
  private final Dispatcher bulkReads;

  /** Creates a client from a cluster.json. */
  public static KaldenClient open(Path clusterFile) throws IOException {
    return new KaldenClient(Options.load(clusterFile));
  }

  /** Reads the files that options names. The first call connects to the gateways. */
  public KaldenClient(Options options) throws IOException {
    if (options.token.isEmpty() && options.certificateFile == null) {
      throw new IllegalArgumentException("options has neither a token nor a certificate: one credential is required");
    }
    // The thread ends by itself, because gRPC still submits callbacks after close.
    executor.setKeepAliveTime(1, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
    defaultTimeout = options.timeout;
    transfers = new Dispatcher(new TransferProtocol(false), options, executor);
    bulkTransfers = new Dispatcher(new TransferProtocol(true), options, executor);
    reads = new Dispatcher(new ReadProtocol(false), options, executor);
    bulkReads = new Dispatcher(new ReadProtocol(true), options, executor);
  }

  /** Posts a transfer. The future never fails: the outcome says what happened. */
  public CompletableFuture<TransferResult> postTransfer(TransferRequest transfer) {
    return postOperation(transfers, transfer, defaultTimeout);
  }

  /**
   * Calls any unary method of the API, such as {@code LedgerGrpc.getGetAccountMethod()}. An operation, such as a transfer or a hold,
   * always yields a TransferResult. The future of any other call can fail with a StatusRuntimeException.
   */
  public <RequestT extends Message, ResponseT> CompletableFuture<ResponseT> call(MethodDescriptor<RequestT, ResponseT> method, RequestT request) {
    return call(method, request, defaultTimeout);
  }

  /** Calls method with a timeout that replaces the client's. With zero or less, the call ends without an attempt. */
  @SuppressWarnings("unchecked")
  public <RequestT extends Message, ResponseT> CompletableFuture<ResponseT> call(
      MethodDescriptor<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    if (method.getType() != MethodDescriptor.MethodType.UNARY) {
      throw new IllegalArgumentException("method=" + method.getFullMethodName() + " is not unary");
    }
    return (CompletableFuture<ResponseT>) routeCall((MethodDescriptor<Message, Message>) method, request, timeout);
  }

  /** Ends the unfinished calls, and closes the connections. Operations in flight end with UNKNOWN. */
  @Override
  public void close() {
    List.of(transfers, bulkTransfers, reads, bulkReads).forEach(Dispatcher::close);
  }

  private CompletableFuture<? extends Message> routeCall(MethodDescriptor<Message, Message> method, Message request, Duration timeout) {
    boolean isLedger = LedgerGrpc.SERVICE_NAME.equals(method.getServiceName());
    if (request instanceof BatchPostTransfersRequest batch) {
      return postBatch(batch.getTransfersList(), timeout);
    }
    if (isLedger && TransferProtocol.FIELDS.containsKey(request.getDescriptorForType())) {
      return postOperation(transfers, request, timeout);
    }
    boolean isItem = isLedger && ReadProtocol.FIELDS.containsKey(request.getDescriptorForType());
    return (isBulkRead(request) ? bulkReads : reads).submitCall(new Call(request, isItem ? null : method, timeout)).thenApply(attempt -> {
      if (attempt.response() == null) {
        throw attempt.status().asRuntimeException();
      }
      return attempt.response();
    });
  }

  /** Large reads get streams of their own: a gateway pauses a stream whose unfinished reads have large results. */
  private static boolean isBulkRead(Message request) {
    return request instanceof ReadBalancesRequest balances && balances.getAccountIdsCount() > MAX_ONLINE_ROW_COUNT
        || request instanceof ListEntriesRequest entries && entries.getPageSize() > MAX_ONLINE_ROW_COUNT;
  }

  private CompletableFuture<BatchPostTransfersResponse> postBatch(List<TransferRequest> batch, Duration timeout) {
    Dispatcher dispatcher = batch.stream().mapToInt(TransferRequest::getPostingsCount).sum() > MAX_ONLINE_POSTING_COUNT ? bulkTransfers : transfers;
    var results = batch.stream().map(transfer -> postOperation(dispatcher, transfer, timeout)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(ignored -> BatchPostTransfersResponse.newBuilder().addAllResults(results.stream().map(CompletableFuture::join).toList()).build());
  }

  private static CompletableFuture<TransferResult> postOperation(Dispatcher dispatcher, Message operation, Duration timeout) {
    return dispatcher.submitCall(new Call(operation, null, timeout)).thenApply(attempt -> TransferProtocol.buildResult(operation, attempt));
  }
}
