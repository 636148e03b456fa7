package muster.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowMarkTest {
  @Test
  void everySpellingOfATimeHasOneMark() {
    Random random = new Random(1);
    for (int i = 0; i < 300; i++) {
      LocalDateTime time = LocalDateTime.of(2027, 1, 1, 0, 0).plusSeconds(random.nextInt(1 << 26));
      for (String day :
          List.of("M/d/yy", "dd.MM.yyyy", "d-MMM-yy", "MMMM d, yyyy", "d MMMM yyyy", "yyyy/M/d")) {
        assertThat(mark(time, day)).as(day).isEqualTo(mark(time, "yyyy-MM-dd"));
        assertThat(Stream.of(" H:mm", " h:mm:ss a").map(hour -> mark(time, day + hour)))
            .containsOnly(mark(time, "yyyy-MM-dd'T'HH:mm:ss'Z'"));
        assertThat(mark(time.plusDays(1), day)).isNotEqualTo(mark(time, day));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,200.00 | 1200 | true
          007      | 7    | true
          10       | 100  | false
          W-881    | W-882 | false
          1/5/27 10:30 | 1/5/27 10:31 | false
          1/5/27   | 1/5/28 | false
          1-2-300  | 1-2-400 | false
          14-20-30 | 20-14-30 | false
          """)
  void onlySpellingIsLeftOut(String one, String other, boolean same) {
    assertThat(mark(one).equals(mark(other))).isEqualTo(same);
  }

  private static Hash mark(LocalDateTime time, String pattern) {
    return mark(DateTimeFormatter.ofPattern(pattern, Locale.US).format(time));
  }

  private static Hash mark(String cell) {
    byte[] amount = "5".getBytes(UTF_8);
    return RowMark.of(
        FieldRecord.of("supply", "rice", Op.ADD, 0, "", List.of(), amount, new byte[0]),
        List.of("rice", "5", cell));
  }
}
