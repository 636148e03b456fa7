/**
 * What the index stores, and its own names for records and logs. {@code IndexKeys} lists every key.
 * {@code Fold} spares a reader from reading a whole series.
 */
@NullMarked
package muster.hub.index.format;

import org.jspecify.annotations.NullMarked;
