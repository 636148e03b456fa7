package muster.io.transfer;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import org.jspecify.annotations.Nullable;

/** One branch of the roster, with the authority's signature over it. */
public record SignedRoster(Roster roster, Seal seal) {
  /** The most that all the branches in one file or reply may hold. */
  public static final long MAX_BYTES = 64 << 20;

  public static SignedRoster sign(Roster roster, SigningKey authority, long timeMillis) {
    return new SignedRoster(
        roster,
        Seal.of(
            Head.sign(roster.cluster(), authority, roster.entry(), timeMillis, roster.keyChain())));
  }

  /** The branches at the start of a transfer file. It reads no further. */
  public static List<SignedRoster> readFrom(TransferReader file) throws IOException {
    List<Run> runs = new ArrayList<>();
    readRuns(file, runs::add);
    return of(file.cluster(), runs);
  }

  /** Passes on the runs of those branches, one at a time, and returns the run that follows. */
  public static @Nullable Run readRuns(TransferReader file, Consumer<Run> action)
      throws IOException {
    Run run;
    while ((run = file.next()) != null && run.unit() == UnitId.ROSTER) {
      MalformedException.require(file.bytesRead() <= MAX_BYTES, "its roster is over 64 MiB");
      action.accept(run);
    }
    return run;
  }

  /**
   * Joins runs into branches, each of which starts at position 0.
   *
   * @throws MalformedException unless there is one at least, and the authority signed each
   */
  public static List<SignedRoster> of(Hash cluster, List<Run> runs) {
    MalformedException.require(!runs.isEmpty(), "it has no roster");
    List<SignedRoster> branches = new ArrayList<>();
    List<FieldRecord> records = new ArrayList<>();
    for (int i = 0; i < runs.size(); i++) {
      records.addAll(runs.get(i).records());
      if (i + 1 == runs.size() || runs.get(i + 1).start() == 0) {
        Roster roster = Roster.of(records);
        Seal seal = runs.get(i).seal();
        MalformedException.require(
            roster.cluster().equals(cluster), "its roster is that of another cluster");
        MalformedException.require(
            seal.head().unit() == UnitId.ROSTER
                && seal.seals(roster.peaks())
                && roster.signed(seal.head()),
            "the authority did not sign its roster");
        branches.add(new SignedRoster(roster, seal));
        records.clear();
      }
    }
    return branches;
  }

  /** The branch as one run, as a node's folder keeps it. */
  public Run whole() {
    return new Run(0, null, roster.records(), seal);
  }

  /** The branch as a run for each record, so that every run fits in a message. */
  public List<Run> runs() {
    List<FieldRecord> records = roster.records();
    HashTree tree = HashTree.of(FieldRecord.leafHashes(records));
    return IntStream.range(0, records.size())
        .mapToObj(i -> new Run(i, null, List.of(records.get(i)), seal.at(tree, i + 1L)))
        .toList();
  }

  /** Writes a transfer file that holds this branch alone. */
  public void writeTo(OutputStream out) throws IOException {
    write(List.of(this), out);
  }

  /** Writes a transfer file that holds only these branches. */
  public static void write(List<SignedRoster> branches, OutputStream out) throws IOException {
    Frontier ends = Frontier.of(branches.stream().map(one -> one.roster.entry()).toList());
    var file = new TransferWriter(out, branches.getFirst().roster.cluster(), ends);
    for (SignedRoster branch : branches) {
      for (Run run : branch.runs()) {
        file.add(run);
      }
    }

    file.finish();
  }
}
