/** Works out the authority's changes to a roster, and what they would do to stored records. */
@NullMarked
package muster.client.authority;

import org.jspecify.annotations.NullMarked;
