package muster.hub.read;

import java.util.List;
import muster.client.read.ChangeFilter;
import muster.proof.merge.Filter;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * What a follower asks for, and what its token allows. Equal ones get the same pages.
 *
 * @param token the token's name
 * @param grantedKinds null for every kind
 */
public record Subscription(String token, @Nullable List<String> grantedKinds, ChangeFilter filter) {
  boolean hasKind(String kind) {
    return (filter.kind() == null || filter.kind().equals(kind))
        && (grantedKinds == null || grantedKinds.contains(kind));
  }

  /** A filter also lists a row by its look-alikes, so their records bear on what it matches. */
  boolean watchesKind(String kind) {
    return hasKind(kind) || watchesAsLookAlike(kind);
  }

  boolean watchesAsLookAlike(String kind) {
    String own = filter.kind();
    return own != null
        && !own.equals(kind)
        && !filter.rows().equals(Filter.NONE)
        && Spelling.fold(own).equals(Spelling.fold(kind));
  }

  /** The same, for pages that hold nothing of one token's own. No token has an empty name. */
  Subscription ofAnyToken() {
    return new Subscription("", grantedKinds, filter);
  }
}
