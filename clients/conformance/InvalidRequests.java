import io.github.kalden.client.KaldenClient;
import io.github.kalden.v1.Outcome;
import io.github.kalden.v1.Posting;
import io.github.kalden.v1.TransferRequest;
import java.nio.file.Path;

/** Submits requests that the driver's protobuf input cannot express, and then one valid transfer. */
final class InvalidRequests {
  public static void main(String[] arguments) throws Exception {
    try (var client = KaldenClient.open(Path.of(arguments[0]))) {
      requireResult(client, TransferRequest.newBuilder().setRequestKey("key-" + (char) 0xD83D), Outcome.INVALID, "request_key=\"key-\\uD83D\"");
      var posting = Posting.newBuilder().setDebitAccountId((char) 0xDE00 + "a");
      requireResult(client, TransferRequest.newBuilder().addPostings(posting), Outcome.INVALID, "postings[0].debit_account_id=");
      requireResult(client, TransferRequest.newBuilder().setRequestKey(Character.toString(0x1F600)), Outcome.COMMITTED, "");
    }
  }

  private static void requireResult(KaldenClient client, TransferRequest.Builder transfer, Outcome expectedOutcome, String expectedMessage) {
    var result = client.postTransfer(transfer.build()).join();
    if (result.getOutcome() != expectedOutcome || !result.getMessage().contains(expectedMessage)) {
      throw new AssertionError("result=" + result + ", expected outcome=" + expectedOutcome + " and message=" + expectedMessage);
    }
  }
}
