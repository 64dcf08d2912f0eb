package io.github.kalden.client;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.github.kalden.v1.LedgerGrpc;
import io.github.kalden.v1.ReadItem;
import io.github.kalden.v1.ReadItemResult;
import io.github.kalden.v1.RoutingHint;
import io.github.kalden.v1.StreamReadsRequest;
import io.github.kalden.v1.StreamReadsResponse;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.Map;

/** The protocol of StreamReads. */
record ReadProtocol(boolean isBulk) implements Protocol<StreamReadsRequest, StreamReadsResponse> {
  static final Map<Descriptor, FieldDescriptor> FIELDS = Protocol.indexRequestFields(ReadItem.getDescriptor());
  private static final OneofDescriptor RESPONSE = ReadItemResult.getDescriptor().getOneofs().get(0);

  @Override
  public MethodDescriptor<StreamReadsRequest, StreamReadsResponse> getMethod() {
    return LedgerGrpc.getStreamReadsMethod();
  }

  @Override
  public boolean isWriting() {
    return false;
  }

  @Override
  public StreamReadsRequest buildMessage(List<Item> items, StreamReadsResponse response) {
    var message = StreamReadsRequest.newBuilder();
    for (Item item : items) {
      message.addItems(ReadItem.newBuilder().setItemId(item.id()).setTimeoutMs(item.timeoutMs())
          .setField(FIELDS.get(item.request().getDescriptorForType()), item.request()));
    }
    return message.build();
  }

  @Override
  public void deliverResults(StreamReadsResponse response, Stream<?, ?> stream) {
    for (ReadItemResult result : response.getResultsList()) {
      stream.handleResult(result.getItemId(), call -> classifyResult(result));
    }
  }

  @Override
  public int getRank(StreamReadsResponse response) {
    return response.getIsGatewayUnready() ? UNREADY_RANK : response.getGatewayRank();
  }

  @Override
  public long getReceivedBytes(StreamReadsResponse response) {
    return response.getReceivedBytes();
  }

  @Override
  public RoutingHint getRoutingHint(StreamReadsResponse response) {
    return response.hasRoutingHint() && !isBulk ? response.getRoutingHint() : null;
  }

  @Override
  public long getRetryDelayMs(StreamReadsResponse response) {
    return Integer.toUnsignedLong(response.getRetryDelayMs());
  }

  private static Attempt classifyResult(ReadItemResult result) {
    return switch (result.getResponseCase()) {
      case ERROR -> Attempt.createFailure(Status.fromCodeValue(result.getError().getCode()).withDescription(result.getError().getMessage()), false);
      case RESPONSE_NOT_SET -> Attempt.createFailure(Status.INTERNAL.withDescription("the result of the read is empty"), false);
      default -> Attempt.createResponse((Message) result.getField(result.getOneofFieldDescriptor(RESPONSE)));
    };
  }
}
