package muster.hub.index;

/** The query needs rules of an earlier release, which hubs no longer run. */
public final class OutdatedQueryException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  OutdatedQueryException() {
    super(
        "This key may be in doubt, for reasons that a program of release 0.3 cannot judge."
            + " Upgrade it to 0.4. Over HTTP, add causes=true.");
  }
}
