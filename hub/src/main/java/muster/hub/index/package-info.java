/**
 * The query index, which answers any query at any frontier that the hub holds, exactly as {@link
 * muster.proof.merge.Merge} would. It is derived from the replica, and is rebuilt when in doubt.
 *
 * <p>{@link muster.hub.index.QueryIndex} is the hub's way in, and runs an {@link
 * muster.hub.index.Index} on a thread. Each of these packages uses only those before it: {@code kv}
 * and {@code column}, {@code format}, {@code scope}, {@code store}, {@code table}, {@code judge},
 * {@code value}, {@code doubt}, {@code answer} and {@code feed}. Records go in by {@code write}.
 */
@NullMarked
package muster.hub.index;

import org.jspecify.annotations.NullMarked;
