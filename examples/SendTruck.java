import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.client.read.HubClient;
import muster.client.unit.Unit;

/** Decides whether a truck may take a road, and records that. Takes UNITDIR, HUB and the road. */
public class SendTruck {
  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    String road = "road:" + arguments[2];
    List<String> require = List.of(road + ":state=open", road + ":@age<=6h");
    Terms terms = Terms.parse("TRUCK-17", require, List.of(), List.of(), null);

    try (Unit unit = Unit.open(folder)) {
      Dispatcher.Recorded recorded =
          new Dispatcher(folder, unit)
              .decide(terms, () -> HubClient.open(Path.of(arguments[1])), Duration.ofSeconds(30));

      Decision decision = recorded.ruling().decision();
      System.out.println("verdict: " + decision.verdict());
      decision.unmet().forEach(unmet -> System.out.println(unmet.what() + ": " + unmet.why()));
      boolean saved = unit.flush(Duration.ofSeconds(30)).saved() >= recorded.to();
      System.out.println(saved ? "saved" : "NOT SAVED yet");
    }
  }
}
