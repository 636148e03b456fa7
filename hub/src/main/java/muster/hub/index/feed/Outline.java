package muster.hub.index.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * The kinds and keys that a few consecutive records bear on, their own and those of what they
 * supersede. It is packed, since one is kept for every record of the last half minute. Immutable.
 */
final class Outline {
  /** Which followers of an item's kind and key must read its record. */
  private enum Reach {
    OF_ITS_UNIT,
    OF_ANY_UNIT,
    OF_ANY_KEY,
    OF_ANY_KIND
  }

  private static final List<Reach> REACHES = List.of(Reach.values());

  /** One packs an item's offset, reach and kind, and the other is the end of its key. */
  private static final int ITEM_INTS = 2;

  private static final int REACH_SHIFT = 8;
  private static final int KIND_SHIFT = 10;

  /** So many records at most, whose offsets then fit below the reach. */
  static final int MAX_RECORDS = 128;

  final long from;
  final long to;
  private final List<String> kinds;
  private final String keys;
  private final int[] items;

  private Outline(long from, long to, List<String> kinds, String keys, int[] items) {
    this.from = from;
    this.to = to;
    this.kinds = kinds;
    this.keys = keys;
    this.items = items;
  }

  static Outline emptyAt(long position) {
    return new Outline(position, position, List.of(), "", new int[0]);
  }

  long heldBytes() {
    return 250 + 4L * items.length + keys.length() + 64L * kinds.size();
  }

  /** The records from a position on that a follower must read, by their offset from that. */
  BitSet readBy(Interest interest, boolean unitIsWanted, long position) {
    BitSet wantedKinds = new BitSet();
    for (int kind = 0; kind < kinds.size(); kind++) {
      wantedKinds.set(kind, interest.kinds().test(kinds.get(kind)));
    }
    BitSet found = new BitSet();
    for (int at = 0; at < items.length; at += ITEM_INTS) {
      int offset = (int) (from - position) + offsetOf(at);
      boolean ofKind = wantedKinds.get(items[at] >>> KIND_SHIFT);
      if (offset >= 0
          && switch (reachOf(at)) {
            case OF_ITS_UNIT -> ofKind && unitIsWanted && hasKey(interest, at);
            case OF_ANY_UNIT -> ofKind && hasKey(interest, at);
            case OF_ANY_KEY -> ofKind;
            case OF_ANY_KIND -> true;
          }) {
        found.set(offset);
      }
    }
    return found;
  }

  /** Tells what the records of a range bear on. */
  void tell(long start, long end, Outlines.Listener listener) {
    for (int at = 0; at < items.length; at += ITEM_INTS) {
      long position = from + offsetOf(at);
      if (start <= position && position < end) {
        Reach reach = reachOf(at);
        listener.bearsOn(
            reach == Reach.OF_ANY_KIND ? null : kindOf(at),
            reach == Reach.OF_ANY_KIND || reach == Reach.OF_ANY_KEY ? null : keyOf(at));
      }
    }
  }

  private int offsetOf(int at) {
    return items[at] & ((1 << REACH_SHIFT) - 1);
  }

  private Reach reachOf(int at) {
    return REACHES.get((items[at] >>> REACH_SHIFT) & 3);
  }

  private String kindOf(int at) {
    return kinds.get(items[at] >>> KIND_SHIFT);
  }

  private String keyOf(int at) {
    return keys.substring(at == 0 ? 0 : items[at - 1], items[at + 1]);
  }

  private boolean hasKey(Interest interest, int at) {
    Predicate<String> wanted = interest.keys();
    return wanted == null || wanted.test(keyOf(at));
  }

  /** Goes on from an outline with the records that follow it. */
  static final class Builder {
    private final long from;
    private final List<String> kinds;
    private final StringBuilder keys;
    private long to;
    private int[] items;
    private int used;

    Builder(Outline start) {
      from = start.from;
      to = start.to;
      kinds = new ArrayList<>(start.kinds);
      keys = new StringBuilder(start.keys);
      items = start.items;
      used = items.length;
    }

    /** Notes what the next record supersedes. Null stands for a record that is not known. */
    void supersedes(@Nullable FieldRecord target) {
      if (target == null) {
        note(Reach.OF_ANY_KIND, "", "");
      } else {
        note(target, Reach.OF_ANY_UNIT);
      }
    }

    void add(FieldRecord record) {
      note(record, ChangeScan.isPlain(record) ? Reach.OF_ITS_UNIT : Reach.OF_ANY_UNIT);
      to++;
    }

    Outline build() {
      return new Outline(from, to, List.copyOf(kinds), keys.toString(), Arrays.copyOf(items, used));
    }

    private void note(FieldRecord record, Reach reach) {
      note(record.op() == Op.SHEET ? Reach.OF_ANY_KEY : reach, record.kind(), record.key());
    }

    private void note(Reach reach, String kind, String key) {
      if (!kinds.contains(kind)) {
        kinds.add(kind);
      }
      if (used == items.length) {
        items = Arrays.copyOf(items, 2 * used + 8 * ITEM_INTS);
      }
      items[used++] =
          (int) (to - from)
              | (REACHES.indexOf(reach) << REACH_SHIFT)
              | (kinds.indexOf(kind) << KIND_SHIFT);
      items[used++] = keys.append(key).length();
    }
  }
}
