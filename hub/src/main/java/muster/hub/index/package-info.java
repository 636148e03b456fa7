/**
 * The query index, which answers any query at any frontier that the hub holds, exactly as {@link
 * muster.proof.merge.Merge} would. It is derived from the replica, and is rebuilt when in doubt.
 *
 * <p>{@link muster.hub.index.QueryIndex} is the hub's way in, and runs an {@link
 * muster.hub.index.Index} on a thread. {@code IndexKeys} lists what is stored. Records go in by
 * {@code Follower}, {@code ReadRun}, {@code RunIndexer} and {@code Epoch}; answers come out by
 * {@code Lookup} and {@code SeriesReader}. {@code Fold} and {@code SortedPostings} keep a reader
 * from having to read a whole series.
 *
 * <p>A record that others bear on is <i>flagged</i>, and {@code Verdicts} judges it at the reader's
 * frontier. {@code Selector} sums up all others from a {@code SubtotalTree}, and keeps what it has
 * judged in {@code VerdictCache}.
 *
 * <p>Filters and counts come out by {@code QuestionReader} and {@code TableScan}, from a {@code
 * KindTable} that {@code TableLoader} makes off the index's thread. {@code RowStates} says which of
 * its rows plainly count, and leaves the rest to the readers above.
 */
@NullMarked
package muster.hub.index;

import org.jspecify.annotations.NullMarked;
