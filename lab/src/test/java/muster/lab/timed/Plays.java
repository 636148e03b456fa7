package muster.lab.timed;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import muster.cli.cluster.BudgetOptions;
import muster.lab.report.RunReport;
import muster.proof.roster.Quorum;
import org.jspecify.annotations.Nullable;

/** Plays the small scenarios in {@code resources/timed}, which all have eight hubs. */
final class Plays {
  private static final Quorum QUORUM = BudgetOptions.quorum(8, 2, 1);

  private Plays() {}

  static ObjectNode scenario(String name) throws IOException {
    return new ObjectMapper()
        .readValue(
            requireNonNull(Plays.class.getResource("/timed/" + name + ".json")), ObjectNode.class);
  }

  /** Plays the first seeds of a scenario at once. */
  static List<RunReport> playSeeds(String name, int seeds, Path out) {
    return IntStream.rangeClosed(1, seeds)
        .parallel()
        .mapToObj(seed -> {
          try {
            ObjectNode scenario = scenario(name).put("seed", seed);
            return play(scenario, Hardware.MEASURED, 1, out.resolve("seed-" + seed));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        })
        .toList();
  }

  static double median(List<RunReport> runs, Function<RunReport, @Nullable Double> figure) {
    return runs.stream()
        .map(run -> requireNonNull(figure.apply(run)))
        .sorted()
        .toList()
        .get(runs.size() / 2);
  }

  static RunReport play(ObjectNode scenario, Hardware hardware, int threads, Path out)
      throws IOException {
    return new Playback(QUORUM, hardware, threads).play(scenario.toString(), out, _ -> {});
  }
}
