package muster.protocol.repair;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import muster.proof.codec.Bytes;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.RecordPart;
import muster.protocol.wire.Want;
import org.jspecify.annotations.Nullable;

/** Answers pulls from a replica. It may wait for the disk, and is safe on any thread. */
public final class Donor {
  private final LongFunction<List<Branch>> logs;

  /** {@code logs} gives a log's branches, as far as their heads have been checked. */
  public Donor(LongFunction<List<Branch>> logs) {
    this.logs = logs;
  }

  public PeerMessage.Pulled answer(PeerMessage.Pull pull) {
    List<Run> runs = new ArrayList<>();
    long bytesLeft = pull.maxBytes();
    for (Want want : pull.wants()) {
      if (bytesLeft <= 0) {
        break;
      }
      Run run;
      try {
        run = answer(want, (int) bytesLeft);
      } catch (DamagedException e) {
        // The asker will try another hub. An auditor must not take this for a refusal.
        run = pull.isAudit() ? sealAlone(want) : null;
      }
      if (run == null) {
        continue;
      }
      int whole = wholeRecords(pull, run);
      if (whole < run.records().size()) {
        return endAt(run.start() + whole, pull, want, run, runs);
      }
      runs.add(run);
      bytesLeft -= run.byteSize();
    }
    return new PeerMessage.Pulled(pull.id(), runs);
  }

  /** How many records of a run come before the first that must go in parts. */
  private static int wholeRecords(PeerMessage.Pull pull, Run run) {
    int count = 0;
    while (count < run.records().size()
        && run.records().get(count).sizeWithKey() <= pull.partBytes()
        && offsetAt(run.start() + count, pull) == 0) {
      count++;
    }
    return count;
  }

  private static int offsetAt(long position, PeerMessage.Pull pull) {
    return pull.start() != null && pull.start().position() == position ? pull.start().offset() : 0;
  }

  private PeerMessage.Pulled endAt(
      long position, PeerMessage.Pull pull, Want want, Run run, List<Run> runs) {
    Branch branch = branchFor(want);
    if (branch == null || branch.size() < run.end()) {
      return new PeerMessage.Pulled(pull.id(), runs);
    }
    int index = (int) (position - run.start());
    if (index > 0) {
      List<FieldRecord> before = run.records().subList(0, index);
      runs.add(new Run(run.start(), null, before, run.seal().at(branch, position)));
    }
    byte[] record = run.records().get(index).toArrayWithKey();
    int from = Math.min(record.length, offsetAt(position, pull));
    int to =
        Math.min(record.length, from + (pull.start() == null || index > 0 ? 0 : pull.partBytes()));
    Bytes bytes = Bytes.of(Arrays.copyOfRange(record, from, to));
    return new PeerMessage.Pulled(
        pull.id(),
        runs,
        new RecordPart(run.seal().at(branch, position + 1), record.length, from, bytes));
  }

  /** Records of a branch from {@code from}, up to {@code to} or about {@code maxBytes}, sealed. */
  public static Run run(Branch branch, long from, long to, int maxBytes) {
    List<FieldRecord> records = branch.read(from, to, maxBytes);
    return new Run(from, null, records, branch.seal().at(branch, from + records.size()));
  }

  /** Where an answer from that branch begins. */
  public static long startOf(Want want, Branch branch) {
    long from = want.from();
    for (Entry have : want.haves()) {
      if (have.size() > from && branch.holds(have.size(), have.root())) {
        from = have.size();
      }
    }
    return from;
  }

  private @Nullable Run answer(Want want, int maxBytes) {
    Branch branch = branchFor(want);
    if (branch == null) {
      return null;
    }
    long to = Math.min(want.size(), branch.size());
    long from = startOf(want, branch);
    return from < to ? run(branch, from, to, maxBytes) : null;
  }

  private @Nullable Run sealAlone(Want want) {
    return logs.apply(want.unit()).stream()
        .findFirst()
        .map(branch -> new Run(branch.size(), null, List.of(), branch.seal()))
        .orElse(null);
  }

  private @Nullable Branch branchFor(Want want) {
    Branch longest = null;
    for (Branch branch : logs.apply(want.unit())) {
      boolean fits = want.root() == null || branch.holds(want.size(), want.root());
      if (fits && (longest == null || branch.size() > longest.size())) {
        longest = branch;
      }
    }
    return longest;
  }
}
