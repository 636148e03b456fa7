/** Opens what a command names as its source of records: a hub, exports or a proof file. */
@NullMarked
package muster.cli.source;

import org.jspecify.annotations.NullMarked;
