package io.github.kalden.client;

import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The authenticated connection to one gateway. Its callbacks run on executor. */
record Gateway(String url, ManagedChannel channel, Executor executor) {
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
}
