/** What the HTTP servers of hubs and units share. A program that uses it must bring Netty. */
@NullMarked
package muster.api.serve;

import org.jspecify.annotations.NullMarked;
