package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.protocol.Moment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The hardware clock is a file, as it is on Linux. */
class PauseWatchTest {
  @TempDir Path temp;
  private long seconds;

  @Test
  void aPauseAgesOnlyWhatCameBeforeItAndACoarseOrUnreadableClockNothing() throws IOException {
    Path hardware = Files.writeString(temp.resolve("since_epoch"), "1000\n");
    var watch =
        new PauseWatch(
            this::now, () -> now().monotonicNanos(), List.of(PauseWatch.secondsIn(hardware)));
    Moment before = now();

    for (String reading : List.of("1002\n", "", "1003.25 77.5\n", "900\n")) {
      seconds++;
      Files.writeString(hardware, reading);
      assertThat(watch.corrected(now(), before)).isEqualTo(now());
    }

    seconds++;
    Files.writeString(hardware, "4501\n");
    assertThat(watch.corrected(now(), before).millisSince(before)).isEqualTo(3_605_000);
    seconds++;
    Files.writeString(hardware, "4502\n");
    assertThat(watch.corrected(now(), now())).isEqualTo(now());
  }

  private Moment now() {
    return new Moment(seconds * 1_000_000_000, seconds * 1_000);
  }
}
