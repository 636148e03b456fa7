package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitStatus;
import muster.protocol.grant.LogPositions;

/** {@code muster status UNITDIR}. It sends nothing to a hub, and never waits for the unit. */
public final class UnitStatusReport {
  private UnitStatusReport() {}

  /** Prints the state of the outbox, and returns the exit code. */
  public static int print(Path path, Output output) throws IOException {
    RemoteUnit running = RemoteUnit.find(path);
    UnitStatus status =
        running != null ? running.status() : UnitStatus.stored(UnitFolder.read(path));
    output.result(status, describe(status, running != null, path));
    return Exit.DONE;
  }

  /** What the unit's grant denies in all of its log. */
  static List<String> denials(UnitStatus status) {
    UnitStatus.Limits grant = status.grant();
    List<String> lines = new ArrayList<>();
    if (grant != null && grant.denied().count() > 0) {
      lines.add(counted("DENIED by its grant or quota, and not counted", grant.denied()));
    }
    if (grant != null && grant.supersedesDenied().count() > 0) {
      lines.add(counted("DENIED the right to supersede", grant.supersedesDenied()));
    }
    return lines;
  }

  private static String counted(String what, LogPositions positions) {
    return "%s: %s in all, the last at seq %d."
        .formatted(what, Words.count(positions.count(), "record"), positions.last());
  }

  private static String describe(UnitStatus status, boolean running, Path path) {
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        "%s: %,d saved, %,d in the outbox"
            .formatted(status.unit(), status.saved(), status.unsaved()));
    if (running) {
      lines.add("Running, " + (status.hub() == null ? "with no hub" : "using " + status.hub()));
    }
    if (status.trouble() != null) {
      lines.add("Last trouble: " + Words.plain(status.trouble()));
    }
    denials(status).forEach(lines::add);
    if (status.revoked()) {
      lines.add("REVOKED: hubs take no more of its records.");
    } else if (status.unsaved() > 0) {
      lines.add(
          running
              ? "NOT SAVED: %d of %d copies. Do not resend; it keeps trying."
                  .formatted(status.copies(), status.needed())
              : "NOT SAVED. Do not resend; run `muster flush` on " + path + ".");
    }
    if (status.unsavedAttachments() > 0) {
      lines.add("NOT SAVED: " + Words.count(status.unsavedAttachments(), "attached file") + ".");
    }
    return lines.toString();
  }
}
