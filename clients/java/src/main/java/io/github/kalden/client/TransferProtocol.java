package io.github.kalden.client;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.github.kalden.v1.LedgerGrpc;
import io.github.kalden.v1.Outcome;
import io.github.kalden.v1.Reason;
import io.github.kalden.v1.ReverseTransferRequest;
import io.github.kalden.v1.RoutingHint;
import io.github.kalden.v1.StreamTransfersRequest;
import io.github.kalden.v1.StreamTransfersResponse;
import io.github.kalden.v1.TransferItem;
import io.github.kalden.v1.TransferItemResult;
import io.github.kalden.v1.TransferResult;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.Map;

/** The protocol of StreamTransfers. */
record TransferProtocol(boolean isBulk) implements Protocol<StreamTransfersRequest, StreamTransfersResponse> {
  static final Map<Descriptor, FieldDescriptor> FIELDS = Protocol.indexRequestFields(TransferItem.getDescriptor());
  private static final Map<Reason, Status> STATUSES_BY_REASON = Map.of(
      Reason.OVERLOADED, Status.RESOURCE_EXHAUSTED,
      Reason.DEADLINE_EXCEEDED, Status.DEADLINE_EXCEEDED,
      Reason.UNAVAILABLE, Status.UNAVAILABLE,
      Reason.INVALID_FIELD, Status.INVALID_ARGUMENT);

  @Override
  public MethodDescriptor<StreamTransfersRequest, StreamTransfersResponse> getMethod() {
    return LedgerGrpc.getStreamTransfersMethod();
  }

  @Override
  public boolean isWriting() {
    return true;
  }

  @Override
  public StreamTransfersRequest buildMessage(List<Item> items, StreamTransfersResponse response) {
    var message = StreamTransfersRequest.newBuilder().setIsBulk(isBulk);
    for (Item item : items) {
      Message request = item.request();
      if (request instanceof ReverseTransferRequest reversal && reversal.getAmountsCount() == 0 && !response.getAcceptsAllRemaining()) {
        // This gateway reverses all that remains for amounts=[], whereas amounts=[0] is invalid.
        request = (reversal.getAllRemaining() ? reversal.toBuilder().clearAllRemaining() : reversal.toBuilder().addAmounts(0)).build();
      }
      message.addItems(TransferItem.newBuilder().setItemId(item.id()).setTimeoutMs(item.timeoutMs())
          .setField(FIELDS.get(request.getDescriptorForType()), request));
    }
    return message.build();
  }

  @Override
  public void deliverResults(StreamTransfersResponse response, Stream<?, ?> stream) {
    for (TransferItemResult item : response.getResultsList()) {
      stream.handleResult(item.getItemId(), call -> classifyResult(item.getResult(), call.isAmbiguous));
    }
  }

  @Override
  public int getRank(StreamTransfersResponse response) {
    return response.getIsGatewayUnready() ? UNREADY_RANK : response.getGatewayRank();
  }

  @Override
  public long getReceivedBytes(StreamTransfersResponse response) {
    return response.getReceivedBytes();
  }

  @Override
  public RoutingHint getRoutingHint(StreamTransfersResponse response) {
    return response.hasRoutingHint() && !isBulk ? response.getRoutingHint() : null;
  }

  @Override
  public long getRetryDelayMs(StreamTransfersResponse response) {
    return Integer.toUnsignedLong(response.getRetryDelayMs());
  }

  private static Attempt classifyResult(TransferResult result, boolean isAmbiguous) {
    // Gateways can differ in roles and validation, so only the outcome of another body disproves an earlier attempt.
    if (result.getIsFinal() || result.getOutcome() == Outcome.INVALID && (!isAmbiguous || result.getReason() == Reason.REQUEST_KEY_REUSED)) {
      return Attempt.createResponse(result);
    }
    Status status = STATUSES_BY_REASON.getOrDefault(result.getReason(), Status.UNAVAILABLE);
    return Attempt.createFailure(status.withDescription(result.getMessage()), result.getOutcome() != Outcome.NOT_ATTEMPTED);
  }

  /** Returns the result of operation, also if its call has ended without a response. */
  static TransferResult buildResult(Message operation, Attempt attempt) {
    if (attempt.response() != null) {
      return (TransferResult) attempt.response();
    }
    Reason reason = STATUSES_BY_REASON.entrySet().stream().filter(entry -> entry.getValue().getCode() == attempt.status().getCode())
        .map(Map.Entry::getKey).findAny().orElse(Reason.REASON_UNSPECIFIED);
    Outcome outcome = reason == Reason.INVALID_FIELD ? Outcome.INVALID : Outcome.NOT_ATTEMPTED;
    return TransferResult.newBuilder()
        .setRequestKey((String) operation.getField(operation.getDescriptorForType().findFieldByName("request_key")))
        .setOutcome(attempt.isAmbiguous() ? Outcome.UNKNOWN : outcome)
        .setReason(reason)
        .setMessage(attempt.status().getDescription())
        .build();
  }
}
