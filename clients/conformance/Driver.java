import com.google.protobuf.Message;
import io.github.kalden.client.KaldenClient;
import io.github.kalden.client.Options;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;

/** The driver of the Java client, as doc.go specifies it. */
final class Driver {
  public static void main(String[] arguments) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    Options options = Options.load(Path.of(arguments[0])).setMaxPendingCalls(Integer.parseInt(arguments[1]));
    if (!arguments[2].equals("0")) {
      options.setSilenceTimeout(Duration.ofMillis(Long.parseLong(arguments[2])));
    }
    try (var client = new KaldenClient(options)) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split(" ", -1);
        var method = findMethod(fields[1]);
        Message request = method.parseRequest(new ByteArrayInputStream(Base64.getDecoder().decode(fields[3])));
        client.call(method, request, Duration.ofMillis(Long.parseLong(fields[2]))).whenComplete((response, error) -> {
          Status status = error == null ? Status.OK : Status.fromThrowable(error);
          byte[] content = error == null ? response.toByteArray() : error.getMessage().getBytes(StandardCharsets.UTF_8);
          System.out.println(fields[0] + " " + status.getCode().value() + " " + Base64.getEncoder().encodeToString(content));
        });
      }
    }
  }

  @SuppressWarnings("unchecked")
  private static MethodDescriptor<Message, Message> findMethod(String path) throws ReflectiveOperationException {
    String[] names = path.split("/");
    return (MethodDescriptor<Message, Message>) Class.forName("io.github." + names[1] + "Grpc").getMethod("get" + names[2] + "Method").invoke(null);
  }
}
