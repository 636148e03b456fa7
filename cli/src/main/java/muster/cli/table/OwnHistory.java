package muster.cli.table;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import muster.cli.CommandFailure;
import muster.cli.read.Hubs;
import muster.cli.write.Spool;
import muster.client.outbox.KeptRecords;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitStatus;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/** What a unit has written: all that its outbox keeps, and with a hub the rest too. */
final class OwnHistory {
  private static final Duration FRESH = Duration.ofSeconds(30);

  /** Takes records in the log's order. */
  interface Visitor {
    /** {@code superseded} is what a hub said, and is false for a record from the outbox. */
    void visit(FieldRecord record, RecordId id, boolean superseded) throws IOException;
  }

  /**
   * How much of the log could be seen.
   *
   * @param from every record from this position on was seen
   * @param holeEnd the end of the last stretch that a restore skipped, or 0
   */
  record Reach(long from, long holeEnd) {
    static final Reach ALL = new Reach(0, 0);
  }

  private final UnitFolder unit;
  private final UnitStatus status;
  private final @Nullable Path hub;

  OwnHistory(UnitFolder unit, @Nullable Path hub) throws IOException {
    this.status = UnitStatus.stored(unit);
    this.unit = unit;
    this.hub = hub;
  }

  static CommandFailure hubNeeded(String unknown) {
    return CommandFailure.badInput(
        "The outbox has only a part of this unit's log, and does not show " + unknown + ".",
        "Nothing was written. Give --hub, so that the rest is read there.");
  }

  long size() {
    return status.queued();
  }

  boolean hasHub() {
    return hub != null;
  }

  Spool newSpool() throws IOException {
    return new Spool(unit.path());
  }

  Reach visit(Visitor visitor) throws IOException {
    if (hub == null) {
      return visitKept(visitor);
    }
    // A complete read has all that is saved, and the outbox all that is not.
    long saved = status.saved();
    Set<RecordId> alsoKept = Hubs.use(hub, client -> visitAt(client, saved, visitor));
    Reach kept =
        visitKept((record, id, _) -> {
          if (id.position() >= saved && !alsoKept.contains(id)) {
            visitor.visit(record, id, false);
          }
        });
    if (kept.from() > saved) {
      throw new IOException(
          "The outbox was trimmed while it was read. Nothing was written; try again.");
    }
    return Reach.ALL;
  }

  /** Visits the counted records of every branch, and returns the ids from {@code saved} on. */
  private Set<RecordId> visitAt(HubClient client, long saved, Visitor visitor) throws IOException {
    if (!client.status().cluster().equals(unit.roster().cluster().hex())) {
      throw CommandFailure.badInput("That hub belongs to another cluster.", "Nothing was written.");
    }
    Set<RecordId> unsaved = new HashSet<>();
    Question question =
        Question.ofUnit(unit.self().name() + "@" + UnitId.ordinal(unit.self().id()), 0)
            .withLimit(Page.MAX_LIMIT)
            .withBlobs()
            .canonicalOnly();
    Reading page = client.query(question, ReadOptions.RECENT.withFresh(FRESH));
    if (!page.complete()) {
      throw CommandFailure.failed(
          "The read at " + page.hub() + " was PROVISIONAL, so it may lack some of this unit's log.",
          "Nothing was written. Try again, or ask another hub.");
    }
    while (true) {
      Evidence evidence = page.evidence();
      if (evidence == null) {
        throw new IOException(String.join(" ", page.reasons()) + " Nothing was written.");
      }
      for (Result result : Answer.decode(evidence.attested().answer().toArray()).results()) {
        if (result instanceof Report report) {
          if (report.id().position() >= saved) {
            unsaved.add(report.id());
          }
          if (report.status() == Report.Status.COUNTED) {
            visitor.visit(report.toRecord(), report.id(), report.superseded());
          }
        }
      }
      String cursor = page.cursor();
      if (cursor == null) {
        return unsaved;
      }
      page = client.query(question.withCursor(cursor), ReadOptions.RECENT);
    }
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
    KeptRecords.walk(unit.disk(), unit.self().id(), status.queued(), walker);
    return walker.reach;
  }
}
