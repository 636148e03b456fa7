package muster.client.unit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import muster.client.attach.FileState;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxInspector;
import muster.io.json.CanonicalJson;
import muster.proof.log.FieldRecord;
import muster.protocol.grant.LogPositions;
import muster.protocol.share.Attached;

/** Looks up the earlier uses of the request ids of one append. Not thread-safe. */
final class RetryCheck {
  private static final Duration IDS_WAIT = Duration.ofSeconds(5);
  private static final Duration FILES_WAIT = Duration.ofSeconds(30);

  private final Unit unit;
  private final Outbox outbox;
  private final LogReader log;
  private final Outcomes outcomes;

  private boolean hasAskedForIds;

  RetryCheck(Unit unit, Outbox outbox, LogReader log, Outcomes outcomes) {
    this.unit = unit;
    this.outbox = outbox;
    this.log = log;
    this.outcomes = outcomes;
  }

  /** Takes each record in turn, before it is encrypted. A unit that gives no ids pays nothing. */
  FieldRecord admit(FieldRecord record) {
    if (record.requestId().isEmpty()) {
      return record;
    }
    try {
      if (!hasAskedForIds) {
        hasAskedForIds = true;
        log.learnMissedIds(Deadline.after(IDS_WAIT));
      }
      return record;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes each record again, as it will be written. */
  FieldRecord admitStored(FieldRecord record) {
    try {
      if (record.isProtected()
          && !record.requestId().isEmpty()
          && !record.details().attachments().isEmpty()) {
        requireFirstFiles(record);
      }
      return record;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The first record is the one that counts. If release 0.4.0 or another key encrypted it, a retry
   * has other ciphertexts, and cannot stand in for one that is lost.
   */
  private void requireFirstFiles(FieldRecord retry) throws IOException {
    LogPositions.Range unread = outbox.missedIds();
    if (unread != null && isLinked()) {
      throw new LogUnreadException(unread.from());
    }
    OutboxInspector.FirstUse first = outbox.firstUse(retry.requestId());
    if (first == null || first.position() >= outbox.queued().size()) {
      return;
    }
    long position = first.position();
    if (listsSameFiles(position, retry)) {
      return;
    }
    boolean asksHub = isLinked() && unit.attachments().unsaved(position, position + 1) == 0;
    FileState state =
        outcomes
            .awaitFiles(List.of(position), Deadline.after(asksHub ? FILES_WAIT : Duration.ZERO))
            .get(position);
    if (asksHub && state == FileState.UNSAVED) {
      throw new IOException(
          "No hub has said whether the files of seq %d are saved. Nothing was written. Try again."
              .formatted(position));
    }
    if (state == FileState.LOST) {
      log.read(
          position,
          position + 1,
          Deadline.after(FILES_WAIT),
          (record, id) -> {
            if (record.isProtected()) {
              throw new RefusedException(
                  "The record with the id %s is in this unit's log, but its encrypted file was lost before it was saved, and a retry cannot replace that."
                      .formatted(CanonicalJson.string(retry.requestId())),
                  "Nothing was written. Append it under a new id, with \"supersedes\": [\"%s\"]."
                      .formatted(id.text()));
            }
          });
    }
  }

  private boolean listsSameFiles(long position, FieldRecord retry) throws IOException {
    try {
      return outcomes.filesAt(position, Deadline.after(IDS_WAIT)).stream()
          .map(Attached::file)
          .toList()
          .equals(retry.details().attachments());
    } catch (LogUnreadException _) {
      return false;
    }
  }

  /** A unit with no link still writes. */
  private boolean isLinked() {
    return unit.status().hub() != null;
  }
}
