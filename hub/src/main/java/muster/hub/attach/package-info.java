/** Runs a hub's attachments: their thread, their files and their part of the API. */
@NullMarked
package muster.hub.attach;

import org.jspecify.annotations.NullMarked;
