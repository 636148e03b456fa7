package muster.api;

import java.util.List;

/** What a hub says that a token may read. */
public record ReadableKinds(boolean allKinds, List<String> kinds) {
  public static final String PATH = "/v1/token";

  public boolean includes(String kind) {
    return allKinds || kinds.contains(kind);
  }
}
