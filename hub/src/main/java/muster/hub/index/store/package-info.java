/**
 * Keeps entries in memory for an epoch and then in the store, and reads them back from both, with
 * no regard to any frontier.
 */
@NullMarked
package muster.hub.index.store;

import org.jspecify.annotations.NullMarked;
