/**
 * Columns of keys, fields and places outside the heap, and the filters and groups that read them.
 */
@NullMarked
package muster.hub.index.column;

import org.jspecify.annotations.NullMarked;
