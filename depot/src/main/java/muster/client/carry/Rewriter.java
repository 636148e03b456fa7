package muster.client.carry;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.input.RecordVersions;
import muster.client.input.RefusedException;
import muster.client.outbox.CarriedLog;
import muster.client.outbox.GivenOut;
import muster.client.outbox.Outbox;
import muster.client.outbox.ReplacedIds;
import muster.client.sheet.Importer;
import muster.client.unit.LogVisitor;
import muster.client.unit.ProtectedCopier;
import muster.client.unit.SecondOutbox;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.client.unit.UnitStatus;
import muster.io.disk.Disk;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Mends a unit whose log the hubs cannot take, because it lies beyond a gap or would be one branch
 * too many. The unit goes on from the end of its saved log, with copies of what that may lack.
 *
 * <p>The copies are written in a second outbox, which replaces the first only once they are saved.
 * So a kill loses nothing, and the copies that another attempt writes count once.
 */
public final class Rewriter {
  private static final int RECORDS_PER_WAIT = 256;

  /** The copies have the positions {@code [from, to)}. */
  public record Rewritten(long from, long to, UnitStatus status) {}

  /** The log that the hubs have saved, and at whose end the copies go. */
  public interface SavedLog {
    void visit(LogVisitor visitor) throws IOException;
  }

  private Rewriter() {}

  /**
   * Returns once the copies are saved.
   *
   * @param folder that of a unit which is not open
   * @throws IOException if the copies are not saved in time, which leaves the outbox as it was
   */
  public static Rewritten rewrite(
      UnitFolder folder, UnitOptions options, Duration wait, Consumer<String> notes)
      throws IOException {

    try (SecondOutbox second = SecondOutbox.create(folder);
        Unit unit = second.open(folder, options, wait)) {
      String obstacle = unit.settle(wait);
      if (unit.status().revoked()) {
        throw new RefusedException(
            unit.name() + " has been revoked.",
            "Nothing was written. Name its successor's folder too.");
      }
      require(obstacle, "no current hub has shown where its saved log ends");
      Entry savedEnd = unit.entry();
      ReplacedIds replaced;
      try (Outbox old = Outbox.open(folder.disk(), unit.id(), Long.MAX_VALUE)) {
        if (Entry.of(unit.id(), old.queued()).equals(savedEnd)) {
          return new Rewritten(savedEnd.size(), savedEnd.size(), unit.status());
        }
        SavedLog saved =
            visitor -> {
              for (long from = 0; from < savedEnd.size(); from += RECORDS_PER_WAIT) {
                unit.readLog(
                    from, Math.min(savedEnd.size(), from + RECORDS_PER_WAIT), wait, visitor);
              }
            };
        ProtectedCopier copier =
            new ProtectedCopier(
                folder.disk(),
                0,
                GivenOut.size(folder.disk(), old),
                folder.key(),
                folder.logKey(),
                unit.roster());
        unit.appendCarried(
            savedEnd,
            originals(folder.disk(), old, savedEnd, saved, unit.roster(), notes)
                .map(copier::copy)
                .iterator());
        replaced = copier.replaced();
      }
      require(unit.settle(wait), "the copies are not saved");
      Importer.forgetImports(folder);
      replaced.write(folder.disk());
      second.replaceLogOf(folder, unit.entry().size());
      // Last, since until now these notes were all that kept the originals' files.
      unit.forgetLostFiles(savedEnd.size());
      return new Rewritten(savedEnd.size(), unit.entry().size(), unit.status());
    }
  }

  /** All that an outbox keeps, and that hubs whose log ends there may lack. */
  public static Stream<CarriedLog.Original> originals(
      Disk disk, Outbox old, Entry savedEnd, SavedLog saved, Roster roster, Consumer<String> notes)
      throws IOException {
    RecordVersions.requireSecond(roster, "`carry`");
    // Only a forced change of hubs can have left saved records behind.
    long onAnotherBranch = roster.lastForcedEpoch() > 0 ? 0 : old.saved();
    boolean forked = old.place(savedEnd).isLost();
    long from = forked ? onAnotherBranch : savedEnd.size();
    CarriedLog surveyed = new CarriedLog(disk, old, savedEnd.unit(), from, _ -> {});
    MisleadingCopies misleading = new MisleadingCopies(old, forked);
    (forked ? surveyed.allWithRows() : surveyed.all()).forEach(misleading::survey);
    misleading.compareWith(saved);

    CarriedLog log = new CarriedLog(disk, old, savedEnd.unit(), from, notes);
    return misleading.spared(forked ? log.allWithRows() : log.all(), notes);
  }

  private static void require(@Nullable String obstacle, String lack) throws IOException {
    if (obstacle != null) {
      throw new IOException(
          "The outbox is as it was, since %s: %s. Run `muster carry` again."
              .formatted(lack, obstacle));
    }
  }
}
