package muster.cli.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.client.input.RefusedException;
import muster.protocol.share.Attached;
import org.jspecify.annotations.Nullable;

/** Tries each of an export's attachments, whatever became of the others, and counts the results. */
final class AttachmentTally {
  /** What became of one, unless it failed. */
  enum Result {
    DONE,
    /** The source has nothing of it. */
    ABSENT,
    /** No hub has it, and its unit is revoked or its record is older than a declared loss. */
    GIVEN_UP
  }

  interface Move {
    Result of(Attached attached) throws IOException;
  }

  /**
   * The counts, as {@code --json} prints them.
   *
   * @param failure why the first of the failed ones did
   * @param givenUp their hashes
   */
  record Moved(
      long done, long absent, long failed, @Nullable String failure, List<String> givenUp) {}

  private final List<Attached> givenUp = new ArrayList<>();
  private long done;
  private long absent;
  private long failed;
  private @Nullable String failure;

  void tryEach(Collection<Attached> all, Move move) {
    for (Attached attached : all) {
      try {
        switch (move.of(attached)) {
          case DONE -> done++;
          case ABSENT -> absent++;
          case GIVEN_UP -> givenUp.add(attached);
        }
      } catch (IOException | CommandFailure | RefusedException e) {
        fail(e);
      }
    }
  }

  void fail(Exception cause) {
    failure = failed++ == 0 ? cause.getMessage() : failure;
  }

  boolean isWhole() {
    return absent + failed == 0;
  }

  List<Attached> givenUp() {
    return List.copyOf(givenUp);
  }

  Moved moved() {
    return new Moved(done, absent, failed, failure, hashesOf(givenUp));
  }

  /** More lines for a command's result. */
  String text(String ofDone, String ofAbsent) {
    return line(done, ofDone)
        + line(absent, ofAbsent)
        + givenUpText(hashesOf(givenUp))
        + (failed == 0
            ? ""
            : "\nNOT DONE: %s failed. Run it again once this is put right: %s"
                .formatted(
                    Words.count(failed, "attachment"), Words.plain(String.valueOf(failure))));
  }

  static String givenUpText(List<String> hashes) {
    return line(
        hashes.size(),
        "GIVEN UP, as lost with a revoked unit or with the hubs: %s."
            .formatted(Words.some(hashes)));
  }

  static List<String> hashesOf(Collection<Attached> all) {
    return all.stream().map(attached -> attached.file().hash().hex()).distinct().toList();
  }

  private static String line(long count, String text) {
    return count == 0 ? "" : "\n" + Words.count(count, "attachment") + " " + text;
  }
}
