package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.cli.Exit;
import muster.cli.Output;
import muster.client.read.Names;
import muster.client.read.Words;
import muster.io.transfer.TransferCheck;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/**
 * What {@code verify} does with an export or a change, which has records and proves no currency.
 */
public final class ExportVerification {
  private record Sound(
      boolean valid, String status, String root, long records, List<String> couldNotCheck) {}

  private record NotValid(boolean valid, String status, String reason) {}

  private ExportVerification() {}

  public static boolean appliesTo(Path file) throws IOException {
    return TransferFiles.isOne(file);
  }

  /** Prints the verdict, and returns the exit code. */
  public static int run(Path file, Hash cluster, @Nullable Path since, Output output)
      throws IOException {
    List<Entry> earlier = since == null ? List.of() : TransferFiles.frontierOf(since).entries();
    try (TransferReader reader = TransferFiles.openUnlessDamaged(file)) {
      String sort = TransferFiles.isChange(reader) ? "change" : "export";
      return report(
          TransferCheck.of(reader, cluster, earlier),
          new ExportedAttachments(file).check().absent(),
          sort,
          since,
          output);
    } catch (MalformedException e) {
      String reason = String.valueOf(e.getMessage());
      output.result(new NotValid(false, "invalid", reason), "INVALID: " + reason + ".");
      return Exit.FAILED;
    } catch (IOException e) {
      String reason = "it could not be read (" + e.getMessage() + ")";
      output.result(new NotValid(false, "unchecked", reason), "NO VERDICT: " + reason + ".");
      return Exit.NO_VERDICT;
    }
  }

  private static int report(
      TransferCheck.Contents found,
      long lackedFiles,
      String sort,
      @Nullable Path since,
      Output output) {
    List<String> gaps = new ArrayList<>();
    if (lackedFiles > 0) {
      gaps.add(Words.count(lackedFiles, "attachment") + " with no sound copy beside the file");
    }
    if (found.unchecked() > 0) {
      gaps.add(
          Words.count(found.unchecked(), "record")
              + " that only a hub with the earlier ones can check");
    }
    if (!found.partial().isEmpty()) {
      Names names = new Names(found.rosters().getFirst());
      gaps.add(
          "records of " + Words.some(names.units(found.partial())) + " that are not in this file");
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        gaps.isEmpty()
            ? "Valid %s: the roster and %s, all as they were signed."
                .formatted(sort, Words.count(found.records(), "record"))
            : "No fault found in this %s, but COULD NOT CHECK %s."
                .formatted(sort, String.join("; ", gaps)));
    if (since != null) {
      lines.add("Records that " + since + " lists are taken to be held. Verify that file too.");
    } else if (!gaps.isEmpty()) {
      lines.add("If it was made with --since, give the same --since here.");
    }
    lines.add("Such a file does not show that nothing else had been saved. A proof does.");
    output.result(
        new Sound(true, sort, found.frontier().root().hex(), found.records(), gaps),
        String.join("\n", lines));
    return gaps.isEmpty() ? Exit.DONE : Exit.NOT_YET;
  }
}
