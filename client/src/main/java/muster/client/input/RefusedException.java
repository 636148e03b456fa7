package muster.client.input;

/** A request that cannot be carried out as it was given. Nothing has been written. */
public class RefusedException extends IllegalArgumentException {
  private final String reason;
  private final String wayOut;

  /** Both are sentences. The way out may be empty. */
  public RefusedException(String reason, String wayOut) {
    super((reason + " " + wayOut).strip());
    this.reason = reason;
    this.wayOut = wayOut;
  }

  public String reason() {
    return reason;
  }

  public String wayOut() {
    return wayOut;
  }
}
