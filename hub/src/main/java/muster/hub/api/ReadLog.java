package muster.hub.api;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.lang.System.Logger.Level;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import muster.proof.log.FieldRecord;

/**
 * Logs which token read which kind. A line is written for the first such read in each minute, so a
 * dashboard that polls costs almost nothing. Thread-safe.
 */
final class ReadLog {
  private static final System.Logger LOG = System.getLogger(ReadLog.class.getName());

  /** Past this, a token's minute is logged as one of every kind, so a flood hides no read. */
  static final int MAX_KINDS_A_MINUTE = 32;

  private record Minute(long number, Map<String, Set<String>> logged) {}

  private final InstantSource clock;
  private final Consumer<String> lines;
  private volatile Minute minute = new Minute(0, new ConcurrentHashMap<>());

  ReadLog() {
    this(InstantSource.system(), line -> LOG.log(Level.INFO, line));
  }

  ReadLog(InstantSource clock, Consumer<String> lines) {
    this.clock = clock;
    this.lines = lines;
  }

  /** Quoted, since a reader chose the text. */
  static String kind(String kind) {
    int shown = Math.min(kind.length(), FieldRecord.MAX_KIND_BYTES);
    return "kind \""
        + String.valueOf(JsonStringEncoder.getInstance().quoteAsString(kind.substring(0, shown)))
        + '"';
  }

  void read(String token, String what) {
    note("Token " + token + " read ", what);
  }

  void refused(String token, String what) {
    note("Token " + token + " was refused ", what);
  }

  private void note(String who, String what) {
    long number = clock.millis() / 60_000;
    Minute current = minute;
    if (current.number != number) {
      current = new Minute(number, new ConcurrentHashMap<>());
      minute = current;
    }
    Set<String> logged = current.logged.computeIfAbsent(who, _ -> ConcurrentHashMap.newKeySet());
    String entry =
        logged.size() < MAX_KINDS_A_MINUTE || logged.contains(what) ? what : Kinds.ALL.text();
    if (logged.add(entry)) {
      lines.accept(who + entry);
    }
  }
}
