package muster.hub.index.kv;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An ordered store on the heap. Closing it keeps its contents. */
public final class MemoryStore implements OrderedStore {
  private final NavigableMap<byte[], byte[]> pairs =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  @Override
  public byte @Nullable [] get(byte[] key) {
    return pairs.get(key);
  }

  @Override
  public Cursor cursor() {
    return new MapCursor(pairs);
  }

  @Override
  public void write(Stream<Pair> batch) {
    putAll(batch.toList());
  }

  public void putAll(List<Pair> batch) {
    batch.forEach(pair -> pairs.put(pair.key(), pair.value()));
  }

  /** Every pair, in order. */
  public Stream<Pair> pairs() {
    return pairs.entrySet().stream().map(pair -> new Pair(pair.getKey(), pair.getValue()));
  }

  @Override
  public void close() {}

  private static final class MapCursor implements Cursor {
    private final NavigableMap<byte[], byte[]> pairs;
    private Map.@Nullable Entry<byte[], byte[]> current;

    MapCursor(NavigableMap<byte[], byte[]> pairs) {
      this.pairs = pairs;
    }

    @Override
    public byte @Nullable [] seek(byte[] key) {
      current = pairs.ceilingEntry(key);
      return current == null ? null : current.getKey();
    }

    @Override
    public byte @Nullable [] step() {
      current = pairs.higherEntry(Objects.requireNonNull(current).getKey());
      return current == null ? null : current.getKey();
    }

    @Override
    public byte[] value() {
      return Objects.requireNonNull(current).getValue();
    }

    @Override
    public void close() {}
  }
}
