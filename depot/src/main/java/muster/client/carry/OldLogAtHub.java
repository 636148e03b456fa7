package muster.client.carry;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import muster.api.secret.KeyState;
import muster.api.secret.WantedKey;
import muster.client.decision.CheckedRead;
import muster.client.decision.Dispatcher;
import muster.client.decision.OwnKnowledge;
import muster.client.decision.OwnLog;
import muster.client.input.RefusedException;
import muster.client.outbox.CarriedLog.Original;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.unit.UnitFolder;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordKey;
import muster.proof.log.SheetRow;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * What a revoked unit wrote before its cut-off, for a carry whose outbox has dropped some of it.
 */
record OldLogAtHub(
    UnitFolder old, Entry cutOff, OwnLog successor, Dispatcher.@Nullable HubOpener hub) {
  private static final Duration READ_WAIT = Duration.ofSeconds(30);

  /** Gives the standing records that have a request id. */
  void visitFirstUses(Consumer<FieldRecord> visitor) throws IOException {
    visit(
        open("cannot tell which of its records are retries of ones that stand"),
        report -> {
          if (report.status().stands() && !report.requestId().isEmpty()) {
            visitor.accept(report.toRecord());
          }
        });
  }

  /** The rows that those sheets lacked, in order. They are noted there too. */
  List<Original> rowsFor(WholeVersions sheets) throws IOException {
    Set<Hash> parts = sheets.partsOfIncomplete();
    if (parts.isEmpty() || cutOff.size() == 0) {
      return List.of();
    }
    HubReads reads = open("lacks some rows of an import");
    List<Original> found = new ArrayList<>();
    visit(
        reads,
        report -> {
          SheetRow row = report.details().row();
          if (row != null && parts.contains(row.part())) {
            Original original = new Original(report.id(), report.toRecord());
            if (sheets.noteRow(original)) {
              found.add(original);
            }
          }
        });
    return withKeys(found, reads);
  }

  /**
   * No answer has record keys, and hubs take no protected record without one unless it is erased.
   */
  private List<Original> withKeys(List<Original> rows, HubReads reads) throws IOException {
    List<WantedKey> wanted =
        rows.stream().filter(row -> row.record().isProtected()).map(OldLogAtHub::keyOf).toList();
    if (wanted.isEmpty()) {
      return rows;
    }
    Iterator<KeyState> keys = reads.recordKeys(old.roster().cluster(), wanted).iterator();
    List<Original> keyed = new ArrayList<>();
    for (Original row : rows) {
      keyed.add(
          row.record().isProtected() && keys.next() instanceof KeyState.Held(RecordKey key)
              ? new Original(row.id(), row.record().withRecordKey(key))
              : row);
    }
    return keyed;
  }

  private static WantedKey keyOf(Original row) {
    FieldRecord record = row.record();
    Hash keyHash = Objects.requireNonNull(record.details().protection()).keyHash();
    return new WantedKey(row.id(), keyHash, record.kind(), record.key(), record.timeMillis());
  }

  private HubReads open(String need) throws IOException {
    if (hub == null) {
      throw new RefusedException(
          "The unit in %s keeps only a part of its log, and %s.".formatted(old, need),
          "Nothing was written. Give --hub, so that the rest is read there.");
    }
    return hub.open();
  }

  private void visit(HubReads reads, Consumer<Report> visitor) throws IOException {
    CheckedRead read =
        CheckedRead.confirmed(reads, new OwnKnowledge(successor, List.of()), READ_WAIT);
    if (read.proof().label() != Label.COMPLETE) {
      throw new IOException(
          "The read was PROVISIONAL, so it may lack some of the old log. Nothing was written."
              + " Try again, or ask another hub.");
    }
    String name = new Names(read.proof().roster()).unit(cutOff.unit());
    read.visit(
        Question.ofUnit(name, 0).withBlobs(),
        row -> {
          if (row instanceof Report report
              && report.status() != Report.Status.EXCLUDED
              && report.id().position() < cutOff.size()) {
            visitor.accept(report);
          }
        });
  }
}
