/** Encrypts and opens the records of erasable and sealed kinds, as spec/encryption.md sets out. */
@NullMarked
package muster.api.secret;

import org.jspecify.annotations.NullMarked;
