package muster.cli.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;
import muster.cli.source.TransferFiles;
import muster.client.outbox.GivenOut;
import muster.client.outbox.Outbox;
import muster.client.unit.UnitFolder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.tree.Peaks;

/**
 * Learns from exports what has left a unit. Releases up to 0.4.0 kept no note of that, and to
 * encrypt those records now would fork the log.
 */
final class EarlierExports {
  private EarlierExports() {}

  static void noteThoseIn(Path folder, UnitFolder unit, Outbox outbox, GivenOut givenOut) {
    try (Stream<Path> files = Files.list(folder)) {
      files.forEach(file -> note(file, unit, outbox, givenOut));
    } catch (IOException | UncheckedIOException _) {
      // A folder may take new files though it cannot be listed.
    }
  }

  private static void note(Path file, UnitFolder unit, Outbox outbox, GivenOut givenOut) {
    try {
      if (!TransferFiles.isOne(file)) {
        return;
      }
      for (Entry end : TransferFiles.frontierOf(file).entriesOf(unit.self().id())) {
        boolean isNews = end.size() > givenOut.size() && end.size() <= outbox.queued().size();
        Peaks log = isNews ? outbox.peaksAt(end.size()) : null;
        if (log != null && Entry.of(end.unit(), log).equals(end) && isWhole(file)) {
          givenOut.raise(end.size());
        }
      }
    } catch (IOException | MalformedException | CommandFailure _) {
      // What cannot be read shows nothing.
    }
  }

  /** What a killed export left behind was never given to anyone. */
  private static boolean isWhole(Path file) throws IOException {
    UnitExport.Remains remains = UnitExport.Remains.of(file);
    return remains == null || !remains.isDamaged();
  }
}
