package muster.cli.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.RosterText;
import muster.cli.source.ExportedAttachments;
import muster.cli.source.ExportedAttachments.Listed;
import muster.cli.source.Exports;
import muster.cli.source.TransferFiles;
import muster.client.read.Names;
import muster.client.transfer.NamedAttachments;
import muster.io.transfer.ExportChain;
import muster.io.transfer.TransferCheck;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * What {@code verify} does with an export or a change, which has records and proves no currency.
 */
public final class ExportVerification {
  private record Sound(
      boolean valid,
      String status,
      String root,
      long records,
      List<String> couldNotCheck,
      List<String> givenUp) {}

  /** The hashes of the attachments that have no sound copy beside any export of a chain. */
  private record Lacked(List<String> missing, List<String> givenUp) {
    List<String> gaps() {
      return missing.isEmpty()
          ? List.of()
          : List.of(
              "%s with no sound copy beside the file (%s)"
                  .formatted(Words.count(missing.size(), "attachment"), Words.some(missing)));
    }
  }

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
      Holdings holdings = chain.holdings(chain.roster());
      Lacked lacked = lackedAttachments(exports.files(), holdings.rosterBranches());
      List<String> gaps = new ArrayList<>(lacked.gaps());
      gaps.addAll(Exports.gapsIn(chain));
      Frontier held = holdings.frontier();
      long records =
          held.entries().stream()
              .filter(entry -> entry.unit() != UnitId.ROSTER)
              .mapToLong(Entry::size)
              .sum();
      return report(
          new Sound(true, "export", held.root().hex(), records, gaps, lacked.givenUp()),
          holdings.rosterBranches(),
          "chain of " + exports.files().size() + " exports",
          List.of(),
          output);
    }
  }

  private static Lacked lackedAttachments(List<Path> chain, List<Roster> branches)
      throws IOException {
    List<ExportedAttachments> folders = new ArrayList<>();
    List<NamedAttachments> named = new ArrayList<>();
    Set<Attached> lacked = new LinkedHashSet<>();
    Set<Attached> givenUp = new LinkedHashSet<>();
    for (Path file : chain) {
      ExportedAttachments beside = new ExportedAttachments(file);
      folders.add(beside);
      named.add(beside.named());
      named.getLast().kept(branches).stream()
          .filter(attached -> !beside.hasSound(attached))
          .forEach(lacked::add);
      givenUp.addAll(beside.read(Listed.GIVEN_UP));
    }
    lacked.removeIf(attached -> folders.stream().anyMatch(other -> other.hasSound(attached)));
    lacked.removeIf(attached -> named.stream().anyMatch(one -> one.hasEncryptedCopyOf(attached)));
    givenUp.removeIf(attached ->
        !lacked.contains(attached) || !AttachmentExport.mayBeGivenUp(attached, branches));
    lacked.removeAll(givenUp);
    return new Lacked(AttachmentTally.hashesOf(lacked), AttachmentTally.hashesOf(givenUp));
  }

  private static int checkOne(
      Path file, Hash cluster, List<Entry> earlier, @Nullable Path since, Output output)
      throws IOException {
    String sort;
    TransferCheck.Contents found;
    try (TransferReader reader = TransferFiles.openUnlessDamaged(file)) {
      sort = reader.isChange() ? "change" : "export";
      found = TransferCheck.of(reader, cluster, earlier, _ -> {});
    }
    Lacked lacked = lackedAttachments(List.of(file), found.rosters());
    List<String> gaps = new ArrayList<>(lacked.gaps());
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
        new Sound(
            true, sort, found.frontier().root().hex(), found.records(), gaps, lacked.givenUp()),
        found.rosters(),
        sort,
        advice,
        output);
  }

  private static int report(
      Sound found, List<Roster> branches, String what, List<String> advice, Output output) {
    List<String> gaps = found.couldNotCheck();
    List<String> lines = new ArrayList<>(advice);
    lines.addFirst(
        gaps.isEmpty()
            ? "Valid %s: the roster and %s, all as they were signed."
                .formatted(what, Words.count(found.records(), "record"))
            : "No fault found in this %s, but COULD NOT CHECK %s."
                .formatted(what, String.join("; ", gaps)));
    lines.add("Such a file does not show that nothing else had been saved. A proof does.");
    output.result(
        found,
        String.join("\n", lines)
            + AttachmentTally.givenUpText(found.givenUp())
            + (found.records() == 0 ? "" : RosterText.keysToKeep(branches)));
    return gaps.isEmpty() ? Exit.DONE : Exit.NOT_YET;
  }
}
