/**
 * Says what is true of a key: {@link muster.client.count.Counter} states a sum outright, and {@link
 * muster.client.count.Resolver} settles a key that is contested or in doubt.
 */
@NullMarked
package muster.client.count;

import org.jspecify.annotations.NullMarked;
