package muster.cli.table;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds different cells that join into one key, as {@code A/1} and {@code 2} do with {@code A} and
 * {@code 1/2}. It keeps 8 bytes for each row that has a slash in a part of its key.
 */
final class JoinedKeys {
  /** Hashes of keys, by how many slashes each of their parts has. */
  private final Map<List<Long>, LongStream.Builder> byShape = new HashMap<>();

  void add(List<String> parts, long keyHash) {
    if (parts.size() > 1 && parts.stream().anyMatch(part -> part.contains("/"))) {
      List<Long> shape =
          parts.stream().map(part -> part.chars().filter(c -> c == '/').count()).toList();
      byShape.computeIfAbsent(shape, _ -> LongStream.builder()).add(keyHash);
    }
  }

  /** Once all are added: the hash of a key that was made in two ways. */
  OptionalLong clash() {
    LongStream.Builder ofEach = LongStream.builder();
    for (LongStream.Builder shape : byShape.values()) {
      long[] keys = shape.build().sorted().toArray();
      for (int i = 0; i < keys.length; i++) {
        if (i == 0 || keys[i] != keys[i - 1]) {
          ofEach.add(keys[i]);
        }
      }
    }
    long[] all = ofEach.build().toArray();
    Arrays.sort(all);
    for (int i = 1; i < all.length; i++) {
      if (all[i] == all[i - 1]) {
        return OptionalLong.of(all[i]);
      }
    }
    return OptionalLong.empty();
  }
}
