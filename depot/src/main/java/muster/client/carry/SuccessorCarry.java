package muster.client.carry;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.decision.Dispatcher;
import muster.client.decision.OwnLog;
import muster.client.input.RecordVersions;
import muster.client.input.RefusedException;
import muster.client.outbox.CarriedLog;
import muster.client.outbox.CarriedLog.Original;
import muster.client.outbox.GivenOut;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.unit.ProtectedCopier;
import muster.client.unit.Unit;
import muster.client.unit.UnitBusyException;
import muster.client.unit.UnitFolder;
import muster.io.disk.FolderLock;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** Copies a revoked unit's records past its cut-off to the start of its successor's log. */
public final class SuccessorCarry {
  private final UnitFolder old;
  private final Dispatcher.@Nullable HubOpener hub;
  private final Consumer<String> notes;
  private final List<Hash> lackedFiles = new ArrayList<>();

  /** See {@link Outbox#appendCarried}. */
  public interface Appender {
    Outbox.Span append(Entry after, Iterator<FieldRecord> rest) throws IOException;
  }

  /**
   * @param hub where to read what the old outbox lacks
   * @param notes told of each record or attachment that is not carried
   */
  public SuccessorCarry(
      UnitFolder old, Dispatcher.@Nullable HubOpener hub, Consumer<String> notes) {
    this.old = old;
    this.hub = hub;
    this.notes = notes;
  }

  /** Queues the copies, once a current hub has shown where the successor's log ends. */
  public Outbox.Span carryTo(Unit successor, Duration patience) throws IOException {
    OwnLog log = OwnLog.of(successor);
    // Wrong folders are named at once. The cut-off that counts is the one that a hub has now.
    cutOff(log.folder());
    String obstacle = successor.settle(patience);
    if (obstacle != null && successor.entry().size() > 0) {
      throw inUse(
          log, "Once `muster flush` has sent them, `carry` finishes one that was cut short.");
    }
    if (obstacle != null) {
      throw new IOException(
          "%s is not known to be unused: %s. Nothing was written. Run `muster carry` again with a current hub in reach."
              .formatted(log.folder(), obstacle));
    }
    try (FolderLock lock = FolderLock.tryTake(old.path())) {
      if (lock == null) {
        throw new UnitBusyException(old.path());
      }
      return carryTo(
          log,
          (after, copies) -> {
            for (Hash file : successor.attachments().adopt(old.path(), cutOff(log.folder()))) {
              lackedFiles.add(file);
              notes.accept(
                  "NOT CARRIED: %s has no sound copy of the attachment %s. Unless `muster fetch` finds it saved, attach that file again."
                      .formatted(old.path(), file));
            }
            return successor.appendCarried(after, copies);
          });
    }
  }

  /** The same, for a successor that stands at the end of its saved log. */
  public Outbox.Span carryTo(OwnLog successor, Appender out) throws IOException {
    UnitFolder folder = successor.folder();
    Entry cutOff = cutOff(folder);
    RecordVersions.requireSecond(folder.roster(), "`carry`");
    try (Outbox outbox = Outbox.open(old.disk(), cutOff.unit(), Long.MAX_VALUE)) {
      Lineage lineage = outbox.place(cutOff);
      if (lineage != Lineage.ON_LOG && lineage != Lineage.NOT_KEPT) {
        throw new RefusedException(
            "The log in " + old + " does not go on from the cut-off.",
            "Nothing was written. Name the copy of the folder that wrote the records which stand.");
      }
      ProtectedCopier copier =
          new ProtectedCopier(
              old.disk(),
              cutOff.size(),
              GivenOut.size(old.disk(), outbox),
              folder.key(),
              old.logKey(),
              folder.roster());
      Iterator<FieldRecord> copies =
          originals(outbox, successor, cutOff).map(copier::copy).iterator();
      Outbox.Span carried = out.append(skipCarried(successor, copies), copies);
      copier.replaced().write(folder.disk());
      return carried;
    }
  }

  /** The unsent attachments that could not be carried, since the old folder has no sound copy. */
  public List<Hash> lackedFiles() {
    return List.copyOf(lackedFiles);
  }

  private Stream<Original> originals(Outbox outbox, OwnLog successor, Entry cutOff)
      throws IOException {
    WholeVersions sheets = new WholeVersions();
    new CarriedLog(old.disk(), outbox, cutOff.unit(), cutOff.size(), _ -> {})
        .allWithRows()
        .forEach(sheets::survey);
    OldLogAtHub saved = new OldLogAtHub(old, cutOff, successor, hub);
    Queue<Original> fetched = new ArrayDeque<>(saved.rowsFor(sheets));
    Stream<Original> kept =
        new CarriedLog(old.disk(), outbox, cutOff.unit(), cutOff.size(), notes)
            .withoutRetries(saved::visitFirstUses);
    // Each fetched row goes where the old log had it, which is before its sheet record.
    return sheets.wholeOnly(
        kept.mapMulti((next, all) -> {
          while (!fetched.isEmpty() && fetched.element().id().position() < next.id().position()) {
            all.accept(fetched.remove());
          }
          all.accept(next);
        }),
        notes);
  }

  private Entry cutOff(UnitFolder successor) {
    Roster roster = successor.roster();
    UnitInfo known = roster.unit(old.self().id());
    if (known == null
        || known.cutOff() == null
        || !old.roster().cluster().equals(roster.cluster())) {
      throw new RefusedException(
          "The roster in %s has no revocation of the unit in %s.".formatted(successor, old),
          "Revoke it, submit the change, and run `muster join` on " + successor + ".");
    }
    // A copy counts in place of its original only at a later holder of the name.
    UnitInfo holder = roster.unit(successor.self().id());
    if (holder == null
        || holder.revoked()
        || !roster.predecessors(holder.id()).contains(known.id())) {
      throw new RefusedException(
          "The unit in %s has not taken the name %s from the old one."
              .formatted(successor, known.name()),
          "Carry to the unit that has. If none has, enrol a new key with `muster roster add --name "
              + known.name()
              + "`.");
    }
    if (roster.units().stream()
        .filter(unit -> roster.predecessors(unit.id()).contains(known.id()))
        .anyMatch(unit -> unit.cutOff() != null && unit.cutOff().size() > 0)) {
      throw new RefusedException(
          "Another unit has written as %s since the one in %s, and may have carried its records."
              .formatted(known.name(), old),
          "Nothing was written. Carry from the folder of the unit that had the name last.");
    }
    return known.cutOff();
  }

  /**
   * Passes over the copies that the log has, as after a restore while hubs had only some. It must
   * have nothing else: an old report must not follow a newer one, nor one that was typed in again.
   */
  private static Entry skipCarried(OwnLog successor, Iterator<FieldRecord> copies)
      throws IOException {
    Entry end = successor.end();
    Peaks carried = Peaks.EMPTY;
    while (carried.size() < end.size() && copies.hasNext()) {
      carried = carried.append(copies.next().leafHash());
    }
    if (end.size() > 0 && !copies.hasNext()) {
      throw inUse(successor, "If they are from an earlier `carry`, it is done.");
    }
    if (!Entry.of(end.unit(), carried).equals(end)) {
      throw inUse(
          successor, "Nothing was written. See what it lacks with `muster query HUB --unit NAME`.");
    }
    return end;
  }

  private static RefusedException inUse(OwnLog successor, String advice) throws IOException {
    return new RefusedException(
        successor.folder() + " has records already, and carried ones must be its first.", advice);
  }
}
