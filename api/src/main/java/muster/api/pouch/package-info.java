/** What a pouch carries between units and hubs, as units, couriers and hubs all read it. */
@NullMarked
package muster.api.pouch;

import org.jspecify.annotations.NullMarked;
