package muster.io;

/** Which release this is. Stored and wire formats have versions of their own. */
public final class Release {
  public static final String VERSION = "0.5.1";

  private Release() {}
}
