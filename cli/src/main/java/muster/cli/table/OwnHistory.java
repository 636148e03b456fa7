package muster.cli.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import muster.cli.CommandFailure;
import muster.cli.write.LogAtHub;
import muster.cli.write.Spool;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.OtherCopies;
import muster.client.outbox.Outbox;
import muster.client.unit.UnitFolder;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** What a unit has written: all that its outbox keeps, and with a hub the rest too. */
final class OwnHistory {
  /** Takes records in the log's order. */
  interface Visitor {
    /** {@code superseded} is known only with a hub, and is false without one. */
    void visit(FieldRecord record, RecordId id, boolean superseded) throws IOException;

    /** Takes a record that the hub does not count. It may have counted when it was restated. */
    default void passOver(FieldRecord record, RecordId id) throws IOException {}
  }

  /**
   * How much of the log could be seen.
   *
   * @param from every record from this position on was seen
   * @param holeEnd the end of what other copies of the unit wrote, on this branch or another, or 0
   */
  record Reach(long from, long holeEnd) {
    static final Reach ALL = new Reach(0, 0);
  }

  /** All that is saved of the log. */
  interface Saved {
    void visit(LogAtHub.Visitor visitor) throws IOException;
  }

  private final UnitFolder unit;
  private final Outbox.Sizes sizes;
  private final @Nullable Saved hub;
  private final List<Saved> earlierHolders = new ArrayList<>();

  OwnHistory(UnitFolder unit, @Nullable Saved hub) throws IOException {
    this.sizes = Outbox.peek(unit.disk(), unit.self().id());
    this.unit = unit;
    this.hub = hub;
  }

  static OwnHistory of(UnitFolder unit, @Nullable Path hub) throws IOException {
    OwnHistory history = new OwnHistory(unit, hub == null ? null : new LogAtHub(hub, unit)::visit);
    if (hub != null) {
      for (UnitInfo holder : history.predecessors().reversed()) {
        history.earlierHolders.add(new LogAtHub(hub, unit, holder)::visit);
      }
    }
    return history;
  }

  static CommandFailure hubNeeded(String unknown) {
    return CommandFailure.badInput(
        "The outbox has only a part of this unit's log, and does not show " + unknown + ".",
        "Nothing was written. Give --hub, so that the rest is read there.");
  }

  long unit() {
    return unit.self().id();
  }

  long size() {
    return sizes.queued();
  }

  /** Whether the unit took over its name, so that its log may begin with a carry. */
  boolean isHeir() {
    return !predecessors().isEmpty();
  }

  /** The logs of those who had its name, newest first. With no hub there are none. */
  List<Saved> earlierHolders() {
    return earlierHolders;
  }

  private List<UnitInfo> predecessors() {
    Roster roster = unit.roster();
    return roster.predecessors(unit.self().id()).stream()
        .map(id -> Objects.requireNonNull(roster.unit(id)))
        .toList();
  }

  boolean hasHub() {
    return hub != null;
  }

  Spool newSpool() throws IOException {
    return new Spool(unit.path());
  }

  /** The size of the log, or of a longer branch that is known. */
  long extent() throws IOException {
    return Math.max(size(), OtherCopies.end(unit.disk()));
  }

  /** Whether the unit knows of an earlier record with this one's request id, kept or not. */
  boolean isRepeat(FieldRecord record, RecordId id) throws IOException {
    Outbox.FirstUse first = Outbox.firstUse(unit.disk(), record.requestId());
    return first != null && first.position() < id.position();
  }

  Reach visit(Visitor visitor) throws IOException {
    return visit(new Branches(), visitor);
  }

  /** The same, and each record is in {@code branches} by the time that it is visited. */
  Reach visit(Branches branches, Visitor visitor) throws IOException {
    if (hub == null) {
      Reach kept = visitKept(visitor);
      long others = OtherCopies.end(unit.disk());
      return new Reach(Math.max(kept.from(), others), Math.max(kept.holeEnd(), others));
    }
    // A complete read has all that is saved, and the outbox all that is not.
    long saved = sizes.saved();
    Set<RecordId> supersededHere = new HashSet<>();
    KeptRecords.visit(
        unit.disk(), saved, size(), (record, _) -> supersededHere.addAll(record.supersedes()));
    Set<RecordId> alsoKept = new HashSet<>();
    hub.visit(report -> {
      RecordId id = report.id();
      FieldRecord record = report.toRecord();
      branches.add(record, id);
      // What only the outbox has may go on from any position that is not saved.
      branches.forget(0, Math.min(id.position(), saved));
      branches.forget(size() + 1, id.position());
      if (id.position() >= saved) {
        alsoKept.add(id);
      }
      if (report.status() == Report.Status.COUNTED) {
        visitor.visit(record, id, report.superseded() || supersededHere.contains(id));
      } else {
        visitor.passOver(record, id);
      }
    });
    Reach kept =
        visitKept((record, id, _) -> {
          if (id.position() >= saved && !alsoKept.contains(id)) {
            branches.add(record, id);
            branches.forget(0, id.position());
            visitor.visit(record, id, supersededHere.contains(id));
          }
        });
    if (kept.from() > saved) {
      throw new IOException(
          "The outbox was trimmed while it was read. Nothing was written; try again.");
    }
    branches.endOwnAt(size(), sizes.root());
    return Reach.ALL;
  }

  private Reach visitKept(Visitor visitor) throws IOException {
    var walker =
        new KeptRecords.Walker() {
          Reach reach = Reach.ALL;

          @Override
          public void record(FieldRecord record, RecordId id) throws IOException {
            visitor.visit(record, id, false);
          }

          @Override
          public void gap(long to, boolean trimmed) {
            reach = new Reach(to, trimmed ? reach.holeEnd() : to);
          }
        };
    KeptRecords.walk(unit.disk(), unit.self().id(), sizes.queued(), walker);
    return walker.reach;
  }
}
