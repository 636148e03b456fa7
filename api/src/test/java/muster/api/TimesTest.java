package muster.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Random;
import muster.proof.codec.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
  private static final ZoneId NEPAL = ZoneId.of("Asia/Kathmandu");

  @Test
  void theUsualFormAgreesWithTheJdk() {
    Random random = new Random(1);
    for (int i = 0; i < 2_000; i++) {
      long millis =
          random.nextLong(-4_000_000_000L, 4_000_000_000L) * 1000 + (i % 2 == 0 ? 0 : i % 1000);
      assertThat(Times.iso(NEPAL).millis(Instant.ofEpochMilli(millis).toString()))
          .isEqualTo(millis);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-05, 2027-01-04T18:15:00Z",
    "2027-01-05 12:00:01.250, 2027-01-05T06:15:01.250Z",
    "2027-01-05 12:00:01Z, 2027-01-05T12:00:01Z",
    "2027-01-05 12:00, 2027-01-05T06:15:00Z",
    "2027-01-05T12:00:00+0100, 2027-01-05T11:00:00Z",
    "2027-01-05T12:00:00.5-03:30, 2027-01-05T15:30:00.500Z"
  })
  void theZoneAppliesOnlyToATimeThatNamesNone(String text, Instant expected) {
    assertThat(Times.iso(NEPAL).millis(text)).isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-02-29T00:00:00Z", "2027-02-29", "2027-01-05T25:00:00Z", "5/1/2027"})
  void anImpossibleOrAmbiguousTimeIsRefused(String text) {
    assertThatThrownBy(() -> Times.ISO_UTC.millis(text)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aPatternWhoseHourIsUnclearIsRefusedAndNotTakenForMidnight() {
    assertThatThrownBy(() -> Times.pattern("d/M/yy hh:mm", NEPAL).millis("5/1/27 03:00"))
        .isInstanceOf(MalformedException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "5/1/2025 14:30 IST, Asia/Kolkata, 2025-01-05T09:00:00Z",
    "5/7/2025 14:30 IST, Europe/Dublin, 2025-07-05T13:30:00Z",
    "2/11/2025 01:30 EST, America/New_York, 2025-11-02T06:30:00Z",
    "2/11/2025 01:30 EDT, America/New_York, 2025-11-02T05:30:00Z",
    "5/7/2025 14:30 UTC, Asia/Kolkata, 2025-07-05T14:30:00Z",
    "5/7/2025 14:30 GMT, Europe/London, 2025-07-05T14:30:00Z",
    "5/7/2025 14:30 GMT+05:30, UTC, 2025-07-05T09:00:00Z",
    "5/7/2025 14:30 Asia/Kathmandu, UTC, 2025-07-05T08:45:00Z"
  })
  void aZonesNameIsReadAsThatOfTheGivenZone(String text, ZoneId zone, Instant expected) {
    assertThat(Times.pattern("d/M/yyyy HH:mm z", zone).millis(text))
        .isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({
    "d/M/yyyy HH:mm z, 5/1/2025 14:30 IST, UTC, give the right --zone",
    "d/M/yyyy HH:mm z, 5/7/2025 14:30 EST, America/New_York, give the right --zone",
    "d/M/yyyy HH:mm, 26/10/2025 02:30, Europe/Berlin, comes twice",
    "d/M/yyyy HH:mm, 30/3/2025 02:30, Europe/Berlin, never comes",
    "d/M/yyyy HH:mm:SS, 5/1/2025 18:30:00, UTC, no time of day",
    "d/M/yyyy HH:ss, 5/1/2025 18:30, UTC, no time of day"
  })
  void anInstantIsNeverGuessed(String pattern, String text, ZoneId zone, String cause) {
    assertThatThrownBy(() -> Times.pattern(pattern, zone).millis(text)).hasMessageContaining(cause);
  }

  @Test
  void aShortYearIsOfTheNearCenturyOrIsRefused() {
    assertThat(Times.pattern("d/M/yy", NEPAL).millis("5/1/99"))
        .isEqualTo(Times.iso(NEPAL).millis("1999-01-05"));
    assertThatThrownBy(() -> Times.ISO_UTC.millis("0014-01-05")).hasMessageContaining("year 14");
  }
}
