package muster.hub.index;

import java.util.ArrayList;
import java.util.List;
import muster.hub.index.kv.OrderedStore.Pair;

/**
 * What some records add to the index.
 *
 * @param postings each under the key of its series, and the uses of request ids under theirs
 * @param pairs supersedes, rivals and doubts
 */
record Entries(List<Pair> postings, List<Pair> pairs) {
  Entries() {
    this(new ArrayList<>(), new ArrayList<>());
  }
}
