package muster.cli.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.attach.FileState;
import muster.client.unit.UnitStatus;
import muster.client.unit.WriteState;
import muster.io.json.CanonicalJson;
import org.jspecify.annotations.Nullable;

/** How far the records {@code [from, to)} had got when the wait for them ended. */
public record Sent(Path folder, long from, long to, UnitStatus status, long unsavedAttachments) {
  private static final Duration ACCEPTANCE_POLL = Duration.ofMillis(10);
  private static final String DENIED = "denied";
  private static final String NOT_SUPERSEDING =
      "It lists a record that this unit is not granted to supersede, so that one still counts.";
  private static final String NOT_JUDGED =
      "No hub has said whether this unit's grant allows it. Run `muster flush`.";

  public Sent(Path folder, long from, long to, UnitStatus status) {
    this(folder, from, to, status, 0);
  }

  /** A wait for some records to be saved, which may be made again. */
  public interface Wait {
    Sent upTo(Duration time) throws IOException;
  }

  /**
   * For records that cannot be saved now. It waits only until a hub has them, which passes them on
   * when it can.
   */
  public static Sent onceAccepted(Wait saving, Duration wait) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      Sent sent = saving.upTo(Collections.min(List.of(ACCEPTANCE_POLL, wait)));
      if (sent.saved()
          || sent.status.accepted() >= sent.to
          || sent.status.revoked()
          || System.nanoTime() - startNanos >= wait.toNanos()) {
        return sent;
      }
      LockSupport.parkNanos(ACCEPTANCE_POLL.toNanos());
    }
  }

  /** With so many more attachments that are not saved. */
  public Sent lacking(long files) {
    return new Sent(folder, from, to, status, unsavedAttachments + files);
  }

  public boolean saved() {
    return status.saved() >= to;
  }

  public int exitCode() {
    return switch (outcome()) {
      case SAVED -> Exit.DONE;
      case UNSAVED, UNJUDGED, FILES_UNSAVED -> Exit.NOT_YET;
      case REVOKED, DENIED, FILES_LOST -> Exit.FAILED;
    };
  }

  /** As a unit's API answers. */
  public int httpStatus() {
    return switch (outcome()) {
      case SAVED -> HttpURLConnection.HTTP_OK;
      case UNSAVED, UNJUDGED, FILES_UNSAVED, FILES_LOST -> HttpURLConnection.HTTP_ACCEPTED;
      case REVOKED, DENIED -> HttpURLConnection.HTTP_FORBIDDEN;
    };
  }

  private WriteState outcome() {
    return WriteState.of(
        status, from, to, unsavedAttachments == 0 ? FileState.SAVED : FileState.UNSAVED);
  }

  /** Denied if any record is, or else the state of the last, which no earlier one is behind. */
  public String state() {
    return deniedIn(from, to) > 0 ? DENIED : stateOf(to - 1);
  }

  /** Where the records start, and how far they have got. */
  public ObjectNode json() {
    return ApiJson.MAPPER
        .createObjectNode()
        .put("unit", status.unit())
        .put("seq", from)
        .put("state", state());
  }

  /** Prints the outcome: a line for each record as JSON, or else a sentence. */
  public int print(Output output) throws IOException {
    return print(output, null);
  }

  /** The same, with what to {@linkplain Expectation expect} next time if that is given. */
  int print(Output output, @Nullable String expect) throws IOException {
    if (output.json()) {
      lines(Map.of(), expect).forEach(output.out()::write);
    } else {
      output.line(summary() + (expect == null ? "" : "; expect " + expect));
    }
    return warnUnlessSaved(output);
  }

  /**
   * Says on standard error if the records are not saved or are denied, and returns the exit code.
   */
  public int warnUnlessSaved(Output output) {
    if (deniedIn(from, to) > 0) {
      output.progress(
          "DENIED: %s outside this unit's grant or quota will not count, unless the authority widens it. Do not resend."
              .formatted(Words.count(deniedIn(from, to), "record")));
    }
    if (supersedesDeniedIn(from, to) > 0) {
      output.progress("PARTLY DENIED: " + NOT_SUPERSEDING);
    }
    warnOfEarlierDenials(output);
    if (saved() && status.isCutOff(from, to)) {
      output.progress(
          "REVOKED: The records of %s from seq %d on do not count."
              .formatted(status.unit(), status.cutOff()));
    }
    if (outcome() == WriteState.UNJUDGED) {
      output.progress("NOT DONE: " + NOT_JUDGED);
    }
    if (!saved() || unsavedAttachments > 0) {
      if (status.trouble() != null) {
        output.progress("Last trouble: " + status.trouble());
      }
      output.progress(
          (saved()
                  ? "NOT SAVED: %s. ".formatted(Words.count(unsavedAttachments, "attachment"))
                  : "NOT SAVED: %d of %d copies. ".formatted(status.copies(), status.needed()))
              + (status.revoked()
                  ? status.unit() + " has been revoked, so hubs take no more of its records."
                  : "Do not resend; run `muster flush` on " + folder + "."));
    }
    return exitCode();
  }

  private void warnOfEarlierDenials(Output output) {
    ReportedDenials reported = new ReportedDenials(folder);
    long earlier = reported.newIn(status) - deniedIn(from, to) - supersedesDeniedIn(from, to);
    if (earlier > 0) {
      output.progress(
          "DENIED: %s of this unit. See `muster status` on %s."
              .formatted(Words.count(earlier, "earlier record"), folder));
    }
    if (outcome() == WriteState.DENIED) {
      reported.note(status);
    }
  }

  public String summary() {
    long count = to - from;
    if (count == 0) {
      return status.unit() + ": no records to send";
    }
    String which =
        count == 1
            ? "1 record (seq " + from + ")"
            : "%,d records (seq %d to %d)".formatted(count, from, to - 1);
    if (saved()) {
      return "%s: %s saved, %d copies".formatted(status.unit(), which, status.copies())
          + (deniedIn(from, to) > 0 ? ", but %,d DENIED".formatted(deniedIn(from, to)) : "");
    }
    long savedCount = status.saved() - from;
    return "%s: %s %s".formatted(status.unit(), which, state())
        + (savedCount > 0 ? ", of which %,d saved".formatted(savedCount) : "");
  }

  /** A line of JSON for each record, with its line feed. Warnings go by the record's index. */
  public Stream<String> lines(Map<Long, String> warnings, @Nullable String expect) {
    String start = "{\"unit\": " + CanonicalJson.string(status.unit()) + ", \"seq\": ";
    return LongStream.range(from, to)
        .mapToObj(position -> {
          int copies = position < status.saved() ? status.needed() : status.copies();
          String warning =
              supersedesDeniedIn(position, position + 1) > 0
                  ? NOT_SUPERSEDING
                  : position < status.saved() && !isJudged(position)
                      ? NOT_JUDGED
                      : warnings.get(position - from);
          return start
              + position
              + ", \"state\": \""
              + stateOf(position)
              + "\", \"copies\": "
              + copies
              + (warning == null ? "" : ", \"warning\": " + CanonicalJson.string(warning))
              + (unsavedAttachments == 0 || position < to - 1
                  ? ""
                  : ", \"unsaved_attachments\": " + unsavedAttachments)
              + (expect == null || position < to - 1 ? "" : ", \"expect\": \"" + expect + "\"")
              + "}\n";
        });
  }

  private long deniedIn(long start, long end) {
    return status.grant() == null ? 0 : status.grant().denied().listedIn(start, end);
  }

  private long supersedesDeniedIn(long start, long end) {
    return status.grant() == null ? 0 : status.grant().supersedesDenied().listedIn(start, end);
  }

  private boolean isJudged(long position) {
    UnitStatus.Limits grant = status.grant();
    return grant == null || grant.hasJudged(position, position + 1);
  }

  private String stateOf(long position) {
    if (deniedIn(position, position + 1) > 0) {
      return DENIED;
    }
    return position < status.saved()
        ? "saved"
        : position < status.accepted() ? "accepted" : "queued";
  }
}
