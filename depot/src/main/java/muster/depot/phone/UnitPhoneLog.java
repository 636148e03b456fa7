package muster.depot.phone;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import muster.client.input.RecordVersions;
import muster.client.outbox.Lineage;
import muster.client.outbox.OtherCopies;
import muster.client.unit.GrantCheck;
import muster.client.unit.Likeness;
import muster.client.unit.LogVisitor;
import muster.client.unit.Unit;
import muster.client.unit.UnitStatus;
import muster.client.unit.WriteOutcome;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;

/** An open unit, as the gateway uses it. */
public record UnitPhoneLog(Unit unit) implements PhoneLog {
  private static final Duration READ_WAIT = Duration.ofSeconds(10);

  @Override
  public long id() {
    return unit.id();
  }

  @Override
  public Roster roster() {
    return unit.roster();
  }

  @Override
  public void awaitHubs() throws IOException {
    unit.awaitHubs();
  }

  @Override
  public Lineage place(Entry entry) throws IOException {
    return unit.place(entry);
  }

  @Override
  public void follow(long from, LogVisitor visitor) throws IOException {
    unit.follow(from, READ_WAIT, visitor);
  }

  @Override
  public void requireRestoreDone() throws IOException {
    if (unit.isRestored()) {
      unit.awaitHubs();
      var _ = unit.settle(unit.status().hub() == null ? Duration.ZERO : READ_WAIT);
    }
    if (unit.isRestored()) {
      throw new IOException(
          "It was copied, or restored from a backup, and no hub has shown yet which phones were revoked since.");
    }
  }

  @Override
  public long endOfOtherCopies() throws IOException {
    return OtherCopies.end(unit.folder().disk());
  }

  @Override
  public boolean readOtherBranches(LogVisitor visitor) throws IOException {
    return unit.readOtherBranches(READ_WAIT, visitor);
  }

  @Override
  public Likeness likeness(FieldRecord record) throws IOException {
    return unit.likeness(record, new CarriedKeys(unit.folder()).of(record.requestId()));
  }

  @Override
  public boolean isDenied(long position) {
    UnitStatus.Limits grant = unit.status().grant();
    return grant != null && grant.denied().listedIn(position, position + 1) > 0;
  }

  @Override
  public void append(
      List<FieldRecord> records, Map<Attachment, ServedFile.Content> files, Runnable lastCheck)
      throws IOException {
    // No file is copied, perhaps in the clear, for records that the unit would refuse.
    unit.requireNotRevoked();
    Map<Attachment, SortedSet<String>> kindsByFile = new HashMap<>();
    for (FieldRecord record : records) {
      GrantCheck.require(roster(), unit.id(), RecordVersions.fitting(record, roster()));
      for (Attachment file : record.details().attachments()) {
        kindsByFile.computeIfAbsent(file, _ -> new TreeSet<>()).add(record.kind());
      }
    }
    List<Attachment> unnamed = new ArrayList<>();
    try {
      for (Map.Entry<Attachment, ServedFile.Content> file : files.entrySet()) {
        SortedSet<String> kinds = kindsByFile.get(file.getKey());
        if (kinds != null) {
          try (InputStream in = file.getValue().open()) {
            unnamed.add(
                unit.attachments().add(in, null, kinds.size() == 1 ? kinds.getFirst() : null));
          }
        }
      }
      unit.append(records.iterator(), _ -> lastCheck.run());
      unnamed.clear();
    } finally {
      // The phone brings them again with each retry.
      for (Attachment file : unnamed) {
        unit.attachments().staged().discard(file);
      }
    }
  }

  @Override
  public void makeRoom() throws IOException {
    unit.makeRoom();
  }

  @Override
  public boolean attachAgain(long position, ServedFile.Content file) throws IOException {
    try (InputStream in = file.open()) {
      return unit.attachAgain(position, in);
    }
  }

  @Override
  public WriteOutcome awaitOutcome(Collection<Long> positions, Duration timeout)
      throws IOException {
    return unit.awaitOutcome(positions, timeout);
  }
}
