/**
 * Units that are cheap enough for one process to run 15,000. Each is the product's {@code UnitNode}
 * on the product's transport and TLS, so a hub cannot tell it from a whole unit. Its outbox is in
 * memory, it shares a thread and a UDP socket with other units, and a link costs one open file.
 */
@NullMarked
package muster.lab.lean;

import org.jspecify.annotations.NullMarked;
