package muster.api;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Reads times in one stated form. It never guesses the order of day and month.
 *
 * @param zone the zone of a time that names none
 * @param shortYears whether the format has years of two digits, which run from 1970 to 2069
 */
public record Times(DateTimeFormatter format, ZoneId zone, boolean shortYears) {
  private static final int LAST_SHORT_YEAR = 2069;
  private static final int FIRST_FULL_YEAR = 1000;
  private static final DateTimeFormatter ISO =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXX][XX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** What programs write. It is read apart, because a formatter takes 2 µs for each time. */
  private static final Pattern USUAL =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d(?:[T ]\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{3})?Z?)?");

  private static final Pattern UNIVERSAL = Pattern.compile("(?i)(?:UTC|GMT)(?![-+\\p{L}])");
  private static final List<DateTimeFormatter> ZONE_NAMES =
      List.of(
          DateTimeFormatter.ofPattern("z", Locale.ENGLISH),
          DateTimeFormatter.ofPattern("zzzz", Locale.ENGLISH));

  /** ISO 8601 dates and times, in UTC unless they name an offset. */
  public static final Times ISO_UTC = iso(ZoneOffset.UTC);

  /** A time that is well written, and yet could be more than one instant. */
  public static final class UnclearZoneException extends MalformedException {
    UnclearZoneException(String message) {
      super(message);
    }
  }

  public static Times iso(ZoneId zone) {
    return new Times(ISO, zone, false);
  }

  /** The offset that an ISO 8601 time names. Null if it names none, or is no such time. */
  public static @Nullable ZoneOffset offsetIn(String text) {
    try {
      return ISO.parse(text).query(TemporalQueries.offset());
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** Times in a {@link DateTimeFormatter} pattern, such as {@code d/M/yyyy}. */
  public static Times pattern(String pattern, ZoneId zone) {
    // A strict parser wants an era with "yyyy", and a lenient one would turn 31 April into 30.
    return new Times(
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern(pattern.replace('y', 'u'))
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT),
        zone,
        pattern.matches("[^yu]*[yu]{2}[^yu]*"));
  }

  /** Milliseconds since 1970. A date alone means the start of that day. */
  public long millis(String text) {
    try {
      if (format.equals(ISO) && USUAL.matcher(text).matches()) {
        return usualMillis(text);
      }
      TemporalAccessor parts = format.parse(text);
      LocalTime time = parts.query(TemporalQueries.localTime());
      MalformedException.require(
          time != null || !parts.isSupported(ChronoField.HOUR_OF_AMPM),
          "the format has a 12-hour clock with no AM or PM; write H for the hour");
      MalformedException.require(
          time != null
              || Arrays.stream(ChronoField.values())
                  .noneMatch(field -> field.isTimeBased() && parts.isSupported(field)),
          "the format's parts make no time of day; write HH:mm:ss, with small letters for seconds");
      LocalDate date = inFull(LocalDate.from(parts), text);
      ZoneId named =
          Objects.requireNonNullElse(
              parts.query(TemporalQueries.offset()),
              Objects.requireNonNullElse(parts.query(TemporalQueries.zone()), zone));
      if (parts.query(TemporalQueries.zone()) == null || isPlain(named, text)) {
        return millis(date, time, named, text);
      }
      return UNIVERSAL.matcher(text).find()
          ? millis(date, time, ZoneOffset.UTC, text)
          : underZoneName(date.atTime(Objects.requireNonNullElse(time, LocalTime.MIDNIGHT)), text);
    } catch (DateTimeException | ArithmeticException e) {
      String wanted =
          format.equals(ISO)
              ? "a time like 2027-01-05T14:30:00Z, or a date like 2027-01-05"
              : "a date in the given format";
      throw new MalformedException(CanonicalJson.string(text) + " is not " + wanted);
    }
  }

  /**
   * The latest that a time can mean, given one that it was not after. Midnight stands for its whole
   * day, since spreadsheets also write a date alone with 00:00.
   */
  public long latestMillis(long millis, long notAfterMillis) {
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone);
    return millis == startMillis(day, zone)
        ? Math.clamp(notAfterMillis, millis, startMillis(day.plusDays(1), zone) - 1)
        : millis;
  }

  private static long startMillis(LocalDate day, ZoneId zone) {
    return day.atStartOfDay(zone).toInstant().toEpochMilli();
  }

  private long usualMillis(String text) {
    LocalDate date =
        inFull(LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10)), text);
    LocalTime time =
        text.length() > 10
            ? LocalTime.of(digits(text, 11, 13), digits(text, 14, 16), digits(text, 17, 19))
            : null;
    int millis = text.startsWith(".", 19) ? digits(text, 20, 23) : 0;
    return millis(date, time, text.endsWith("Z") ? ZoneOffset.UTC : zone, text) + millis;
  }

  private static long millis(LocalDate date, @Nullable LocalTime time, ZoneId zone, String text) {
    if (time == null) {
      return startMillis(date, zone);
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(date.atTime(time));
    if (offsets.size() != 1) {
      throw new UnclearZoneException(
          "%s %s in %s, as the clocks change; write its offset, or use UTC"
              .formatted(
                  CanonicalJson.string(text),
                  offsets.isEmpty() ? "never comes" : "comes twice",
                  zone));
    }
    return date.atTime(time).toInstant(offsets.getFirst()).toEpochMilli();
  }

  /** Whether the text gives its zone by an offset or an id, and not by a name such as IST. */
  private static boolean isPlain(ZoneId named, String text) {
    return named instanceof ZoneOffset || text.contains(named.getId());
  }

  /**
   * Many zones share a name, so it is believed only if it is what {@link #zone} was then called.
   */
  private long underZoneName(LocalDateTime local, String text) {
    for (ZoneOffset offset : zone.getRules().getValidOffsets(local)) {
      ZonedDateTime time = ZonedDateTime.ofStrict(local, offset, zone);
      for (DateTimeFormatter name : ZONE_NAMES) {
        String word = "(?i)(?<!\\p{L})" + Pattern.quote(name.format(time)) + "(?!\\p{L})";
        if (Pattern.compile(word).matcher(text).find()) {
          return time.toInstant().toEpochMilli();
        }
      }
    }
    throw new UnclearZoneException(
        "the zone's name in %s is not that of %s at the time; give the right --zone, such as Asia/Kolkata"
            .formatted(CanonicalJson.string(text), zone.equals(ZoneOffset.UTC) ? "UTC" : zone));
  }

  private LocalDate inFull(LocalDate date, String text) {
    if (date.getYear() < FIRST_FULL_YEAR) {
      throw new MalformedException(
          "%s would be in the year %d".formatted(CanonicalJson.string(text), date.getYear()));
    }
    return shortYears && date.getYear() > LAST_SHORT_YEAR ? date.minusYears(100) : date;
  }

  private static int digits(String text, int from, int to) {
    return Integer.parseInt(text, from, to, 10);
  }
}
