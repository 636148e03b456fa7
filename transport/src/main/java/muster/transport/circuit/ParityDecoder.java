package muster.transport.circuit;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Works out lost packets from the {@link ParityGroup} that parity packets bring. */
final class ParityDecoder {
  /** Takes the pieces of a lost packet. */
  interface Listener {
    void mended(long number, ByteBuffer pieces);
  }

  private final Listener listener;
  private ParityGroup group;

  /** What came before a gap is kept apart, since the gap may be the parity that ended it. */
  private @Nullable ParityGroup beforeGap;

  /** Whether the group lacks two packets, and has the first of the sender's sums in it. */
  private boolean awaitsSecond;

  /** {@code weighs} says whether second parity packets are used. */
  ParityDecoder(boolean weighs, Listener listener) {
    this.group = new ParityGroup(weighs);
    this.listener = listener;
  }

  /** Takes the rest of a guarded packet, and leaves its position alone. */
  void add(long number, ByteBuffer in) {
    if (awaitsSecond) {
      end();
    }
    if (beforeGap == null && group.packets() > 0 && number > group.newest() + 1) {
      beforeGap = group;
      group = new ParityGroup(group.weighs);
    }
    group.add(number, in, in.position(), in.limit());
  }

  /** A packet that is in no group has come, so any group before it has ended. */
  void skip(long number) {
    if (group.packets() > 0 && number > group.newest()) {
      end();
    }
  }

  /** Takes the rest of a parity packet. */
  void mend(long number, ByteBuffer in) {
    int label = in.get();
    boolean second = label < 0;
    long last = number - (second ? 2 : 1);
    if (awaitsSecond && !(second && last == group.newest())) {
      end();
    }
    if (last < group.newest() || (second && !group.weighs)) {
      return;
    }
    long missing = missing(last, Math.abs(label));
    if (Long.bitCount(missing) == 1 && !awaitsSecond) {
      ParityRow row = second ? addWeighted(in) : addPlain(in);
      if (second) {
        row.multiply(ParityRow.inverse(missing));
      }
      deliver(row, missing);
    } else if (Long.bitCount(missing) == 2 && !second) {
      var _ = addPlain(in);
      awaitsSecond = true;
      return;
    } else if (Long.bitCount(missing) == 2 && awaitsSecond) {
      mendTwo(missing, addWeighted(in));
    }
    end();
    // So that the second parity packet finds the group over.
    group.advanceTo(number);
  }

  /** The weights of the packets that have not come, each of which is one bit; 0 if unknown. */
  private long missing(long last, int count) {
    if (beforeGap != null && beforeGap.newest() > last - count) {
      group.absorb(beforeGap);
    }
    beforeGap = null;
    if (group.newest() <= last - count) {
      end();
    }
    group.advanceTo(last);
    boolean same = count < Long.SIZE && group.newest() == last && group.members() >>> count == 0;
    return same ? ~group.members() & ((1L << count) - 1) : 0;
  }

  /** The plain sum is now a + b, and the weighted one is each times its weight. */
  private void mendTwo(long weights, ParityRow weighted) {
    long later = Long.lowestOneBit(weights);
    weighted.add(group.plain, later);
    weighted.multiply(ParityRow.inverse(weights));
    group.plain.add(weighted, 1);
    deliver(weighted, weights ^ later);
    deliver(group.plain, later);
  }

  private ParityRow addPlain(ByteBuffer in) {
    long lengths = in.getChar();
    group.plain.add(in, in.position(), in.limit(), lengths);
    return group.plain;
  }

  private ParityRow addWeighted(ByteBuffer in) {
    long lengths = in.getLong();
    group.weighted.add(in, in.position(), in.limit(), lengths);
    return group.weighted;
  }

  private void deliver(ParityRow row, long weight) {
    ByteBuffer pieces = row.packet();
    if (pieces != null) {
      listener.mended(group.newest() - Long.numberOfTrailingZeros(weight), pieces);
    }
  }

  private void end() {
    group.clear();
    beforeGap = null;
    awaitsSecond = false;
  }
}
