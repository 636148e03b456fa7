package muster.hub.index.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Numbers the series of a table from 0, and finds those whose keys look alike. Only names may be
 * read by any thread.
 */
public final class SeriesNumbers {
  /** Keys come from units, which must not be able to make them all land in one place. */
  private long hashKey = new SplittableRandom().nextLong() | 1;

  private final ColumnSpace space;
  private final Function<byte[], String> foldOf;
  private final BiConsumer<Integer, Integer> onAlike;
  private final BytePool pool;
  private final IntColumn addresses;

  /**
   * Open addressing, with a hash and then a number plus one. Of each fold, the first series is
   * under that.
   */
  private IntColumn slots;

  private int capacity = 1 << 10;
  private int count;

  /** {@code onAlike} is given the first series of a fold, and each later one. */
  public SeriesNumbers(
      ColumnSpace space, Function<byte[], String> foldOf, BiConsumer<Integer, Integer> onAlike) {
    this.space = space;
    this.foldOf = foldOf;
    this.onAlike = onAlike;
    pool = new BytePool(space);
    addresses = new IntColumn(space);
    slots = new IntColumn(space);
  }

  public int count() {
    return count;
  }

  public byte[] name(int number) {
    return pool.get(addresses.get(number));
  }

  /** Gives it the next one if it is new. */
  public int numberOf(byte[] name) {
    if (2 * count >= capacity) {
      grow();
    }
    String fold = foldOf.apply(name);
    int first =
        findOrAdd(
            hash(fold.getBytes(UTF_8)),
            name,
            other -> Arrays.equals(other, name) || foldOf.apply(other).equals(fold));
    if (Arrays.equals(name(first), name)) {
      return first;
    }
    int own = findOrAdd(~hash(name), name, other -> Arrays.equals(other, name));
    onAlike.accept(first, own);
    return own;
  }

  private int findOrAdd(int hash, byte[] name, Predicate<byte[]> sought) {
    for (int slot = home(hash); ; slot = next(slot)) {
      int number = slots.get(slot + 1) - 1;
      if (number < 0) {
        addresses.set(count, pool.add(name));
        slots.set(slot, hash);
        slots.set(slot + 1, count + 1);
        return count++;
      }
      if (slots.get(slot) == hash && sought.test(name(number))) {
        return number;
      }
    }
  }

  private void grow() {
    IntColumn old = slots;
    slots = new IntColumn(space);
    capacity *= 2;
    for (int from = 0; from < capacity; from += 2) {
      if (old.get(from + 1) != 0) {
        int to = home(old.get(from));
        while (slots.get(to + 1) != 0) {
          to = next(to);
        }
        slots.set(to, old.get(from));
        slots.set(to + 1, old.get(from + 1));
      }
    }
  }

  private int home(int hash) {
    return 2 * (hash & (capacity - 1));
  }

  private int next(int slot) {
    return home(slot / 2 + 1);
  }

  /** Never negative, so that its complement can stand for a name and not a fold. */
  private int hash(byte[] bytes) {
    long hash = 0;
    for (byte next : bytes) {
      hash = Long.rotateLeft((hash + next + 129) * hashKey, 29);
    }
    return (int) ((hash * hashKey) >>> 33);
  }

  public void save(ColumnFile.Saving out) {
    out.head().i64(hashKey).varint(capacity).varint(count);
    pool.save(out);
    addresses.save(out);
    slots.save(out);
  }

  public void load(ColumnFile.Loading in) {
    hashKey = in.head().i64();
    capacity = in.head().count(Integer.MAX_VALUE);
    count = in.head().count(Integer.MAX_VALUE);
    pool.load(in);
    addresses.load(in);
    slots.load(in);
  }
}
