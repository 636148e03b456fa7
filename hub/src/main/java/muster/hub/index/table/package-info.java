/**
 * The tables, one for each kind, from which filters and counts are answered. {@code TableLoader}
 * makes a {@code KindTable} off the thread of the index.
 */
@NullMarked
package muster.hub.index.table;

import org.jspecify.annotations.NullMarked;
