package muster.hub.transfer;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferWriter;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.view.OustedRoster;
import org.jspecify.annotations.Nullable;

/** Writes what a hub holds at one moment as a transfer file. */
public final class Exporter {
  /** With the one record that may pass it, a run still fits in a request to ingest it. */
  private static final int RUN_BYTES = 512 << 10;

  private final Holdings held;
  private final TransferWriter file;
  private final Erasures orders;

  /** Starts the file with every branch of the roster, which any reader needs. */
  Exporter(Holdings held, OutputStream out) throws IOException {
    this.held = held;
    this.orders = Erasures.onAny(held.rosterBranches());
    this.file = new TransferWriter(out, held.roster().cluster(), held.frontier());
    for (Roster branch : held.rosterBranches()) {
      for (Run run : signed(held, branch).runs()) {
        file.add(run);
      }
    }
  }

  public static SignedRoster signed(Holdings held, Roster branch) {
    return new SignedRoster(branch, Objects.requireNonNull(held.branchWith(branch.entry())).seal());
  }

  /** Shows the authority what a replaced key has signed here, which no other hub takes. */
  Exporter addOustedRosters() throws IOException {
    for (OustedRoster one : held.ousted().stream().limit(Holdings.MAX_BRANCHES).toList()) {
      for (Run run : new SignedRoster(one.roster(), one.seal()).runs()) {
        file.add(run);
      }
    }
    return this;
  }

  /** Adds the units' records that a holder of that frontier may lack. */
  Exporter addRecordsBeyond(@Nullable Frontier since) throws IOException {
    for (int ordinal = 1; ordinal < held.count(); ordinal++) {
      List<Entry> theirs = since == null ? List.of() : since.entriesOf(held.unitAt(ordinal));
      List<Branch> branches = held.branchesAt(ordinal);
      for (Branch branch : branches) {
        add(branch, start(branch, theirs, branches.size() > 1));
      }
    }
    return this;
  }

  private void add(Branch branch, long start) throws IOException {
    PatientReader reader = new PatientReader(branch, RUN_BYTES);
    for (long from = start; from < branch.size(); ) {
      Run run = reader.runAt(from);
      if (orders.isAnyWithheld(run.records())) {
        throw new IOException("Records have been erased during the export. Run it again.");
      }
      // With the peaks, the file can be checked without the one that it follows. They also tell
      // it from a unit's export.
      file.add(from == start ? run.withBefore(Peaks.of(branch, start)) : run);
      from = run.end();
    }
  }

  void finish() throws IOException {
    file.finish();
  }

  /**
   * A longer entry nearly always continues this branch, but only its holder can tell. The last
   * record goes in all the same, so that the holder refuses it if the log has forked.
   */
  private static long start(Branch branch, List<Entry> theirs, boolean forked) {
    long from = 0;
    for (Entry entry : theirs) {
      if (branch.holds(entry.size(), entry.root())) {
        from = Math.max(from, entry.size());
      } else if (entry.size() > branch.size() && !forked && theirs.size() == 1) {
        from = branch.size() - 1;
      }
    }
    return from;
  }
}
