package muster.proof.roster;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * The release whose formats a cluster may use. Installing a release changes nothing that the one
 * before reads, until the roster turns its level on. A level is never turned off.
 */
public enum ReleaseLevel {
  /** Version 1 records. Also every roster of 0.1 and 0.2. */
  V0_3(3, "0.3", 1),
  /** Version 2 records, grants, protected kinds and erasing. */
  V0_4(4, "0.4", 2),
  /** New messages between hubs. Hubs of 0.4 have no part in the cluster, though its units do. */
  V0_5(5, "0.5", 2),
  /** Version 4 of queries. Hubs of 0.5.0 have no part in the cluster, though its units do. */
  V0_5_1(6, "0.5.1", 2);

  /** The level of this release, at which new clusters start. */
  public static final ReleaseLevel NEWEST = V0_5_1;

  private static final Pattern NUMBER = Pattern.compile("\\d{1,9}");

  private final int code;
  private final String text;
  private final int newestRecordVersion;

  ReleaseLevel(int code, String text, int newestRecordVersion) {
    this.text = text;
    this.newestRecordVersion = newestRecordVersion;
    this.code = code;
  }

  /** The level with that {@link #text}, or null if this release knows none. */
  public static @Nullable ReleaseLevel named(String text) {
    return Arrays.stream(values())
        .filter(level -> level.text().equals(text))
        .findAny()
        .orElse(null);
  }

  /** The newest level that a program of that version, such as {@code 0.4.1}, can work at. */
  public static @Nullable ReleaseLevel ofVersion(String version) {
    return Arrays.stream(values())
        .filter(level -> Arrays.compare(numbersIn(level.text), numbersIn(version)) <= 0)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  private static int[] numbersIn(String version) {
    return NUMBER.matcher(version).results().mapToInt(n -> Integer.parseInt(n.group())).toArray();
  }

  /** The highest that any of these branches has turned on, since its records may exist. */
  public static ReleaseLevel highestOf(Collection<Roster> branches) {
    return branches.stream().map(Roster::release).max(Comparator.naturalOrder()).orElse(V0_3);
  }

  public static ReleaseLevel read(Decoder in) {
    int code = in.u8();
    return Arrays.stream(values())
        .filter(level -> level.code == code)
        .findAny()
        .orElseThrow(() -> new MalformedException("unknown release level " + code));
  }

  public void write(Encoder out) {
    out.u8(code);
  }

  /** Whether this is that level or a later one. */
  public boolean includes(ReleaseLevel other) {
    return code >= other.code;
  }

  /** The levels after that one and up to this, in the order in which they are turned on. */
  public List<ReleaseLevel> stepsFrom(ReleaseLevel present) {
    return Arrays.stream(values())
        .filter(level -> includes(level) && !present.includes(level))
        .toList();
  }

  /** Whether a cluster at this level may hold that record. */
  public boolean admits(FieldRecord record) {
    return record.version() <= newestRecordVersion;
  }

  /** As people write it, such as {@code 0.4}. */
  public String text() {
    return text;
  }
}
