package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import muster.cli.shell.CommandFailure;
import muster.cli.source.ProofFiles;
import muster.client.read.FeedCursor;
import muster.io.disk.BoundedFile;
import muster.io.disk.FolderDisk;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code query} that ask for changes, and the file that keeps a follower's place.
 */
final class FollowOptions {
  /** Room for the cursor of the largest frontier. */
  private static final int MAX_CURSOR_BYTES = 8 << 20;

  @Option(
      names = "--follow",
      description =
          "Go on printing new records until stopped. With no --kind, those of every kind.")
  private boolean follow;

  @Option(
      names = "--since",
      paramLabel = "PROOFFILE",
      description = "Print the records since that proof's frontier, in place of the answer.")
  private @Nullable Path since;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description =
          "Print the records since the last run with this file, at any hub, and update it.")
  private @Nullable Path cursorFile;

  /** Which proof the cursor has gone on from, and when it was saved: its file's second line. */
  private String origin = "";

  boolean wanted() {
    return follow || since != null || cursorFile != null;
  }

  boolean endless() {
    return follow;
  }

  /**
   * Null on a first run with no proof named. A proof says where to start, unless the cursor file
   * has already gone on from it, and it has not been saved anew since.
   */
  @Nullable FeedCursor start() throws IOException {
    FeedCursor kept = cursorFile != null && Files.exists(cursorFile) ? read(cursorFile) : null;
    if (since == null) {
      return kept;
    }
    try {
      ProofFile proof = ProofFiles.read(since);
      String earlier = origin;
      // A hub that hears nothing makes the very same proof for a new read.
      origin = proof.proof().hash().hex() + " " + Files.getLastModifiedTime(since);
      return origin.equals(earlier) ? kept : cursorAt(proof);
    } catch (MalformedException e) {
      throw unusable(since, e, "Name a file that `muster prove` or `muster query -o` wrote.");
    }
  }

  private FeedCursor read(Path file) throws IOException {
    try {
      String[] lines = new String(BoundedFile.read(file, MAX_CURSOR_BYTES), UTF_8).split("\n", 2);
      origin = lines.length > 1 ? lines[1].strip() : "";
      return FeedCursor.parse(lines[0]);
    } catch (MalformedException e) {
      throw unusable(file, e, "Name a file that --cursor wrote, or a new one.");
    }
  }

  private static CommandFailure unusable(Path file, MalformedException why, String advice) {
    return CommandFailure.badInput("Cannot use " + file + ": " + why.getMessage() + ".", advice);
  }

  static FeedCursor cursorAt(ProofFile file) {
    return FeedCursor.at(file.proof().parse().cluster(), file.proof().frontier());
  }

  void keep(FeedCursor cursor) throws IOException {
    if (cursorFile != null) {
      Path file = cursorFile.toAbsolutePath();
      String text = cursor.text() + "\n" + (origin.isEmpty() ? "" : origin + "\n");
      FolderDisk.at(Objects.requireNonNull(file.getParent()))
          .replace(file.getFileName().toString(), text.getBytes(UTF_8));
    }
  }
}
