package muster.cli.read;

import java.io.IOException;
import java.util.List;
import muster.cli.source.Exports;
import muster.io.transfer.ExportChain;
import muster.proof.audit.AuditSource;
import muster.proof.check.RecordProof;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Page;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import org.jspecify.annotations.Nullable;

/** Exports under audit. They claim nothing, so records that they lack make no proof invalid. */
record ExportAudit(ExportChain chain) implements AuditSource {
  /** Throws {@link IOException} with the reason if the exports will not do for that proof. */
  static ExportChain open(Exports exports, Verdict.Valid proof) throws IOException {
    ExportChain chain;
    try {
      chain = exports.check(proof.roster().cluster());
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
    String lack = Exports.lackOf(proof.frontier(), chain);
    if (lack != null) {
      chain.close();
      throw new IOException(lack);
    }
    return chain;
  }

  @Override
  public @Nullable RecordProof sample(Entry entry, long position) throws IOException {
    Branch branch = chain.branchWith(entry);
    return branch == null
        ? null
        : RecordProof.of(
            records(entry, position, position + 1).getFirst(), branch, position, entry.size());
  }

  @Override
  public List<FieldRecord> records(Entry entry, long from, long to) throws IOException {
    Branch branch = chain.branchWith(entry);
    try {
      return branch == null ? List.of() : branch.read(from, to, Page.FULL_BYTES);
    } catch (DamagedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public List<Roster> rosters() {
    return chain.holdings(chain.roster()).rosterBranches();
  }

  @Override
  public @Nullable Peaks peaks(Entry entry, long size) {
    Branch branch = chain.branchWith(entry);
    return branch == null ? null : Peaks.of(branch, size);
  }
}
