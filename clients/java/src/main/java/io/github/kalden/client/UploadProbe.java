package io.github.kalden.client;

import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.ArrayList;
import java.util.List;

/**
 * The transport keeps an expired unary call until the link has carried all earlier frames. A health check that follows it shows
 * when that has happened. One that is overdue is repeated, because a proxy may have passed it to a gateway that hangs.
 */
final class UploadProbe {
  /** StringValue has the encoding of HealthCheckRequest. */
  private static final MethodDescriptor<StringValue, StringValue> METHOD = MethodDescriptor.<StringValue, StringValue>newBuilder()
      .setType(MethodDescriptor.MethodType.UNARY)
      .setFullMethodName("grpc.health.v1.Health/Check")
      .setRequestMarshaller(ProtoUtils.marshaller(StringValue.getDefaultInstance()))
      .setResponseMarshaller(ProtoUtils.marshaller(StringValue.getDefaultInstance()))
      .build();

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
    ClientCall<StringValue, StringValue> check = gateway.channel().newCall(METHOD, CallOptions.DEFAULT);
    checks.add(check);
    check.start(new ClientCall.Listener<>() {
      @Override
      public void onClose(Status status, Metadata trailers) {
        // Any status is an answer, and that of an unknown service needs nothing from the cluster.
        if (checks.remove(check)) {
          checks.forEach(other -> other.cancel("another health check has ended", null));
          checks.clear();
        }
      }
    }, new Metadata());
    check.request(1);
    check.sendMessage(StringValue.of("probe"));
    check.halfClose();
  }
}
