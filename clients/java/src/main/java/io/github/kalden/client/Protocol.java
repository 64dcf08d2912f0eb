package io.github.kalden.client;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.github.kalden.v1.RoutingHint;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What differs between the two streams of the service Ledger. */
interface Protocol<RequestT extends Message, ResponseT> {
  int UNREADY_RANK = Integer.MAX_VALUE;

  record Item(long id, int timeoutMs, Message request) {}

  MethodDescriptor<RequestT, ResponseT> getMethod();

  /** Reports whether an item without a result may have had an effect. */
  boolean isWriting();

  /** Takes the newest response of the stream. */
  RequestT buildMessage(List<Item> items, ResponseT response);

  /** Ends the attempts that response answers. */
  void deliverResults(ResponseT response, Stream<?, ?> stream);

  /** Returns the rank of the gateway that has sent response. The lowest rank gets the calls. */
  int getRank(ResponseT response);

  long getReceivedBytes(ResponseT response);

  /** Returns null unless response has a new hint that the stream follows. Bulk work follows none. */
  RoutingHint getRoutingHint(ResponseT response);

  long getRetryDelayMs(ResponseT response);

  /** Returns the fields of item by the type of their request. */
  static Map<Descriptor, FieldDescriptor> indexRequestFields(Descriptor item) {
    return item.getFields().stream().filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
        .collect(Collectors.toMap(FieldDescriptor::getMessageType, field -> field));
  }
}
