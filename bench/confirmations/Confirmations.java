import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.proof.file.ProofFile;

/**
 * Times fresh reads of one key and their confirmations at a running hub, such as one of a scenario.
 *
 * <p>{@code java -cp BUILD/lib/muster.jar Confirmations.java HUBDIR READS}
 */
public class Confirmations {
  static final Duration WAIT = Duration.ofSeconds(5);
  static final int UNTIMED_READS = 10;

  public static void main(String[] arguments) throws Exception {
    HubClient hub = HubClient.open(Path.of(arguments[0]));
    ReadOptions fresh = ReadOptions.RECENT.withFresh(WAIT).withProof().withConfirmable(true);
    List<Long> readNanos = new ArrayList<>();
    List<Long> confirmNanos = new ArrayList<>();
    for (int read = 0; read < UNTIMED_READS + Integer.parseInt(arguments[1]); read++) {
      Thread.sleep(50);
      long askedNanos = System.nanoTime();
      ProofFile file = Evidence.toFile(List.of(hub.query(Question.ofKey("road", "k" + read), fresh).evidence()));
      long provedNanos = System.nanoTime();
      if (hub.confirm(file, WAIT, true).addTo(file).confirmations().isEmpty()) {
        throw new IllegalStateException("an answer was not confirmed");
      }
      readNanos.add(provedNanos - askedNanos);
      confirmNanos.add(System.nanoTime() - provedNanos);
    }
    print("fresh read", readNanos);
    print("confirmation", confirmNanos);
    System.out.println("round trips, ms: " + hub.status().peers().stream().map(peer -> peer.roundTripMillis()).toList());
    System.exit(0);
  }

  static void print(String what, List<Long> nanos) {
    long[] millis = nanos.stream().skip(UNTIMED_READS).mapToLong(each -> each / 1_000_000).sorted().toArray();
    System.out.printf("%s, ms: p50 %d, p90 %d, worst %d%n", what, millis[millis.length / 2], millis[millis.length * 9 / 10], millis[millis.length - 1]);
  }
}
