package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.api.Names;
import muster.api.Words;
import muster.cli.Exit;
import muster.cli.Output;
import muster.cli.read.Exports;
import muster.io.transfer.ExportChain;
import muster.io.transfer.TransferCheck;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import org.jspecify.annotations.Nullable;

/**
 * What {@code verify} does with an export or a change, which has records and proves no currency.
 */
public final class ExportVerification {
  private record Sound(
      boolean valid, String status, String root, long records, List<String> couldNotCheck) {}

  private record NotValid(boolean valid, String status, String reason) {}

  private ExportVerification() {}

  /** Prints the verdict, and returns the exit code. */
  public static int run(Exports exports, Hash cluster, @Nullable Path since, Output output)
      throws IOException {
    List<Entry> earlier = since == null ? List.of() : TransferFiles.frontierOf(since).entries();
    try {
      return exports.files().size() == 1
          ? checkOne(exports.files().getFirst(), cluster, earlier, since, output)
          : checkChain(exports, cluster, output);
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

  private static int checkChain(Exports exports, Hash cluster, Output output) throws IOException {
    try (ExportChain chain = exports.check(cluster)) {
      List<String> gaps = lackedAttachments(exports.files());
      gaps.addAll(Exports.gapsIn(chain));
      Frontier held = chain.holdings(chain.roster()).frontier();
      long records =
          held.entries().stream()
              .filter(entry -> entry.unit() != UnitId.ROSTER)
              .mapToLong(Entry::size)
              .sum();
      return report(
          new Sound(true, "export", held.root().hex(), records, gaps),
          "chain of " + exports.files().size() + " exports",
          List.of(),
          output);
    }
  }

  private static List<String> lackedAttachments(List<Path> chain) throws IOException {
    long lacked = 0;
    for (Path file : chain) {
      lacked += new ExportedAttachments(file).check(chain).absent();
    }
    List<String> gaps = new ArrayList<>();
    if (lacked > 0) {
      gaps.add(Words.count(lacked, "attachment") + " with no sound copy beside the file");
    }
    return gaps;
  }

  private static int checkOne(
      Path file, Hash cluster, List<Entry> earlier, @Nullable Path since, Output output)
      throws IOException {
    String sort;
    TransferCheck.Contents found;
    try (TransferReader reader = TransferFiles.openUnlessDamaged(file)) {
      sort = TransferFiles.isChange(reader) ? "change" : "export";
      found = TransferCheck.of(reader, cluster, earlier, _ -> {});
    }
    List<String> gaps = lackedAttachments(List.of(file));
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
    List<String> advice = new ArrayList<>();
    if (since != null) {
      advice.add("Records that " + since + " lists are taken to be held. Verify that file too.");
    } else if (!gaps.isEmpty()) {
      advice.add(
          "If it was made with --since, name the earlier exports too, or give the same --since here.");
    }
    return report(
        new Sound(true, sort, found.frontier().root().hex(), found.records(), gaps),
        sort,
        advice,
        output);
  }

  private static int report(Sound found, String what, List<String> advice, Output output) {
    List<String> gaps = found.couldNotCheck();
    List<String> lines = new ArrayList<>(advice);
    lines.addFirst(
        gaps.isEmpty()
            ? "Valid %s: the roster and %s, all as they were signed."
                .formatted(what, Words.count(found.records(), "record"))
            : "No fault found in this %s, but COULD NOT CHECK %s."
                .formatted(what, String.join("; ", gaps)));
    lines.add("Such a file does not show that nothing else had been saved. A proof does.");
    output.result(found, String.join("\n", lines));
    return gaps.isEmpty() ? Exit.DONE : Exit.NOT_YET;
  }
}
