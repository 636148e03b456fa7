/**
 * Confirmations: having other hubs sign the answers that this one gave, and signing theirs. No
 * label depends on them.
 */
@NullMarked
package muster.protocol.confirm;

import org.jspecify.annotations.NullMarked;
