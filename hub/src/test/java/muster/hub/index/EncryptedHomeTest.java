package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import muster.hub.index.kv.EncryptedHome;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.OrderedStore.Pair;
import org.junit.jupiter.api.Test;

class EncryptedHomeTest {
  @Test
  void valuesReadBackAndAreNotStoredAsTheyAre() {
    byte[] first = {1};
    byte[] second = {2};
    byte[] name = "Asha Thapa of ward 4".getBytes(UTF_8);
    MemoryHome below = new MemoryHome();
    try (OrderedStore store = new EncryptedHome(below).open()) {
      store.write(Stream.of(new Pair(first, new byte[3]), new Pair(second, name)));

      assertThat(store.get(first)).containsExactly(0, 0, 0);
      assertThat(store.get(new byte[] {3})).isNull();
      try (OrderedStore.Cursor cursor = store.cursor()) {
        assertThat(cursor.seek(new byte[0])).isEqualTo(first);
        assertThat(cursor.step()).isEqualTo(second);
        assertThat(cursor.value()).isEqualTo(name);
      }
    }
    try (OrderedStore left = below.open()) {
      assertThat(left.get(second)).asString(UTF_8).doesNotContain("Thapa");
    }
  }
}
