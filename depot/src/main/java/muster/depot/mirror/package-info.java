/**
 * A unit's mirror: answers that hubs have signed, kept for when there is no link. {@link
 * muster.depot.mirror.Mirror} stores and renews each {@link muster.depot.mirror.Edition}, and
 * {@link muster.depot.mirror.MirrorReader} answers from it. Nothing here merges records, and
 * nothing that decides reads from here.
 */
@NullMarked
package muster.depot.mirror;

import org.jspecify.annotations.NullMarked;
