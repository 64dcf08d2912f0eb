import io.github.kalden.client.KaldenClient;
import io.github.kalden.client.Options;
import io.github.kalden.v1.Outcome;
import io.github.kalden.v1.TransferRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Posts one transfer, and blocks the transport's thread for over silenceTimeout before it reads the result. That thread logs each frame. */
final class SlowTransport {
  private static final Logger FRAME_LOGGER = Logger.getLogger("io.grpc.netty.NettyClientHandler");

  public static void main(String[] arguments) throws Exception {
    var hasSentTransfer = new AtomicBoolean();
    var remainingPauses = new Semaphore(1);
    FRAME_LOGGER.setLevel(Level.FINE);
    FRAME_LOGGER.setFilter(record -> {
      hasSentTransfer.compareAndSet(false, record.getMessage().contains("OUTBOUND DATA"));
      if (hasSentTransfer.get() && record.getMessage().contains("INBOUND DATA") && remainingPauses.tryAcquire()) {
        try {
          Thread.sleep(6000);
        } catch (InterruptedException error) {
          throw new AssertionError(error);
        }
      }
      return false;
    });
    try (var client = new KaldenClient(Options.load(Path.of(arguments[0])).setTimeout(Duration.ofMinutes(1)).setSilenceTimeout(Duration.ofSeconds(3)))) {
      Outcome outcome = client.postTransfer(TransferRequest.newBuilder().setRequestKey("key").build()).get().getOutcome();
      if (outcome != Outcome.COMMITTED || remainingPauses.availablePermits() != 0) {
        throw new AssertionError("outcome=" + outcome + " remainingPauses=" + remainingPauses.availablePermits());
      }
    }
  }
}
