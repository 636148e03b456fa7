package muster.proof.legacy;

import java.util.List;
import muster.proof.log.Entry;

/** The standing branches of a unit that has several at a frontier. */
public interface Fork {
  /** The indexes of those that begin with all of the entry, which is not empty. */
  List<Integer> branchesWith(Entry entry);
}
