/** Encrypts and opens the records of erasable and sealed kinds, as docs/sealing.md sets out. */
@NullMarked
package muster.client.secret;

import org.jspecify.annotations.NullMarked;
