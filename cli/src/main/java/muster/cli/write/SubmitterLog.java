package muster.cli.write;

import java.io.IOException;
import java.util.List;
import muster.client.decision.OwnLog;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/** A dispatcher's log, whoever has the unit open. */
public record SubmitterLog(Submitter submitter) implements OwnLog {
  @Override
  public Entry end() throws IOException {
    return submitter.end();
  }

  @Override
  public Lineage place(Entry entry) throws IOException {
    return submitter.place(entry);
  }

  @Override
  public Outbox.Span append(@Nullable Entry after, List<FieldRecord> records) throws IOException {
    try (Spool spool = submitter.newSpool()) {
      for (FieldRecord record : records) {
        spool.add(record);
      }
      return submitter.append(after, spool);
    }
  }
}
