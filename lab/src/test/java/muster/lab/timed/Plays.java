package muster.lab.timed;

import muster.cli.cluster.BudgetOptions;
import java.io.IOException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import muster.proof.roster.Quorum;
import muster.lab.report.Report;
import static java.util.Objects.requireNonNull;
/** Plays the small scenarios in {@code resources/timed}, which all have eight hubs. */
final class Plays {
  private static final Quorum QUORUM = BudgetOptions.quorum(8, 2, 1);

  private Plays() {}

  static ObjectNode scenario(String name) throws IOException {
    return new ObjectMapper()
        .readValue(requireNonNull(Plays.class.getResource("/timed/" + name + ".json")), ObjectNode.class);
  }

  static Report play(ObjectNode scenario, Hardware hardware, int threads, Path out)
      throws IOException {
    return new Playback(QUORUM, hardware, threads).play(scenario.toString(), out, _ -> {});
  }
}
