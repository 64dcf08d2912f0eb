package io.github.kalden.client;

import com.google.protobuf.Message;
import io.grpc.Status;

/** The end of an attempt or a call: a response, or a failure after which an operation may have committed. */
record Attempt(Message response, Status status, boolean isAmbiguous) {
  static Attempt createResponse(Message response) {
    return new Attempt(response, Status.OK, false);
  }

  static Attempt createFailure(Status status, boolean isAmbiguous) {
    return new Attempt(null, status, isAmbiguous);
  }
}
