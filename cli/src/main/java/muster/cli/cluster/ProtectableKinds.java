package muster.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.client.decision.Cancellation;
import muster.client.decision.Decision;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Spelling;

/** Checks the name of a kind that a command is asked to protect. */
public final class ProtectableKinds {
  private ProtectableKinds() {}

  public static void require(String kind) {
    CommandFailure.requireWithin(
        "The length of a kind",
        kind.isBlank() ? 0 : kind.getBytes(UTF_8).length,
        1,
        FieldRecord.MAX_KIND_BYTES);
    if (List.of(Decision.KIND, Cancellation.KIND).contains(Spelling.fold(kind))) {
      throw CommandFailure.badInput(
          "Muster's own kind " + kind + " cannot be protected.",
          "A decision is protected as the kinds that it judges are.");
    }
  }
}
