package muster.hub.api;

/**
 * Whose records a route's reply can hold. {@link KindGuard} holds each request to it before the
 * handler runs.
 */
public enum Disclosure {
  /** No kind, key, value or blob: only hashes, counts, and the names of hubs and units. */
  NO_RECORDS,
  /** Records of the kind in the parameter {@code kind}, and of any kind if that is absent. */
  NAMED_KIND,
  /**
   * As {@link #NAMED_KIND}, but with no kind named the handler keeps to {@link Request#kinds()}.
   */
  GRANTED_KINDS,
  /** Records of any kind. This is what a route has until it says otherwise. */
  EVERY_KIND
}
