/**
 * Attachments, as two state machines that have no part in saving or proving records. A unit's
 * {@link muster.protocol.attach.Uploader} sends files to one hub, whose {@code AttachmentNode}
 * spreads, reads and mends their shares.
 */
@NullMarked
package muster.protocol.attach;

import org.jspecify.annotations.NullMarked;
