package muster.depot.phone;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import muster.api.PrivateJson;
import muster.depot.phone.StrayRecords.Stray;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;

/**
 * Learns what other copies of the unit wrote on other branches of its log: the revocations, and the
 * records that an edit must replace. Not thread-safe.
 */
final class ForkFollower {
  private final PhoneLog log;
  private final StrayRecords strays;
  private final Devices devices;

  /** How far other copies were known to have written at the last reading. Backups skip it. */
  private final Path readTo;

  private long readInThisRunTo;

  ForkFollower(PhoneLog log, SubmissionNotes notes, Devices devices) {
    this.log = log;
    this.strays = notes.strays();
    this.devices = devices;
    readTo = notes.folder().resolveSibling(".branches.json");
  }

  /** Throws if there may be a branch that it has never read. */
  void catchUp() throws IOException {
    long end = log.endOfOtherCopies();
    if (end == readInThisRunTo) {
      return;
    }
    if (log.readOtherBranches(this::take)) {
      PrivateJson.replace(readTo, end);
      readInThisRunTo = end;
    } else if (!wasReadTo(end)) {
      throw new IOException(
          "Another copy of it may have revoked phones, and no hub has shown yet what that wrote.");
    }
  }

  private boolean wasReadTo(long end) throws IOException {
    try {
      return Objects.equals(SubmissionNotes.read(readTo, Long.class), end);
    } catch (JacksonException damaged) {
      return false;
    }
  }

  private void take(FieldRecord record, RecordId id) throws IOException {
    devices.follow(record);
    PhoneRequestId request = PhoneRequestId.parse(record.requestId());
    if (request != null) {
      strays.add(
          request.submission(), List.of(Stray.of(request.number(), NotedRecord.of(record, id))));
    }
  }
}
