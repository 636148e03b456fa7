package muster.depot.phone;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import muster.client.outbox.Lineage;
import muster.client.unit.Likeness;
import muster.client.unit.LogVisitor;
import muster.client.unit.Unit;
import muster.client.unit.WriteOutcome;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;

/** What the gateway needs of its {@link Unit}, whose methods of the same names say more. */
interface PhoneLog {
  long id();

  Roster roster();

  void awaitHubs() throws IOException;

  Lineage place(Entry entry) throws IOException;

  void follow(long from, LogVisitor visitor) throws IOException;

  /** Throws if the unit is restored from a backup, and no hub shows what came after that. */
  void requireRestoreDone() throws IOException;

  /** As {@link muster.client.outbox.OtherCopies#end}. */
  long endOfOtherCopies() throws IOException;

  boolean readOtherBranches(LogVisitor visitor) throws IOException;

  Likeness likeness(FieldRecord record) throws IOException;

  /** Whether a hub has said that no grant allows that record. */
  boolean isDenied(long position);

  /** Queues all of the records with their files, unless {@code lastCheck} throws. */
  void append(
      List<FieldRecord> records, Map<Attachment, ServedFile.Content> files, Runnable lastCheck)
      throws IOException;

  void makeRoom() throws IOException;

  boolean attachAgain(long position, ServedFile.Content file) throws IOException;

  WriteOutcome awaitOutcome(Collection<Long> positions, Duration timeout) throws IOException;
}
