package muster.api;

import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Amounts and lists as people read them, in the hub's reasons and in a client's text. */
public final class Words {
  /** What every answer, status and decision says once a change of hubs has been forced. */
  public static final String DECLARED_LOSS =
      "The authority forced a change of hubs, so records saved before it may be missing.";

  private static final int MAX_NAMES = 10;

  private Words() {}

  /** {@link #DECLARED_LOSS}, or null if this roster has never declared one. */
  public static @Nullable String declaredLoss(Roster roster) {
    return roster.lastForcedEpoch() > 0 ? DECLARED_LOSS : null;
  }

  /** Escapes whatever could move the cursor, start a line or reorder text in a terminal. */
  public static String plain(String text) {
    StringBuilder safe = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean steersLayout = (c >= 0x2028 && c <= 0x202e) || (c >= 0x2066 && c <= 0x2069);
      if (Character.isISOControl(c) || steersLayout) {
        safe.append(String.format("\\u%04x", (int) c));
      } else {
        safe.append(c);
      }
    }
    return safe.toString();
  }

  public static String duration(long millis) {
    if (millis < 2_000) {
      return millis + " ms";
    }
    if (millis < 120_000) {
      return millis / 1_000 + " s";
    }
    if (millis < 7_200_000) {
      return millis / 60_000 + " min";
    }
    return millis < 172_800_000 ? millis / 3_600_000 + " h" : millis / 86_400_000 + " days";
  }

  public static String ago(@Nullable Long millis) {
    return millis == null ? "never" : duration(millis) + " ago";
  }

  /** A hub keeps in memory when it heard from whom, so it cannot say "never". */
  public static String heard(@Nullable Long millis) {
    return millis == null ? "not since start" : ago(millis);
  }

  /** As ISO 8601 in UTC, rounded down to the second. */
  public static String second(long timeMillis) {
    return Instant.ofEpochSecond(Math.floorDiv(timeMillis, 1_000)).toString();
  }

  /** When a provisional copy was last complete. The time is a hub's word, and may be no time. */
  public static String lastComplete(@Nullable String asOf, Instant now) {
    try {
      long ageMillis = Duration.between(Instant.parse(String.valueOf(asOf)), now).toMillis();
      return "It was last complete at %s%s, by a hub's clock."
          .formatted(asOf, ageMillis < 0 ? "" : " (" + ago(ageMillis) + ")");
    } catch (DateTimeParseException | ArithmeticException _) {
      return "When it was last complete is unknown.";
    }
  }

  public static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  public static String megabytes(long bytes) {
    return String.format(Locale.ROOT, "%,d MB", Math.ceilDiv(bytes, 1_000_000));
  }

  /** The first few names, and how many more there are. */
  public static String some(List<String> names) {
    return some(names, names.size());
  }

  /** The same, naming only the items that are shown. */
  public static <T> String some(List<T> items, Function<T, String> name) {
    return some(items.stream().limit(MAX_NAMES).map(name).toList(), items.size());
  }

  /** The same, where {@code names} are only the first of {@code count}. */
  public static String some(List<String> names, int count) {
    int shown = Math.min(names.size(), MAX_NAMES);
    return String.join(", ", names.subList(0, shown))
        + (shown < count ? " and " + (count - shown) + " more" : "");
  }

  /** As much of a hash as a person needs to tell it from others. */
  public static String brief(Hash hash) {
    return hash.hex().substring(0, 12);
  }
}
