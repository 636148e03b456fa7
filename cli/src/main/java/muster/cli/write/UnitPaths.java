package muster.cli.write;

import java.time.Duration;
import java.util.List;

/** The routes of a running unit that other commands use too. */
public final class UnitPaths {
  public static final String APPEND = "/v1/append";
  public static final String ATTACHMENTS = "/v1/attachments";
  public static final String STATUS = "/v1/status";

  /** Takes a {@link Spool} from another command, and answers with the log just before it. */
  public static final String RECORDS = "/v1/records";

  /** Tells another command where the log ends, or where an entry lies against it. */
  public static final String LOG = "/v1/log";

  /** Does for another command what {@code muster flush} asks. */
  public static final String SETTLE = "/v1/settle";

  /** Do for another command what {@code muster pouch put} and {@code take} need of the unit. */
  public static final String GIVE_OUT = "/v1/give-out";

  public static final String TAKE = "/v1/take";

  /** Another command has met a full disk. */
  public static final String ROOM = "/v1/room";

  public static final List<String> POSTED =
      List.of(APPEND, ATTACHMENTS, RECORDS, SETTLE, ROOM, GIVE_OUT, TAKE);

  public static final Duration MAX_WAIT = Duration.ofHours(1);

  private UnitPaths() {}
}
