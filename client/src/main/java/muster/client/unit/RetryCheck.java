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
import muster.proof.roster.Roster;

/** Looks up the earlier uses of the request ids of one append. Not thread-safe. */
final class RetryCheck {
  private final Outbox outbox;
  private final LogReader log;
  private final Outcomes outcomes;
  private final Duration hubWait;
  private boolean hasAskedForIds;

  RetryCheck(Outbox outbox, LogReader log, Outcomes outcomes, Duration hubWait) {
    this.outbox = outbox;
    this.log = log;
    this.outcomes = outcomes;
    this.hubWait = hubWait;
  }

  /** Takes each record in turn, before it is encrypted. A unit that gives no ids pays nothing. */
  FieldRecord admit(FieldRecord record, Roster roster) {
    if (record.requestId().isEmpty()) {
      return record;
    }
    try {
      if (!hasAskedForIds) {
        hasAskedForIds = true;
        log.learnMissedIds(Deadline.after(hubWait));
      }
      if (!record.details().attachments().isEmpty() && roster.protection(record.kind()) != null) {
        requireFirstFiles(record);
      }
      return record;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The first record is the one that counts, and lists its own ciphertexts. A retry encrypts its
   * files under new keys, so it cannot stand in for one of those that is lost.
   */
  private void requireFirstFiles(FieldRecord retry) throws IOException {
    OutboxInspector.FirstUse first = outbox.firstUse(retry.requestId());
    if (first == null || first.position() >= outbox.queued().size()) {
      return;
    }
    long position = first.position();
    if (outcomes.awaitFiles(List.of(position), Deadline.after(hubWait)).get(position)
        == FileState.LOST) {
      log.read(
          position,
          position + 1,
          Deadline.after(hubWait),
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
}
