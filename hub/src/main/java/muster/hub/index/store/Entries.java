package muster.hub.index.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Slot;
import muster.hub.index.format.TableUpdate;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Bytes;
import org.jspecify.annotations.Nullable;

/** What some records add to the index. */
public final class Entries {
  private final BufferedStore store;
  private final List<Pair> postings = new ArrayList<>();
  private final List<Pair> pairs = new ArrayList<>();
  private final List<Slot> touched = new ArrayList<>(0);

  private final List<TableUpdate> flags = new ArrayList<>(0);

  /** The values that {@link #get} has found or {@link #put} was given. */
  private final Map<Bytes, byte[]> values = new HashMap<>();

  public Entries(BufferedStore store) {
    this.store = store;
  }

  /** Each under the key of its series, and the values that are only looked up under theirs. */
  public List<Pair> postings() {
    return postings;
  }

  /** The entries that are read in key order. */
  public List<Pair> pairs() {
    return pairs;
  }

  /** For {@link LastAffected}. */
  public List<Slot> touched() {
    return touched;
  }

  /** For {@code KindTables}. */
  public List<TableUpdate> flags() {
    return flags;
  }

  /** Has readers judge a record of a series by itself. */
  public void flag(byte[] series, Slot slot) {
    flags.add(new TableUpdate(series, slot, null));
    pairs.add(new Pair(IndexKeys.flag(series, slot), new byte[0]));
    if (HeavySeries.notesSeries(slot.position())) {
      pairs.add(new Pair(IndexKeys.heavy(series), new byte[0]));
    }
  }

  /** The same for a record that the hub lacks, in whichever series it turns out to be. */
  public void flagUnknown(Slot slot) {
    flags.add(new TableUpdate(new byte[0], slot, null));
    pairs.add(new Pair(IndexKeys.flag(IndexKeys.unknownSeries(), slot), new byte[0]));
  }

  /** The same for one that they may have judged already. */
  public void flagAgain(byte[] series, Slot slot) {
    flag(series, slot);
    touched.add(slot);
  }

  /** Lets readers find it without judging the sum's other flagged records. */
  public void flagSupersededAdd(byte[] sum, Slot slot) {
    pairs.add(new Pair(IndexKeys.flag(IndexKeys.supersededIn(sum), slot), new byte[0]));
  }

  /** The value under a key that is only looked up. */
  public byte @Nullable [] get(byte[] key) {
    return values.computeIfAbsent(Bytes.of(key), _ -> store.uses(key));
  }

  public void put(byte[] key, byte[] value) {
    values.put(Bytes.of(key), value);
    postings.add(new Pair(key, value));
  }
}
