/**
 * Answers a whole query. {@code Lookup} visits its series in order. Filters and counts go by {@code
 * QuestionReader} and {@code TableScan}, where {@code RowStates} says which rows of a table plainly
 * count, and leaves the rest to the readers of single series.
 */
@NullMarked
package muster.hub.index.answer;

import org.jspecify.annotations.NullMarked;
