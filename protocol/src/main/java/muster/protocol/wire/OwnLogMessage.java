package muster.protocol.wire;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.proof.tree.Tiles;
import muster.proof.tree.TreeNodes;
import muster.protocol.grant.DenialTally;
import muster.protocol.grant.Denials;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Lets a unit read records of its own log that its outbox lacks, as after a restore. Neither node's
 * state machine has a part in these.
 */
public sealed interface OwnLogMessage extends Message {
  /** From a unit. */
  sealed interface OfUnit extends OwnLogMessage {
    long unit();

    /** It may wait for the disk. */
    OwnLogMessage answerFrom(Holdings held);
  }

  /** Asks where the hub's branches of a unit's log end, which may be short of any signed head. */
  record AskEnds(long unit) implements OfUnit {
    @Override
    public void write(Encoder out) {
      out.i64(unit);
    }

    @Override
    public TellEnds answerFrom(Holdings held) {
      return new TellEnds(
          held.branches(unit).stream()
              .limit(Roster.MAX_BRANCHES)
              .map(branch -> new Run(branch.size(), branch.peaks(), List.of(), branch.seal()))
              .toList());
    }
  }

  /** For each branch, a run with no records that ties its end to a head. */
  record TellEnds(List<Run> ends) implements OwnLogMessage {
    @Override
    public void write(Encoder out) {
      out.list(ends, Run::write);
    }
  }

  /**
   * Asks for the denials of an earlier state of the log, since those of the whole list only the
   * latest.
   */
  record AskEarlierDenials(Entry log) implements OfUnit {
    @Override
    public long unit() {
      return log.unit();
    }

    @Override
    public void write(Encoder out) {
      log.write(out);
    }

    @Override
    public TellEarlierDenials answerFrom(Holdings held) {
      try {
        return new TellEarlierDenials(log, DenialTally.ofPrefix(held, log));
      } catch (DamagedException _) {
        return new TellEarlierDenials(log, null);
      }
    }
  }

  /** The answer, with none if the hub cannot tell now. It is this hub's word, and is not signed. */
  record TellEarlierDenials(Entry log, @Nullable Denials denials) implements OwnLogMessage {
    @Override
    public void write(Encoder out) {
      log.write(out);
      out.optional(denials, Denials::write);
    }
  }

  /** Asks for the first few of the records {@code [from, to)} of a saved log. */
  record AskRecords(Entry log, long from, long to) implements OfUnit {
    /** Little enough that receipts do not wait long behind it on a thin link. */
    private static final int ANSWER_BYTES = 64 << 10;

    public AskRecords {
      MalformedException.require(
          0 <= from && from < to && to <= log.size(), "those records are not in that log");
    }

    @Override
    public long unit() {
      return log.unit();
    }

    static AskRecords read(Decoder in) {
      return new AskRecords(Entry.read(in), in.varint(), in.varint());
    }

    @Override
    public void write(Encoder out) {
      log.write(out);
      out.varint(from).varint(to);
    }

    /**
     * Record keys are left out, so that a unit's key opens no protected record that its outbox
     * lacks.
     */
    @Override
    public TellRecords answerFrom(Holdings held) {
      try {
        Branch branch = held.branchWith(log);
        if (branch != null) {
          return answerWith(branch.read(from, to, ANSWER_BYTES), branch);
        }
      } catch (DamagedException _) {
        // The unit asks again, here or at another hub.
      }
      return new TellRecords(this, Peaks.EMPTY, List.of(), List.of());
    }

    /** The same, given the first of those records and the tree of the log. */
    public TellRecords answerWith(List<FieldRecord> records, TreeNodes tree) {
      return new TellRecords(
          this,
          Peaks.of(tree, from),
          records.stream()
              .map(record -> record.isProtected() ? record.withRecordKey(null) : record)
              .toList(),
          Tiles.of(tree, from + records.size(), log.size()));
    }
  }

  /**
   * The answer, with no records if the hub cannot show them now.
   *
   * @param tail the tiles from the last of the records to the log's end
   */
  record TellRecords(AskRecords asked, Peaks before, List<FieldRecord> records, List<Hash> tail)
      implements OwnLogMessage {
    static TellRecords read(Decoder in) {
      return new TellRecords(
          AskRecords.read(in),
          Peaks.read(in),
          in.list(Wire.MAX_ITEMS, FieldRecord::readWithKey),
          in.list(2 * Long.SIZE, Hash::read));
    }

    @Override
    public void write(Encoder out) {
      asked.write(out);
      before.write(out);
      out.list(records, FieldRecord::writeWithKey).list(tail, (hash, to) -> to.hash(hash));
    }

    /** Whether it has some of the records that were asked for, and they lead to that log's root. */
    public boolean isProved() {
      long end = before.size() + records.size();
      return !records.isEmpty()
          && before.size() == asked.from
          && end <= asked.to
          && tail.size() == Tiles.count(end, asked.log.size())
          && before
              .appendAll(FieldRecord.leafHashes(records))
              .extend(asked.log.size(), tail)
              .root()
              .equals(asked.log.root());
    }
  }
}
