package muster.cli.shell;

/** The exit codes. Outside scripts rely on them. */
public final class Exit {
  /** Saved, complete, historical, valid, available, go. */
  public static final int DONE = 0;

  /** Failed, invalid, unavailable, no-go. */
  public static final int FAILED = 1;

  /** Bad usage or bad input; nothing was written. */
  public static final int BAD_INPUT = 2;

  /** Queued or accepted but not saved; provisional; at risk. */
  public static final int NOT_YET = 3;

  /** Went ahead on an override. */
  public static final int OVERRIDDEN = 4;

  /** {@code verify} failed before it could tell whether the file is valid. */
  public static final int NO_VERDICT = 5;

  private Exit() {}
}
