/** Which device has used each invitation. It has no part in a proof. */
@NullMarked
package muster.protocol.invite;

import org.jspecify.annotations.NullMarked;
