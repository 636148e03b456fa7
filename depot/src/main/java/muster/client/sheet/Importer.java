package muster.client.sheet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.Objects;
import java.util.random.RandomGenerator;
import muster.client.outbox.DiskRefusedException;
import muster.client.unit.UnitFolder;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.disk.FolderLock;
import muster.proof.log.FieldRecord;
import muster.proof.roster.ReleaseLevel;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Imports tables at a unit, and takes imports back. Each call queues all of its records or none,
 * and one that throws {@link ImportRefusedException} has written nothing. Imports at one unit take
 * turns, also between programs.
 */
public final class Importer {
  private final ImportingUnit unit;
  private final @Nullable SavedRecords hub;
  private final InstantSource clock;
  private final RandomGenerator random;
  private final Listener listener;

  /** Follows the reading of a file. */
  public interface Listener {
    /** How many rows have been read so far. */
    default void counted(long rows) {}

    /** Each key of a file whose rows could all be read, once. */
    default void key(String kind, String key) {}

    /** Some times name no zone and none was given, so they were read in this one. */
    default void assumedZone(ZoneId zone) {}
  }

  /** With no hub, it knows only what this unit has imported. */
  public Importer(ImportingUnit unit, @Nullable SavedRecords hub) {
    this(unit, hub, InstantSource.system(), new SecureRandom(), new Listener() {});
  }

  /** No two imports may draw the same numbers from {@code random}. */
  public Importer(
      ImportingUnit unit,
      @Nullable SavedRecords hub,
      InstantSource clock,
      RandomGenerator random,
      Listener listener) {
    this.unit = unit;
    this.hub = hub;
    this.clock = clock;
    this.random = random;
    this.listener = listener;
  }

  /** Imports a file, and returns once its records are queued. */
  public Imported run(ImportRequest request, TableFile file) throws IOException {
    request.check(false);
    // By a slow clock, what came during a counting would pass for later.
    long hubsMillis = hub == null || request.seen == null ? 0 : hub.passedMillis();
    long nowMillis = clock.millis();
    try (RowSorts sorts = new RowSorts(unit.folder().path())) {
      CheckedRows rows =
          new CheckedRows(request, file, sorts, nowMillis, Math.max(0, hubsMillis - nowMillis));
      boolean cites = unit.folder().roster().allows(ReleaseLevel.V0_5);
      rows.read(cites, listener::counted, key -> listener.key(request.kind, key));
      if (rows.hasLocalTimes()) {
        listener.assumedZone(request.localZone);
      }
      return inTurn(request, sorts, rows, turn -> turn.add(rows));
    }
  }

  /**
   * Takes back the sheet that the request names, the import that it {@linkplain
   * ImportRequest#replaces replaces}, or else the unit's last import of the file.
   */
  public Imported undo(ImportRequest request, @Nullable TableFile file) throws IOException {
    request.check(true);
    if (file == null && request.sheet == null && request.replaces == null) {
      throw new ImportRefusedException(
          "--undo needs to know what to take back.", "Give the file, --sheet or --replaces.");
    }
    try (RowSorts sorts = new RowSorts(unit.folder().path())) {
      if (file == null || request.replaces != null || request.sheet != null) {
        return inTurn(request, sorts, null, turn -> turn.undo(null));
      }
      CheckedRows rows = new CheckedRows(request, file, sorts, clock.millis(), 0);
      UndoneFile undone = UndoneFile.read(rows, listener::counted);
      return inTurn(request, sorts, rows, turn -> turn.undo(undone));
    }
  }

  /** Has a unit whose log is being replaced make its notes of imports again. */
  public static void forgetImports(UnitFolder unit) throws IOException {
    ImportNotes.forget(unit);
  }

  /** How many records the parts of a sheet record have, or 0 if it does not say. */
  public static long rowsWrittenFor(FieldRecord sheet) {
    return Description.of(sheet).written();
  }

  private Imported inTurn(
      ImportRequest request,
      RowSorts sorts,
      @Nullable CheckedRows rows,
      IOFunction<ImportTurn, Imported> step)
      throws IOException {
    Path path = unit.folder().path();
    try (FolderLock _ = request.dryRun ? null : lock(path.resolve(ImportNotes.FOLDER))) {
      ImportJob job = new ImportJob(request, unit, hub, sorts);
      // By now the unit has asked a hub for the roster.
      if (rows != null && job.own.unit().roster().protection(request.kind) != null) {
        rows.hideCells(job.own.unit().key());
      }
      return step.apply(new ImportTurn(job, clock.millis(), random));
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  private static FolderLock lock(Path folder) throws IOException {
    try {
      Disk _ = FolderDisk.at(folder);
      return FolderLock.await(folder, "lock", Duration.ofDays(1));
    } catch (IOException e) {
      throw Thread.currentThread().isInterrupted()
          ? e
          : new DiskRefusedException(folder.toString(), e);
    }
  }
}
