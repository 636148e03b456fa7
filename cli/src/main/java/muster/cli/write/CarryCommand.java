package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import muster.cli.CommandFailure;
import muster.cli.Output;
import muster.cli.read.Hubs;
import muster.client.outbox.CarriedLog;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.outbox.Outbox.Span;
import muster.client.unit.Unit;
import muster.client.unit.UnitBusyException;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.io.disk.FolderLock;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster carry}. */
@Command(
    name = "carry",
    description = "Write a revoked unit's records past its cut-off again, as a new unit's first.")
public final class CarryCommand implements Callable<Integer> {
  /** A short {@code --wait} is about the records, and must not keep them from being queued. */
  private static final Duration LEAST_HUB_WAIT = Duration.ofSeconds(30);

  @Parameters(index = "0", paramLabel = "OLDDIR", description = "The revoked unit's folder.")
  private Path oldFolder;

  @Parameters(index = "1", paramLabel = "NEWDIR", description = "The folder of its successor.")
  private Path newFolder;

  @Option(
      names = "--hub",
      paramLabel = "HUB",
      description = "Where to read what the old outbox lacks. " + Hubs.DESCRIPTION)
  private @Nullable Path hub;

  @Mixin private Delivery delivery;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    UnitFolder old = UnitFolder.read(oldFolder, UnitOptions.defaults());
    try (Submitter submitter = delivery.submitter(newFolder, output);
        Spool spool = new Spool(newFolder)) {
      // Wrong folders are named at once. The cut-off that counts is the one that a hub has now.
      cutOff(old, submitter.folder(), submitter.folder().roster());
      Unit unit = submitter.ownUnit();
      requireSettled(unit);
      read(old, cutOff(old, submitter.folder(), unit.roster()), spool, unit.id());
      Iterator<FieldRecord> copies = spool.iterator();
      Span span = submitter.appendCarried(skipCarried(unit.entry(), copies), copies);
      return delivery.await(submitter, span.from(), span.to()).print(output);
    }
  }

  /** Only the revocation keeps the old records from counting beside their copies. */
  private static Entry cutOff(UnitFolder old, UnitFolder successor, Roster roster) {
    UnitInfo known = roster.unit(old.self().id());
    if (known == null
        || known.cutOff() == null
        || !old.roster().cluster().equals(roster.cluster())) {
      throw CommandFailure.badInput(
          "The roster in %s has no revocation of the unit in %s.".formatted(successor, old),
          "Revoke it, submit the change, and run `muster join` on " + successor + ".");
    }
    // Once its name is taken, no command can raise the cut-off, or carry to a second unit.
    UnitInfo holder = roster.unit(successor.self().id());
    if (holder == null
        || holder.revoked()
        || !roster.predecessors(holder.id()).contains(known.id())) {
      throw CommandFailure.badInput(
          "The unit in %s has not taken the name %s from the old one."
              .formatted(successor, known.name()),
          "Carry to the unit that has. If none has, enrol a new key with `muster roster add --name "
              + known.name()
              + "`.");
    }
    if (roster.units().stream()
        .filter(unit -> roster.predecessors(unit.id()).contains(known.id()))
        .anyMatch(unit -> unit.cutOff() != null && unit.cutOff().size() > 0)) {
      throw CommandFailure.badInput(
          "Another unit has written as %s since the one in %s, and may have carried its records."
              .formatted(known.name(), old),
          "Nothing was written. Carry from the folder of the unit that had the name last.");
    }
    return known.cutOff();
  }

  /** A restored unit moves up to the end of its saved log here. */
  private void requireSettled(Unit unit) throws IOException {
    String obstacle = unit.settle(Collections.max(List.of(delivery.patience(), LEAST_HUB_WAIT)));
    if (obstacle != null) {
      throw unit.entry().size() > 0
          ? inUse("Once `muster flush` has sent them, `carry` finishes one that was cut short.")
          : CommandFailure.failed(
              newFolder + " is not known to be unused: " + obstacle + ".",
              "Nothing was written. Run `muster carry` again with a current hub in reach.");
    }
  }

  /**
   * Passes over the copies that the log has, as after a restore while hubs had only some. It must
   * have nothing else, so that nothing counts twice, and no old report follows a newer one.
   */
  private Peaks skipCarried(Entry end, Iterator<FieldRecord> copies) {
    Peaks carried = Peaks.EMPTY;
    while (carried.size() < end.size() && copies.hasNext()) {
      carried = carried.append(copies.next().leafHash());
    }
    if (end.size() > 0 && !copies.hasNext()) {
      throw inUse("If they are from an earlier `carry`, it is done.");
    }
    if (!Entry.of(end.unit(), carried).equals(end)) {
      throw inUse("Nothing was written. See what it lacks with `muster query HUB --unit NAME`.");
    }
    return carried;
  }

  private CommandFailure inUse(String advice) {
    return CommandFailure.badInput(
        newFolder + " has records already, and carried ones must be its first.", advice);
  }

  private void read(UnitFolder old, Entry cutOff, Spool spool, long newUnit) throws IOException {
    try (FolderLock lock = FolderLock.tryTake(oldFolder)) {
      if (lock == null) {
        throw new UnitBusyException(oldFolder);
      }
      try (Outbox outbox = Outbox.open(old.disk(), cutOff.unit(), Long.MAX_VALUE)) {
        Lineage lineage = outbox.place(cutOff);
        if (lineage != Lineage.ON_LOG && lineage != Lineage.NOT_KEPT) {
          throw CommandFailure.badInput(
              "The log in " + oldFolder + " does not go on from the cut-off.",
              "Nothing was written. Name the copy of the folder that wrote the records which stand.");
        }
        CarriedLog log = new CarriedLog(old.disk(), outbox, cutOff, output::progress);
        if (outbox.keptFrom(0) > 0 && !old.roster().predecessors(cutOff.unit()).isEmpty()) {
          atHub(old, "whether it began with a carry")
              .visit(report -> {
                if (report.id().position() == 0) {
                  log.noteStart(report.toRecord());
                }
              });
        }
        log.copyTo(spool::add, newUnit, firstUses -> readStanding(old, cutOff, firstUses));
      }
    }
  }

  private void readStanding(UnitFolder old, Entry cutOff, Consumer<FieldRecord> firstUses)
      throws IOException {
    atHub(old, "which of its records are retries of ones that stand")
        .visit(report -> {
          if (report.status() == Report.Status.COUNTED
              && report.id().position() < cutOff.size()
              && !report.requestId().isEmpty()) {
            firstUses.accept(report.toRecord());
          }
        });
  }

  private LogAtHub atHub(UnitFolder old, String unknown) {
    if (hub == null) {
      throw CommandFailure.badInput(
          "The unit in %s keeps only a part of its log, and cannot tell %s."
              .formatted(old, unknown),
          "Nothing was written. Give --hub, so that the rest is read there.");
    }
    return new LogAtHub(hub, old);
  }
}
