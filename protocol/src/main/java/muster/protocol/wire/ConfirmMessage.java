package muster.protocol.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.transport.circuit.TrafficClass;

/** How a hub has others sign the answers that it gave. Any of these may be routed. */
public sealed interface ConfirmMessage extends Message {
  /** The asker's name for one request, which it may send again. */
  long id();

  /**
   * Asks for a confirmation of the answers to these queries, at the frontier with that state root.
   *
   * @param sizes by ordinal, for each log that is not spelled out. The receiver has the hashes.
   * @param spelled all the entries of some logs
   */
  record Confirm(
      long id, Hash stateRoot, List<Long> sizes, List<Entry> spelled, List<Bytes> queries)
      implements ConfirmMessage {
    private static final int MAX_PROMPT_BYTES = 16 << 10;

    /** Spells out only the logs that have forked. */
    public static Confirm bySizes(long id, Frontier frontier, List<Bytes> queries) {
      List<Entry> entries = frontier.entries();
      long[] sizes = new long[UnitId.ordinal(entries.getLast().unit()) + 1];
      List<Entry> spelled = new ArrayList<>();
      for (int i = 0; i < entries.size(); i++) {
        long unit = entries.get(i).unit();
        if ((i > 0 && entries.get(i - 1).unit() == unit)
            || (i + 1 < entries.size() && entries.get(i + 1).unit() == unit)) {
          spelled.add(entries.get(i));
        } else {
          sizes[UnitId.ordinal(unit)] = entries.get(i).size();
        }
      }
      return new Confirm(
          id, frontier.root(), Arrays.stream(sizes).boxed().toList(), spelled, queries);
    }

    public static Confirm spelledOut(long id, Frontier frontier, List<Bytes> queries) {
      return new Confirm(id, frontier.root(), List.of(), frontier.entries(), queries);
    }

    /** About how much memory it keeps alive. */
    public long heldBytes() {
      return 256
          + 24L * sizes.size()
          + 96L * spelled.size()
          + queries.stream().mapToLong(query -> 96L + query.length()).sum();
    }

    @Override
    public void write(Encoder out) {
      Deltas.write(
          out.i64(id).hash(stateRoot), sizes.stream().mapToLong(Long::longValue).toArray());
      out.list(spelled, Entry::write).list(queries, Bytes::write);
    }

    /** A large one must not hold up inventories. */
    @Override
    public TrafficClass trafficClass(int bytes) {
      return bytes <= MAX_PROMPT_BYTES ? TrafficClass.CONTROL : TrafficClass.REPAIR;
    }

    static Confirm read(Decoder in) {
      return new Confirm(
          in.i64(),
          Hash.read(in),
          Arrays.stream(Deltas.read(in, Frontier.MAX_ENTRIES)).boxed().toList(),
          in.list(Frontier.MAX_ENTRIES, Entry::read),
          Answers.readQueries(in));
    }
  }

  /** The sender's signature over the digest of its own answers, which may not be the asker's. */
  record Confirmed(long id, Hash digest, Confirmation confirmation) implements ConfirmMessage {
    @Override
    public void write(Encoder out) {
      confirmation.write(out.i64(id).hash(digest));
    }

    static Confirmed read(Decoder in) {
      return new Confirmed(in.i64(), Hash.read(in), Confirmation.read(in));
    }
  }

  /**
   * The sender cannot sign now.
   *
   * @param spellAll whether that is because the sizes gave it another frontier
   */
  record Unconfirmed(long id, boolean spellAll) implements ConfirmMessage {
    @Override
    public void write(Encoder out) {
      out.i64(id).bool(spellAll);
    }
  }
}
