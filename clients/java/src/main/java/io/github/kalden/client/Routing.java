package io.github.kalden.client;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.github.kalden.v1.GetAccountRequest;
import io.github.kalden.v1.ListEntriesRequest;
import io.github.kalden.v1.ReadBalancesRequest;
import io.github.kalden.v1.RoutingHint;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/** Sends the first attempt of an item to the gateway whose hint names its hash, because its leader runs on that machine. */
final class Routing {
  /** A stream takes routed items while it has fewer calls than these. */
  private static final int MAX_OPERATION_COUNT = 1200;
  private static final int MAX_READ_COUNT = 2400;
  /** The last byte is the record type of a transfer. */
  private static final byte[] DIGEST_PREFIX = "kalden request v1\n\u0001".getBytes(StandardCharsets.US_ASCII);
  private static final int DIGEST_BUFFER_BYTES = 256;

  private Routing() {}

  /** Removes the calls that it has sent. streams are the open ones, with the lowest rank first. */
  static void sendRoutedCalls(List<Call> calls, List<Stream<?, ?>> streams, boolean isWriting, long nowNanos) {
    Map<Stream<?, ?>, List<Call>> callsByStream = new LinkedHashMap<>();
    streams.stream().filter(stream -> stream.getRank() == streams.get(0).getRank() && stream.getUsableHint().getHashBoundsCount() > 0)
        .forEach(stream -> callsByStream.put(stream, new ArrayList<>()));
    if (callsByStream.isEmpty()) {
      return;
    }
    String identity = callsByStream.keySet().iterator().next().getUsableHint().getIdentity();
    int maxCount = isWriting ? MAX_OPERATION_COUNT : MAX_READ_COUNT;
    calls.removeIf(call -> {
      if (call.attemptCount > 0 || call.unaryMethod != null) {
        return false;
      }
      OptionalInt hash = isWriting ? OptionalInt.of(hashOperation(identity, call.request)) : hashRead(call.request);
      for (var route : callsByStream.entrySet()) {
        if (hash.isPresent() && containsHash(route.getKey().getUsableHint(), hash.getAsInt()) && route.getKey().countCalls() + route.getValue().size() < maxCount) {
          return route.getValue().add(call);
        }
      }
      return false;
    });
    callsByStream.forEach((stream, routedCalls) -> stream.sendCalls(routedCalls, nowNanos));
  }

  private static boolean containsHash(RoutingHint hint, int hash) {
    int index = Collections.binarySearch(hint.getHashBoundsList(), hash, Integer::compareUnsigned);
    return index >= 0 || (-index - 1) % 2 == 1;
  }

  private static int hashOperation(String identity, Message operation) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(DIGEST_PREFIX);
      // The digest has each string after the varint of its size, as protobuf does.
      CodedOutputStream output = CodedOutputStream.newInstance(new DigestOutputStream(OutputStream.nullOutputStream(), digest), DIGEST_BUFFER_BYTES);
      output.writeStringNoTag(identity);
      output.writeStringNoTag((String) operation.getField(operation.getDescriptorForType().findFieldByName("request_key")));
      output.flush();
      return ByteBuffer.wrap(digest.digest()).getInt();
    } catch (IOException | NoSuchAlgorithmException exception) {
      throw new IllegalStateException("cannot compute a request digest", exception);
    }
  }

  private static OptionalInt hashRead(Message request) {
    String accountId;
    if (request instanceof GetAccountRequest account) {
      accountId = account.getId();
    } else if (request instanceof ListEntriesRequest entries) {
      accountId = entries.getId();
    } else if (request instanceof ReadBalancesRequest balances && balances.getAccountIdsCount() > 0) {
      accountId = balances.getAccountIds(0);
    } else {
      return OptionalInt.empty();
    }
    CRC32C checksum = new CRC32C();
    checksum.update(accountId.getBytes(StandardCharsets.UTF_8));
    return OptionalInt.of((int) checksum.getValue());
  }
}
