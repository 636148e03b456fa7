package muster.cli.shell;

/** Ends a command with an exit code, and tells the user the cause and the way out. */
public final class CommandFailure extends RuntimeException {
  private final int exitCode;
  private final String wayOut;

  /** Both texts are sentences; the way out may be empty when the cause already gives it. */
  public CommandFailure(int exitCode, String cause, String wayOut) {
    super(cause);
    this.exitCode = exitCode;
    this.wayOut = wayOut;
  }

  /** Bad usage or input. Throw it only when nothing has been written. */
  public static CommandFailure badInput(String cause, String wayOut) {
    return new CommandFailure(Exit.BAD_INPUT, cause, wayOut);
  }

  public static CommandFailure failed(String cause, String wayOut) {
    return new CommandFailure(Exit.FAILED, cause, wayOut);
  }

  /** Refuses an option's number, as bad input, unless it is in the range. */
  public static void requireWithin(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw badInput(
          option + " cannot be " + value + ".",
          "Give a number from " + least + " to " + most + ".");
    }
  }

  public int exitCode() {
    return exitCode;
  }

  public String wayOut() {
    return wayOut;
  }
}
