package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComingRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 5, 8, 1000})
  void everyItemComesInOrderAndAFaultOnlyAfterThem(int count) {
    List<Integer> items = IntStream.range(0, count).boxed().toList();
    Iterator<Integer> all = items.iterator();
    assertThat(new ComingRows<Integer>(() -> all.hasNext() ? all.next() : null, _ -> 128 << 10))
        .toIterable()
        .isEqualTo(items);

    Iterator<Integer> left = items.iterator();
    List<Integer> taken = new ArrayList<>();
    IOSupplier<Integer> failing =
        () -> {
          if (!left.hasNext()) {
            throw new IOException("a bad sector");
          }
          return left.next();
        };
    try (ComingRows<Integer> rows = new ComingRows<>(failing, _ -> 128 << 10)) {
      assertThatThrownBy(() -> rows.forEachRemaining(taken::add))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("a bad sector");
    }
    assertThat(taken).isEqualTo(items);
  }
}
