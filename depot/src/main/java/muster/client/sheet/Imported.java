package muster.client.sheet;

import java.math.BigInteger;
import java.util.List;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * What an import or an undo did, or would do in a dry run.
 *
 * @param id what {@code --replaces} takes
 * @param rows how many rows the file has, or the import that was taken back had
 * @param skipped how many more were left out, as the options say
 * @param totalsAt the numbers of the first of those that were left out as totals
 * @param total what the rows add up to, if they are amounts
 * @param replaced the import that no longer counts because of this one
 * @param replacedBy the import that has taken this one's place, if it was made before
 * @param changed false if the same had been done before
 * @param from the position of the first record to wait for
 * @param to the position after the last
 * @param preview the records of the first rows
 */
public record Imported(
    String id,
    long rows,
    long skipped,
    List<Long> totalsAt,
    @Nullable BigInteger total,
    @Nullable String replaced,
    @Nullable String replacedBy,
    boolean changed,
    long from,
    long to,
    List<FieldRecord> preview) {}
