import io.github.kalden.client.KaldenClient;
import io.github.kalden.v1.Balance;
import io.github.kalden.v1.LedgerGrpc;
import io.github.kalden.v1.OpenAccountRequest;
import io.github.kalden.v1.Outcome;
import io.github.kalden.v1.Posting;
import io.github.kalden.v1.ReadBalancesRequest;
import io.github.kalden.v1.TransferRequest;
import io.github.kalden.v1.TransferResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Opens accounts, posts random transfers between them, and checks the balances. Usage: PostTransfers CLUSTER_FILE TRANSFER_COUNT */
final class PostTransfers {
  private static final int ACCOUNT_COUNT = 1000;
  private static final int CONCURRENT_CALL_COUNT = 4000;

  public static void main(String[] arguments) throws Exception {
    int transferCount = Integer.parseInt(arguments[1]);
    String runId = UUID.randomUUID().toString();
    List<String> accountIds = IntStream.range(0, ACCOUNT_COUNT).mapToObj(index -> "example:" + runId.substring(24) + "-" + index).toList();
    long[] expectedBalances = new long[ACCOUNT_COUNT];

    try (KaldenClient client = KaldenClient.open(Path.of(arguments[0]))) {
      accountIds.stream()
          .map(id -> client.call(LedgerGrpc.getOpenAccountMethod(), OpenAccountRequest.newBuilder().setId(id).setCurrency("EUR").setAllowNegative(true).build()))
          .toList().forEach(opening -> opening.join());

      var callLimit = new Semaphore(CONCURRENT_CALL_COUNT);
      var uncommittedResults = new ConcurrentLinkedQueue<TransferResult>();
      var random = new Random();
      final long startNanos = System.nanoTime();
      for (int index = 0; index < transferCount; index++) {
        int debitIndex = random.nextInt(ACCOUNT_COUNT);
        int creditIndex = (debitIndex + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        long amount = random.nextLong(1, 10_000);
        expectedBalances[debitIndex] -= amount;
        expectedBalances[creditIndex] += amount;
        var posting = Posting.newBuilder().setDebitAccountId(accountIds.get(debitIndex)).setCreditAccountId(accountIds.get(creditIndex))
            .setAmount(amount).setCurrency("EUR");
        callLimit.acquire();
        client.postTransfer(TransferRequest.newBuilder().setRequestKey(runId + "-" + index).addPostings(posting).build()).thenAccept(result -> {
          if (result.getOutcome() != Outcome.COMMITTED) {
            uncommittedResults.add(result);
          }
          callLimit.release();
        });
      }
      callLimit.acquire(CONCURRENT_CALL_COUNT);
      if (!uncommittedResults.isEmpty()) {
        throw new IllegalStateException(uncommittedResults.size() + " transfers are not known to have committed, such as " + uncommittedResults.peek());
      }
      System.out.printf("Posted %d transfers at %.0f/s.%n", transferCount, transferCount * 1e9 / (System.nanoTime() - startNanos));

      var request = ReadBalancesRequest.newBuilder().addAllAccountIds(accountIds).build();
      List<Balance> balances = client.call(LedgerGrpc.getReadBalancesMethod(), request).join().getBalancesList();
      for (int index = 0; index < ACCOUNT_COUNT; index++) {
        if (balances.get(index).getBalance() != expectedBalances[index]) {
          throw new IllegalStateException(accountIds.get(index) + " has balance=" + balances.get(index).getBalance() + ", expected " + expectedBalances[index]);
        }
      }
      System.out.printf("All %d balances are correct.%n", ACCOUNT_COUNT);
    }
  }
}
