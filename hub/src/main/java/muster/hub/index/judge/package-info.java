/**
 * What the merge makes of single records at a reader's frontier. A record that others bear on is
 * <i>flagged</i>, and {@code Verdicts} judges it. {@code Selector} sums up all others from their
 * subtotals, and keeps what it has judged in {@code VerdictCache}.
 */
@NullMarked
package muster.hub.index.judge;

import org.jspecify.annotations.NullMarked;
