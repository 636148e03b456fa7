package muster.protocol.prove;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import muster.proof.file.ProofWriter;
import muster.proof.file.ProvedLog;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** The logs of the last proof, brought up to date where they have changed. For one thread. */
final class ProofDraft {
  private record Last(Holdings held, BitSet shortened, ProofWriter writer) {}

  private @Nullable Last last;

  /** A writer at the frontier that has these logs, and all that is held of the others. */
  ProofWriter at(Holdings held, ProvedLogs logs) {
    Last before = last;
    // Reading a tree may fail half-way.
    last = null;
    ProofWriter writer =
        before != null && update(before, held, logs) ? before.writer : whole(held, logs);
    last = new Last(held, logs.shortened(), writer);
    return writer;
  }

  static ProofWriter writerOf(Holdings held, List<ProvedLog> logs) {
    List<List<FieldRecord>> rosters = held.rosterBranches().stream().map(Roster::records).toList();
    return new ProofWriter(held.roster().cluster(), rosters, logs);
  }

  private static ProofWriter whole(Holdings held, ProvedLogs logs) {
    List<ProvedLog> all = new ArrayList<>(held.count());
    for (int ordinal = 0; ordinal < held.count(); ordinal++) {
      all.addAll(logs.at(ordinal));
    }
    return writerOf(held, all);
  }

  /** Returns false, with the writer spoilt, if the roster or the number of entries has changed. */
  private static boolean update(Last before, Holdings held, ProvedLogs logs) {
    BitSet changed = held.changedSince(before.held);
    changed.or(before.shortened);
    changed.or(logs.shortened());
    return !changed.get(0)
        && changed.stream().allMatch(ordinal -> before.writer.replace(logs.at(ordinal)));
  }
}
