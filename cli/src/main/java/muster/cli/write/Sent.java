package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.cli.Exit;
import muster.cli.Output;
import muster.client.read.Words;
import muster.client.unit.UnitStatus;
import muster.io.json.CanonicalJson;
import org.jspecify.annotations.Nullable;

/** How far the records {@code [from, to)} had got when the wait for them ended. */
public record Sent(Path folder, long from, long to, UnitStatus status, long unsavedAttachments) {
  public Sent(Path folder, long from, long to, UnitStatus status) {
    this(folder, from, to, status, 0);
  }

  public boolean saved() {
    return status.saved() >= to;
  }

  public int exitCode() {
    return saved() && unsavedAttachments == 0
        ? Exit.DONE
        : status.revoked() ? Exit.FAILED : Exit.NOT_YET;
  }

  /** The state of the last record, which no earlier one is behind. */
  public String state() {
    return stateOf(to - 1);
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

  /** Says on standard error what to do if the records are not saved, and returns the exit code. */
  public int warnUnlessSaved(Output output) {
    if (exitCode() != Exit.DONE) {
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
      return "%s: %s saved, %d copies".formatted(status.unit(), which, status.copies());
    }
    long savedCount = status.saved() - from;
    return "%s: %s %s".formatted(status.unit(), which, state())
        + (savedCount > 0 ? ", of which %,d saved".formatted(savedCount) : "");
  }

  /** A line of JSON for each record, with its line feed. Warnings go by the record's index. */
  Stream<String> lines(Map<Long, String> warnings, @Nullable String expect) {
    String start = "{\"unit\": " + CanonicalJson.string(status.unit()) + ", \"seq\": ";
    return LongStream.range(from, to)
        .mapToObj(position -> {
          int copies = position < status.saved() ? status.needed() : status.copies();
          String warning = warnings.get(position - from);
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

  private String stateOf(long position) {
    return position < status.saved()
        ? "saved"
        : position < status.accepted() ? "accepted" : "queued";
  }
}
