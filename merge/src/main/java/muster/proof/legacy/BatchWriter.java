package muster.proof.legacy;

import java.util.List;

/**
 * Who wrote the start of a batch, as far as that limits which others they knew of.
 *
 * @param branches the indexes of the unit's standing branches that have the start
 */
record BatchWriter(long unit, List<Integer> branches, boolean copy, boolean carriedReplacement) {
  /**
   * Whether some of them wrote without knowing of another. One log knows its own imports, but not
   * what a replacement that was carried to it has replaced.
   */
  static boolean areApart(List<BatchWriter> writers) {
    if (writers.isEmpty()) {
      return false;
    }
    BatchWriter first = writers.getFirst();
    return writers.stream().anyMatch(other -> other.unit != first.unit)
        || first.branches.stream()
            .noneMatch(branch -> writers.stream().allMatch(it -> it.branches.contains(branch)))
        || (writers.stream().anyMatch(BatchWriter::carriedReplacement)
            && !writers.stream().allMatch(BatchWriter::copy));
  }
}
