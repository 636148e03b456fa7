package muster.proof.merge;

import java.util.Collections;
import java.util.Set;
import muster.proof.log.FieldRecord;
import muster.proof.log.SheetVersion;
import org.jspecify.annotations.Nullable;

/**
 * What shows that an import may have the same rows as another.
 *
 * @param content the digits that an old import has from its rows; null for a sheet
 * @param mayBeCorrection whether it is an old import, and its unit has an old undo in the sum
 */
public record ImportTraits(
    @Nullable String content, boolean unnamed, Set<Integer> fingerprints, boolean mayBeCorrection) {
  private static final int FULL_SAMPLE = 256;

  public static ImportTraits of(SheetVersion sheet) {
    return new ImportTraits(null, sheet.unnamed(), Set.copyOf(sheet.sample()), false);
  }

  /** Of an old import, from its first row in a sum. */
  public static ImportTraits of(BatchName batch, FieldRecord row, boolean unitHasUndo) {
    SheetSample sample = SheetSample.of(row);
    return new ImportTraits(
        batch.content(), true, sample == null ? Set.of() : sample.fingerprints(), unitHasUndo);
  }

  /**
   * Whether only their rows can tell if two sheets overlap. A sample has too few of a long file's
   * rows, and none that can be compared of a protected one's.
   */
  public boolean needsRows(ImportTraits other, boolean eitherIsProtected) {
    return !isOld()
        && !other.isOld()
        && (unnamed || other.unnamed)
        && (eitherIsProtected
            || Math.max(fingerprints.size(), other.fingerprints.size()) >= FULL_SAMPLE);
  }

  public boolean isOld() {
    return content != null;
  }

  /**
   * For two that no branch has both of. The fingerprints of an old import and of a sheet do not
   * compare, so they may overlap unless a count has taken in the old one.
   *
   * @param otherIsAdded whether the other has a row that no count takes in
   */
  public boolean mayOverlap(ImportTraits other, boolean otherIsAdded) {
    if (isOld() != other.isOld()) {
      return isOld() || otherIsAdded;
    }
    boolean alike =
        !Collections.disjoint(fingerprints, other.fingerprints)
            || (content != null && content.equals(other.content))
            || ((mayBeCorrection || other.mayBeCorrection) && otherIsAdded);
    return alike && (unnamed || other.unnamed);
  }
}
