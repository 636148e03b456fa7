package muster.proof.merge;

/** The entries that a gateway writes only to hold a phone's late files, or to withdraw others. */
public final class FileCarriers {
  public static final String ID_ENDING = "/files";

  private FileCarriers() {}

  public static boolean hasId(String requestId) {
    return requestId.startsWith("phone/") && requestId.endsWith(ID_ENDING);
  }

  /** They report nothing, so only a history and the first version of a question count them. */
  public static boolean areRowsOf(Query.Select query) {
    return query.history() || query.version() == QueryVersion.V1;
  }
}
