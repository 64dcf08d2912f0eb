package io.github.kalden.client;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The settings of a {@link KaldenClient}, which reads them once, in its constructor. */
public final class Options {
  private static final int CLUSTER_FILE_VERSION = 1;

  final List<String> urls;
  Path caFile;
  String token = "";
  Path certificateFile;
  Path keyFile;
  Duration timeout = Duration.ofSeconds(5);
  Duration silenceTimeout = Duration.ofMillis(300);
  int maxPendingCalls = 1 << 18;

  private record GatewayEntry(String url) {}

  private static final class ClusterFile {
    int version;
    List<GatewayEntry> gateways = List.of();
    String caFile = "";
    String token = "";
    String certificateFile = "";
    String keyFile = "";
  }

  /** Takes the gateways as https://host:port. */
  public Options(List<String> urls) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls is empty: at least one gateway is required");
    }
    this.urls = List.copyOf(urls);
  }

  /** Reads a cluster.json. */
  public static Options load(Path path) throws IOException {
    var gson = new GsonBuilder().setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES).create();
    ClusterFile file = gson.fromJson(Files.readString(path), ClusterFile.class);
    if (file.version > CLUSTER_FILE_VERSION) {
      throw new IOException("cluster file %s has version=%d; this client reads version %d".formatted(path, file.version, CLUSTER_FILE_VERSION));
    }
    Options options = new Options(file.gateways.stream().map(GatewayEntry::url).toList()).setToken(file.token);
    if (!file.caFile.isEmpty()) {
      options.setCaFile(path.resolveSibling(file.caFile));
    }
    if (!file.certificateFile.isEmpty()) {
      options.setCertificate(path.resolveSibling(file.certificateFile), path.resolveSibling(file.keyFile));
    }
    return options;
  }

  /** Sets the CA of the gateways' certificates; by default the system's roots. */
  public Options setCaFile(Path caFile) {
    this.caFile = caFile;
    return this;
  }

  /** Sets a token as the credential. */
  public Options setToken(String token) {
    this.token = token;
    return this;
  }

  /** Sets a client certificate as the credential. */
  public Options setCertificate(Path certificateFile, Path keyFile) {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    return this;
  }

  /** Sets the deadline of a call, retries included; by default 5 s. */
  public Options setTimeout(Duration timeout) {
    this.timeout = checkTimeout("timeout", timeout);
    return this;
  }

  /** Sets the silence after which the calls of a gateway move to another; by default 300 ms. Raise it on a slow network. */
  public Options setSilenceTimeout(Duration silenceTimeout) {
    this.silenceTimeout = checkTimeout("silenceTimeout", silenceTimeout);
    return this;
  }

  /** Sets the limit of unfinished operations, and separately of bulk transfers, of large reads and of other calls; by default 262,144. */
  public Options setMaxPendingCalls(int maxPendingCalls) {
    if (maxPendingCalls <= 0) {
      throw new IllegalArgumentException("maxPendingCalls=" + maxPendingCalls + " must be positive");
    }
    this.maxPendingCalls = maxPendingCalls;
    return this;
  }

  private static Duration checkTimeout(String name, Duration value) {
    if (value.toMillis() <= 0 || value.toMillis() > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(name + "=" + value + " must be from 1 ms to 24 days");
    }
    return value;
  }
}
