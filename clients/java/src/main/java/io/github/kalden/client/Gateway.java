package io.github.kalden.client;

import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The authenticated connection to one gateway. Its callbacks run on executor. */
record Gateway(String url, ManagedChannel channel, Executor executor) {
  /** StringValue has the encoding of HealthCheckRequest. */
  private static final MethodDescriptor<StringValue, StringValue> HEALTH_CHECK = MethodDescriptor.<StringValue, StringValue>newBuilder()
      .setType(MethodDescriptor.MethodType.UNARY)
      .setFullMethodName("grpc.health.v1.Health/Check")
      .setRequestMarshaller(ProtoUtils.marshaller(StringValue.getDefaultInstance()))
      .setResponseMarshaller(ProtoUtils.marshaller(StringValue.getDefaultInstance()))
      .build();

  static Gateway connect(String url, Options options, Executor executor) throws IOException {
    URI uri = URI.create(url);
    if (!"https".equals(uri.getScheme()) || uri.getHost() == null || uri.getPath().length() > 1) {
      throw new IllegalArgumentException("url=" + url + " must have the form https://host:port, without an underscore in the host");
    }
    var tls = TlsChannelCredentials.newBuilder();
    if (options.caFile != null) {
      tls.trustManager(options.caFile.toFile());
    }
    if (options.certificateFile != null) {
      tls.keyManager(options.certificateFile.toFile(), options.keyFile.toFile());
    }
    var headers = new Metadata();
    if (!options.token.isEmpty()) {
      headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + options.token);
    }
    return new Gateway(url, Grpc.newChannelBuilderForAddress(uri.getHost(), uri.getPort() < 0 ? 443 : uri.getPort(), tls.build())
        .executor(executor)
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
        .disableRetry()
        .keepAliveTime(10, TimeUnit.SECONDS)
        .keepAliveTimeout(10, TimeUnit.SECONDS)
        .keepAliveWithoutCalls(true)
        .build(), executor);
  }

  /** Any status is an answer, and that of an unknown service needs nothing from the cluster. */
  ClientCall<?, ?> startHealthCheck(Consumer<ClientCall<?, ?>> onEnd) {
    ClientCall<StringValue, StringValue> check = channel.newCall(HEALTH_CHECK, CallOptions.DEFAULT);
    check.start(new ClientCall.Listener<>() {
      @Override
      public void onClose(Status status, Metadata trailers) {
        onEnd.accept(check);
      }
    }, new Metadata());
    check.request(1);
    check.sendMessage(StringValue.of("probe"));
    check.halfClose();
    return check;
  }

  /** Runs action once the transport's thread has done its earlier work. That thread ends a cancelled call without waiting for the network. */
  void runAfterTransportTasks(Runnable action) {
    startHealthCheck(check -> action.run()).cancel("the call only measures the transport's thread", null);
  }
}
