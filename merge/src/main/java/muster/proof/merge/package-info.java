/**
 * What records mean: queries, their answers, and the rules that merge records into values.
 *
 * <p>An {@link muster.proof.merge.Answer} is a pure function of a {@link muster.proof.merge.Query}
 * and a frontier. {@link muster.proof.merge.Merge} is the definition, and a hub's index must agree
 * with it byte for byte. The rules and the encoding are in {@code spec/}.
 *
 * <p>To follow an answer, read {@code HeldRecords}, which keeps the logs; {@code UnitBranches} and
 * {@code SeriesRecords}, which give each record its status; {@code MergedSum} and {@code
 * DoubtFinder}; and {@code PageFiller}.
 */
@NullMarked
package muster.proof.merge;

import org.jspecify.annotations.NullMarked;
