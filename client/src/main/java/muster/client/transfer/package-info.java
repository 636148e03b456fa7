/** Follows the runs of an export as they pass, and gives them to a hub. */
@NullMarked
package muster.client.transfer;

import org.jspecify.annotations.NullMarked;
