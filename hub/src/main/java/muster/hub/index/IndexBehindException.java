package muster.hub.index;

/** The index did not come to reflect a frontier in the time allowed. Asking again may succeed. */
public final class IndexBehindException extends RuntimeException {
  IndexBehindException(String message) {
    super(message);
  }
}
